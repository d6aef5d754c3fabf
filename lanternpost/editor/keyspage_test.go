package editor

import (
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/virtual"
)

func TestARefusedEnrolmentKeepsWhatWasTyped(t *testing.T) {
	virtual.Test(t, testARefusedEnrolmentKeepsWhatWasTyped)
}

func testARefusedEnrolmentKeepsWhatWasTyped(t *testing.T) {
	_, mara := sealed(t)
	r := httptest.NewRequestWithContext(mara.context(), "POST", "/keys/enrol", nil)
	r.SetPathValue("verb", "enrol")
	r.PostForm = url.Values{"name": {"omar"}, "code": {"0123"}}
	_, page, err := mara.program.keysForm(httptest.NewRecorder(), r, mara.program.logins.latest.Load().editor)
	for _, want := range []string{`id="enrol-name" name="name" value="omar"`, `value="0123"`, `name="earlier">`, `id="share-name" name="name" value=""`} {
		if err == nil || !strings.Contains(string(page), want) {
			t.Errorf("after %v, the page lacks %s", err, want)
		}
	}
}
