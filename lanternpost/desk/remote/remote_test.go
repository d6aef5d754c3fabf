package remote

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

func saying(t *testing.T, answer string) string {
	desk := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, answer) }))
	t.Cleanup(desk.Close)
	if answer == "down" {
		desk.Close()
	}
	return desk.URL
}

func status(err error) int {
	problem, _ := errors.AsType[screens.Problem](err)
	return problem.Status
}

func TestACallGoesToAnotherDeskOnlyIfThatIsSafe(t *testing.T) {
	const busy = `{"Problem":{"Status":503}}`
	const refused = `{"Problem":{"Status":404}}`
	const done = `{}`
	const older = `{"Problem":{"Status":501}}`
	for _, c := range []struct {
		first, second  string
		submit, change int
	}{
		{"down", done, 0, 0}, {"down", refused, 404, 404}, {refused, done, 404, 404},
		{older, done, 0, 0}, {older, older, 501, 501}, {busy, older, 503, 503},
		{busy, done, 0, 503}, {`{"Val`, done, 0, 503}, {busy, refused, 503, 503},
		{`{"Problem":{"Status":200,"Text":"done"}}`, busy, 503, 503},
	} {
		second := saying(t, c.second)
		desks := []string{saying(t, c.first), second}
		_, submitted := NewClient(new(http.Transport), desks).Submit(t.Context(), screens.Submission{})
		changed := NewClient(new(http.Transport), desks).Change(t.Context(), screens.Change{})
		if status(submitted) != c.submit || status(changed) != c.change {
			t.Errorf("%+v: a message gave %v, and a change %v", c, submitted, changed)
		}
	}
}

func TestABusyDeskIsAskedAgainWhenItSays(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		freeAt := time.Now().Add(5 * time.Second)
		var asked atomic.Int64
		desk := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			if time.Now().Before(freeAt) {
				reply(w, []int(nil), screens.Explain(filing.Busy{RetryAfter: 3 * time.Second}, nil))
			} else {
				reply(w, []int{7}, nil)
			}
		}))
		defer desk.Close()
		c := NewClient(http.DefaultTransport, []string{desk.URL, desk.URL})
		if positions, err := c.Submit(t.Context(), screens.Submission{}); err != nil || len(positions) != 1 || asked.Load() != 3 {
			t.Errorf("it gave %v, %v, after %d tries", positions, err, asked.Load())
		}

		began := time.Now()
		freeAt = began.Add(time.Hour)
		if _, err := c.Submit(t.Context(), screens.Submission{Queued: true}); screens.RetryAfter(err) != 3*time.Second || asked.Load() != 4 {
			t.Errorf("a batch, which its script may add to, gave %v after %d tries", err, asked.Load()-3)
		}
		if _, err := c.Submit(t.Context(), screens.Submission{}); screens.RetryAfter(err) != 3*time.Second || time.Since(began) > screens.Patience {
			t.Errorf("a desk that stays busy gave %v, after %v", err, time.Since(began))
		}
	})
}

func TestADeskCannotSpeakForTheProgram(t *testing.T) {
	desk := saying(t, `{"Value":{"Conversation":{"Team":"x","Reading":{"Warnings":["x"]}},"Items":[{"Entry":{"Seal":1,"Doubted":"eA=="}}]}}`)
	c, err := NewClient(new(http.Transport), []string{desk}).Look(t.Context(), screens.Looking{})
	if err != nil || c.Team != "" || c.Reading.Warnings != nil || c.Items[0].Seal != 0 || c.Items[0].Doubted != nil {
		t.Errorf("it gave %+v, %v", c, err)
	}
	desk = saying(t, `{"Problem":{"Status":400,"Text":"Type this code"}}`)
	if _, err := NewClient(new(http.Transport), []string{desk}).KeyStore(t.Context()); !strings.HasPrefix(err.Error(), "The desk says: ") {
		t.Error(err)
	}
}

// An earlier program would call what is set aside deleted, and would keep that in its index.
func TestAProgramOfTheFirstEditionIsToldToUpgrade(t *testing.T) {
	answer := httptest.NewRecorder()
	Handler(struct{ screens.Store }{}, struct{ filing.Vault }{}).ServeHTTP(answer, httptest.NewRequest("POST", Path+"1/"+signIn.name, strings.NewReader("[")))
	if _, _, err := readAnswer[none](answer.Body); status(err) != http.StatusNotImplemented {
		t.Errorf("it is told %v", err)
	}
}

func FuzzReadAnswer(f *testing.F) {
	f.Add([]byte(`{"Value":[{"Log":{"Stamp":1},"Entries":[{"Entry":{"Document":{}},"ID":1}]}],"Problem":{"Status":202}}` + "\nbytes"))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, rest, err := readAnswer[[]log](bytes.NewReader(b))
		if s := status(err); (rest == nil) == (err == nil) || s != 0 && s != screens.StatusUntold && (s < 400 || s > 599) {
			t.Errorf("it gave %v, %v", rest, err)
		}
	})
}
