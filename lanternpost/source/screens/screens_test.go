package screens

import (
	"html"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

// How the screens look, and the script that keeps them live, are tested in lanternpost/browsertest.

// A visitor presses buttons.
type visitor struct {
	*Screens
	t *testing.T
}

func visit(t *testing.T, r *rig.Rig, dir, link string) visitor {
	client := source.New(dir, r.Network)
	v := visitor{New(client, Host{Link: link}), t}
	t.Cleanup(client.Lock)
	t.Cleanup(v.Forget)
	return v
}

// press returns the screen that an action leads to, once it waits for nothing. fields are names and values.
func (v visitor) press(action string, fields ...string) string {
	f := Form{Values: url.Values{}}
	for i := 0; i < len(fields); i += 2 {
		f.Set(fields[i], fields[i+1])
	}
	return v.settle(v.Do(v.t.Context(), action, f))
}

func (v visitor) settle(name string) (page string) {
	testnet.Eventually(v.t, "the screen stops waiting", func() bool {
		page = v.Page(v.t.Context(), name)
		return !strings.Contains(page, "data-wait")
	})
	return page
}

func (v visitor) want(page string, inOrder ...string) {
	v.t.Helper()
	rest := html.UnescapeString(page)
	for _, text := range inOrder {
		_, after, found := strings.Cut(rest, text)
		if !found {
			v.t.Fatalf("no %q in its place:\n%s", text, page)
		}
		rest = after
	}
}

// choose sends the message form with some files, each of which holds its own name.
func (v visitor) choose(text string, names ...string) string {
	f := Form{Values: url.Values{"text": {text}}}
	for _, name := range names {
		f.Documents = append(f.Documents, must.Get(v.client.Stage(name, strings.NewReader(name)))(v.t))
	}
	return v.settle(v.Do(v.t.Context(), "send", f))
}

func (v visitor) chooseEach(text string, names ...string) string {
	return v.press("split", "document", documentOn(v.choose(text, names...)))
}

func documentOn(page string) string {
	return regexp.MustCompile(`name="document" value="(\w+)"`).FindStringSubmatch(page)[1]
}

func TestFromTheLinkToTheNewsroom(t *testing.T) {
	virtual.Test(t, testFromTheLinkToTheNewsroom)
}

func testFromTheLinkToTheNewsroom(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	r.Seal()
	v := visit(t, r, dir, "https://tips.example/#"+strings.ToUpper(r.Address.String()))
	v.want(v.settle(""), "work device", "Begin a conversation", "your employer", "no outside audit", "a guess at your internet address")
	v.press("begin", "address", r.Address.String())
	codename := v.now().Entrance.Codename
	v.want(v.press("check", "codename", string(codename)), "The Daily Example", "Your message", "Documents are sealed")

	// The language is no part of what is sent, not even of a proposed name.
	v.want(v.press("show", "language", "ar"), `dir="rtl"`)
	first := v.chooseEach("with both", "a.txt", "b.txt")
	v.want(first, `value="document-1.txt"`)
	v.press("document", "document", documentOn(first), "name", "one")
	second := v.press("document", "document", documentOn(first), "name", "pressed twice")
	v.want(second, "b.txt")
	v.press("document", "document", documentOn(second), "name", "two")
	v.press("show", "language", "en")

	// A message may speak of a document that was held back, so it is held back too.
	next := v.press("discard", "document", documentOn(v.chooseEach("about c", "c.txt", "d.txt")))
	v.want(next, "Document 2 of 2", "The document was not sent", "d.txt")
	v.want(v.press("document", "document", documentOn(next), "name", "three"), "about c</textarea>")

	var got []string
	for _, item := range must.Get(v.client.View(t.Context()))(t).Items {
		got = append(got, item.Name+item.Text)
	}
	if want := "one, two, with both, three"; strings.Join(got, ", ") != want {
		t.Errorf("sent %q, want %s", got, want)
	}

	// The same folder, reached by another newsroom's link.
	locked := v.press("lock")
	if strings.Contains(locked, "Daily") || strings.Contains(locked, "about c") {
		t.Errorf("the locked screen gives something away:\n%s", locked)
	}
	v = visit(t, r, dir, wick.Address{9}.String())
	v.want(v.press("unlock", "codename", string(codename)), "not with the newsroom of the link")

	// A choice that the newsroom has not saved is not shown as made.
	r.Stop(0)
	v.Do(t.Context(), "void", Form{})
	v.want(v.press("stop"), "has not confirmed your choice")
}

func TestAProxyIsAskedNothingBeforeACodenameAndIsNeverForgotten(t *testing.T) {
	virtual.Test(t, testAProxyIsAskedNothingBeforeACodenameAndIsNeverForgotten)
}

func testAProxyIsAskedNothingBeforeACodenameAndIsNeverForgotten(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	proxy := proxytest.Start(t)
	v := visit(t, r, dir, r.Address.String())
	v.client.Proxy = proxy.URL
	v.settle("")
	v.press("begin", "address", r.Address.String())
	if asked := proxy.Asked(); len(asked) > 0 {
		t.Errorf("before the codename was typed, it dialled %v", asked)
	}
	codename := string(v.now().Entrance.Codename)
	v.want(v.press("check", "codename", codename), "Your message")

	// Whichever screen follows, it tells of what is unsent.
	r.Stop(0)
	v.press("send", "text", "a tip")
	v.want(v.Thread(t.Context(), ""), "data-unsent", "connection wait", "Still sending")
	v.want(v.press("show", "screen", "void"), "data-unsent", "Still sending")
	v.want(v.press("lock"), "Not everything has reached")

	v.client.Proxy = wick.NoProxy
	v.want(v.press("unlock", "codename", codename), "never goes without one")
	v.client.Proxy = proxy.URL
	v.want(v.press("unlock", "codename", codename), "Your message")
}

func TestWhatOthersWriteIsEscaped(t *testing.T) {
	const hostile = `"><script>x</script>`
	masthead := lanternpost.Masthead{Name: hostile, Words: map[string]string{hostile: hostile}}
	c := content{
		Host:  Host{ServedBy: hostile},
		state: state{Address: hostile, Problem: words.New("{a}", hostile)},
		View:  &source.View{Masthead: masthead, Items: []source.Item{{Text: hostile}, {Name: hostile, Cancellable: true, Progress: "1"}}},
	}
	for _, c.Language = range words.All() {
		for _, name := range []string{"address", "welcome", "conversation", "thread"} {
			if page := render(name, c); strings.Contains(page, "<script") || !strings.Contains(page, "&lt;script") {
				t.Errorf("%s in %s:\n%s", name, c.Tag, page)
			}
		}
	}
}

// So a link's site cannot be fetched from here, and the WebAssembly page stays small.
func TestThereIsNoHTTP(t *testing.T) {
	packages := must.Get(exec.CommandContext(t.Context(), "env", "GOOS=js", "GOARCH=wasm", "go", "list", "-deps").Output())(t)
	if strings.Contains(string(packages), "\nnet/http\n") {
		t.Error("the screens link net/http")
	}
}

func TestAReturnWithNoProxyAsksBeforeItDials(t *testing.T) {
	virtual.Test(t, testAReturnWithNoProxyAsksBeforeItDials)
}

func testAReturnWithNoProxyAsksBeforeItDials(t *testing.T) {
	address := wick.Address{9}.String()
	for proxy, asks := range map[string]bool{"": true, wick.NoProxy: false, "socks5://127.0.0.1:9050": false} {
		client := source.New(t.TempDir(), nil)
		client.Proxy = proxy
		if client.MustAsk() != asks {
			t.Errorf("with the proxy %q, that it asks is %v", proxy, !asks)
		}
	}
	v := visitor{New(source.New(t.TempDir(), nil), Host{}), t}
	v.want(v.press("return", "address", address, "codename", string(lanternpost.NewCodename())), "Connect directly?")
	v.want(v.press("retry"), "Connect directly?")
}

// A slowFile has its reader wait, once it has been inspected.
type slowFile struct {
	*strings.Reader
	reading, finish chan struct{}
}

func (f *slowFile) Close() error { return nil }

func (f *slowFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.reading != nil && offset == 0 {
		close(f.reading)
		<-f.finish
	}
	return f.Reader.ReadAt(p, offset)
}

func TestSecondThoughtsHold(t *testing.T) {
	virtual.Test(t, testSecondThoughtsHold)
}

func testSecondThoughtsHold(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	dir := t.TempDir()
	v := visit(t, r, dir, r.Address.String())
	v.client.NeedsLink = true // for one stretch fewer
	must.Succeed(t, v.client.Enter(ctx, source.Entrance{Address: r.Address}.Draw()))

	// A document is held back while it is being copied.
	file := &slowFile{Reader: strings.NewReader("by Ada"), finish: make(chan struct{})}
	document := must.Get(source.NewDocument("a.txt", file.Size(), file))(t)
	file.reading = make(chan struct{})
	v.Do(ctx, "send", Form{Values: url.Values{"text": {"a draft"}}, Documents: []*source.Document{document}})
	var presses sync.WaitGroup
	form := Form{Values: url.Values{"document": {document.ID}, "name": {"a.txt"}}}
	presses.Go(func() { v.Do(ctx, "document", form) })
	<-file.reading
	presses.Go(func() { v.Do(ctx, "discard", form) })
	testnet.Eventually(t, "the second press", func() bool { return v.now().Review.refused || v.now().Review.HeldBack })
	close(file.finish)
	presses.Wait()
	v.want(v.settle(""), "The document was not sent.")
	if items := must.Get(v.client.View(ctx))(t).Items; len(items) > 0 {
		t.Errorf("it has sent %+v", items)
	}

	// Another is held back too late.
	late := documentOn(v.chooseEach("a draft", "b.txt", "c.txt"))
	v.press("document", "document", late, "name", "b.txt")
	v.want(v.press("discard", "document", late), "already on its way")

	// All of it is erased by another program.
	must.Succeed(t, source.New(dir, nil).Erase())
	v.want(v.Thread(ctx, ""), "not open here")
	v.want(v.settle(""), "The conversation is erased")
	if st := v.now(); st.Draft != "" || len(st.Review.Waiting) > 0 {
		t.Errorf("it still has %+v", st)
	}
}

func TestAnotherTabDoesNotChangeTheMessageThatGoesWithADocument(t *testing.T) {
	virtual.Test(t, testAnotherTabDoesNotChangeTheMessageThatGoesWithADocument)
}

func testAnotherTabDoesNotChangeTheMessageThatGoesWithADocument(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	v := visit(t, r, t.TempDir(), r.Address.String())
	v.client.NeedsLink = true // for one stretch fewer
	must.Succeed(t, v.client.Enter(t.Context(), source.Entrance{Address: r.Address}.Draw()))

	review := v.choose("about a", "a.txt")
	v.press("show", "language", "en", "text", "not for sending")
	v.want(v.press("document", "document", documentOn(review), "name", "a"), "not for sending</textarea>")

	review = v.choose("about b", "b.txt")
	v.press("show", "language", "en", "text", "")
	v.want(v.press("discard", "document", documentOn(review)), "about b</textarea>")

	var got []string
	for _, item := range must.Get(v.client.View(t.Context()))(t).Items {
		got = append(got, item.Name+item.Text)
	}
	if want := "a, about a"; strings.Join(got, ", ") != want {
		t.Errorf("sent %q, want %s", got, want)
	}
}

func TestVoidingWarnsOfWhatHasNotArrived(t *testing.T) {
	for tone, warns := range map[source.Tone]bool{source.Bad: true, source.Good: false} {
		view := &source.View{Items: []source.Item{{Mine: true, Text: "a tip", Tone: tone}}}
		if page := render("void", content{Language: words.English, View: view}); strings.Contains(page, "Not everything has arrived") != warns {
			t.Errorf("with a tip that is %v:\n%s", tone, page)
		}
	}
}

func TestVoidingFirstShowsAReplyThatCameDuringItsQuestion(t *testing.T) {
	virtual.Test(t, testVoidingFirstShowsAReplyThatCameDuringItsQuestion)
}

func testVoidingFirstShowsAReplyThatCameDuringItsQuestion(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	v := visit(t, r, t.TempDir(), r.Address.String())
	v.press("begin", "address", r.Address.String())
	codename := v.now().Entrance.Codename
	v.press("check", "codename", string(codename))
	id := r.Find(codename)
	v.want(v.press("show", "screen", "void"), `name="replies" value="0"`)
	testnet.Eventually(t, "the editor can write", func() bool {
		_, err := r.Rooms[0].Send(t.Context(), id, newsroom.Message{ID: "1", Text: []byte("stay away")})
		return err == nil
	})
	testnet.Eventually(t, "the reply", func() bool { return strings.Contains(v.Thread(t.Context(), ""), "stay away") })
	v.want(v.press("void", "replies", "0"), "not void yet", "Your message")
	v.want(v.press("void", "replies", "0"), "Your codename is void")
}
