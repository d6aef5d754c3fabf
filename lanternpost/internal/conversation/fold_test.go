package conversation

import (
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
)

// noRecords is a transaction on a box that has only what its step holds in memory.
type noRecords struct{ Tx }

func (noRecords) Get(string) []byte                      { return nil }
func (noRecords) KeysAfter(string, string, int) []string { return nil }

func TestANamingKeySealsNoSegment(t *testing.T) {
	box := wick.SessionID{1}
	s := &Step{tx: noRecords{}, world: World{Box: box}, open: &Page{Runs: []Run{{Texts: [][]byte{[]byte("tip")}}}}}
	s.Stage = Live
	s.Entries = 1
	s.Key = NamingKey(box)
	g := must.Get(s.Gather())(t)
	must.Succeed(t, s.ListSegment(g))
	if g.Page == nil || g.Seal == s.Key || s.SealOf(0).Key != g.Seal {
		t.Errorf("the segment is sealed under %x, and the head has %+v", g.Seal, s.Seals)
	}
}
