package remote

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/filing"
)

// A slowLink brings an answer of 6 MB at so many bytes a second.
type slowLink int

func (rate slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for part := range slices.Chunk([]byte(`{"Value":[{}]`+strings.Repeat(" ", 6e6)+"}\n"), int(rate)) {
			when.Sleep(r.Context(), time.Second)
			if r.Context().Err() != nil {
				break
			}
			w.Write(part)
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestALongAnswerComesOverASlowLinkButATrickleEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rate, want := range map[slowLink]int{1_500_000 / 8: 0, 56_000 / 8: 0, 100: 503} {
			_, err := NewClient(rate, []string{"http://desk.invalid"}).Logs(t.Context(), []filing.From{{}})
			if status(err) != want {
				t.Errorf("at %d bytes a second: %v", rate, err)
			}
		}
	})
}
