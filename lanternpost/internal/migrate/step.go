package migrate

import (
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
)

// reopen returns a step on a conversation's records. Setting Over has the newsroom end the session, if there still is one.
func reopen(w *rewrite.Rewrite, s *rewrite.Stored, h conversation.Head) *conversation.Step {
	state := wick.Open
	if h.Over {
		state = wick.Failed
	}
	world := conversation.World{Box: s.ID, Era: h.Era, Now: func() time.Time { return w.Now }}
	return conversation.Reopen(records{s, state}, world, h)
}

// records are a transaction that has no streams.
type records struct {
	*rewrite.Stored
	state wick.State
}

func (r records) KeysAfter(prefix, after string, n int) []string {
	keys := slices.DeleteFunc(r.Keys(prefix), func(key string) bool { return key <= after })
	return keys[:min(n, len(keys))]
}

func (r records) Status() wick.Status                          { return wick.Status{State: r.state} }
func (records) Stream(wick.StreamID) (wick.StreamStatus, bool) { return wick.StreamStatus{}, false }
func (records) Peek(wick.StreamID) []byte                      { return nil }
func (records) PeekFirst(wick.StreamID, int) []byte            { return nil }
func (records) Release(wick.StreamID, int) error               { return wick.ErrEnded }
func (records) Write(wick.StreamID, []byte) (int64, error)     { return 0, wick.ErrEnded }
func (records) CloseWrite(wick.StreamID) error                 { return wick.ErrEnded }
func (records) Reset(wick.StreamID) error                      { return wick.ErrEnded }
func (records) Abort(string)                                   {}
