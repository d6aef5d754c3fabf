package main

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

func TestAnEmptyRecordDoesNotPass(t *testing.T) {
	if judge(nil).broken[incomplete] == nil {
		t.Error("it passed")
	}
}

// An old copy of a folder ends in good order with one message written, and the service has two.
func TestOnlyASessionThatWasOverExcusesAnOldCopy(t *testing.T) {
	first := &process{End: sourceEnd, Life: 1, Era: "first"}
	second := &process{End: sourceEnd, Life: 2, Era: "second"}
	service := &process{End: serviceEnd}
	const putBackAt = 10
	for _, c := range []struct {
		firstCopy    wick.State
		serviceEnded int64
		excused      bool
	}{
		{wick.Ended, putBackAt + 1, true}, // whatever the clocks say
		{wick.Ending, putBackAt - 1, true},
		{wick.Ending, putBackAt + 1, false},
		{wick.Failed, putBackAt + 1, false},
		{wick.Open, putBackAt + 1, false},
		{wick.Open, putBackAt - 1, false}, // no other copy had ended it
	} {
		v := newVerdict()
		newHistory(v, "session", []line{
			{Who: first, Kind: saved, Ledger: &ledger{State: c.firstCopy}},
			{Who: second, Kind: final, At: putBackAt, Ledger: &ledger{State: wick.Ended, Flows: map[wick.StreamID]flow{0: {Out: tally{N: 1}}}}},
			{Who: service, Kind: final, At: c.serviceEnded, Ledger: &ledger{State: wick.Ended, Flows: map[wick.StreamID]flow{0: {In: tally{N: 2}}}}},
		}, nil).judgeEnding()
		if excused := len(v.broken) == 0; excused != c.excused {
			t.Errorf("%+v: %v", c, v.broken)
		}
	}
}

// The plants show most verdicts at work. These are the tip line's, each on a record that breaks it alone.
func TestTheTipLinesVerdicts(t *testing.T) {
	source := &process{Name: "source", End: sourceEnd, Era: "first"}
	editor := &process{Name: "editor", End: serviceEnd}
	one := entry{Kind: lanternpost.FromSource, Sum: "one"}
	two := entry{Kind: lanternpost.FromSource, Sum: "two"}
	paper := entry{Kind: lanternpost.Upload, Sum: "paper"}
	reply := entry{Kind: lanternpost.FromEditor, Sum: "reply", Place: 3}
	aside := entry{Kind: lanternpost.Note, Sum: "note"}
	unfinished := paper
	unfinished.Unverified = true
	for name, c := range map[string]struct {
		has    []entry
		also   line
		breaks string
	}{
		"all is well":           {has: []entry{one, two, paper, reply}},
		"out of order":          {has: []entry{two, one, paper, reply}, breaks: tipsOnce},
		"twice":                 {has: []entry{one, two, paper, reply, two}, breaks: tipsOnce},
		"never arrived":         {has: []entry{one, paper, aside, reply}, breaks: tipsOnce},
		"no receipt":            {has: []entry{one, two, unfinished, reply}, breaks: tipsWhole},
		"a reply is lost":       {has: []entry{one, two, paper}, breaks: tipsKept},
		"shown, and then lost":  {[]entry{one, two, paper, reply}, line{Who: source, Kind: shown, Entry: entry{Sum: "three"}}, tipsKept},
		"failed for no reason":  {[]entry{one, two, paper, reply}, line{Who: source, Kind: failed}, onlyTime},
		"another node has less": {[]entry{one, two, paper, reply}, line{Who: editor, Kind: listed}, tipsKept},
	} {
		lines := []line{{Who: editor, Kind: offered, Entry: aside}}
		for who, entries := range map[*process][]entry{source: {one, two, paper}, editor: {reply}} {
			for _, e := range entries {
				lines = append(lines, line{Who: who, Kind: offered, Entry: e}, line{Who: who, Kind: accepted, Entry: e})
			}
			lines = append(lines, line{Who: who, Kind: listed, Entries: c.has})
		}
		if c.also.Who != nil {
			lines = append(lines, c.also)
		}
		for i := range lines {
			lines[i].Conversation = "conversation"
		}
		v := newVerdict()
		v.judgeTips(lines, map[string]line{source.Name: {Who: source}})
		if got := strings.Join(slices.Collect(maps.Keys(v.broken)), ", "); got != c.breaks {
			t.Errorf("%s: %v", name, v.broken)
		}
	}
}

func TestOnlyItsOwnOldFolderExcusesAFailedSession(t *testing.T) {
	before := &process{End: sourceEnd, Life: 1, Era: "first"}
	after := &process{End: sourceEnd, Life: 2, Era: "second"}
	for session, excused := range map[string]bool{"old": true, "new": false, "": false} {
		c := &conversation{verdict: newVerdict(), lines: []line{
			{Who: before, Kind: opening},
			{Who: before, Kind: ready, Session: "old"},
			{Who: after, Kind: failed, Session: session},
		}}
		c.judgeArrival()
		if (len(c.broken) == 0) != excused {
			t.Errorf("session %q: %v", session, c.broken)
		}
	}
}

func TestAWarningThatNoFaultExplainsIsAFinding(t *testing.T) {
	said := []string{"not saved: the outcome is unknown: read the entry to find out", "not saved: a saved chunk of a stream is missing"}
	if left := alarms[0].unexplained(said); len(left) != 1 || !strings.Contains(left[0], "chunk") {
		t.Errorf("%q are left", left)
	}
}

