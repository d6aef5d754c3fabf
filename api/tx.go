package api

import (
	"cmp"
	"math"

	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// MaxRecord is the largest value of one record. A key may have 256 bytes, and one step may write
// and put 5 MiB in all. At the intake it must also fit one write to the spool, where each put or deletion
// counts its key twice, and 140 bytes more. By that count 6 MiB always fit.
const MaxRecord = limits.MaxRecord

// A Tx is one atomic step of a session: see [Session.Update]. It sees its own changes, and is
// valid only until the function that was given it returns. To use it later panics.
//
// A record is a key and a value of the application's own, kept beside the session and encrypted
// at rest. Records are never sent, and outlive the session until they are deleted. At the intake
// their keys are not encrypted, and the part of a key before its first slash is its table, which
// can be watched across all sessions. Keep to a few tables.
type Tx driver.Tx

func (tx *Tx) driver() *driver.Tx { return (*driver.Tx)(tx).Live() }

// A Handler is called when a session has opened or resumed, and whenever it has news: bytes have
// arrived, bytes were sent or saved, an Update has run, or its status has changed. It is not told
// which; it looks. What it does is saved in the very write that saves the news, and it costs no
// goroutine in between. The rules of [Session.Update] apply. If it returns an error, nothing that
// it asked for happens, and it is called again in a second, then in two, and so on
// up to five minutes.
//
// The bytes that it sees may not be saved yet. Whatever must not happen twice, and cannot be done
// through the Tx, belongs in [Tx.OnSaved].
type Handler func(*Tx) error

// Session returns the session, for its ID, or for use after the Tx.
func (tx *Tx) Session() *Session { return (*Session)((*driver.Tx)(tx).Session()) }

// OnSaved has fn called once this step is on disk, in the order of the session's steps, and never
// if it is not. It must be quick, and must not wait for an Update. A crash, or a takeover, may come first.
func (tx *Tx) OnSaved(fn func()) { tx.driver().OnSaved(fn) }

// Defer says that the step's records follow from what is saved already. If it changes nothing else, a source then counts it as saved
// at once, and writes them with the next change. A crash, or [Session.Close], before that loses them. At the intake it does nothing.
func (tx *Tx) Defer() { tx.driver().Defer() }

// First reports that the [Handler] has yet to complete a step since the session was opened or
// resumed here. That is the time to make up for an OnSaved that a crash or a takeover prevented.
func (tx *Tx) First() bool { return tx.driver().First() }

// Status is [Session.Status], with this step's changes.
func (tx *Tx) Status() Status {
	p := tx.driver().Status()
	status := Status{
		State: stateOf(p), Reason: p.Reason, Heard: p.Heard, Away: p.Away,
		Gateways: p.Gateways, Stale: p.Stale, Trouble: p.Trouble, Stock: p.Stock, Starved: p.Starved, SpoolFull: p.SpoolFull,
		Revocations: p.Revocations, CaughtUp: p.CaughtUp, Stranded: p.Stranded, NextCell: Cell(p.NextCell),
		Forgotten: p.Cause == session.LostState || p.Cause == session.Unknown, Era: p.Era,
		Cuts: string(cmp.Or(p.Buried, tx.driver().Cuts())),
	}
	for _, id := range tx.driver().Streams() {
		st, _ := tx.Stream(StreamID(id))
		status.Streams = append(status.Streams, st)
	}
	return status
}

// Stream returns one stream's status, and whether there is such a stream. A stream is finished,
// and forgotten, once both halves are closed, all written is saved and all received is released.
func (tx *Tx) Stream(id StreamID) (StreamStatus, bool) {
	p, ok := tx.driver().Stream(stream.ID(id))
	if !ok {
		return StreamStatus{}, false
	}
	status := StreamStatus{
		ID: id, Local: tx.driver().Local(stream.ID(id)),
		Written: int64(p.Written), Sent: int64(p.Sent), Saved: int64(p.Acked), Room: p.Room, WriteClosed: p.Closed,
		Received: int64(p.Received), Released: int64(p.Released), EOF: p.EOF,
		Refused: p.Refused, Reset: p.Reset,
	}
	if stream.ID(id).Bulk() {
		status.Class = Bulk
	}
	return status, true
}

// Open opens a stream, or returns [ErrNoRoom] if too many are open, or the session is still [Opening].
func (tx *Tx) Open(class Class) (StreamID, error) {
	id, err := tx.driver().Open(class == Bulk)
	return StreamID(id), err
}

// Write appends all of p to a stream, or none of it with [ErrNoRoom]. It returns the stream's new
// length, for [Status.Delivery].
func (tx *Tx) Write(id StreamID, p []byte) (end int64, err error) {
	length, err := tx.driver().Write(stream.ID(id), p)
	return int64(length), err
}

// CloseWrite closes this end's half of a stream.
func (tx *Tx) CloseWrite(id StreamID) error { return tx.driver().CloseWrite(stream.ID(id)) }

// Peek returns the bytes of a stream that have been received and not released. They must not be
// changed, or kept beyond the Tx. Flow control bounds them, so release a long message in parts.
func (tx *Tx) Peek(id StreamID) []byte { return tx.PeekFirst(id, math.MaxInt) }

// PeekFirst returns at most the first n of those bytes. The intake may have to read them from its
// spool, so prefer this to Peek on a stream whose bytes are left waiting.
func (tx *Tx) PeekFirst(id StreamID, n int) []byte { return tx.driver().Peek(stream.ID(id), n) }

// Release gives up the first n bytes that Peek returns, which makes room for the other end to send more.
func (tx *Tx) Release(id StreamID, n int) error { return tx.driver().Release(stream.ID(id), n) }

// Reset abandons a stream in both directions, and drops what is still under way.
func (tx *Tx) Reset(id StreamID) error { return tx.driver().Reset(stream.ID(id)) }

// Abort fails the session at both ends, and drops what is still under way. The reason stays at this end.
func (tx *Tx) Abort(reason string) { tx.driver().Abort(reason) }

// Get returns a record's value, or nil if there is none. The value must not be changed. If the
// record cannot be read, Get returns nil and the step fails: see [Tx.Err].
func (tx *Tx) Get(key string) []byte { return tx.driver().Get(key) }

// Err returns why this step will fail whatever its function returns, or nil. Nothing that such a step
// asks of the Tx happens. But a record that it took for absent may only have been unreadable, so
// check Err before acting on what a step saw in any other way.
func (tx *Tx) Err() error { return tx.driver().Fault() }

// Keys returns the keys of the records that start with prefix, in order. At the intake it costs as
// much as reading their values.
func (tx *Tx) Keys(prefix string) []string { return tx.KeysAfter(prefix, "", math.MaxInt) }

// KeysAfter returns the first n of those keys that sort later than after, and costs no more than
// they do. Unless after is empty, it and prefix must be of one table.
func (tx *Tx) KeysAfter(prefix, after string, n int) []string {
	return tx.driver().Keys(prefix, after, n)
}

// Put sets a record to a copy of value. If it is longer than [MaxRecord], or the key is empty, the Update fails.
func (tx *Tx) Put(key string, value []byte) { tx.driver().Set(key, append([]byte{}, value...)) }

// Delete removes a record, if there is one.
func (tx *Tx) Delete(key string) { tx.driver().Set(key, nil) }
