package device_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
)

// A salvage leaves any of a conversation's records out, or brings back an earlier value of each. The session may go on.
func TestSimulatedSalvagesHideNoLossAndOpenNoRestriction(t *testing.T) {
	harmed := 0
	for seed := range *seeds {
		s := &story{world: newWorld(t, seed), written: map[string]*writing{}, had: map[string]bool{}, salvaging: true}
		s.newPhone(false)
		var past []spool
		restrictAt := s.rand.IntN(200)
		for i := range 200 {
			s.act()
			if i >= restrictAt && s.pointer != (wick.SessionID{}) && !s.head().Restricted() {
				s.step(s.pointer, func(step *conversation.Step) {
					s.must(step.Change(s.asker(), filing.Change{Editors: &[]string{"ana"}}))
				})
			}
			past = append(past, s.spool.clone())
		}
		if s.pointer == (wick.SessionID{}) {
			continue
		}
		if s.salvage(past) {
			harmed++
		}
		for range 50 {
			s.act()
		}
		s.end(map[device.Standing]int{})
	}
	if harmed < int(*seeds/10) {
		t.Errorf("only %d salvages lost an entry", harmed)
	}
}

func (s *story) head() *conversation.Head {
	h, err := conversation.DecodeHead(s.boxes[s.pointer][conversation.HeadKey])
	s.must(err)
	return &h
}

// salvage damages the codename's box, has it mended, and reports whether an entry is lost.
func (s *story) salvage(past []spool) (lost bool) {
	box := s.pointer
	records := s.boxes[box]
	sound := maps.Clone(records)
	before := s.filed(box)
	restricted := s.head().Restricted()
	for _, key := range slices.Sorted(maps.Keys(records)) {
		named := strings.HasPrefix(key, conversation.PartTable) || strings.HasPrefix(key, conversation.ChoreTable) // at random, and not from the seed
		if named || s.rand.IntN(4) > 0 {
			continue
		}
		delete(records, key)
		if earlier, ok := past[s.rand.IntN(len(past))].boxes[box][key]; ok && s.rand.IntN(2) == 0 {
			records[key] = earlier
		}
		s.tell("a salvage leaves %d bytes of %s", len(records[key]), key)
	}
	intact := func(key string) bool { return bytes.Equal(records[key], sound[key]) }
	unharmed := maps.EqualFunc(records, sound, bytes.Equal)
	knowsItsEnd := intact(conversation.HeadKey) || intact(conversation.OpenKey)
	knowsItsEditors := intact(conversation.HeadKey) || intact("id/editors")

	s.era++
	s.restored = s.clock()
	var h conversation.Head
	for other := range s.boxes {
		s.step(other, func(step *conversation.Step) {
			s.must(step.Recover())
			if other == box {
				h = step.Head
			}
		})
	}
	if h.Stage == conversation.Absent {
		return true
	}
	s.require(!h.Restored.IsZero(), "nobody is told of the salvage")
	s.require(!restricted || !knowsItsEditors || !h.Admits("bo"), "it is shown to an editor who was shut out")

	after := s.filed(box)
	has := func(e lanternpost.Entry) bool {
		return slices.ContainsFunc(after, func(a lanternpost.Entry) bool {
			return a.Position == e.Position && bytes.Equal(a.Text, e.Text) && whole(a) == whole(e)
		})
	}
	lost = slices.ContainsFunc(before, func(e lanternpost.Entry) bool { return whole(e) != "" && !has(e) })
	noted := h.Count[lanternpost.Note] > 0
	s.require(!lost || noted || !knowsItsEnd, "an entry is lost, and no note says so")
	s.require(!lost || !unharmed, "a sound entry is lost")
	return lost
}
