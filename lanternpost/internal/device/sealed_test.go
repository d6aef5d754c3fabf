package device_test

// The simulation's newsroom, when it seals.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

var (
	sourceKeys = sealing.Seed{1}.Keys()
	safeKeys   = sealing.Seed{2}.Keys()
	editorKeys = []*sealing.Keys{sealing.Seed{3}.Keys(), sealing.Seed{4}.Keys()}
)

// An office has every key. It is nil in a world that does not seal.
type office struct {
	trust   *sealing.Trust
	teams   map[sealing.KeyID]*sealing.Keys
	rand    *rand.Rand // decides when devices open what has come
	safe    *sealing.Thread
	editors []*sealing.Thread
	letters map[string]sealing.Letter // by body
	replies map[format.EntryID]string
}

// The same stories as without sealing hold, and an honest newsroom raises no alarm at either end.
func TestSimulatedSealingRaisesNoFalseAlarm(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		s := &story{world: newWorld(t, seed), written: map[string]*writing{}, had: map[string]bool{}}
		s.openOffice()
		s.newPhone(false)
		for range 250 {
			s.act()
			s.judge()
		}
		s.end(map[device.Standing]int{})
		s.editorsState()
	}
}

func (w *world) openOffice() {
	o := &office{teams: map[sealing.KeyID]*sealing.Keys{}, letters: map[string]sealing.Letter{}, replies: map[format.EntryID]string{}}
	o.rand = rand.New(rand.NewPCG(w.seed, 1))
	team := func(id sealing.KeyID) *sealing.Keys { return o.teams[id] }
	o.safe = sealing.NewThread(safeKeys, sealing.Recovery, [16]byte{}, team)
	for _, k := range editorKeys {
		o.editors = append(o.editors, sealing.NewThread(k, sealing.Editor, [16]byte{}, team))
	}
	w.office = o
	w.publish()
}

func (w *world) publish() {
	key := sealing.NewSeed().Keys()
	w.office.teams[key.Identity().Key().ID()] = key
	list := &sealing.List{Expires: w.now.Add(sealing.ListLife), Teams: []sealing.Team{{Key: key.Identity().Key()}}}
	for _, k := range editorKeys {
		list.Editors = append(list.Editors, sealing.Listed{Fingerprint: k.Identity().Fingerprint(), Teams: []uint16{0}})
	}
	w.office.trust = &sealing.Trust{Recovery: safeKeys.Identity(), List: list, Began: w.now}
}

// dress begins a phone's step, and perhaps gives it the verdicts on what earlier steps have saved.
func (p *phone) dress(d *device.Device) {
	o := p.w.office
	if o == nil {
		d.MaySendPlain()
		return
	}
	d.Believe(device.Keys{Digest: uint64(len(o.teams))}, o.trust, sourceKeys.Identity().Fingerprint())
	d.MaySeal(p.thread)
	if !d.MayOpen() || o.rand.IntN(2) == 0 {
		return
	}
	d.Reconsider()
	if batch := d.NextBatch(d.Entries); batch != nil {
		batch.Unseal(p.thread, o.trust.Address, func() {})
		d.Judge(batch, p.thread, o.trust)
		p.w.requireNoAlarm(d)
	}
}

func (w *world) requireNoAlarm(d *device.Device) {
	explained := w.era > 1 || d.Withheld() || d.Returning()
	w.require(explained || !d.Sealing.Thread.AudienceMissing(), "a source is told of a missing audience")
	var placed []sealing.Placed
	for _, position := range d.Order() {
		e := d.Entry(position)
		doc := cmp.Or(e.Document, e.File)
		deleted := doc != nil && doc.Fate.Deleted && e.Verdict == sealing.Plain
		w.require(e.Unopened || deleted || d.Verdict(e) == sealing.Verified, "%+v is %v at the source", e, d.Verdict(e))
		flaw := d.Flaw(e)
		w.require(flaw == sealing.InOrder || flaw == sealing.Missing && explained, "%+v is %v at the source", e, flaw)
		placed = append(placed, d.Placed(e))
	}
	_, flaws := sealing.Arrange(placed)
	w.require(w.era > 1 || !slices.Contains(flaws, sealing.Moved), "the source finds %v", flaws)
}

var frameKinds = map[lanternpost.Kind]format.Kind{
	lanternpost.FromSource: format.Message, lanternpost.FromEditor: format.Reply, lanternpost.Upload: format.Document, lanternpost.Audience: format.Audience,
}

func (o *office) unseal(frame format.Entry) sealing.Letter {
	if _, known := o.letters[string(frame.Body)]; !known {
		o.letters[string(frame.Body)] = o.safe.Unseal(o.trust, frame)
	}
	return o.letters[string(frame.Body)]
}

