package intake

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/driver"
	"example.org/wick/internal/node"
	"example.org/wick/internal/session"
	"example.org/wick/internal/store"
	"example.org/wick/internal/stream"
	"example.org/wick/internal/when"
)

const (
	// A source is away after some ten round trips of owing an acknowledgement, or after so many of
	// its probes have failed to come that loss would explain it once in a thousand times.
	awayAfter      = 30 * time.Second
	quietAwayAfter = 5 * session.ProbeEvery

	// Packets that wait for a save may take up one in queuedShare of the node's memory budget.
	queuedShare = 4
	// heavy is what a session may buffer once the node has used three quarters of its budget, so
	// that those who hold the most wait first.
	heavy = 1 << 20
	// Past the budget or the spool's cap, what a session may hold of chat is halved for each further
	// eighth, down to one packet's worth. So nothing but that grows past seven quarters of either.
	rationSteps = 8
	maxHalvings = 6
	// wantedEvery is how often an abandoned opening looks whether its seat is wanted.
	wantedEvery = time.Second
)

// A resident is a session in its owner's memory, and the intake's [driver.End].
type resident struct {
	shard   *shard
	id      wick.SessionID
	driver  *driver.Session
	machine *session.Intake // nil if only records are left
	tomb    tomb            // how it ended, once it is retiring
	starved atomic.Bool
	posted  atomic.Int64 // its part of Node.queued
	waiting bool         // in the backlog, whose lock guards this

	// The rest belongs to the pass.
	since       time.Time // when it was loaded; or for a tomb, last used
	owedSince   time.Time // when it began to wait for an acknowledgement; zero if it does not
	buffered    int64     // its part of Node.buffered
	work        int       // the bits that its opening cost
	unconfirmed bool      // its part of door.unconfirmed
	abandoned   bool      // its part of door.abandoned
	seated      bool
	ended       bool // as of the last flush
	told        bool // the handler has seen that the session is over
	retiring    bool
	traced      []wick.BlockID // the stock, as the trace knows it
}

func newResident(sh *shard, id wick.SessionID, machine *session.Intake) *resident {
	r := &resident{shard: sh, id: id, machine: machine, since: time.Now(), seated: machine.Cause() == session.Running}
	r.driver = driver.New(machine, machine.Streams, r, r.handle)
	return r
}

// reserveKey names the saved blocks after the store's era. A restore starts a new era, and so
// leaves behind the blocks that may have been spent since the backup.
func (n *Node) reserveKey() string {
	return session.KeyReserve + strconv.FormatUint(n.store.Era(), 36)
}

// restore reads a session from the store.
func (sh *shard) restore(id wick.SessionID) (*resident, error) {
	prefix, reserve := statePrefix(id), sh.node.reserveKey()
	saved, err := sh.Range(prefix, "", 0)
	if err != nil {
		return nil, err
	}
	if len(saved) == 0 {
		e, err := sh.Get(tombKey(id))
		if len(e.Value) == 0 {
			return nil, cmp.Or(err, ErrNoSession)
		}
		return newTomb(sh, id, e.Value), nil
	}
	entries := make([]session.Change, len(saved))
	for i, e := range saved {
		if entries[i] = (session.Change{Key: e.Key[len(prefix):], Value: e.Value}); entries[i].Key == reserve {
			entries[i].Key = session.KeyReserve
		}
	}
	machine, err := session.RestoreIntake(time.Now(), &sh.node.protocol, session.ID(id), entries)
	if err != nil {
		sh.node.log.Error("a session has failed, and its state is left in the spool", "session", id, "why", err)
		return newTomb(sh, id, []byte{byte(session.LostState)}), nil
	}
	return newResident(sh, id, machine), nil
}

func (r *resident) receive(message []byte) {
	if r.machine == nil {
		return
	}
	n := r.shard.node
	r.post(len(message), func(now time.Time) {
		r.machine.Streams.Ration(n.ration())
		if r.machine.Receive(now, n.port.View(), message, r.tight()) != nil {
			n.counters.Drop(node.DropTampered)
		}
	})
}

// post has fn, which holds a packet of that size, called in the session's next pass.
func (r *resident) post(size int, fn func(time.Time)) {
	n := r.shard.node
	if !n.reserve(size) {
		return
	}
	r.posted.Add(int64(size))
	if !r.driver.Post(fn) {
		n.counters.Drop(node.DropOverload)
		r.unreserve()
	}
}

