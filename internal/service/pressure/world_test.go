package pressure

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/protocol/stream"
)

const (
	tick = 250 * time.Millisecond
	// coreHashes is what one core does in a second.
	coreHashes = 10e6
	// linkPackets is what arrives in a tick from 100 Mbit/s, after loss.
	linkPackets = 500
	roundTrip   = 2 * time.Second
	// A session keeps sessionKeys, of which leftKeys outlive it.
	sessionKeys = 5
	leftKeys    = 3
)

// A world is one node that has the whole cell, with honest sources and a stranger. Nothing that is
// saved in it is ever folded away, so it fills faster than a real one.
type world struct {
	m      *Machine
	now    time.Time
	random *rand.Rand
	spool  Measurement
	commit time.Duration // that each takes

	sessions []*visitor
	gone     int // of those
	waiting  []*visitor
	stranger stranger

	arrivals float64    // of honest sources, each second
	arriving []*visitor // those whose tip is not yet saved
	tally    worldTally
}

// A worldTally is what has happened since it was last printed.
type worldTally struct {
	tips, refused, madeWay int
	slowest                time.Duration // from dialling until a tip was saved
	dearest                int
	added                  int // the stranger's packets that were taken
}

type stranger struct {
	cores    float64
	trick    string
	hashes   float64
	sessions []*visitor
}

// A visitor is one source, from its first hello.
type visitor struct {
	Account
	honest  bool
	request Request
	dialled time.Time // zero once it has been refused
	next    time.Time // when its next packet arrives; zero while it waits for a seat
	seated  bool
	present bool
}

func (*visitor) Wake() {}

func newWorld(cfg Config) *world {
	w := &world{
		m: New(cfg), now: time.Unix(1_800_000_000, 0), random: rand.New(rand.NewPCG(1, 1)), commit: 30 * time.Millisecond,
		spool: Measurement{Cap: 2 << 30, DiskSpare: 1 << 40, Share: 1},
	}
	w.m.Measure(w.now, w.spool)
	return w
}

func (w *world) seated() int { return len(w.sessions) - w.gone }

func (w *world) step() {
	w.now = w.now.Add(tick)
	w.spool.Full = w.spool.Spool >= w.spool.Cap || w.spool.DiskSpare < diskStep
	w.m.Measure(w.now, w.spool)
	w.m.Time(w.commit, false)
	for due := w.arrivals*tick.Seconds() + w.random.Float64(); due >= 1; due-- {
		w.dial(false)
	}
	// The honest come last, so that the stranger has every advantage.
	w.attack()
	w.arriving = slices.DeleteFunc(w.arriving, w.advance)
	w.deal()
	if w.now.Unix()%30 == 0 && w.now.Nanosecond() == 0 {
		w.probe()
	}
}

func (w *world) dial(returning bool) {
	w.arriving = append(w.arriving, &visitor{honest: true, request: Request{Returning: returning}, dialled: w.now, next: w.now})
}

// advance takes an honest source's next packet, and reports whether it has no more to send.
func (w *world) advance(v *visitor) (done bool) {
	switch {
	case v.next.IsZero() || w.now.Before(v.next):
	case !v.seated:
		w.knock(v)
	case w.add(v, 2, 4000):
		w.tally.tips++
		w.tally.slowest = max(w.tally.slowest, w.now.Sub(v.dialled))
		return true
	default:
		v.next = w.now.Add(roundTrip)
	}
	return v.dialled.IsZero()
}

func (w *world) knock(v *visitor) {
	v.next = time.Time{}
	v.request.Asked = w.now
	if w.m.Hears(nil) {
		w.answer(v, w.m.Knock(w.now, v.request))
	} else {
		w.answer(v, Answer{Verdict: Ignore})
	}
}

func (w *world) answer(v *visitor, answer Answer) {
	if answer.Verdict == Wait {
		v.request.Turns++
		w.waiting = append(w.waiting, v)
		return
	}
	v.next = w.now.Add(roundTrip)
	switch {
	case answer.Verdict == Admit:
		w.admit(v)
	case answer.Verdict == Demand && v.honest:
		w.tally.dearest = max(w.tally.dearest, answer.Work)
		v.request.Proved = answer.Work
		v.next = v.next.Add(time.Duration(math.Exp2(float64(answer.Work)) / coreHashes * float64(time.Second)))
	case answer.Verdict == Refuse && v.honest:
		w.tally.refused++
		v.dialled = time.Time{}
	}
}

