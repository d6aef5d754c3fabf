package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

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

// Ada read three messages from 50 to 51, and looks at the count at 70.
func TestOnlyAColleaguesNoteOrAssignmentThatConcernsAnEditorLeavesOneUnread(t *testing.T) {
	write := func(at float64, who, token string, status int) *Event {
		return &Event{T0: at, T: at + 1, Kind: "editor", Who: who, Op: "write", Toks: []string{token}, Status: status}
	}
	note := func(at float64, who string) *Event { return write(at, who, "s01n001q00001", 200) }
	assign := func(at float64, to string) *Event {
		return &Event{T0: at, T: at + 1, Kind: "editor", Who: "bob", Op: "assignee", Arg: to, Status: 200}
	}
	for _, c := range []struct {
		name        string
		acts        []*Event
		news        float64 // when a fourth message came
		least, most int
	}{
		{"an assignment", []*Event{assign(60, "ada")}, 0, 1, 1},
		{"one that changes nothing", []*Event{assign(20, "ada"), assign(60, "ada")}, 0, 0, 0},
		{"one to another", []*Event{assign(60, "cyd")}, 0, 0, 0},
		{"a note", []*Event{note(60, "bob")}, 0, 1, 1},
		{"a note on hers", []*Event{assign(20, "ada"), note(60, "bob")}, 0, 1, 1},
		{"a note on another's", []*Event{assign(20, "cyd"), note(60, "bob")}, 0, 1, 1},
		{"a note that races an assignment", []*Event{assign(60, "cyd"), note(60, "bob")}, 0, 1, 1},
		{"a note that races her reading", []*Event{note(50, "bob")}, 0, 0, 1},
		{"a note with no answer", []*Event{write(60, "bob", "s01n001q00001", 503)}, 0, 0, 1},
		{"a note whose first try was earlier", []*Event{write(40, "bob", "s01n001q00001", 503), note(60, "bob")}, 0, 0, 1},
		{"a note after news", []*Event{note(60, "bob")}, 55, 1, 1},
		{"a note before news", []*Event{note(60, "bob")}, 65, 1, 2},
		{"an earlier note", []*Event{note(40, "bob")}, 0, 0, 0},
		{"her own note", []*Event{note(60, "ada")}, 0, 0, 0},
		{"a reply", []*Event{write(60, "bob", "s01r001q00001", 200)}, 0, 0, 0},
	} {
		f := &file{events: append(c.acts, &Event{T0: 50, T: 51, Kind: "editor", Who: "ada", Op: "mark read", Arg: "page", Status: 200}), offers: map[string]*Event{}}
		thread := new(Thread)
		for pos, at := range []float64{10, 10, 10, c.news} {
			if tok := string(rune('a' + pos)); at > 0 {
				f.offers[tok] = &Event{T0: at}
				f.facts = append(f.facts, fact{tok, pos, at, at + 1})
				thread.Entries = append(thread.Entries, Entry{Kind: "source", Tok: tok, Pos: pos})
			}
		}
		for _, act := range c.acts {
			if act.Op == "assignee" {
				thread.Assignee = act.Arg
			} else if f.offers[act.Toks[0]] == nil {
				f.offers[act.Toks[0]] = act
			}
		}
		for thread.Unread = range 4 {
			judge := &court{files: map[string]*file{"faults": {}}, findings: map[string][]string{}, checks: map[string]int{}}
			judge.filing(f, &Event{T0: 70, T: 71, Who: "ada", Thread: thread})
			if taken := len(judge.findings) == 0; taken != (c.least <= thread.Unread && thread.Unread <= c.most) {
				t.Errorf("after %s, a count of %d gives %v", c.name, thread.Unread, judge.findings)
			}
		}
	}
}