// reserve counts a packet as queued, or drops it if too many are.
func (n *Node) reserve(size int) bool {
	if n.queued.Add(int64(size)) > n.budget/queuedShare {
		n.queued.Add(-int64(size))
		n.counters.Drop(node.DropOverload)
		return false
	}
	return true
}

// tight reports whether the session's bulk streams must wait.
func (r *resident) tight() bool {
	n := r.shard.node
	used := n.buffered.Load()
	return used >= n.budget || used >= n.budget/4*3 && r.buffered > heavy || n.store.Full()
}

// ration returns how much chat a session may hold, and still take more, while room is short.
func (n *Node) ration() int {
	used, limit := n.store.Usage()
	steps := max(n.buffered.Load()*rationSteps/n.budget, used*rationSteps/limit) - rationSteps
	return stream.InteractiveWindow >> min(max(steps, 0), maxHalvings)
}

func (r *resident) Condition(now time.Time) driver.Condition {
	if r.machine == nil {
		return driver.Condition{Unsaid: r.tomb.unsaid}
	}
	silence := min(now.Sub(r.machine.Heard()), now.Sub(r.since))
	owed := !r.owedSince.IsZero() && min(silence, now.Sub(r.owedSince)) >= awayAfter
	return driver.Condition{
		Opening: !r.machine.Confirmed(),
		Away:    r.machine.Cause() == session.Running && (owed || silence >= quietAwayAfter),
		Starved: r.machine.Starved(),
		Tight:   r.tight() && r.hasBulk(),
	}
}

func (r *resident) hasBulk() bool {
	return slices.ContainsFunc(r.machine.Streams.Streams(), func(st *stream.Stream) bool { return st.ID().Bulk() })
}

// hasUnread reports whether Accept's caller has yet to read bytes that have been acknowledged.
func (r *resident) hasUnread() bool {
	return slices.ContainsFunc(r.machine.Streams.Streams(), func(st *stream.Stream) bool {
		return len(st.Peek()) > 0 && !st.Status().Reset
	})
}

func (r *resident) Record(key string) ([]byte, error) {
	e, err := r.shard.Get(recordKey(r.id, key))
	return e.Value, err
}

func (r *resident) Keys(prefix string) (keys []string, err error) {
	for record, err := range pager(r.shard.Range).records(r.id, prefix) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, record.Key)
	}
	return keys, nil
}

func (r *resident) handle(tx *driver.Tx) error {
	n := r.shard.node
	if n.cfg.Handle == nil {
		if tx.Unaccepted() != nil {
			tx.OnSaved(func() { n.backlog.push(r) })
		}
		return nil
	}
	over := tx.Status().Cause != session.Running
	if err := cmp.Or(n.cfg.Handle((*wick.Tx)(tx)), tx.Fault()); err != nil {
		if !r.shard.lost() {
			n.log.Warn("the handler failed, and will be called again", "session", r.id, "why", err)
		}
		return err
	}
	r.told = over
	return nil
}

func (r *resident) Begin(time.Time) { r.unreserve() }

func (r *resident) unreserve() { r.shard.node.queued.Add(-r.posted.Swap(0)) }

func (r *resident) Flush(now time.Time) (*session.Batch, time.Time) {
	if r.machine == nil {
		r.retiring = now.Sub(r.since) >= tombStays
		return new(session.Batch), now.Add(tombStays)
	}
	n, m := r.shard.node, r.machine
	view := n.port.View()
	batch := m.Flush(now, view)
	next := m.Deadline(now, view)
	r.starved.Store(m.Starved())
	r.setBuffered(int64(m.Streams.Buffered()))
	r.setOpening(!m.Confirmed(), !m.Confirmed() && now.Sub(r.since) >= abandonedAfter)

	if m.Streams.Idle() {
		r.owedSince = time.Time{}
	} else if r.owedSince.IsZero() {
		r.owedSince = now
	}
	switch c := r.Condition(now); {
	case c.Opening && !r.abandoned:
		next = when.Earliest(next, r.since.Add(abandonedAfter))
	case r.abandoned:
		next = when.Earliest(next, now.Add(wantedEvery))
	case !c.Away && !r.owedSince.IsZero() && m.Cause() == session.Running:
		next = when.Earliest(next, now.Add(awayAfter)) // so that the handler hears of an absence
	}

	done := r.told || n.cfg.Handle == nil && !r.hasUnread()
	unseated := r.abandoned && n.door.overrun(now)
	if unseated && !r.retiring {
		n.door.remember(r.work)
	}
	if r.retiring = unseated || m.Finished(now) && (done || !m.Confirmed()); r.retiring {
		r.tomb = tomb{cause: m.Cause(), unsaid: driver.Unsaid(m.Streams)}
	}
	r.ended = m.Cause() != session.Running
	return batch, next
}

