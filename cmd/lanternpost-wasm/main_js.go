// Lanternpost-wasm is the source's program for a browser. It runs in a worker, which
// lanternpost/source/site/static/worker.js starts, and gives a global object, host:
//
//	network, link, servedBy, languages   the network file, and what the page knows of itself
//	salt                                 random, and the same in each run that one page starts
//	mount()                              readies the disk, and tells whether it keeps nothing
//	room()                               tells how many more bytes the browser says that it will store
//	stretchApart(codename, salt)         runs this program again in another worker, with
//	job                                  a promise of those two, in place of all the rest
package main

import (
	"cmp"
	"context"
	"io"
	"log"
	"net/url"
	"runtime/debug"
	"syscall/js"

	"example.org/wick"
	"example.org/wick/internal/client/browser"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/source/screens"
	"example.org/wick/lanternpost/words"
)

// folder is where the conversation is, in the file system that disk.js provides.
const folder = "/lanternpost"

func main() {
	host := js.Global().Get("host")
	if job := host.Get("job"); job.Truthy() {
		stretch(job)
		return
	}
	debug.SetGCPercent(25) // a phone is shorter of memory than of time, and WebAssembly gives none back
	s, err := start(host)
	if err != nil {
		log.Fatal(err)
	}
	p := &page{screens: s}
	p.turn()
	js.Global().Set("onmessage", js.FuncOf(func(_ js.Value, args []js.Value) any {
		p.receive(args[0].Get("data"))
		return nil
	}))
	post(map[string]any{"ready": true})
	select {}
}

func post(message map[string]any) { js.Global().Call("postMessage", message) }

func stretch(promise js.Value) {
	job, _ := browser.Await(promise) // it is never rejected
	secret := lanternpost.Codename(job.Get("codename").String()).Secret(job.Get("salt").String())
	bytes := js.Global().Get("Uint8Array").New(len(secret))
	js.CopyBytesToJS(bytes, secret[:])
	post(map[string]any{"secret": bytes})
}

func start(host js.Value) (*screens.Screens, error) {
	network, err := wick.ParseNetwork([]byte(host.Get("network").String()))
	if err != nil {
		return nil, err
	}
	keepsNothing, err := browser.Await(host.Call("mount"))
	if err != nil {
		return nil, err
	}
	// A browser does not tell a page whether its window is private, or how long it will keep things.
	keeps := screens.MayKeep
	if keepsNothing.Bool() {
		keeps = screens.KeepsNothing
	}
	var languages []string
	for _, language := range elements(host.Get("languages")) {
		languages = append(languages, language.String())
	}
	client := source.New(folder, network)
	source.TagSalt = host.Get("salt").String()
	client.NeedsLink = true
	client.Volatile = true
	client.SetLanguage(words.Match(languages...))
	return screens.New(client, screens.Host{Link: host.Get("link").String(), ServedBy: host.Get("servedBy").String(), Keeps: keeps}), nil
}

func elements(array js.Value) []js.Value {
	all := make([]js.Value, array.Length())
	for i := range all {
		all[i] = array.Index(i)
	}
	return all
}

// A page answers page.js. Each request has an id, a call and an argument, and gets one string back, or the parts of a file.
type page struct {
	screens *screens.Screens

	// showing ends when another screen is asked for, and with it the waits of the last.
	showing context.Context
	leave   context.CancelFunc
}

func (p *page) turn() { p.showing, p.leave = context.WithCancel(context.Background()) }

// receive is called by JavaScript, and so must not block.
func (p *page) receive(request js.Value) {
	switch request.Get("call").String() { // these take effect in order
	case "page":
		p.leave()
		p.turn()
	case "sight":
		p.screens.Hidden.Store(request.Get("argument").String() == "hidden")
	}
	showing := p.showing
	go func() { post(map[string]any{"id": request.Get("id"), "answer": p.answer(showing, request)}) }()
}

func (p *page) answer(showing context.Context, request js.Value) any {
	argument := request.Get("argument").String()
	switch request.Get("call").String() {
	case "page":
		return p.screens.Page(context.Background(), argument)
	case "do":
		return p.screens.Do(context.Background(), argument, readForm(request.Get("fields")))
	case "thread":
		return p.screens.Thread(showing, argument)
	case "file":
		return p.file(argument)
	case "wait":
		p.screens.Wait(showing, argument)
	}
	return ""
}

// file returns an editor's file as Blobs, which a browser need not keep in memory, or else nil.
func (p *page) file(link string) any {
	query, _ := url.ParseQuery(link) // one that cannot be read names no file
	_, size, content, ok := p.screens.File(context.Background(), query)
	if !ok {
		return nil
	}
	defer content.Close()
	var parts []any
	part := make([]byte, 1<<20)
	for ; size > 0; size -= int64(len(part)) {
		part = part[:min(size, int64(len(part)))]
		if _, err := io.ReadFull(content, part); err != nil {
			return nil
		}
		bytes := js.Global().Get("Uint8Array").New(len(part))
		js.CopyBytesToJS(bytes, part)
		parts = append(parts, js.Global().Get("Blob").New([]any{bytes}))
	}
	return parts
}

// readForm takes fields that have a name, and either a string, or a File and its path.
func readForm(fields js.Value) screens.Form {
	form := screens.Form{Values: url.Values{}}
	var files []*file
	var size int64
	for _, field := range elements(fields) {
		value := field.Index(1)
		if value.Type() == js.TypeString {
			form.Add(field.Index(0).String(), value.String())
			continue
		}
		f := &file{blob: value, path: field.Index(2).String(), size: int64(value.Get("size").Float())}
		if f.size > lanternpost.MaxDocument {
			form.Attach(f.path, nil, lanternpost.ErrTooLarge)
		} else if form.Wants(f.path) {
			files = append(files, f)
			size += f.size
		}
	}
	if len(files) > 0 { // before the search, which may take minutes
		form.Err = cmp.Or(source.CheckAmount(len(files), size), checkRoom(size))
	}
	for _, f := range files {
		if form.Err != nil {
			break
		}
		document, err := f.inspect()
		form.Attach(f.path, document, err)
	}
	return form
}

func checkRoom(size int64) error {
	room, err := browser.Await(js.Global().Get("host").Call("room"))
	if err == nil && float64(size) > room.Float() {
		return source.ErrBrowserFull
	}
	return err
}