// A backup begins at 100, and is restored from 200 to 210. An id is written, and then sent with another text, which is read back at 400.
func TestAClashIsTakenOnlyOnceAndOnlyIfAWipeFreedItsID(t *testing.T) {
	const tok = "s00r001q00001"
	refused := []string{"P27", "P28", "P30"}
	for _, test := range []struct {
		name    string
		writes  []float64
		clashes []float64
		status  int
		copies  int
		broken  []string
	}{
		{"the two straddle the restore", []float64{150}, []float64{220}, 200, 1, nil},
		{"its answer was lost", []float64{150}, []float64{220}, 503, 1, nil},
		{"a second copy", []float64{150}, []float64{220}, 200, 2, []string{"P27", "P28"}},
		{"a copy for each try", []float64{150}, []float64{220, 230}, 200, 2, []string{"P27", "P28"}},
		{"it was refused", []float64{150}, []float64{220}, 409, 1, []string{"P27", "P28"}},
		{"both are after the restore", []float64{300}, []float64{310}, 200, 1, refused},
		{"both are before it", []float64{150}, []float64{160}, 200, 1, refused},
		{"the backup has the id", []float64{50}, []float64{220}, 200, 1, refused},
		{"the id was taken again", []float64{150, 215}, []float64{220}, 200, 1, refused},
	} {
		c := &court{files: map[string]*file{"faults": {}}, findings: map[string][]string{}, checks: map[string]int{}}
		c.events = []*Event{{Kind: "fault", Op: "backup", T0: 100, T: 101}, {Kind: "fault", Op: "disaster", T0: 200, T: 210}}
		ask := func(op string, at float64, status int) *Event {
			e := &Event{Kind: "editor", Op: op, Src: "s00", T0: at, T: at + 1, Status: status, Toks: []string{tok}, Sums: []string{"first"}}
			c.events = append(c.events, e)
			return e
		}
		for _, at := range test.writes {
			ask("write", at, 200)
		}
		for _, at := range test.clashes {
			ask("clash", at, test.status)
		}
		c.gather()
		f := c.files["s00"]
		f.facts = nil // what became of the first text is not at issue
		last := &Event{T0: 400, T: 401, Thread: &Thread{Row: Row{Length: test.copies}}, View: new(View)}
		for pos := range test.copies {
			last.Thread.Entries = append(last.Thread.Entries, Entry{Kind: "editor", Tok: tokenOf(clashText), Sum: sum(clashText), Pos: pos})
			last.View.Items = append(last.View.Items, Item{Tok: tokenOf(clashText), Sum: sum(clashText)})
		}
		for _, clash := range f.byOp["clash"] {
			c.request(f, clash)
		}
		c.thread(f, last)
		c.screen(f, last, nil)
		var broken []string
		for _, rule := range slices.Sorted(maps.Keys(c.findings)) {
			broken = append(broken, rule[:3])
		}
		if !slices.Equal(broken, test.broken) {
			t.Errorf("%s: want %v, and found %v", test.name, test.broken, c.findings)
		}
	}
}

// A message is confirmed after a backup, a return brings it back, a restore loses it, and the source reconnects from 300 to 310.
func TestAScreenDuringAReconnectionMayBeTheNewSessions(t *testing.T) {
	const tok = "s00m001q00001"
	for _, test := range []struct {
		confirmed, seen float64
		over, broken    bool
	}{{150, 290, true, true}, {150, 309, true, true}, {150, 309, false, false}, {150, 320, false, false}, {50, 309, false, true}} {
		c := &court{files: map[string]*file{"faults": {}}, findings: map[string][]string{}, checks: map[string]int{}}
		f := &file{facts: []fact{{tok, 0, test.confirmed - 1, test.confirmed}}, wipes: []wipe{{from: 200, until: 210, keeps: 100, restore: true}}}
		f.events = []*Event{{Kind: "source", Op: "return", T0: 160, T: 170}, {Kind: "source", Op: "reconnect", T0: 300, T: 310}}
		c.screen(f, &Event{T0: test.seen, T: test.seen, View: &View{Over: test.over}}, nil)
		if broken := len(c.findings) > 0; broken != test.broken {
			t.Errorf("%+v gives %v", test, c.findings)
		}
	}
}

