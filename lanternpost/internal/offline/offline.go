// Package offline changes the conversations of a cell that is not running, by the same rules as a desk.
package offline

import (
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// Reopen returns a step on a conversation's records. Setting Over has the newsroom end the session, if there still is one.
func Reopen(w *rewrite.Rewrite, s *rewrite.Stored, h conversation.Head) *conversation.Step {
	state := wick.Open
	if h.Over {
		state = wick.Failed
	}
	world := conversation.World{Box: s.ID, Era: h.Era, Now: func() time.Time { return w.Now }}
	return conversation.Reopen(records{s, state}, world, h)
}

// Options are a source's choices, in the order in which they are made again.
var Options = []format.Option{format.NoHistory, format.Void}

// Choose makes a choice that the source made after the spool was saved.
func Choose(s *conversation.Step, option format.Option) {
	entries := s.Entries
	s.Choose(option)
	if option == format.Void { // its session may not be its source's, which has erased its folder
		s.Over = true
		s.Unseen = &conversation.Unseen{Position: entries, Seq: s.Out.Saved} // nothing says which replies were shown
	}
}

// DeleteDocument also ends a session that is still sending the document.
func DeleteDocument(s *conversation.Step, position int) error {
	arriving := len(s.Uploads)
	err := s.DeleteDocument(conversation.Asker{ID: s.ID}, position)
	s.Over = s.Over || len(s.Uploads) < arriving
	return err
}

// Documents returns those of a conversation that can be read.
func Documents(s *rewrite.Stored) (all []conversation.Document) {
	for _, key := range s.Keys(conversation.DocumentTable) {
		if d, err := conversation.DecodeDocument(s.Get(key)); err == nil {
			all = append(all, d)
		}
	}
	return all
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
