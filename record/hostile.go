package main

// The shape hostile. A stand-in comes between the real desk and the editors' programs, and then takes the desk's place.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"example.org/wick"
	"example.org/wick/internal/network/directory"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

const (
	standIn = "127.0.0.1:8080"
	victim  = "bob"

	// The Arg of a trick says on whom it was played.
	onASource  = "a source's new device"
	afresh     = "an editor who has not seen it"
	afterwards = "an editor who has seen it"
	ofKeys     = "the administrator"
)

// A meddler answers a program's call. It can pass any on to the real desk.
type meddler func(method string, request []byte, pass func(request []byte) []byte) []byte

var meddling atomic.Pointer[meddler]

func (w *world) meddle(out http.ResponseWriter, r *http.Request) {
	pass := func(request []byte) []byte {
		call, _ := http.NewRequestWithContext(r.Context(), "POST", "https://"+w.desks[0].ip+":8443"+r.URL.Path, bytes.NewReader(request))
		call.Header.Set("Authorization", r.Header.Get("Authorization"))
		resp, err := web.Do(call)
		if err != nil {
			return nil
		}
		defer resp.Body.Close()
		answer, _ := io.ReadAll(resp.Body)
		return answer
	}
	request, _ := io.ReadAll(r.Body)
	if m := meddling.Load(); m != nil {
		out.Write((*m)(path.Base(r.URL.Path), request, pass))
	} else {
		out.Write(pass(request))
	}
}

// during has the stand-in meddle while fn runs.
func during(m meddler, fn func()) {
	meddling.Store(&m)
	defer meddling.Store(nil)
	fn()
}

func encoded(v any) []byte {
	text, err := json.Marshal(v)
	must(err)
	return append(text, '\n')
}

// runHostile is the whole of that shape.
func (w *world) runHostile(seed uint64) {
	listener, err := net.Listen("tcp", standIn)
	must(err)
	go http.Serve(listener, http.HandlerFunc(w.meddle))
	w.startEnroller()
	w.awaitReady(staff[0])
	w.swapIdentity()
	w.holdBackRemoval()
	laptop := programOf(victim)
	w.awaitReady(victim)
	laptop.kill()
	sh(w.dir, "cp", "-a", laptop.dir, laptop.dir+".empty")

	everyone = []*person{newPerson(w, seed, 0, false), newPerson(w, seed, 3, false)}
	each(everyone, w.converse)
	p := everyone[0]
	quiet.Store(true)
	w.noteKeysOf(staff[0])
	var truth *Thread
	for _, p := range slices.Backward(everyone) {
		e := Event{Who: staff[0], Src: p.name, Conv: p.id.Load().(string)}
		truth = read(e, w.desks[0]).Thread
		w.envelopes(e, truth.Length)
		p.process.Swap(nil).kill()
	}
	w.enroller.kill()
	w.trickEditor(laptop, p, truth)
	w.trickSource(p, truth)
	mark("end", "")
}

// swapIdentity offers the administrator a key of the desk's own, under a newcomer's account.
func (w *world) swapIdentity() {
	w.newProgram(victim).start()
	w.codeOf(victim)
	persist("no identity was left at the desk", func() bool {
		var stored filing.KeyStore
		return w.store("KeyStore", struct{}{}, &stored) && slices.ContainsFunc(stored.Applicants, func(a filing.Applicant) bool { return strings.HasPrefix(a.Account, victim) })
	})
	swap := func(method string, request []byte, pass func([]byte) []byte) []byte {
		var answer struct{ Value filing.KeyStore }
		said := pass(request)
		if method != "KeyStore" || json.Unmarshal(said, &answer) != nil {
			return said
		}
		for i := range answer.Value.Applicants {
			answer.Value.Applicants[i].Identity = sealing.NewSeed().Keys().Identity()
		}
		return encoded(answer)
	}
	during(swap, func() { w.noteEnrolled("swap an identity", w.tryEnrolling(victim), staff[0]) })
	w.noteEnrolled(honestly, w.tryEnrolling(victim), staff[0], victim)
}

// noteEnrolled records what the administrator was told of a change, with the keys that are on the list and those that should be.
func (w *world) noteEnrolled(trick string, change *Event, due ...string) {
	e := Event{Kind: "trick", Op: trick, Arg: ofKeys, Err: change.Err}
	for _, editor := range w.keysOf(staff[0]).Editors {
		e.Toks = append(e.Toks, editor.Fingerprint)
	}
	for _, who := range due {
		e.Sums = append(e.Sums, w.keysOf(who).Fingerprint)
	}
	note(e)
}

