package main

import (
	"math/rand/v2"
	"testing"
)

func TestOnlyAReplyThatTheDeskSaysItPassedOverIsWrittenAgain(t *testing.T) {
	reply := replyState{Kind: "editor", Delivery: "unknown"}
	note := replyState{Kind: "note", Author: "Lanternpost", Text: "Unless the source has answered them, write them again."}
	if !passedOver([]replyState{reply, note}) {
		t.Error("the desk's note is not heeded")
	}
	colleagues := note
	colleagues.Author = "mara"
	for _, entries := range [][]replyState{{reply}, {reply, colleagues}, {{Kind: "editor", Delivery: "sent"}, note}} {
		if passedOver(entries) {
			t.Errorf("the first of %+v no longer counts as waiting", entries)
		}
	}
	p := &person{again: map[string]string{"old": "new"}}
	if p.hasAgain("old") {
		t.Error("a reply that no screen has shown stands in for another")
	}
}

func TestOnlyLimitTwoExcusesAReplyThatIsWrittenAgain(t *testing.T) {
	const lost = 100
	tok := token(rand.New(rand.NewPCG(1, 1)), "s00", 'r', 1)
	for name, story := range map[string]struct {
		written, returned   float64
		archiveToo, excused bool
	}{
		"the limit":                   {50, 150, true, true},
		"written after the restore":   {120, 150, true, false},
		"the source has not returned": {50, 80, true, false},
		"an archive was left":         {50, 150, false, false},
	} {
		c := &court{files: map[string]*file{"s00": {
			offers: map[string]*Event{tok: {T0: story.written}},
			wipes:  []wipe{{from: lost, restore: true, archiveToo: story.archiveToo}},
			events: []*Event{{Kind: "view", T: story.returned, View: &View{NoHistory: true}}},
		}}}
		if c.mayPassOver(&Event{Err: tok}) != story.excused {
			t.Errorf("%s: excused is %v", name, !story.excused)
		}
	}
}
