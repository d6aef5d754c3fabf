package editor

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
)

// hides has the desks give a stand-in for the entries at some positions.
func (l *laptop) hides(kind lanternpost.Kind, positions ...int) {
	l.desks.lie(func(log *filing.Log) {
		for i, e := range log.Entries {
			if slices.Contains(positions, e.Position) {
				log.Entries[i] = lanternpost.Entry{Position: e.Position, Kind: kind}
			}
		}
	})
}

func (l *laptop) answerTo(request []byte, handOver bool) (file []byte, audiences []filing.Message) {
	file, _, err := l.safe(handOver).Answer(request)
	var a answer
	must.Succeed(l.t, json.Unmarshal(must.Get(file, err)(l.t), &a))
	for _, c := range a.Conversations {
		audiences = append(audiences, slices.DeleteFunc(c.Messages, func(m filing.Message) bool { return m.Kind != lanternpost.Audience })...)
	}
	return file, audiences
}

// heirOf removes an editor, and has the desks hand what they alone had to a new one.
func (l *laptop) heirOf(leaver, heir string) *laptop {
	other := l.hire(heir, true)
	must.Succeed(l.t, l.program.ChangeAccount(l.context(), screens.AccountChange{Do: "remove", Of: leaver}))
	must.Succeed(l.t, l.handOver(leaver, heir))
	l.awaits("the heir has the list", func() bool { return other.keys().Serial == l.keys().Serial })
	return other.awaitReady()
}

func TestTheSafeSignsNoAudienceThatTheSourceCannotOpen(t *testing.T) {
	virtual.Test(t, testTheSafeSignsNoAudienceThatTheSourceCannotOpen)
}

func testTheSafeSignsNoAudienceThatTheSourceCannotOpen(t *testing.T) {
	w, mara := sealed(t)
	s := mara.hire("lena", true).sharedTip("lena")
	omar := mara.heirOf("lena", "omar")
	omar.reads(s, "tip", "no_key")
	omar.hides(lanternpost.Unavailable, 0)
	if status, _, _ := omar.try("GET", "/api/keys/request", nil); status != 503 {
		t.Errorf("with the archive down, a request gives %d", status)
	}
	omar.hides(lanternpost.Lost, 0)
	for _, handOver := range []bool{false, true} {
		if _, audiences := omar.answerTo(omar.call(200, "GET", "/api/keys/request", nil), handOver); len(audiences) > 0 {
			t.Error("the safe signs an audience without the source's key")
		}
	}
	omar.hides(lanternpost.Lost)
	omar.recover(true)
	omar.reply(s, "I am back")
	w.hears(s, "I am back")
}

func TestTheSafeKeepsTheTeamOfADeletedDocument(t *testing.T) {
	virtual.Test(t, testTheSafeKeepsTheTeamOfADeletedDocument)
}

func testTheSafeKeepsTheTeamOfADeletedDocument(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	mara.staff("Money", "omar")
	s := w.tip(1)
	must.Get(s.Upload(t.Context(), "", "ledger", strings.NewReader("the figures")))(t)
	omar.reads(s, "ledger")
	omar.restrict(s, "omar")
	must.Succeed(t, w.Rooms[0].DeleteDocument(t.Context(), s.ID, 0))
	mara.staff("Money", "mara")
	must.Succeed(t, mara.handOver("omar/1", "mara"))
	mara.sees(s)
	_, audiences := mara.answerTo(mara.call(200, "GET", "/api/keys/request", nil), true)
	if len(audiences) != 1 || format.Team(audiences[0].Text) != 1 {
		t.Error("the safe signs no audience for the source's team")
	}
}

func TestALateTipDoesNotStandForAnUnseenAudience(t *testing.T) {
	virtual.Test(t, testALateTipDoesNotStandForAnUnseenAudience)
}

func testALateTipDoesNotStandForAnUnseenAudience(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "tip")
	mara.restrict(s, "mara")
	mara.restrict(s)
	mara.reply(s, "go on")
	w.hears(s, "go on")
	lena := mara.hire("lena", false)
	w.awaits("the source has the new key", func() bool {
		w.say(s, "more")
		return lena.canRead(s, "more")()
	})
	restriction := object{"editors": []string{"lena"}}
	lena.call(409, "PATCH", path(s), restriction)

	lena.hides(lanternpost.Unavailable, 1, 2)
	must.Succeed(t, lena.program.with(s.ID, func(c *conversation) error {
		c.startAgain()
		return nil
	}))
	lena.call(503, "PATCH", path(s), restriction)

	lena.hides(lanternpost.Unavailable)
	mara.call(204, "POST", "/api/keys/share", object{"name": "lena", "code": lena.keys().Code})
	w.awaits("lena has the past", lena.canRead(s, "tip"))
	lena.restrict(s, "lena")
	w.awaits("the source has heard", func() bool { return s.Status(t.Context()).Readers.Restricted })
}

func TestAnAnswerFromTheSafeUndoesNoLaterRestriction(t *testing.T) {
	virtual.Test(t, testAnAnswerFromTheSafeUndoesNoLaterRestriction)
}

func testAnAnswerFromTheSafeUndoesNoLaterRestriction(t *testing.T) {
	_, mara := sealed(t)
	lena := mara.hire("lena", true)
	s := mara.hire("kim", true).sharedTip("kim")
	omar := mara.heirOf("kim", "omar")
	omar.sees(s)
	request := omar.call(200, "GET", "/api/keys/request", nil)
	first, _ := omar.answerTo(request, true)
	second, _ := omar.answerTo(request, true)
	omar.call(204, "POST", "/api/keys/answer", first)
	omar.restrict(s, "omar", "mara")
	omar.call(409, "POST", "/api/keys/answer", second)
	omar.call(409, "POST", "/api/keys/answer", []byte(strings.ReplaceAll(string(second), `"Known"`, `"Unsaid"`))) // as from an earlier release
	omar.call(204, "POST", "/api/keys/answer", first)
	lena.call(404, "GET", path(s), nil)
	mara.call(200, "GET", path(s), nil)
}

func TestANewcomerFollowsTheAudiencesAfterTheSafes(t *testing.T) {
	virtual.Test(t, testANewcomerFollowsTheAudiencesAfterTheSafes)
}

func testANewcomerFollowsTheAudiencesAfterTheSafes(t *testing.T) {
	w, mara := sealed(t)
	s := mara.hire("kim", true).sharedTip("kim")
	omar := mara.heirOf("kim", "omar")
	omar.sees(s)
	omar.recover(true)
	lena := mara.hire("lena", false)
	w.awaits("omar has the list", func() bool { return omar.keys().Serial == mara.keys().Serial })
	omar.awaitReady().restrict(s)
	lena.sees(s)
	mara.call(204, "POST", "/api/keys/share", object{"name": "lena", "code": lena.keys().Code})
	mara.reply(s, "from mara")
	w.awaits("lena can write", func() bool {
		status, _, _ := lena.try("POST", path(s)+"/messages", object{"id": "a", "text": "from lena"})
		return status == 200
	})
	w.awaits("lena believes mara", lena.canRead(s, "from mara"))
	w.hears(s, "from lena")
}