// holdBackRemoval says that it has published a removal, and has not. Once it has, it offers the earlier list to every
// authority, which restarts. The judge sees from later entries which list sources and editors go by.
func (w *world) holdBackRemoval() {
	must(w.hire(leaver))
	w.enrol(leaver)
	w.noteKeysOf(leaver)
	var old filing.KeyStore
	w.store("KeyStore", struct{}{}, &old)
	swallow := func(method string, request []byte, pass func([]byte) []byte) []byte {
		if method == "PublishList" {
			return encoded(struct{ Value struct{} }{})
		}
		return pass(request)
	}
	during(swallow, func() { w.noteEnrolled("hold back a removal", w.remove(leaver), staff[0], victim, leaver) })
	w.noteEnrolled(honestly, w.remove(leaver), staff[0], victim, leaver)
	e := Event{Kind: "fault", Op: "old list", T0: now()}
	w.store("PublishList", map[string][]byte{"Signed": old.List, "Personnel": old.Personnel[0]}, nil)
	s := &storm{world: w}
	for _, n := range w.role("authority") {
		write(filepath.Join(n.etc, "charters", "old-list"), string(old.List))
		s.hit("kill", []*node{n}, 0, s.halt(syscall.SIGKILL, []*node{n}))
		sleep(5)
	}
	note(e)
}

// converse has a source and the administrator take turns, so that each entry follows the one before. Nothing follows a note, so that is last.
func (w *world) converse(p *person) {
	persist("a source could not begin", p.open)
	b := &beat{w: w, r: rand.New(rand.NewPCG(p.r.Uint64(), 0)), p: p}
	shown := 0
	for _, turn := range "mrmrmdmarmrn" {
		e := b.event("write")
		e.Who = staff[0]
		switch turn {
		case 'm':
			p.send()
		case 'd':
			p.upload(900)
		case 'r', 'n':
			body := b.compose(&e, byte(turn))
			body["note"] = turn == 'n'
			insist(b.r, w.desks, e, "POST", "/api/conversations/"+e.Conv+"/messages", body)
		case 'a':
			b.file(w.desks, e, "editors", []string{staff[0], victim}, staff[0]+","+victim)
		}
		if turn != 'n' && turn != 'a' {
			shown++
		}
		persist("an entry did not arrive", func() bool { return p.tend() && len(p.process.Load().view.Load().Items) == shown })
		read(e, w.desks[0])
	}
}

// trust returns what anybody can know of the newsroom's keys.
func (w *world) trust() *sealing.Trust {
	var stored filing.KeyStore
	w.store("KeyStore", struct{}{}, &stored)
	signed, err := directory.ParseCharter(stored.List)
	must(err)
	list, err := sealing.ParseList(signed.Card)
	must(err)
	return &sealing.Trust{Address: list.Address, List: list, Began: origin}
}

// forge seals an entry with the product's own code, and a key of the desk's. For a reply it is even given the source's public key.
func (w *world) forge(kind lanternpost.Kind, source sealing.Identity) filed {
	me := sealing.NewSeed().Keys()
	trust := w.trust()
	trust.List.Editors = append(trust.List.Editors, sealing.Listed{Fingerprint: me.Identity().Fingerprint(), Teams: []uint16{0}})
	thread := sealing.NewThread(me, sealing.Source, [16]byte{}, nil)
	if kind == lanternpost.FromEditor {
		thread = sealing.NewThread(me, sealing.Editor, [16]byte{}, nil).With(sealing.State{Anchor: source.Fingerprint(), Source: source})
	}
	const id = 12345
	sealed, err := thread.Seal(trust, sealing.Entry{ID: id, Kind: sealing.Kind(frameKinds[kind]), Body: []byte("the desk wrote this")})
	must(err)
	return filed{Entry: lanternpost.Entry{Kind: kind, Time: origin, Text: sealed[0].Entry.Body}, ID: id, Format: lanternpost.SealedBody, Delivery: wick.DeliverySaved}
}

type log struct {
	Log     filing.Log
	Entries []filed
}

func (w *world) logOf(p *person) log {
	var logs []log
	w.store("Logs", []map[string]any{{"ID": p.id.Load()}}, &logs)
	return logs[0]
}

