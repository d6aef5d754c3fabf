package editor

import (
	"html"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// keysForm loads the page of keys, and returns a way to send the form that has a button, with its hidden fields.
func (l *laptop) keysForm(button string) (send func(url.Values)) {
	forms := regexp.MustCompile(`(?s)<form[^>]* action="(.*?)".*?</form>`).FindAllStringSubmatch(l.browse("/keys"), -1)
	form := forms[slices.IndexFunc(forms, func(form []string) bool { return strings.Contains(form[0], button) })]
	return func(fields url.Values) {
		for _, hidden := range regexp.MustCompile(`type="hidden" name="(.*?)" value="(.*?)"`).FindAllStringSubmatch(form[0], -1) {
			fields.Add(hidden[1], html.UnescapeString(hidden[2]))
		}
		pages := must.Get(url.Parse(l.pages))(l.t)
		r := must.Get(http.NewRequest("POST", "http://127.0.0.1:"+pages.Port()+html.UnescapeString(form[1]), strings.NewReader(fields.Encode())))(l.t)
		r.Host = pages.Host
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		r.AddCookie(&http.Cookie{Name: "lanternpost-editor", Value: l.token})
		must.Get(scripts.Transport.RoundTrip(r))(l.t).Body.Close()
	}
}

func TestThePageOfKeysChangesNoTeamUnasked(t *testing.T) {
	virtual.Test(t, testThePageOfKeysChangesNoTeamUnasked)
}

func testThePageOfKeysChangesNoTeamUnasked(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	mara.hire("omar", true)
	mara.staff("Legal", "omar")
	for button, send := range map[string]func(url.Values){"an old tab": mara.keysForm("Set the members"), "making a team of the same name": mara.keysForm("Make the team")} {
		mara.staff("Legal", "mara")
		send(url.Values{"name": {"Legal"}, "member": {"mara", "omar"}})
		if slices.Contains(mara.keys().Teams[1].Members, "omar") {
			t.Errorf("%s has put omar in the team", button)
		}
	}

	mara.keysForm("Set the members")(url.Values{"name": {"Legal"}, "member": {"mara", "omar"}})
	if len(mara.keys().Teams[1].Members) != 2 {
		t.Error("a fresh page does not set the members")
	}

	remove := mara.keysForm("Remove omar")
	mara.hire("omar", true)
	remove(url.Values{"name": {"omar"}})
	if !slices.Contains(mara.keys().Teams[0].Members, "omar") {
		t.Error("an old tab has removed a key that it did not show")
	}
}