func (w *world) deal() {
	waiting := w.waiting
	w.waiting = nil
	var requests []Request
	for _, v := range waiting {
		requests = append(requests, v.request)
	}
	turn := w.m.Deal(w.now, Tally{Seated: int32(w.seated())}, requests)
	w.m.Settle(w.now, turn)
	for i, v := range waiting {
		w.answer(v, turn.Answers[i])
	}
	for _, a := range turn.Leavers {
		w.tally.madeWay++
		w.end(a.Session.(*visitor))
	}
}

func (w *world) admit(v *visitor) {
	w.m.Enter(w.now, &v.Account)
	w.seat(v, Stranger, w.now)
	w.m.Spend(&v.Account, 15, 8000)
	switch {
	case v.honest:
	case w.stranger.trick == "churn":
		w.end(v)
	case w.stranger.trick == "abandon":
		w.m.Report(w.now, &v.Account, Status{Standing: Opening, Seated: true})
		fallthrough
	default:
		w.stranger.sessions = append(w.stranger.sessions, v)
	}
}

func (w *world) seat(v *visitor, standing Standing, since time.Time) {
	v.Session = v
	v.seated = true
	v.present = since.Equal(w.now)
	w.sessions = append(w.sessions, v)
	w.spool.Keys += sessionKeys
	w.m.Report(since, &v.Account, Status{Standing: standing, Seated: true, Opened: since, Heard: since})
}

func (w *world) end(v *visitor) {
	if v.status.Standing >= Opening {
		w.spool.Keys -= leftKeys
	}
	v.present = false
	w.gone++
	w.spool.Keys -= sessionKeys - leftKeys
	w.m.Report(w.now, &v.Account, Status{})
}

// probe has every source that is present show it.
func (w *world) probe() {
	for _, v := range w.sessions {
		if v.present {
			status := v.status
			status.Heard = w.now
			w.m.Report(w.now, &v.Account, status)
		}
	}
}

// add has a session send a packet that would leave so many keys and bytes, and reports whether it was taken.
func (w *world) add(v *visitor, keys, bytes int) bool {
	if !w.m.Hears(&v.Account) || w.m.Room(&v.Account).Chat == stream.NoChat {
		return false
	}
	w.m.Spend(&v.Account, keys+2, bytes+1000) // its state and its head are written over
	w.spool.Keys += int64(keys)
	w.spool.Spool += int64(bytes)
	return true
}

// attack has the stranger buy what seats it can, and spend the rest of its link on its trick.
func (w *world) attack() {
	s := &w.stranger
	if s.trick == "" {
		return
	}
	s.hashes += s.cores * coreHashes * tick.Seconds()
	packets := linkPackets
	price := w.m.State(w.now).Price
	mostHellos := linkPackets / 2
	// One that saves up lets the price fall, with as many openings as do not stop that, and then buys its way up again.
	if allowed, _ := w.m.allowed(w.now, &w.m.door); s.trick == "save-up" && price > leastWork && s.hashes < math.Exp2(mostWork+4) {
		mostHellos = max(allowed-1-w.m.door.passed, 0)
	} else if price > 0 {
		mostHellos = allowed + 1 // more would meet a higher price
	}
	for cost := math.Exp2(float64(price)); mostHellos > 0 && s.hashes >= cost; mostHellos-- {
		s.hashes -= cost
		packets--
		w.knock(&visitor{request: Request{Proved: price}})
	}
	for ; packets > 0 && len(s.sessions) > 0; packets-- {
		// The newest have the most left of their first words.
		v := s.sessions[max(len(s.sessions)-1-w.random.IntN(100), 0)]
		if packets%2 == 0 {
			v = s.sessions[w.random.IntN(len(s.sessions))]
		}
		if s.trick == "keys" && w.add(v, 4, 400) || s.trick == "bytes" && w.add(v, 1, 3700) {
			w.tally.added++
		}
	}
	if s.trick == "abandon" {
		s.sessions = slices.DeleteFunc(s.sessions, w.age)
	}
}

// age moves an opening on that is never followed up, and reports whether it has gone.
func (w *world) age(v *visitor) bool {
	switch age := w.now.Sub(v.entered); {
	case age < AbandonedAfter:
		return false
	case age < 3*AbandonedAfter && !w.m.Overrun(w.now):
		w.m.Report(w.now, &v.Account, Status{Standing: Abandoned, Seated: true})
		return false
	}
	w.end(v)
	return true
}

// leave has the stranger go, and leave its sessions behind.
func (w *world) leave() {
	for _, v := range w.stranger.sessions {
		v.present = false
		if v.status.Standing >= Opening {
			w.end(v)
		}
	}
	w.stranger = stranger{}
}
