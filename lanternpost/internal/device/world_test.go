package device_test

// One codename's world: the newsroom's real rules, joined to these streams as package newsroom joins them to Wick's,
// and some devices, joined as package lanternpost joins them.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

type world struct {
	t    *testing.T
	seed uint64
	rand *rand.Rand
	now  time.Time
	told []string // the story so far

	spool
	backup   *spool
	era      uint32
	restored time.Time
	sessions []*session
	phones   []*phone

	everFiled map[string]bool // by their words
	received  []lanternpost.Entry
	office    *office
	files     *cabinet
}

// A spool is what a backup has.
type spool struct {
	boxes   map[wick.SessionID]device.Map
	pointer wick.SessionID
}

func (s spool) clone() spool {
	s.boxes = maps.Clone(s.boxes)
	for box, records := range s.boxes {
		s.boxes[box] = maps.Clone(records)
	}
	return s
}

var lookup = lanternpost.ID(format.Hello{}.LookupKey())

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, seed: seed, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1_800_000_000, 0), era: 1}
	w.boxes = map[wick.SessionID]device.Map{}
	w.everFiled = map[string]bool{}
	return w
}

func (w *world) tell(form string, args ...any) { w.told = append(w.told, fmt.Sprintf(form, args...)) }

func (w *world) require(ok bool, form string, args ...any) {
	if !ok {
		w.t.Helper()
		w.t.Fatalf("seed %d: %s, after %q", w.seed, fmt.Sprintf(form, args...), w.told)
	}
}

func (w *world) must(err error) {
	w.t.Helper()
	w.require(err == nil, "%v", err)
}

func (w *world) clock() time.Time {
	w.now = w.now.Add(time.Second)
	return w.now
}

func (w *world) newName() (id wick.SessionID) {
	for i := range 8 {
		id[i] = byte(w.rand.Uint())
	}
	return id
}

func (w *world) holder(box wick.SessionID) *session {
	if i := slices.IndexFunc(w.sessions, func(s *session) bool { return s.box == box }); i >= 0 {
		return w.sessions[i]
	}
	return nil
}

func (w *world) deskWorld(box wick.SessionID, s *session) conversation.World {
	known := conversation.World{Box: box, Now: w.clock, Era: w.era, Restored: w.restored}
	if s != nil {
		known.Session = s.id
	}
	return known
}

// step runs the newsroom's rules on a box.
func (w *world) step(box wick.SessionID, fn func(*conversation.Step)) {
	held := w.holder(box)
	s, err := conversation.Open(deskTx{held, w.boxes[box]}, w.deskWorld(box, held))
	w.must(err)
	if fn != nil {
		fn(s)
	}
	w.finish(box, held, s)
}

func (w *world) finish(box wick.SessionID, held *session, s *conversation.Step) {
	w.must(s.Finish())
	defer w.move(box, s.Move)
	defer w.confirm(box)
	defer w.feed(box, s.Download)
	for _, e := range s.Received {
		w.everFiled[whole(w.plain(e))] = true
		w.received = append(w.received, w.plain(e))
	}
	if held != nil && (s.Detach || held.failed && len(s.Uploads) == 0) {
		held.box = wick.SessionID{}
	}
	if w.pointer == box && !s.Leads(lookup) {
		w.pointer = wick.SessionID{}
	}
}

// confirm tells a source of its choice, and of the documents that a session has left, as if the archives had those at once.
func (w *world) confirm(box wick.SessionID) {
	for _, key := range slices.Sorted(maps.Keys(w.boxes[box])) {
		name, isChore := strings.CutPrefix(key, conversation.ChoreTable)
		if isChore && conversation.Chore(w.boxes[box][key]) == conversation.ChoreMove {
			maps.DeleteFunc(w.boxes[box], func(key string, _ []byte) bool { return strings.HasPrefix(key, conversation.PartPrefix(name)) })
			w.step(box, func(s *conversation.Step) {
				s.Discharge(conversation.Errand{Name: name, Chore: conversation.ChoreMove})
			})
		}
	}
	for _, option := range []format.Option{format.NoHistory, format.Void} {
		if name := conversation.ChoiceName(option); w.boxes[box][conversation.ChoreTable+name] != nil {
			w.step(box, func(s *conversation.Step) {
				s.Discharge(conversation.Errand{Name: name, Chore: conversation.ChoreConfirm})
			})
		}
	}
}

// move takes documents' bytes off their streams, as if an archive had them at once.
func (w *world) move(box wick.SessionID, due bool) {
	if !due {
		return
	}
	w.step(box, func(s *conversation.Step) {
		loads, err := s.Loads()
		w.must(err)
		for _, l := range loads {
			_, err := l.Seal()
			w.must(errors.Join(err, s.Archived(l)))
		}
	})
}

