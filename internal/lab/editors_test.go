package lab

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A cluster stands in for intake nodes, each of which takes its own time to answer.
type cluster struct {
	delays map[string]time.Duration // negative for a node that is down

	mu    sync.Mutex
	asked []string
}

func (c *cluster) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	c.asked = append(c.asked, r.URL.Host)
	c.mu.Unlock()
	if delay := c.delays[r.URL.Host]; delay < 0 || !sleep(r.Context(), delay) {
		return nil, errors.New("no answer")
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// write has editors start a request every 100 ms, and returns the nodes that were asked.
func (c *cluster) write(t *testing.T, requests int) []string {
	e := &editors{process: &process{layout: &Layout{client: &http.Client{Transport: c}}}, intakes: make([]intakeNode, 3)}
	for i, name := range []string{"c", "a", "b"} { // turns begin with the second
		e.intakes[i].address = name
	}
	var all sync.WaitGroup
	for range requests {
		all.Go(func() {
			if _, err := askIntake[struct{}](t.Context(), e, "/write", nil); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	all.Wait()
	return c.asked
}

func TestEditorsPassOverDeadAndSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{delays: map[string]time.Duration{"a": -1, "b": time.Hour}}
		if asked := c.write(t, 1); !slices.Equal(asked, []string{"a", "b", "c"}) {
			t.Errorf("asked %v", asked)
		}
	})
}

func TestEditorsDoNotMultiplyTheLoadOnABusyCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, slow = 1000, 4 * editorPatience
		c := &cluster{delays: map[string]time.Duration{"a": slow, "b": slow, "c": slow}}
		if asked := len(c.write(t, requests)); asked > requests*11/10 {
			t.Errorf("%d requests were put %d times", requests, asked)
		}
	})
}