func TestDamageExplainsAHandlersFailure(t *testing.T) {
	said := []string{"a saved value does not decrypt, so this node's copy is damaged: see its log", "a part does not decrypt"}
	if left := alarms[1].unexplained(said); len(left) != 1 || !strings.Contains(left[0], "part") {
		t.Errorf("%q are left", left)
	}
}

func TestFlippedBitsExcuseNothingThatANodeSaidBefore(t *testing.T) {
	const said = `msg="the handler failed" why="a saved value does not decrypt, so this node's copy is damaged"` + "\n"
	for before := range 2 {
		m := &machine{w: new(world), name: "intake"}
		m.w.Out = t.TempDir()
		m.w.must(os.MkdirAll(filepath.Dir(m.logFile()), 0o700))
		for more := range 3 {
			m.w.must(os.WriteFile(m.logFile(), []byte(strings.Repeat(said, before+more)), 0o600))
			if left := m.untrueDamage(); len(left) != before {
				t.Errorf("it said so %d times before the harm and %d after, and %d are findings", before, more, len(left))
			}
			m.rot()
		}
	}
}

func TestAPanicThatWasContainedIsAFindingWhateverItSays(t *testing.T) {
	const said = `level=WARN msg="a session's changes were not saved" why="it met a bug, which you should report: panic: context canceled"`
	found := func(a alarm) bool { return strings.Contains(said, a.says) && len(a.unexplained([]string{said})) > 0 }
	if !slices.ContainsFunc(alarms, found) {
		t.Error("it is excused")
	}
}

func TestOnlyAFailingBucketExcusesAGapInAReturnsHistory(t *testing.T) {
	source := &process{End: sourceEnd}
	for _, c := range []struct {
		owed    debt
		from    int64
		excused bool
	}{
		{everything, 1, false},
		{everything, 3, true}, // the return had begun
		{debt{}, 1, true},
	} {
		p := &progress{verdict: newVerdict(), periods: []period{{c.owed, c.from, 5}}}
		p.judgeGaps([]line{{Who: source, Kind: opening, At: 2}, {Who: source, Kind: shorted, At: 4}})
		if excused := len(p.broken) == 0; excused != c.excused {
			t.Errorf("%+v: %v", c, p.broken)
		}
	}
}

func TestOnlyANewDialExcusesAMissingKey(t *testing.T) {
	for _, dialled := range []bool{false, true} {
		dir := t.TempDir()
		r, err := newRecorder(dir, process{Name: "source", End: sourceEnd}, 0)
		if err != nil {
			t.Fatal(err)
		}
		trace := (&sourceCmd{clerk: clerk{r, sourceEnd}}).trace()
		label := [16]byte{1}
		trace.Issued(wick.SessionID{1}, wick.IssuedBlock{Label: label, Expiry: time.Now().Add(time.Hour)})
		if dialled {
			trace.Dialled()
		}
		trace.Arrived(wick.SessionID{2}, wick.Arrival{Label: label})
		lines, err := readRecords(dir)
		if excused := !slices.ContainsFunc(lines, func(l line) bool { return l.Kind == keyless }); excused != dialled || err != nil {
			t.Errorf("dialled again: %v; excused: %v; %v", dialled, excused, err)
		}
	}
}

// FuzzJudge feeds the judge whatever a damaged record might hold.
func FuzzJudge(f *testing.F) {
	f.Add(`{"Kind":"born","Who":{"Name":"a","End":"source"}}
{"Kind":"saved","Session":"s","Ledger":{"Step":1,"Flows":{"0":{"In":{"N":1}}}}}
{"Kind":"spent","Session":"s"}
`)
	f.Fuzz(func(t *testing.T, record string) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "a.jsonl"), []byte(record), 0o600); err != nil {
			t.Fatal(err)
		}
		if lines, err := readRecords(dir); err == nil {
			judge(lines)
		}
	})
}

// Two strangers begin, one is welcomed, and two desks each list two empty conversations that nobody owns.
func TestEachStrangerWhoWasNeverWelcomedExcusesOneEmptyConversation(t *testing.T) {
	source := &process{End: sourceEnd}
	lines := []line{{Who: source, Kind: knocked}, {Who: source, Kind: knocked}, {Who: source, Kind: named, Conversation: "02", Text: "welcomed"}}
	for _, id := range []string{"a", "b", "a", "b"} {
		lines = append(lines, line{Who: &process{End: serviceEnd}, Kind: listed, Conversation: id})
	}
	judged := ""
	for _, l := range newVerdict().bySource(lines, false) {
		judged += l.Conversation
	}
	if judged != "bb" {
		t.Errorf("%q are left to be judged", judged)
	}
}

func TestOnlyAnEarlierDeletionOfItsConversationExcusesANewID(t *testing.T) {
	source := &process{End: sourceEnd}
	for _, c := range []struct {
		deleted string
		at      int64
		excused bool
	}{{"old", 2, true}, {"old", 4, false}, {"other", 2, false}} {
		v := newVerdict()
		v.bySource([]line{
			{Who: source, At: 1, Kind: named, Conversation: "02", Text: "old"},
			{Who: source, At: 3, Kind: named, Conversation: "02", Text: "new"},
			{Who: source, At: c.at, Kind: erased, Text: c.deleted},
		}, false)
		if excused := len(v.broken[tipsKept]) == 0; excused != c.excused {
			t.Errorf("%+v: excused is %v", c, excused)
		}
	}
}
