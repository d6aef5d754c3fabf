package editor

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
)

// script has a request on each line. C is a conversation, V its first version, NOW its present one, and LONG a text that is too long.
const script = `GET C
GET C?from=1
GET C?from=9
GET C?from=-1
GET /api/conversations/00000000000000000000000000000001
POST /api/conversations/00000000000000000000000000000001/messages {"id":"a","text":"x"}
GET /api/conversations?view=other
GET /api/conversations?after=x
POST C/messages {"id":"n","text":"a note","note":true}
POST C/messages {"id":"n","text":"a note","note":true}
POST C/messages {"id":"n","text":"a note"}
POST C/messages {"id":"n","text":"another","note":true}
POST C/messages {"text":"no id"}
POST C/messages {"id":"LONG","text":"x"}
POST C/messages {"id":"e","text":" "}
POST C/messages {"id":"e","text":"LONG"}
POST C/batch {"messages":[]}
POST C/batch {"messages":[{"id":"a","text":"one"},{"id":"a","text":"one"},{"id":"b","text":"two"}]}
POST C/batch {"messages":[{"id":"c","text":"three"},{"id":"a","text":"other"},{"id":"d","text":"never"}]}
POST C/batch {"messages":[{"id":"a","text":"one"},{"id":"f","text":"four\u0000\u200b"}]}
POST C/answering
PATCH C {}
PATCH C {"read":true,"length":1}
GET C
PATCH C?version=V {"label":"Harbour","assignee":"mara"}
PATCH C?version=V {"label":"Harbour","assignee":"mara"}
PATCH C?version=V {"spam":true}
PATCH C?version=V {"editors":["mara"]}
PATCH C?version=x {"spam":true}
PATCH C {"assignee":"nobody"}
PATCH C {"editors":["nobody"]}
POST C/messages?version=V {"id":"g","text":"five"}
GET C/documents/0
GET C/documents/99
DELETE C/documents/0?version=NOW
DELETE C/documents/1
DELETE C/documents/1?version=NOW
DELETE C/documents/1?version=NOW
GET C/documents/1
PATCH C {"read":true}
GET C
PATCH C {"editors":[" Mara"],"unlabel":"harbour"}
PATCH C {"editors":["mara","mara"]}
PATCH C?version=V {"editors":["mara"]}
POST /api/survey {"since":"2020-01-02T00:00:00Z","until":"2020-01-01T00:00:00Z"}
POST /api/purge {"since":"2020-01-01T00:00:00Z","until":"2020-01-02T00:00:00Z"}
DELETE C?version=V
DELETE C
DELETE C?version=NOW
DELETE C
GET C
GET C/export
POST /api/logout
GET /api/conversations`

// incidental is what differs between any two newsrooms, and what the program adds if all is well.
var incidental = regexp.MustCompile(`,?"(id":"[0-9a-f]{32}|seal":"verified|(nickname|opened|active|version|heard|time|delivery|sha256|fingerprint|error)":"(\\.|[^"])*)"`)

func (l *laptop) version(s *rig.Source) string {
	return string(regexp.MustCompile(`"version":"(.*?)"`).FindSubmatch(l.call(200, "GET", path(s), nil))[1])
}

func (l *laptop) runScript() (answers []string) {
	s := l.tip(0, "a tip")
	must.Get(s.Upload(l.t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(l.t)
	l.say(s)
	fill := strings.NewReplacer(" C", " "+path(s), "=V", "="+l.version(s), "LONG", strings.Repeat("x", lanternpost.MaxText+1))
	for line := range strings.SplitSeq(script, "\n") {
		parts := strings.SplitN(fill.Replace(line)+" ", " ", 3)
		if address, found := strings.CutSuffix(parts[1], "NOW"); found {
			parts[1] = address + l.version(s)
		}
		status, answer, err := l.try(parts[0], parts[1], []byte(parts[2]))
		answers = append(answers, fmt.Sprintf("%s: %d %s %v", line, status, incidental.ReplaceAll(answer, nil), err))
	}
	return answers
}

func TestAScriptGetsWhatAnUnsealedDeskGives(t *testing.T) {
	virtual.Test(t, testAScriptGetsWhatAnUnsealedDeskGives)
}

func testAScriptGetsWhatAnUnsealedDeskGives(t *testing.T) {
	_, mara := sealed(t)
	w := unsealed(t)
	w.Seal()
	w.startDesk()
	direct := w.laptop("mara").join()
	direct.api = w.url
	got := mara.runScript()
	for i, want := range direct.runScript() {
		if got[i] != want {
			t.Errorf("the program and the desk differ:\n%s\n%s", got[i], want)
		}
	}
}

func TestARestrictionIsNotUnread(t *testing.T) {
	virtual.Test(t, testARestrictionIsNotUnread)
}

func testARestrictionIsNotUnread(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "one", "two")
	mara.restrict(s, "mara")
	mara.restrict(s)
	w.say(s, "three")
	mara.restrict(s, "mara")
	mara.call(204, "PATCH", path(s), object{"read": true, "length": 2})
	if got := string(mara.call(200, "GET", path(s), nil)); !strings.Contains(got, `"unread":1,`) {
		t.Errorf("one message came after that length: %.200s", got)
	}
}

func TestAnExportHasOneLineInTheAuditLogWithItsOutcome(t *testing.T) {
	virtual.Test(t, testAnExportHasOneLineInTheAuditLogWithItsOutcome)
}

func testAnExportHasOneLineInTheAuditLogWithItsOutcome(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "a tip")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	w.say(s)
	lines := func() string {
		var got []string
		for _, e := range must.Get(mara.program.Audit(mara.context(), screens.AuditQuery{}))(t).Events {
			if len(e.Conversations) > 0 {
				got = append(got, e.Action+": "+e.Outcome)
			}
		}
		return strings.Join(got, ", ")
	}
	mara.call(200, "GET", path(s)+"/export", nil)
	w.until("exported: done", lines)
	mara.desks.document.Store(new("other bytes"))
	mara.try("GET", path(s)+"/export", nil)
	w.until("exported: "+screens.OutcomePartly+", exported: done", func() string { return strings.Join(slices.Compact(strings.Split(lines(), ", ")), ", ") })

	target := screens.Target{ID: s.ID}
	other := screens.Target{ID: w.tip(0, "another").ID}
	must.Succeed(t, mara.desks.Export(mara.context(), target, func(ctx context.Context) error {
		must.Get(s.Upload(ctx, "", "later.txt", strings.NewReader("more figures")))(t)
		w.say(s)
		must.Get(mara.desks.Look(ctx, screens.Looking{Target: other}))(t)
		_, content, err := mara.desks.Document(ctx, screens.Part{Target: target, Position: 2})
		must.Succeed(t, err)
		return content.Close()
	}))
	if got := lines(); !strings.Contains(got, "downloaded") || !strings.Contains(got, "read") {
		t.Errorf("an export's line stands for what it did not have: %s", got)
	}
}
