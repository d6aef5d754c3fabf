package main

import "testing"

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