// serve lets the newsroom do what it can for a session.
func (w *world) serve(s *session) {
	if box := s.box; box != (wick.SessionID{}) {
		w.step(box, func(step *conversation.Step) {
			if w.pointer != (wick.SessionID{}) {
				step.Taken(w.pointer)
			} else if step.Stage == conversation.Claiming && !s.failed {
				w.pointer = box
				step.Claimed()
			}
		})
		return
	}
	records := device.Map{}
	v := conversation.OpenVisit(deskTx{s, records}, w.clock)
	if v.Begins {
		s.box = w.newName()
		w.boxes[s.box] = records
		w.finish(s.box, s, conversation.Begin(v, w.deskWorld(s.box, s)))
		return
	}
	var behind wick.SessionID
	admitted := false
	switch held := w.holder(w.pointer); {
	case !v.Waiting():
	case w.pointer == wick.SessionID{}:
		h, _ := conversation.DecodeHead(w.boxes[v.Known][conversation.HeadKey])
		v.TurnAway(format.Encode(format.Unknown{Restored: w.restored, Voided: h.Void || (deskTx{s, records}).Get(conversation.VoidingKey) != nil}))
	case held != nil && !held.failed:
		behind = held.id
		admitted = v.Answered(behind)
	default:
		admitted = true
	}
	_, err := v.Finish()
	w.must(err)
	if admitted {
		w.admit(s, behind)
	}
}

func (w *world) admit(s *session, behind wick.SessionID) {
	box := w.pointer
	var err error
	w.step(box, func(step *conversation.Step) { err = step.Yield(lookup, behind) })
	if err != nil || w.rand.IntN(4) == 0 { // a crash may come in between
		return
	}
	step, err := conversation.Resume(deskTx{s, w.boxes[box]}, w.deskWorld(box, s), lookup)
	w.must(err)
	s.box = box
	w.finish(box, s, step)
}

// filed returns the entries of a box. It takes no step, so what has only been acknowledged stays so.
func (w *world) filed(box wick.SessionID) []lanternpost.Entry {
	s, err := conversation.Open(deskTx{nil, w.boxes[box]}, w.deskWorld(box, nil))
	w.must(err)
	if s.Stage != conversation.Live {
		return nil
	}
	entries := s.Resumed()
	for _, key := range (deskTx{nil, w.boxes[box]}).Keys(conversation.DocumentTable) { // editors see one whose entry is lost
		d, err := conversation.DecodeDocument(w.boxes[box][key])
		w.must(err)
		if !slices.ContainsFunc(entries, func(e lanternpost.Entry) bool { return e.Position == d.Position }) {
			entries = append(entries, d.Entry)
		}
	}
	for i, e := range entries {
		entries[i] = w.plain(e)
	}
	return entries
}

func (w *world) restore() {
	w.spool = w.backup.clone()
	w.era++
	w.restored = w.clock()
	for _, s := range w.sessions {
		s.failed = true
		s.box = wick.SessionID{}
	}
	for box := range w.boxes {
		w.step(box, nil)
	}
}

// carry moves some of a session's bytes, acknowledgements and resets, or all of them.
func (w *world) carry(s *session, all bool) {
	lucky := func() bool { return all || w.rand.IntN(2) == 0 }
	advance := func(h *half, live bool) {
		if lucky() {
			h.acked = h.arrived
		}
		if rest := len(h.bytes) - h.arrived; live && lucky() {
			h.arrived += rest
		} else if live {
			h.arrived += w.rand.IntN(rest + 1)
		}
	}
	for _, p := range s.pipes {
		p.gone = p.gone || p.resetHeard && lucky()
		p.resetHeard = p.resetHeard || p.reset && !s.failed && lucky()
		advance(&p.up, !s.failed && !p.resetHeard)
		advance(&p.down, !s.overFor && !p.reset)
		if p.resetHeard && s.box != (wick.SessionID{}) { // as the handler is, in the write that acknowledges it
			w.step(s.box, nil)
		}
	}
	s.overFor = s.overFor || s.failed && lucky()
}

// A phone is a device's folder, and its session.
type phone struct {
	w       *world
	records device.Map
	session *session
	thread  *sealing.Thread
	run     int
	lastIDs [format.Document + 1]format.EntryID
}

func (w *world) newPhone(returning bool) *phone {
	p := &phone{w: w, records: device.Map{}}
	p.restart()
	p.do(func(d *device.Device) { d.Next.Return = returning })
	w.phones = append(w.phones, p)
	return p
}

