package driver

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
)

// shortAnswer is ample for a receipt, and small beside a session's own state.
const shortAnswer = 1 << 10

// However full the spool is, the answer to an upload may take one part in answerShare of what that still holds there.
const answerShare = 8

// A Tx collects one step, and shows the session as it would be after it. Nothing happens to the
// session until commit, which cannot fail.
type Tx struct {
	s        *Session
	streams  map[stream.ID]*stream.Status // those that the step has opened or changed
	opened   [2]int                       // interactive, bulk
	ops      []func()
	box      Box
	records  map[string][]byte // by key, since the box is settled only when the step ends
	size     int
	beside   int // what the store counts beyond size
	onSaved  []func()
	confirm  bool
	deferred bool
	aborted  bool
	reason   string    // if aborted
	err      error     // a record could not be read or kept
	seen     Condition // once looked is set
	looked   bool
	read     bool  // it has asked for a record
	bulkRoom int64 // zero until it is needed
	returned bool  // the function that was given the Tx has
}

// Live returns tx, and panics if its step is over. What it was asked then would be dropped in silence.
func (tx *Tx) Live() *Tx {
	if tx.returned {
		panic("wick: a Tx was used after the function that was given it had returned")
	}
	return tx
}

// Session returns the session that the step belongs to.
func (tx *Tx) Session() *Session { return tx.s }

// OnSaved has fn called once the step is on disk.
func (tx *Tx) OnSaved(fn func()) { tx.onSaved = append(tx.onSaved, fn) }

// Defer lets the step's records wait for the next write that has anything else to save, at a source.
func (tx *Tx) Defer() {
	_, intake := tx.s.end.(Overlapper)
	tx.deferred = !intake
}

// Attach has fn called, with the session locked, if the step takes effect. It is for an End that
// saves something of its own along with the step, so the step's pass is confirmed.
func (tx *Tx) Attach(fn func()) {
	tx.confirm = true
	tx.ops = append(tx.ops, fn)
}

// First reports that the handler has yet to complete a step.
func (tx *Tx) First() bool { return !tx.s.greeted }

// Pass returns the pass that will save this step. Even if the step changes nothing, that pass then checks that
// this end still has the session, so that what the step has read is known to be current.
func (tx *Tx) Pass() Pass {
	tx.confirm = true
	return tx.s.flushed + 1
}

// Fault returns the error, if any, that dooms this step whatever its function returns.
func (tx *Tx) Fault() error { return tx.err }

// condition asks the End once, so that all of a step rests on one answer.
func (tx *Tx) condition() Condition {
	if !tx.looked {
		tx.seen = tx.s.condition(time.Now())
		tx.looked = true
	}
	return tx.seen
}

