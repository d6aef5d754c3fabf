package device_test

// A session without its packets: streams whose bytes, acknowledgements and resets arrive when the simulation says.

import (
	"maps"
	"slices"
	"strings"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

// A half is one direction of a stream.
type half struct {
	bytes                    []byte
	arrived, acked, released int
	closed                   bool
}

func (h *half) peek() []byte { return h.bytes[h.released:h.arrived] }

type pipe struct {
	up, down half
	// The source has reset it, the desk has heard so, and the source knows that.
	reset, resetHeard, gone bool
	// An upload's has a copy's bytes from an offset on, after an offer that ends at start.
	entry       format.EntryID
	file        string
	from, start int
	checked     bool
	wanted      format.EntryID // by a download
}

type session struct {
	id      wick.SessionID
	phone   *phone
	pipes   []*pipe // the first is the chat
	own     device.Map
	box     wick.SessionID
	failed  bool // at the desk
	overFor bool // at the source
}

// deskTx is a [conversation.Tx]. Its session is nil if the box has none.
type deskTx struct {
	*session
	records device.Map
}

func (tx deskTx) table(key string) device.Map {
	table, _, _ := strings.Cut(conversation.VisitKey, "/")
	if tx.session != nil && strings.HasPrefix(key, table) {
		return tx.own
	}
	return tx.records
}

func (tx deskTx) Get(key string) []byte        { return tx.table(key)[key] }
func (tx deskTx) Put(key string, value []byte) { tx.table(key)[key] = append([]byte{}, value...) }
func (tx deskTx) Delete(key string)            { delete(tx.table(key), key) }
func (tx deskTx) Keys(prefix string) []string  { return tx.KeysAfter(prefix, "", len(tx.records)) }

func (tx deskTx) KeysAfter(prefix, after string, n int) []string {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(tx.records)), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= after })
	return keys[:min(n, len(keys))]
}

func (tx deskTx) Status() wick.Status {
	if tx.session == nil {
		return wick.Status{State: wick.Failed}
	}
	status := wick.Status{State: wick.Open}
	if tx.failed {
		status.State = wick.Failed
	}
	for id := range tx.pipes {
		if st, ok := tx.Stream(wick.StreamID(id)); ok {
			status.Streams = append(status.Streams, st)
		}
	}
	return status
}

func (tx deskTx) Stream(id wick.StreamID) (wick.StreamStatus, bool) {
	if tx.session == nil || int(id) >= len(tx.pipes) {
		return wick.StreamStatus{}, false
	}
	p := tx.pipes[id]
	st := wick.StreamStatus{
		ID: id, Written: int64(len(p.down.bytes)), Saved: int64(p.down.acked), Room: 1 << 20, WriteClosed: p.down.closed,
		Received: int64(p.up.arrived), Released: int64(p.up.released), Reset: p.resetHeard,
	}
	if id > 0 {
		st.Class = wick.Bulk
	}
	return st, p.up.arrived > 0 || p.resetHeard
}

func (tx deskTx) Peek(id wick.StreamID) []byte {
	if _, ok := tx.Stream(id); !ok {
		return nil
	}
	return tx.pipes[id].up.peek()
}

func (tx deskTx) PeekFirst(id wick.StreamID, n int) []byte {
	arrived := tx.Peek(id)
	return arrived[:min(n, len(arrived))]
}

func (tx deskTx) Release(id wick.StreamID, n int) error {
	if n > 0 {
		tx.pipes[id].up.released += n
	}
	return nil
}

func (tx deskTx) Write(id wick.StreamID, p []byte) (int64, error) {
	if tx.session == nil || tx.failed {
		return 0, wick.ErrFailed
	}
	down := &tx.pipes[id].down
	down.bytes = append(down.bytes, p...)
	return int64(len(down.bytes)), nil
}

func (tx deskTx) CloseWrite(id wick.StreamID) error {
	tx.pipes[id].down.closed = true
	return nil
}

func (tx deskTx) Reset(id wick.StreamID) error {
	p := tx.pipes[id]
	p.up.released = p.up.arrived
	p.down.closed = true
	return nil
}

func (tx deskTx) Abort(string) { tx.failed = true }