func (p *phone) restart() {
	p.run++
	p.thread = sealing.NewThread(sourceKeys, sealing.Source, [16]byte{}, nil)
	for kind := range p.lastIDs {
		p.lastIDs[kind] = format.EntryID(p.w.rand.Uint64()>>2 + 1)
	}
}

func (p *phone) moment() device.Moment {
	return device.Moment{Now: p.w.clock(), NewID: func(kind format.Kind) format.EntryID {
		p.lastIDs[kind]++
		return p.lastIDs[kind]
	}}
}

func (p *phone) load() *device.Device {
	d, err := device.Load(p.records, [32]byte{1})
	p.w.must(err)
	return d
}

// do is one step.
func (p *phone) do(fn func(*device.Device)) {
	d := p.load()
	p.dress(d)
	if fn != nil {
		fn(d)
	}
	if d.Stage == device.Leaving {
		p.dial(d)
	}
	d.Start(fmt.Sprint(p.run), device.SessionID(p.session.id))
	chat := &p.session.pipes[0].down
	for d.Stage != device.Leaving && d.Stage != device.Unknown {
		frame, n, err := format.Decode(chat.peek())
		p.w.must(err)
		if frame == nil {
			break
		}
		chat.released += n
		err = d.Receive(p.moment(), device.Place{}, frame)
		p.w.require(err == nil, "%+v is refused at stage %d", frame, d.Stage)
	}
	if d.MayWrite() {
		p.upload(d)
		d.Send(p)
	}
	p.download(d)
	p.session.overFor = p.session.overFor || d.Stage == device.Unknown
	p.w.must(d.Save())
}

// dial leaves the old session as it is, so that its hello can still come late.
func (p *phone) dial(d *device.Device) {
	if p.session != nil {
		p.session.overFor = true
	}
	p.session = &session{id: p.w.newName(), phone: p, pipes: []*pipe{{}}, own: device.Map{}}
	p.w.sessions = append(p.w.sessions, p.session)
	d.Start(fmt.Sprint(p.run), device.SessionID(p.session.id))
	for _, frame := range d.Greet(format.Hello{}, device.Place{}) {
		p.Write(frame)
	}
}

// contentOf returns the bytes of the document with a name.
func contentOf(name string) []byte { return bytes.Repeat([]byte("the bytes of "+name), 20) }

func documentOf(name string) device.Document {
	return device.Document{Name: name, Size: int64(len(contentOf(name))), Hash: sha256.Sum256(contentOf(name))}
}

func (p *phone) upload(d *device.Device) {
	for i := 0; i < min(len(d.Uploads), format.MaxUploads); i++ {
		u := &d.Uploads[i]
		if u.Start == 0 && !p.session.overFor {
			offer, ok := d.Offer(*u)
			p.w.require(ok, "a document is not offered")
			u.Stream = uint32(len(p.session.pipes))
			u.Start = int64(len(format.Encode(offer)))
			rest := contentOf(d.Entry(u.Position).Document.Name)[u.From:]
			p.session.pipes = append(p.session.pipes, &pipe{up: half{bytes: append(format.Encode(offer), rest...)}, entry: offer.ID, file: u.File, from: int(u.From), start: int(u.Start)})
			d.Gone(*u)
		}
		if u.Start == 0 {
			continue
		}
		stream := p.session.pipes[u.Stream]
		stream.reset = u.Reset
		frame, _, _ := format.Decode(stream.down.peek())
		if u.Reset && (stream.gone || p.session.overFor) {
			d.Drop(*u)
			i--
		} else if !u.Reset && frame != nil {
			p.w.must(d.Receipt(*u, frame.(format.State)))
			i--
		}
	}
}

func (p *phone) Write(f format.Frame) int64 {
	if p.session.overFor {
		return 0
	}
	up := &p.session.pipes[0].up
	up.bytes = format.Append(up.bytes, f)
	return int64(len(up.bytes))
}

func (p *phone) Saved() int64 { return int64(p.session.pipes[0].up.acked) }

func (p *phone) Heard(u device.Upload) bool {
	return u.Start > 0 && int64(p.session.pipes[u.Stream].up.acked) >= u.Start
}

// settle has a phone reconnect if it must, and runs its session with no more faults until nothing is under way.
func (p *phone) settle() {
	for range 60 {
		p.do(func(d *device.Device) {
			if p.session.overFor && d.Stage != device.Unknown {
				d.Reconnect()
			}
		})
		p.w.carry(p.session, true)
		p.w.serve(p.session)
	}
}

func (w *world) wordsOf(d *device.Device, e device.Entry) string {
	if e.File != nil {
		return w.files.words[e.ID]
	}
	if e.Unopened {
		return w.office.replies[e.ID]
	}
	if e.Document != nil {
		return e.Document.Name
	}
	return string(d.Body(e.Position))
}
