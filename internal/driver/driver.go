// Package driver runs one of package session's state machines, and is the same at both ends. It
// owns the session's lock, its timer, and the order in which things happen:
//
//	packets ─ Post ─┐
//	timer ──────────┼─▶ Begin ▶ packets ▶ handler ▶ Flush ─▶ Save ▶ OnSaved ▶ wake the waiters
//	application ─ Try ┘  └───────── locked ─────────────┘
//
// Each such pass saves the protocol's state and the application's records in one write. A session
// has one pass at a time, so whatever happens during a save shares the next. Between passes it
// has no goroutine.
//
// It promises that nothing is reported or sent before the write that it rests on, and that after
// a failed write the session does nothing more.
package driver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/session"
	"example.org/wick/internal/stream"
	"example.org/wick/internal/when"
)

const (
	// maxInbox is a dozen seconds of the fastest source, by when it has sent them all again anyway.
	maxInbox = 1024
	// maxUnsaved is how many of the application's bytes may wait for a pass before it must wait too.
	maxUnsaved = 1 << 20
	// handleAgain is the pause after a handler's error.
	handleAgain = time.Second
	// tightEvery is how often a session whose bulk streams wait for room looks again. Room comes
	// back through other sessions, so nothing else would tell it.
	tightEvery = time.Second
)

// A Machine is what [session.Source] and [session.Intake] have in common.
type Machine interface {
	ID() session.ID
	Cause() session.Cause
	Closing() bool
	Agreed() bool
	Heard() time.Time
	Stock() int
	Close()
	Abort()
}

// A Condition is what only one end can tell of a session.
type Condition struct {
	Opening  bool // the application is not to see the session yet
	Parting  bool // the source has closed the session, and must stay until the service knows
	Away     bool
	Starved  bool
	Tight    bool // bulk streams must wait
	Unsaid   bool // the streams are forgotten, and not all that was written had been delivered
	Gateways int
	Stale    bool // the source's view of the network
}

// An End is what differs between a source and the intake. All but Save and Stopped are called
// with the session locked.
type End interface {
	Condition(now time.Time) Condition
	// Record and Keys read the application's saved records.
	Record(key string) ([]byte, error)
	Keys(prefix string) ([]string, error)

	// Begin starts a pass. All that the last one flushed has been saved.
	Begin(now time.Time)
	// Flush flushes the state machine, and says when the next pass is due, or zero.
	Flush(now time.Time) (*session.Batch, time.Time)
	// Save saves the batch and the records atomically, and then sends and reports what the batch
	// holds. With confirm, someone waits to hear that this end still has the session, even if
	// there is nothing to save.
	Save(batch *session.Batch, records []session.Change, confirm bool) error
	// Stopped is called once, after the last pass.
	Stopped(error)
}

// A Session is a running state machine.
type Session struct {
	machine Machine
	streams *stream.Mux
	end     End
	handle  func(*Tx) error
	done    chan struct{} // closed after End.Stopped

	// Packets arrive on goroutines that must not wait for mu.
	door               sync.Mutex
	inbox              []func(now time.Time)
	due, running, shut bool

	mu          sync.Mutex
	stopped     error
	timer       *time.Timer
	changed     chan struct{} // nil while nobody waits
	news        chan struct{} // likewise, but a pass that only confirms a step leaves it open
	unsaved     records
	unsavedSize int
	saving      records
	onSaved     []func()
	confirm     bool
	flushed     Step // the last pass to have flushed
	saved       Step
	handled     digest // as the handler last saw it; zero to have it called
	announced   digest // as the waiters last saw it
	handleAt    time.Time
	greeted     bool         // the handler has run
	accepted    [2]stream.ID // beyond the last that Accept returned, of each class
	reason      string
}

// New returns a Session that does nothing until it is kicked. handle may be nil.
func New(machine Machine, streams *stream.Mux, end End, handle func(*Tx) error) *Session {
	return &Session{machine: machine, streams: streams, end: end, handle: handle, done: make(chan struct{})}
}

// ID returns the session's name, which is fixed before the application sees the session.
func (s *Session) ID() session.ID { return s.machine.ID() }

// End returns what the Session was made with.
func (s *Session) End() End { return s.end }

// Post has fn called in the next pass, with the session locked. It never waits, and reports false
// if too much is waiting already, or the session has stopped.
func (s *Session) Post(fn func(now time.Time)) bool {
	s.door.Lock()
	room := len(s.inbox) < maxInbox && !s.shut
	if room {
		s.inbox = append(s.inbox, fn)
	}
	s.door.Unlock()
	s.Kick()
	return room
}

// Kick has a pass run soon. It never waits.
func (s *Session) Kick() {
	if s.claim() {
		go s.run()
	}
}

// claim makes a pass due, and reports whether it falls to the caller to run it.
func (s *Session) claim() bool {
	s.door.Lock()
	defer s.door.Unlock()
	idle := !s.running
	s.due, s.running = true, true
	return idle
}

func (s *Session) run() {
	for {
		s.door.Lock()
		inbox, due := s.inbox, s.due
		s.inbox, s.due, s.running = nil, false, due
		s.door.Unlock()
		if !due {
			return
		}
		if err := s.pass(inbox); err != nil {
			s.door.Lock()
			s.inbox, s.shut = nil, true // and running stays set, so no pass follows
			s.door.Unlock()
			s.end.Stopped(err)
			close(s.done)
			return
		}
	}
}