func frameOf(e lanternpost.Entry) format.Entry {
	frame := format.Entry{ID: format.EntryID(e.EntryID), Kind: frameKinds[e.Kind], Format: format.BodyFormat(e.Format), Refers: format.EntryID(e.Refers), Body: e.Text}
	if d := e.Document; d != nil {
		frame.File = &format.File{Size: d.Size, Hash: d.Hash, Sealed: d.Sealed}
	}
	return frame
}

// plain returns a newsroom's entry as it would be without sealing.
func (w *world) plain(e lanternpost.Entry) lanternpost.Entry {
	if e.Kind == lanternpost.FromEditor && e.Document != nil { // editorsState has it verified
		e.Text = []byte(w.files.words[format.EntryID(e.EntryID)])
		return e
	}
	if w.office == nil || e.Kind == lanternpost.Note || e.Document != nil && e.Document.Deleted { // the only notes are the desk's own
		return e
	}
	letter := w.office.unseal(frameOf(e))
	w.require(letter.Verdict == sealing.Verified, "%+v is %v at the newsroom", e, letter.Verdict)
	e.Text = letter.Text
	if e.Document != nil {
		e.Document = new(*e.Document)
		e.Document.Name = string(letter.Text)
		e.Text = nil
	}
	return e
}

// opened returns some bytes from a source, with the messages in the clear.
func (w *world) opened(stream []byte) (texts []byte) {
	if w.office == nil {
		return stream
	}
	for {
		frame, n, _ := format.Decode(stream)
		if frame == nil {
			return texts
		}
		if e, ok := frame.(format.Entry); ok {
			texts = append(texts, w.office.unseal(e).Text...)
		}
		stream = stream[n:]
	}
}

// editorsState reads the codename's conversation as a new laptop would.
func (w *world) editorsState() sealing.State {
	if w.pointer == (wick.SessionID{}) {
		return sealing.State{}
	}
	o := w.office
	th := o.safe.With(sealing.State{})
	step, err := conversation.Open(deskTx{nil, w.boxes[w.pointer]}, w.deskWorld(w.pointer, nil))
	w.must(err)
	if hello := step.Introduction; hello.ID != 0 {
		th.Take(o.trust, o.unseal(format.Entry{ID: format.EntryID(hello.ID), Kind: format.Introduction, Format: format.Sealed, Body: hello.Body}))
	}
	var placed []sealing.Placed
	for _, e := range step.Resumed() {
		if e.Kind == lanternpost.Note {
			continue
		}
		if e.Document != nil && e.Document.Deleted {
			placed = append(placed, sealing.Placed{Name: sealing.NameOf(sourceKeys.Identity().Fingerprint(), frameOf(e).TravelsAs(), format.EntryID(e.EntryID))})
			continue
		}
		opened := th.Take(o.trust, o.unseal(frameOf(e)))
		w.require(opened.Verdict == sealing.Verified, "%+v is %v at an editor", e, opened.Verdict)
		placed = append(placed, sealing.Placed{Name: opened.Name, Parents: opened.Parents, Document: e.Document != nil})
	}
	_, flaws := sealing.Arrange(placed)
	w.require(w.era > 1 || !slices.ContainsFunc(flaws, func(f sealing.Flaw) bool { return f != sealing.InOrder }), "an editor finds %q", flaws)
	return th.State
}

// compose returns what an editor files for a reply: nothing while the source has no key, and sometimes a new audience first.
// If there is content, the reply offers that, and it is sealed in place.
func (s *story) compose(words string, content []byte) (messages []conversation.Message) {
	o := s.office
	if o == nil {
		return []conversation.Message{{ID: words, Text: []byte(words)}}
	}
	if s.count%7 == 0 {
		s.publish()
	}
	th := o.editors[s.count%2].With(s.editorsState())
	reply := format.Entry{ID: editorKeys[0].EntryID(s.pointer, format.Reply, words, nil), Kind: format.Reply, Body: []byte(words)}
	if content != nil {
		reply = editorKeys[0].Attach(s.pointer, words, words, content)
	}
	o.replies[reply.ID] = words
	batch := []format.Entry{reply}
	if s.count%3 == 0 || th.AudienceMissing() {
		named := sealing.AudienceText([]sealing.Identity{editorKeys[0].Identity(), editorKeys[1].Identity()})
		batch = []format.Entry{{ID: reply.ID + 1, Kind: format.Audience, Body: named}, reply}
	}
	sealed, err := th.Seal(o.trust, batch...)
	if err == sealing.ErrNoSource {
		return nil
	}
	s.must(err)
	for _, one := range sealed {
		m := conversation.Message{ID: fmt.Sprint(words, one.Entry.Kind), Entry: lanternpost.EntryID(one.Entry.ID), Text: one.Entry.Body}
		if one.Entry.Kind == format.Audience {
			m.Kind = lanternpost.Audience
		}
		messages = append(messages, m)
	}
	return messages
}