func (r *resident) setBuffered(size int64) {
	r.shard.node.buffered.Add(size - r.buffered)
	r.buffered = size
}

func (r *resident) setOpening(unconfirmed, abandoned bool) {
	d := &r.shard.node.door
	if unconfirmed != r.unconfirmed {
		d.unconfirmed.Add(sign(unconfirmed))
	}
	if abandoned != r.abandoned {
		d.abandon(sign(abandoned), r.work)
	}
	r.unconfirmed, r.abandoned = unconfirmed, abandoned
}

func sign(more bool) int64 {
	if more {
		return 1
	}
	return -1
}

func (r *resident) Save(batch *session.Batch, records []session.Change, confirm bool) error {
	n := r.shard.node
	if used := confirm || len(records) > 0; used || len(batch.Changes) > 0 {
		if err := r.commit(r.changes(batch, records)); err != nil {
			return err
		}
		if used && r.machine == nil {
			r.since, r.retiring = time.Now(), false
		}
	}
	if n.cfg.Trace != nil {
		r.report(batch.Events)
	}
	n.send(batch.Replies)
	if r.seated && r.ended {
		r.seated = false
		r.shard.setSeat(r.id, false)
	}
	switch {
	case r.retiring && confirm:
		r.driver.Kick() // someone waits to hear that this pass went well
	case r.retiring:
		return r.retire()
	}
	return nil
}

func (r *resident) changes(batch *session.Batch, records []session.Change) []store.Change {
	changes := make([]store.Change, 0, len(batch.Changes)+len(records))
	prefix := statePrefix(r.id)
	for _, c := range batch.Changes {
		if c.Key == session.KeyReserve {
			c.Key = r.shard.node.reserveKey()
		}
		changes = append(changes, store.Change{Key: prefix + c.Key, Value: c.Value, Delete: c.Value == nil})
	}
	for _, c := range records {
		changes = append(changes, store.Change{Key: recordKey(r.id, c.Key), Value: c.Value, Delete: c.Value == nil})
	}
	return changes
}

func (r *resident) commit(changes []store.Change) error {
	done := make(chan error, 1)
	r.shard.Commit(changes, func(err error) { done <- err })
	switch err := <-done; {
	case errors.Is(err, store.ErrLost):
		return errMoved
	case err != nil:
		return fmt.Errorf("%w: %w", wick.ErrNotSaved, err)
	}
	return nil
}

func (r *resident) Stopped(why error) {
	r.unreserve()
	r.setBuffered(0)
	r.setOpening(false, false)
	if len(r.traced) > 0 {
		r.report([]session.Event{{Kind: session.Discarded, Blocks: slices.Clone(r.traced)}})
	}
	r.shard.evict(r, why)
}

func (r *resident) report(events []session.Event) {
	t := r.shard.node.cfg.Trace
	for _, e := range events {
		if e.Kind == session.Stocked {
			r.traced = append(r.traced, e.Blocks...)
		} else {
			r.traced = slices.DeleteFunc(r.traced, func(b wick.BlockID) bool { return slices.Contains(e.Blocks, b) })
		}
		switch {
		case e.Kind == session.Stocked && t.Stocked != nil:
			t.Stocked(r.id, e.Blocks)
		case e.Kind == session.Discarded && t.Discarded != nil:
			t.Discarded(r.id, e.Blocks)
		case e.Kind == session.Spent && t.Spent != nil:
			t.Spent(r.id, e.Blocks[0], wick.Purpose(e.Purpose))
		case e.Kind == session.Starved && t.Starved != nil:
			t.Starved(r.id, wick.StreamID(e.Stream), int64(e.End))
		}
	}
}
