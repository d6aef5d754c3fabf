package driver

// A stream outlives the process that accepted it, and the goroutine that was reading it does not.
// The rest of such a stream must never be taken for a new one: it would start in the middle of a
// request. So a stream's state says whether it has ever been accepted, and its first Read waits
// until that is saved.

import "example.org/wick/internal/stream"

// ResumeStreams has Unaccepted offer again the streams that an earlier run accepted. Call it
// before the session starts.
func (s *Session) ResumeStreams() { s.resume = true }

// Unaccepted returns the first stream of the other end's that is waiting to be accepted, or nil.
func (tx *Tx) Unaccepted() *stream.Stream {
	for _, st := range tx.s.streams.Streams() {
		if tx.unclaimed(st) && (tx.s.resume || !st.Accepted()) {
			return st
		}
	}
	return nil
}

// unclaimed reports whether st is the other end's, still being read, and not yet accepted in this run.
func (tx *Tx) unclaimed(st *stream.Stream) bool {
	id := st.ID()
	return !tx.Local(id) && id >= tx.s.accepted[class(id.Bulk())] && !st.Status().Stopped
}

// Accept notes that a stream has been given to the application, and returns the step that saves the fact.
func (tx *Tx) Accept(st *stream.Stream) Pass {
	tx.ops = append(tx.ops, st.Accept, func() { tx.s.accepted[class(st.ID().Bulk())] = st.ID() + 1 })
	return tx.Pass()
}

// ResetOrphans resets the streams that an earlier run accepted and left unfinished, so that the
// other end hears of the cut and does not wait for ever. It returns how many there were.
func (tx *Tx) ResetOrphans() (count int) {
	for _, st := range tx.s.streams.Streams() {
		status := st.Status()
		done := status.Closed && status.EOF && status.Released == status.Received
		if tx.unclaimed(st) && st.Accepted() && !done {
			tx.Reset(st.ID()) // it fails only for a stream that there is not
			count++
		}
	}
	return count
}