// Streams returns the IDs of the unfinished streams, in order.
func (tx *Tx) Streams() []stream.ID {
	ids := slices.Collect(maps.Keys(tx.streams))
	for _, st := range tx.s.streams.Streams() {
		ids = append(ids, st.ID())
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Stream returns an unfinished stream's status.
func (tx *Tx) Stream(id stream.ID) (stream.Status, bool) {
	var status stream.Status
	if changed := tx.streams[id]; changed != nil {
		status = *changed
	} else if st := tx.State(id); st != nil {
		status = st.Status()
	} else {
		return status, false
	}
	status.Room = min(status.Room, max(0, tx.left()))
	switch {
	case !id.Bulk() || status.Room == 0:
	case tx.condition().SpoolFull:
		status.Room = min(status.Room, tx.answerRoom(id, status))
	default: // each stream has a little of its own, so that one that is not read stops no other
		own := max(tx.ownRoom(), shortAnswer) - int64(status.Written-status.Acked)
		status.Room = int(min(int64(status.Room), max(tx.sharedRoom(), own, int64(tx.answerRoom(id, status)))))
	}
	return status, true
}

// ownRoom returns what each bulk stream may hold whatever the others do. For as many as there can be, that is a quarter of the session's.
func (tx *Tx) ownRoom() int64 {
	if tx.bulkRoom == 0 { // asked once, so that all of a step rests on one answer
		tx.bulkRoom = max(tx.s.end.BulkRoom(), 1)
	}
	return tx.bulkRoom / 4 / tx.mostBulk()
}

// mostBulk returns how many bulk streams the two ends may have together.
func (tx *Tx) mostBulk() int64 { return int64(tx.s.streams.Allowed() + limits.MaxStreams) }

// sharedRoom returns what the session's bulk streams may still be written of the rest, all together.
func (tx *Tx) sharedRoom() int64 {
	setAside := tx.mostBulk() * tx.ownRoom()
	room := tx.bulkRoom - setAside - int64(tx.size)
	for _, st := range tx.s.streams.Streams() {
		if status := st.Status(); st.ID().Bulk() && !status.Refused && !status.Reset {
			room -= int64(status.Written - status.Acked)
		}
	}
	return room
}

// answerRoom returns what may be written to a bulk stream while the spool is full. One that the other end
// opened always has room for a short answer, such as the receipt that finishes an upload and so frees its
// bytes. A service that answers as it reads needs more, or it could not empty the spool.
func (tx *Tx) answerRoom(id stream.ID, status stream.Status) int {
	if tx.Local(id) {
		return 0
	}
	room := max(shortAnswer, int(status.Received-status.Released)/answerShare)
	return max(room-int(status.Written-status.Acked), 0)
}

// change notes a stream's new status, and the operation that will bring it about.
func (tx *Tx) change(id stream.ID, status stream.Status, op func(*stream.Stream)) {
	if tx.streams == nil {
		tx.streams = map[stream.ID]*stream.Status{}
	}
	tx.streams[id] = &status
	tx.TakeUp(id)
	tx.ops = append(tx.ops, func() {
		// An earlier operation of this step may have finished the stream.
		if st := tx.s.streams.Stream(id); st != nil {
			op(st)
		}
	})
}

// Open opens a stream.
func (tx *Tx) Open(bulk bool) (stream.ID, error) {
	if err := tx.over(); err != nil {
		return 0, err
	}
	if c := tx.condition(); c.Opening && !c.Early {
		return 0, errOpening
	}
	opened := &tx.opened[class(bulk)]
	window := [...]int{limits.InteractiveWindow, limits.BulkWindow}[class(bulk)]
	id, room := tx.s.streams.Next(bulk)
	if room <= *opened {
		return 0, ErrNoRoom
	}
	// No stream is really opened before the step commits, so skip the IDs that it has already handed out.
	// Those of one kind go up in fours.
	id += stream.ID(4 * *opened)
	*opened++
	if bulk && !tx.condition().SpoolFull {
		tx.seen.SpoolFull = tx.s.end.SpoolFull() // the session may have had no bulk stream until now
	}
	tx.ops = append(tx.ops, func() { tx.s.streams.Open(bulk) })
	tx.change(id, stream.Status{Room: window}, func(*stream.Stream) {})
	return id, nil
}

// Write appends all of p to a stream, or none of it, and returns the stream's new length.
func (tx *Tx) Write(id stream.ID, p []byte) (uint64, error) {
	if err := tx.over(); err != nil {
		return 0, err
	}
	status, ok := tx.Stream(id)
	if !ok {
		return 0, ErrNoStream
	}
	if err := Writable(status); err != nil {
		return 0, err
	}
	if len(p) > status.Room {
		return 0, ErrNoRoom
	}
	status.Written += uint64(len(p))
	status.Room -= len(p)
	tx.size += len(p)
	p = slices.Clone(p)
	tx.change(id, status, func(st *stream.Stream) { st.Write(p) })
	return status.Written, nil
}

// Writable returns why a stream takes no more bytes, or nil.
func Writable(status stream.Status) error {
	switch {
	case status.Reset:
		return ErrReset
	case status.Closed:
		return ErrClosed
	case status.Refused:
		return fmt.Errorf("%w: the other end has stopped reading", ErrReset)
	}
	return nil
}

// CloseWrite closes this end's half of a stream.
func (tx *Tx) CloseWrite(id stream.ID) error {
	status, ok := tx.Stream(id)
	if !ok {
		return ErrNoStream
	}
	status.Closed = true
	status.Room = 0
	tx.change(id, status, (*stream.Stream).CloseWrite)
	return nil
}

// Close is CloseWrite, and also stops reading.
func (tx *Tx) Close(id stream.ID) error { return tx.close(id, false) }

// Reset is Close, and also drops what is under way.
func (tx *Tx) Reset(id stream.ID) error { return tx.close(id, true) }

func (tx *Tx) close(id stream.ID, reset bool) error {
	status, ok := tx.Stream(id)
	if !ok {
		return ErrNoStream
	}
	status.Closed = true
	status.Room = 0
	status.Stopped = true
	status.Released = status.Received
	op := (*stream.Stream).Close
	if reset {
		status.Reset = true
		op = (*stream.Stream).Reset
	}
	tx.change(id, status, op)
	return nil
}

// Peek returns the first n of a stream's bytes that are received and not released, or all if there are fewer.
func (tx *Tx) Peek(id stream.ID, n int) []byte {
	st := tx.s.streams.Stream(id)
	if st == nil {
		return nil
	}
	held := st.PeekAt(tx.released(st), max(n, 0))
	if err := tx.s.streams.Err(); err != nil {
		tx.Fail(fmt.Errorf("%w: %w", ErrNotSaved, err))
		tx.s.Kick() // for a pass to stop the session
		return nil
	}
	return slices.Clip(held)
}

// released returns how far a stream is released, with this step's changes.
func (tx *Tx) released(st *stream.Stream) uint64 {
	if changed := tx.streams[st.ID()]; changed != nil {
		return changed.Released
	}
	return st.Status().Released
}

// Unreleased returns how many bytes there are to Peek at in all streams together.
func (tx *Tx) Unreleased() (n int) {
	for _, st := range tx.s.streams.Streams() {
		n += int(st.Status().Received - tx.released(st))
	}
	return n
}

// Release gives up the first n bytes that Peek returns.
func (tx *Tx) Release(id stream.ID, n int) error {
	status, ok := tx.Stream(id)
	switch held := int(status.Received - status.Released); {
	case !ok:
		return ErrNoStream
	case n < 0 || n > held:
		return fmt.Errorf("cannot release %d bytes of the %d that Peek returns", n, held)
	case n > 0:
		status.Released += uint64(n)
		tx.change(id, status, func(st *stream.Stream) { st.Release(n) })
	}
	return nil
}

// Local reports whether this end opened the stream.
func (tx *Tx) Local(id stream.ID) bool {
	next, _ := tx.s.streams.Next(false)
	return id.Opener() == next.Opener()
}

// State returns an unfinished stream's state, or nil. It may be read in any later step.
func (tx *Tx) State(id stream.ID) *stream.Stream { return tx.s.streams.Stream(id) }

func class(bulk bool) int {
	if bulk {
		return 1
	}
	return 0
}
