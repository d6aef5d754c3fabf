package editor

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/newsroom"
)

// audited checks the outcomes of an action's lines in the audit log, in alphabetical order.
func (l *laptop) audited(action string, want ...string) {
	l.t.Helper()
	var got []string
	for _, e := range must.Get(l.program.Audit(l.context(), screens.AuditQuery{}))(l.t).Events {
		if e.Action == action {
			got = append(got, e.Outcome)
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		l.t.Errorf("the audit log has %q as %v, not %v", action, got, want)
	}
}

func TestARepeatThroughAnotherFolderIsNotAuditedAsFailed(t *testing.T) {
	virtual.Test(t, testARepeatThroughAnotherFolderIsNotAuditedAsFailed)
}

func testARepeatThroughAnotherFolderIsNotAuditedAsFailed(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	var omar *laptop
	for range 2 {
		omar = mara.hire("omar", true)
		omar.call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "go on"})
	}
	if log := mara.call(200, "GET", "/api/audit?editor=omar&outcome=failed", nil); bytes.Contains(log, []byte("wrote to the source")) {
		t.Errorf("every request succeeded, and the audit log has %s", log)
	}
	mara.audited("wrote to the source", "done", "done")

	omar.call(200, "POST", path(s)+"/messages", object{"id": "b", "text": "go on"})
	omar.call(200, "POST", path(s)+"/messages", object{"id": "c", "text": "stop"})
	omar.call(409, "POST", path(s)+"/messages", object{"id": "c", "text": "go on"})
	mara.audited("wrote to the source", "done", "done", "done", "done", "failed")
	if n := len(mara.history(s)); n != 4 {
		t.Errorf("a tip and three replies are %d entries", n)
	}
}

func TestARepeatFromBeforeSealingIsAuditedAsDone(t *testing.T) {
	virtual.Test(t, testARepeatFromBeforeSealingIsAuditedAsDone)
}

func testARepeatFromBeforeSealingIsAuditedAsDone(t *testing.T) {
	w := inCells(t, 1)
	s := w.tip(0, "an old tip")
	must.Get(w.Rooms[0].Send(t.Context(), s.ID, newsroom.Message{ID: "a", Author: "mara", Text: []byte("call back"), Note: true}))(t)
	mara := w.laptop("mara").join()
	w.converted = newsroom.DayOf(time.Now())
	w.name(mara)
	mara.awaitReady().call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "call back", "note": true})
	mara.audited("added a note", "done")
}

func TestARepeatThatADeskRefusedFirstIsAuditedAsDoneToo(t *testing.T) {
	virtual.Test(t, testARepeatThatADeskRefusedFirstIsAuditedAsDoneToo)
}

func testARepeatThatADeskRefusedFirstIsAuditedAsDoneToo(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	for _, editor := range []*laptop{mara.hire("omar", true), mara} {
		editor.call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "go on"})
	}
	mara.audited("wrote to the source", "done", "done", "failed")
}

func TestADeskAuditsOnlyARepeatThatItHas(t *testing.T) {
	virtual.Test(t, testADeskAuditsOnlyARepeatThatItHas)
}

func testADeskAuditsOnlyARepeatThatItHas(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	mara.call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "go on"})
	for name, c := range map[string]struct {
		messages []filing.Message
		position int
	}{
		"no message":          {nil, 1},
		"another id":          {[]filing.Message{{ID: "b"}}, 1},
		"another kind":        {[]filing.Message{{ID: "a", Note: true}}, 1},
		"the source's entry":  {[]filing.Message{{}}, 0},
		"beyond the end":      {[]filing.Message{{ID: "a"}}, 2},
		"a negative position": {[]filing.Message{{ID: "a"}}, -1},
	} {
		claim := screens.Submission{Target: screens.Target{ID: s.ID}, Messages: c.messages, Repeats: &c.position}
		if _, err := mara.desks.Submit(mara.context(), claim); err == nil {
			t.Errorf("%s: the desk takes it for a repeat", name)
		}
	}
	mara.audited("wrote to the source", "done", "failed", "failed", "failed")
	if n := len(mara.history(s)); n != 2 {
		t.Errorf("a tip and a reply are %d entries", n)
	}
}