// pass returns an error once the session has stopped.
func (s *Session) pass(inbox []func(time.Time)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped != nil {
		return s.stopped
	}
	now := time.Now()
	s.end.Begin(now)
	for _, fn := range inbox {
		fn(now)
	}
	s.callHandler(now)
	batch, next := s.end.Flush(now)
	onSaved, confirm := s.onSaved, s.confirm || len(s.onSaved) > 0
	s.saving, s.unsaved, s.unsavedSize, s.onSaved, s.confirm = s.unsaved, nil, 0, nil, false
	s.flushed++

	s.mu.Unlock()
	err := s.end.Save(batch, s.saving.changes(), confirm)
	if err == nil {
		for _, fn := range onSaved {
			fn()
		}
	}
	s.mu.Lock()

	if err != nil {
		s.stop(err)
		return s.stopped
	}
	batch.Saved()
	changes := len(batch.Changes) + len(s.saving)
	s.saving, s.saved = nil, s.flushed
	present := s.digest(now)
	if changes > 0 || present != s.announced {
		s.announced = present
		s.wake()
	} else if confirm {
		release(&s.changed)
	}
	if present.Tight {
		next = when.Earliest(next, now.Add(tightEvery))
	}
	if s.handle != nil && present != s.handled && !present.Opening {
		if now.Before(s.handleAt) {
			next = when.Earliest(next, s.handleAt)
		} else {
			s.Kick()
		}
	}
	s.schedule(next)
	return nil
}

func (s *Session) callHandler(now time.Time) {
	if s.handle == nil || s.unsavedSize > maxUnsaved || now.Before(s.handleAt) {
		return
	}
	present := s.digest(now)
	if present == s.handled || present.Opening {
		return
	}
	tx := &Tx{s: s, seen: present.Condition, looked: true}
	if _, err := tx.run(s.handle); err != nil {
		s.handleAt = now.Add(handleAgain)
	} else {
		s.handled, s.greeted = present, true
	}
}

func (s *Session) schedule(next time.Time) {
	switch {
	case next.IsZero() || s.stopped != nil:
		if s.timer != nil {
			s.timer.Stop()
		}
	case s.timer == nil:
		s.timer = time.AfterFunc(time.Until(next), func() {
			if s.claim() {
				s.run()
			}
		})
	default:
		s.timer.Reset(time.Until(next))
	}
}

// A digest changes whenever there is news for the application.
type digest struct {
	Condition
	cause           session.Cause
	closing, agreed bool
	streams         uint64 // a hash, and never zero
}

func (s *Session) digest(now time.Time) digest {
	const prime = 1099511628211 // FNV's
	hash := uint64(1)
	for _, st := range s.streams.Streams() {
		p := st.Status()
		flags := uint64(st.ID())
		for _, flag := range [...]bool{p.Closed, p.Refused, p.EOF, p.Stopped, p.Reset} {
			if flags <<= 1; flag {
				flags++
			}
		}
		for _, n := range [...]uint64{flags, p.Written, p.Sent, p.Acked, p.Received, p.Released} {
			hash = (hash ^ n) * prime
			hash ^= hash >> 32
		}
	}
	return digest{s.end.Condition(now), s.machine.Cause(), s.machine.Closing(), s.machine.Agreed(), hash | 1<<63}
}

// Try runs fn as one step, and does not wait for it to be saved. If fn returns [ErrWait], the
// channel is closed when it is worth trying again.
func (s *Session) Try(fn func(*Tx) error) (<-chan struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := s.unsavedSize
	tx := &Tx{s: s}
	work, err := tx.run(fn)
	if tx.seen.Tight && !s.announced.Tight {
		// The caller knows what no pass has seen, and may now wait for it to change.
		s.announced.Tight, work = true, true
	}
	if s.unsavedSize != size {
		s.handled = digest{} // the records are news too
	}
	if work {
		s.Kick()
	}
	if err != ErrWait {
		return nil, err
	}
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed, err
}

// Await tries fn until it returns something other than [ErrWait].
func (s *Session) Await(ctx context.Context, fn func(*Tx) error) error {
	for {
		changed, err := s.Try(fn)
		if err != ErrWait {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Update runs fn once, and waits until its step is saved.
func (s *Session) Update(ctx context.Context, fn func(*Tx) error) error {
	var step Step
	err := s.Await(ctx, func(tx *Tx) error {
		if err := cmp.Or(ctx.Err(), tx.Stopped(), tx.Crowded()); err != nil {
			return err
		}
		step = tx.Step()
		return fn(tx)
	})
	if err != nil {
		return err
	}
	return s.Await(ctx, step.Saved)
}

// A Step numbers the passes.
type Step uint64

// Saved returns nil once the step is on disk, and until then [ErrWait].
func (step Step) Saved(tx *Tx) error {
	if tx.s.saved >= step {
		return nil
	}
	return cmp.Or(tx.s.stopped, ErrWait)
}

// Wake has every waiter look again.
func (s *Session) Wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wake()
}

func (s *Session) wake() {
	release(&s.changed)
	release(&s.news)
}

func release(waiters *chan struct{}) {
	if *waiters != nil {
		close(*waiters)
		*waiters = nil
	}
}

// News returns a channel that is closed when the session next changes. Looking at the session in
// an Update is no change, or a loop that looks and then waits would never rest.
func (s *Session) News() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.news == nil {
		s.news = make(chan struct{})
	}
	return s.news
}

// Stop starts no further save. The channel is closed once the one under way, if any, is over and
// the End has been told.
func (s *Session) Stop(why error) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stop(why)
	s.Kick()
	return s.done
}

func (s *Session) stop(why error) {
	s.stopped = cmp.Or(s.stopped, why)
	s.schedule(time.Time{})
	s.wake()
}

// records are changes to the application's records. A nil value is a deletion.
type records map[string][]byte

func (r records) changes() (changes []session.Change) {
	if len(r) == 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(r)) {
		changes = append(changes, session.Change{Key: key, Value: r[key]})
	}
	return changes
}
