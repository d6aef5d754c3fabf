package editor

// What the pages tell editors when keys and readers change.

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestAReplyThatStillWaitsIsCalledHidden(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, mara := sealed(t)
		omar := mara.hire("omar", true)
		s := omar.sharedTip("mara", "omar")
		w.say(s, "I will")
		s.Close()
		waiting := func() int {
			answer := string(mara.call(200, "GET", path(s), nil))
			return strings.Count(answer, `"delivery":"waiting"`) + strings.Count(answer, `"delivery":"queued"`)
		}
		for i := 0; i < 20 && waiting() == 0; i++ { // until the source's reply blocks are spent
			omar.reply(s, strings.Repeat("meet me on Friday ", 500)+strings.Repeat("!", i))
			time.Sleep(time.Second)
		}
		mara.hire("omar", true)
		got := strings.Count(mara.browse("/c/"+s.ID.String()), "Hidden from the source")
		if want := waiting(); got != want || want == 0 {
			t.Errorf("%d replies are called hidden, and %d wait", got, want)
		}
	})
}

func TestEditorsAreToldOfAReplyThatTheSourceHides(t *testing.T) {
	virtual.Test(t, testEditorsAreToldOfAReplyThatTheSourceHides)
}

func testEditorsAreToldOfAReplyThatTheSourceHides(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	s := omar.sharedTip("mara", "omar")
	w.say(s, "I will")
	s.Close()
	omar.reply(s, "meet me on Friday")
	mara.reads(s, "tip", "go on", "I will", "meet me on Friday")
	page := "/c/" + s.ID.String()
	if strings.Contains(mara.browse(page), "idden from the source") {
		t.Error("a reply is called hidden while its writer has the conversation")
	}
	omar = mara.hire("omar", true)
	if shown := mara.browse(page); strings.Count(shown, "Perhaps hidden from the source") != 1 || strings.Contains(shown, "Hidden from the source") {
		t.Error("the reply that has left is not the only one that is in doubt")
	}
	s.Resume()
	w.awaits("the source has saved it", func() bool {
		return strings.Count(string(mara.call(200, "GET", path(s), nil)), `"delivery":"saved"`) == 2
	})
	if !strings.Contains(mara.browse(page), "Perhaps hidden from the source") {
		t.Error("the reply that was saved is not in doubt")
	}
	history := must.Get(s.History(t.Context()))(t)
	if last := history[len(history)-1]; last.Seal.Good() {
		t.Errorf("the source is shown %q", last.Text)
	}
	for _, l := range []*laptop{mara, omar} {
		if answer := string(l.call(200, "GET", path(s), nil)); strings.Count(answer, `"hidden":true`) != 1 {
			t.Errorf("%s's script is told %s", l.editor, answer)
		}
	}

	if !strings.Contains(omar.browse(page), "doubted=1") || strings.Count(omar.browse(page+"?doubted=1"), "data-kept open") != 2 {
		t.Error("the new laptop cannot show its editor's earlier replies at once")
	}
}

func TestAPageSaysThatARestrictionHasDroppedTheAssignee(t *testing.T) {
	virtual.Test(t, testAPageSaysThatARestrictionHasDroppedTheAssignee)
}

func testAPageSaysThatARestrictionHasDroppedTheAssignee(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "tip")
	nina := mara.hire("nina", false)
	nina.reads(s, "no_key")
	if !strings.Contains(nina.browse("/"), "Sealed to a key that you do not have") {
		t.Error("the inbox does not say why a row has no text")
	}
	mara.call(204, "PATCH", path(s), object{"assignee": "nina"})
	for _, ticked := range [][]string{{"nina"}, nil} {
		next, _ := mara.submit("POST", "/c/"+s.ID.String()+"/restrict", url.Values{"version": {mara.version(s)}, "assignee": {"nina"}, "editor": ticked})
		if told := strings.Contains(mara.browse(next), "now assigned to nobody"); told != (ticked == nil) {
			t.Errorf("with %v ticked, the page says so: %t", ticked, told)
		}
	}
}