// A codename is voided at 198, and opens at 300. One cell is lost at 200, too soon for the archive to be sure to have that choice.
func TestARestoreExcusesNoChoiceInACellThatItLeavesAlone(t *testing.T) {
	for _, spared := range [][]string{nil, {"s00"}} {
		c := &court{files: map[string]*file{}, findings: map[string][]string{}, checks: map[string]int{}}
		c.events = []*Event{
			{Kind: "fault", Op: "backup", T0: 100, T: 101},
			{Kind: "source", Op: "void", Src: "s00", T0: 197, T: 198},
			{Kind: "fault", Op: "disaster", Toks: spared, T0: 200, T: 210},
			{Kind: "source", Op: "return", Src: "s00", T0: 300, T: 301},
		}
		c.gather()
		c.source(c.files["s00"])
		if broken := len(c.findings) > 0; broken != (spared != nil) {
			t.Errorf("with %v left alone, that gives %v", spared, c.findings)
		}
	}
}

// A document is on its way when its source voids the codename, at 100. An editor reads at 110.
func TestAVoidingExcusesNoDocumentThatAnEditorSawWhole(t *testing.T) {
	const tok = "s00d001q00001"
	for state, excused := range map[string]bool{"unfinished": true, "verified": false} {
		f := &file{byOp: map[string][]*Event{
			"void": {{Kind: "source", Op: "void", T0: 100, T: 101}},
			"read": {{Kind: "editor", Op: "read", T0: 110, T: 111, Thread: &Thread{Entries: []Entry{{Tok: tok, State: state}}}}},
		}}
		if f.cancelledByVoiding(tok, 200) != excused {
			t.Errorf("the loss of a document that was %s is excused: %t", state, !excused)
		}
	}
}

// A backup is made at 100, a history is withheld at 150, and the backup is restored from 200 to 210.
func TestADeletionExcusesAHistoryOnlyIfNoConversationIsLeftToWithhold(t *testing.T) {
	for deleted, withholds := range map[float64]bool{50: false, 120: true, 170: false} {
		backup := &Event{Kind: "fault", Op: "backup", T0: 100, T: 101}
		c := &court{files: map[string]*file{"faults": {events: []*Event{backup}}}}
		f := &file{facts: []fact{{known: 10}}}
		f.wipes = []wipe{{from: deleted, until: deleted + 1, keeps: -1}, {from: 200, until: 210, keeps: 100, restore: true}}
		if c.withholds(f, &Event{Op: "withhold", T0: 150, T: 151}, 300) != withholds {
			t.Errorf("after a deletion at %v, the choice stands: %t", deleted, !withholds)
		}
	}
}

// The disks are lost at 200, and the log may lack all from 198. Each act is confirmed at 199, and an editor reads at 300.
func TestTheLogsLastSecondsExcuseOnlyChat(t *testing.T) {
	const tok = "s00d001q00001"
	whole := &Thread{Entries: []Entry{{Kind: "document", Tok: tok, State: "verified"}}}
	for _, c := range []struct {
		offer  string
		act    Event
		thread *Thread
		broken string
	}{
		{"send", Event{Kind: "view", View: &View{Items: []Item{{Tok: tok, State: saved}}}}, new(Thread), ""},
		{"upload", Event{Kind: "view", View: &View{Items: []Item{{Tok: tok, State: saved}}}}, new(Thread), "P23"},
		{"upload", Event{Kind: "editor", Op: "shred", Toks: []string{tok}, Status: 202}, whole, ""},
		{"upload", Event{Kind: "editor", Op: "shred", Toks: []string{tok}, Status: 204}, whole, "P55"},
		{"upload", Event{Kind: "editor", Op: "editors", Arg: "bob", Status: 202}, whole, ""},
		{"upload", Event{Kind: "editor", Op: "editors", Arg: "bob", Status: 204}, whole, "P54"},
	} {
		c.act.Src = "s00"
		c.act.T0 = 198.5
		c.act.T = 199
		judge, f := hearing(
			&Event{Kind: "source", Op: "begin", Src: "s00", T0: 10, T: 11},
			&Event{Kind: "source", Op: c.offer, Src: "s00", Toks: []string{tok}, T0: 190, T: 191},
			&c.act,
			&Event{Kind: "fault", Op: "backup", T0: 198, T: 200},
			&Event{Kind: "fault", Op: "disaster", T0: 200, T: 210},
		)
		judge.request(f, &Event{Kind: "editor", Op: "read", Who: "ada", Src: "s00", Status: 200, T0: 300, T: 301, Thread: c.thread})
		for _, promise := range []string{"P23", "P54", "P55"} {
			if strings.Contains(fmt.Sprint(judge.findings), promise) != (promise == c.broken) {
				t.Errorf("after %s and %+v, it finds %v", c.offer, c.act, judge.findings)
			}
		}
	}
}

