package main

import "testing"

// Four messages came early. An editor then looked twice while the archive was down, and was shown the last two.
func TestAPageThatLacksEntriesLeavesUnreadOnlyTheNewsAmongThem(t *testing.T) {
	// By how many of the four had come, and been read, before those looks: what is unread after them.
	for read, want := range []int{4, 3, 0, 0} {
		f := &file{offers: map[string]*Event{}}
		look := func(at float64, arg string) {
			f.events = append(f.events, &Event{T0: at, T: at + 1, Kind: "editor", Op: "mark read", Arg: arg, Shown: 2, Status: 200})
		}
		thread := new(Thread)
		for pos, tok := range []string{"a", "b", "c", "d"} {
			at := 10 * float64(pos+1)
			f.offers[tok] = &Event{T0: at}
			f.facts = append(f.facts, fact{tok, pos, at, at + 1})
			thread.Entries = append(thread.Entries, Entry{Kind: "source", Tok: tok, Pos: pos})
			if pos+1 == read {
				look(at+5, "page")
			}
		}
		look(50, partOfAPage)
		look(60, partOfAPage)
		for unread := range 5 {
			c := &court{findings: map[string][]string{}, checks: map[string]int{}}
			thread.Unread = unread
			c.filing(f, &Event{T0: 70, T: 71, Thread: thread})
			if taken := len(c.findings) == 0; taken != (unread == want) {
				t.Errorf("with %d read, a count of %d gives %v", read, unread, c.findings)
			}
		}
	}
}