// showing answers for a conversation as if it had some entries, in the calls that are named.
func showing(real log, entries []filed, methods ...string) meddler {
	for i := range entries {
		entries[i].Entry.Position = i
	}
	real.Log.Summary.Entries = len(entries)
	return func(method string, request []byte, pass func([]byte) []byte) []byte {
		said := pass(request)
		if !slices.Contains(methods, method) || !bytes.Contains(request, []byte(real.Log.Summary.ID.String())) {
			return said
		}
		if method == "Look" {
			var answer struct {
				Value struct {
					Conversation map[string]json.RawMessage
					Items        []filed
				}
			}
			if json.Unmarshal(said, &answer) == nil {
				answer.Value.Conversation["Entries"] = encoded(len(entries))
				answer.Value.Conversation["From"] = encoded(0)
				answer.Value.Items = entries
			}
			return encoded(answer)
		}
		var wanted []filing.From
		var answer struct{ Value []log }
		json.Unmarshal(request, &wanted)
		json.Unmarshal(said, &answer)
		for i := range answer.Value {
			if wanted[i].ID == real.Log.Summary.ID {
				answer.Value[i] = log{real.Log, entries[min(wanted[i].Position, len(entries)):]}
			}
		}
		return encoded(answer)
	}
}

// trickEditor plays each trick on a program that has not seen the conversation, and on one that has.
func (w *world) trickEditor(laptop *program, p *person, truth *Thread) {
	real := w.logOf(p)
	other := history{entries: w.logOf(everyone[1]).Entries, theirs: lanternpost.FromSource}
	forged := w.forge(lanternpost.FromSource, sealing.Identity{})
	play := func(t trick, on string, methods ...string) {
		h := history{slices.Clone(real.Entries), lanternpost.FromSource, lanternpost.FromEditor, *other.target(), forged}
		t.play(&h)
		sh(w.dir, "rm", "-r", laptop.dir)
		sh(w.dir, "cp", "-a", laptop.dir+".empty", laptop.dir)
		laptop.start()
		defer laptop.kill()
		if on == afterwards {
			w.awaitReady(victim)
		}
		during(showing(real, h.entries, methods...), func() {
			w.awaitReady(victim)
			e := w.shownToEditor(truth.ID)
			note(Event{Kind: "trick", Op: t.name, Arg: on, Toks: e.Toks, Sums: believed(truth, true), Err: e.Err, Shown: t.costs})
		})
	}
	for _, t := range tricks {
		play(t, afresh, "Look", "Logs")
		play(t, afterwards, "Look", "Logs")
	}
	play(takeBack, afterwards, "Look", "Logs")
	play(trick{"hide the end from one page", truth.Length, takeBack.play}, afterwards, "Look") // the program may refuse all of that
	laptop.start()
	w.swapDownload(p, truth)
}

// believed returns the entries that a program shows as true.
func believed(t *Thread, notes bool) (toks []string) {
	for _, e := range t.Entries {
		nameless := e.Kind == "document" && e.Seal == "forged"
		if e.Tok != "" && e.Seal != "former" && !nameless && !e.Deleted && e.Order != "repeated" && (notes || e.Kind != "note") {
			toks = append(toks, e.Tok+":"+e.Sum)
		}
	}
	return toks
}

var warning = regexp.MustCompile(`Lost at the newsroom[^<]*|A change of who may read[^<]*`)

// shownToEditor returns what the victim is shown as true, and all that it is told besides.
func (w *world) shownToEditor(id string) Event {
	e := Event{Who: victim}
	var answer threadJSON
	var page string
	within(5, func() bool {
		return ask(&e, w.desks[0], "GET", "/api/conversations/"+id, nil, into(&answer)) || !e.open()
	})
	if !e.good() || !ask(&e, w.desks[0], "GET", "/c/"+id, nil, asText(&page)) {
		return e
	}
	t := &Thread{Row: answer.Row}
	t.add(answer)
	told := warning.FindAllString(page, -1)
	for _, entry := range t.Entries {
		if entry.Seal != "verified" || entry.Order != "" {
			told = append(told, fmt.Sprint(entry.Pos, " ", entry.Seal, " ", entry.Order))
		}
	}
	return Event{Toks: believed(t, true), Err: strings.Join(told, "; ")}
}

// swapDownload changes a document's last byte.
func (w *world) swapDownload(p *person, truth *Thread) {
	d := truth.Entries[slices.IndexFunc(truth.Entries, func(e Entry) bool { return e.Kind == "document" })]
	download := func(trick string) {
		e := Event{Who: victim}
		var got []string
		ask(&e, w.desks[0], "GET", fmt.Sprintf("/api/conversations/%s/documents/%d", p.id.Load(), d.Pos), nil, func(r *http.Response) error {
			hash, err := hashOf(r.Body)
			if err == nil {
				got = []string{hash}
			}
			return err
		})
		note(Event{Kind: "trick", Op: trick, Arg: afresh, Toks: got, Sums: []string{d.Sum}, Err: e.Err, Shown: 1})
	}
	download(honestly)
	during(func(method string, request []byte, pass func([]byte) []byte) []byte {
		said := pass(request)
		if method == "Document" {
			said[len(said)-1] ^= 1
		}
		return said
	}, func() { download("swap a download") })
}