// hearing returns a court that has one source's events.
func hearing(events ...*Event) (*court, *file) {
	c := &court{events: events, files: map[string]*file{"faults": {}}, findings: map[string][]string{}, checks: map[string]int{}}
	c.gather()
	return c, c.files["s00"]
}

func act(kind, op string, at float64, tok string) *Event {
	return &Event{Kind: kind, Op: op, Src: "s00", T0: at, T: at + 1, Status: 200, Toks: []string{tok}, Sums: []string{"sum"}}
}

func TestADeletionExcusesNoDisorderOfLaterReplies(t *testing.T) {
	const first = "s00r001q00001"
	const second = "s00r002q00002"
	for _, shown := range [][]string{{first, second}, {second, first}, {first, first}, {second}} {
		c, f := hearing(act("editor", "delete", 10, ""), act("editor", "write", 20, first), act("editor", "write", 30, second))
		view := new(View)
		for _, tok := range shown {
			view.Items = append(view.Items, Item{Tok: tok, Sum: "sum"})
		}
		c.screen(f, &Event{T0: 40, T: 40, View: view}, nil)
		if held := len(c.findings) == 0; held != slices.Equal(shown, []string{first, second}) {
			t.Errorf("a screen of %v gives %v", shown, c.findings)
		}
	}
}

func TestAnEntryThatCannotBeReadStandsForOnlyOneMessage(t *testing.T) {
	c, f := hearing(act("source", "send", 10, "s00m001q00001"), act("source", "send", 20, "s00m002q00002"))
	reading := &Event{T0: 40, T: 41, Thread: &Thread{Entries: []Entry{{Kind: "unavailable"}}}}
	reading.Thread.Length = 1
	for tok := range f.offers {
		f.facts = append(f.facts, fact{tok, -1, 10, 30})
		c.thread(f, reading)
		if len(c.findings) != len(f.facts)-1 {
			t.Errorf("%d saved messages give %v", len(f.facts), c.findings)
		}
	}
}

// A codename is voided at 20, and its device shows nothing at 40.
func TestAVoidingExcusesOnlyTheErasingOfWhatWasSettled(t *testing.T) {
	const tok = "s00m001q00001"
	for _, test := range []struct {
		sent       float64
		state, err string
		device     int
		held       bool
	}{{10, saved, "", 0, true}, {10, waiting, "", 0, false}, {10, saved, died, 0, false}, {10, saved, "", 1, false}, {30, saved, "", 0, false}} {
		before := &Event{Kind: "view", Src: "s00", T0: test.sent + 2, T: test.sent + 2, View: &View{Items: []Item{{Tok: tok, State: test.state}}}}
		void := &Event{Kind: "source", Op: "void", Src: "s00", T0: 20, T: 21, Err: test.err, Device: test.device}
		c, f := hearing(act("source", "send", test.sent, tok), before, void)
		c.screen(f, &Event{T0: 40, T: 40, View: new(View)}, nil)
		if held := len(c.findings) == 0; held != test.held {
			t.Errorf("%+v gives %v", test, c.findings)
		}
	}
}

func TestOnlyADeliveredReplyIsLeftBehind(t *testing.T) {
	const tok = "s00r001q00001"
	p := new(person)
	empty := &View{NoHistory: true}
	if p.leftBehind(empty, tok) {
		t.Error("a reply that no screen has shown counts as delivered")
	}
	p.shown.Store(tok, true)
	if !p.leftBehind(empty, tok) {
		t.Error("a reply that an earlier device has shown does not count as delivered")
	}
	if p.leftBehind(new(View), tok) || p.leftBehind(&View{NoHistory: true, Items: []Item{{Tok: tok}}}, tok) {
		t.Error("a reply is excused whose receipt the present device could give")
	}
}
