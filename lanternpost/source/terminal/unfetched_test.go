//go:build slowbugs

package terminal

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

// A stopper stops the newsroom as the first reply is printed.
type stopper struct {
	script
	printed strings.Builder
}

func (s *stopper) Write(p []byte) (int, error) {
	if strings.Contains(string(p), "answer-") {
		s.r.Stop(0)
	}
	return s.printed.Write(p)
}

func TestAPipeDoesNotSucceedWithRepliesUnprinted(t *testing.T) {
	virtual.Test(t, testAPipeDoesNotSucceedWithRepliesUnprinted)
}

func testAPipeDoesNotSucceedWithRepliesUnprinted(t *testing.T) {
	const replies = 160
	s := &stopper{script: newScript(t)}
	for n := range replies {
		text := fmt.Sprint("answer-", n, strings.Repeat(" word", 100))
		must.Get(s.r.Rooms[0].Send(t.Context(), s.id, newsroom.Message{ID: fmt.Sprint(n), Text: []byte(text)}))(t)
	}
	err := Run(t.Context(), s.client, strings.NewReader(s.codename+"\n"), s, Options{patience: time.Minute})
	if err == source.ErrNotFetched {
		return
	}
	must.Succeed(t, err)
	if printed := strings.Count(s.printed.String(), "answer-"); printed != replies {
		t.Errorf("it succeeds, having printed %d replies of %d", printed, replies)
	}
}
