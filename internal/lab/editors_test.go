package lab

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

const (
	down   = -1
	frozen = time.Hour
	quick  = 10 * time.Millisecond
)

// A cluster stands in for intake nodes, each of which takes its own time to answer.
type cluster struct {
	pool *pool

	mu     sync.Mutex
	delays map[string]time.Duration
	asked  []string
}

func newCluster(a, b, c time.Duration) *cluster {
	// Turns begin with the second node.
	return &cluster{
		pool:   newPool([]Process{{Name: "c"}, {Name: "a"}, {Name: "b"}}),
		delays: map[string]time.Duration{"a": a, "b": b, "c": c},
	}
}

func (c *cluster) set(node string, delay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.delays[node] = delay
}

func (c *cluster) respond(ctx context.Context, node Process) error {
	c.mu.Lock()
	delay := c.delays[node.Name]
	c.mu.Unlock()
	if delay == down || !sleep(ctx, delay) {
		return errors.New("no answer")
	}
	return nil
}

func (c *cluster) take(ctx context.Context, node Process) (struct{}, error) {
	c.mu.Lock()
	c.asked = append(c.asked, node.Name)
	c.mu.Unlock()
	return struct{}{}, c.respond(ctx, node)
}

// write has editors start a request every 100 ms. It returns the nodes that were asked, and the longest wait.
func (c *cluster) write(t *testing.T, requests int) (asked []string, longest time.Duration) {
	c.asked = nil
	waits := make([]time.Duration, requests)
	var all sync.WaitGroup
	for i := range requests {
		all.Go(func() {
			began := time.Now()
			if _, err := askIntake(t.Context(), c.pool, c.take); err != nil {
				t.Error(err)
			}
			waits[i] = time.Since(began)
		})
		time.Sleep(100 * time.Millisecond)
	}
	all.Wait()
	return c.asked, slices.Max(waits)
}

func TestEditorsPassOverDeadAndSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked, _ := newCluster(down, frozen, quick).write(t, 1)
		if len(asked) > 3 || asked[0] != "a" || asked[len(asked)-1] != "c" {
			t.Errorf("asked %v", asked)
		}
	})
}

func TestEditorsLeaveAFailedNodePromptlyAndComeBack(t *testing.T) {
	for fault, allowed := range map[time.Duration]time.Duration{down: quick, frozen: editorPatience + retryPause + quick} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(quick, quick, quick)
			go c.pool.watch(t.Context(), c.respond)
			c.write(t, 10)

			c.set("a", fault)
			if _, longest := c.write(t, 10); longest > allowed {
				t.Errorf("fault %v: as it began, a request took %v", fault, longest)
			}
			if asked, _ := c.write(t, 100); slices.Contains(asked, "a") {
				t.Errorf("fault %v: messages were spent on a node that was known to be out", fault)
			}
			c.set("a", quick)
			if asked, _ := c.write(t, 50); !slices.Contains(asked, "a") {
				t.Errorf("fault %v: the node was never used again", fault)
			}
		})
	}
}

func TestEditorsLeaveANodeThatAnswersOnlyForItsHealth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(frozen, quick, quick)
		go c.pool.watch(t.Context(), func(context.Context, Process) error { return nil })
		if _, longest := c.write(t, 100); longest > overdue+retryPause+quick {
			t.Errorf("a request took %v", longest)
		}
	})
}

func TestEditorsDoNotMultiplyTheLoadOnABusyCluster(t *testing.T) {
	for _, slow := range []time.Duration{4 * editorPatience, 2 * overdue} {
		synctest.Test(t, func(t *testing.T) {
			const requests = 1000
			c := newCluster(slow, slow, slow)
			go c.pool.watch(t.Context(), c.respond)
			if asked, _ := c.write(t, requests); len(asked) > requests*11/10 {
				t.Errorf("with answers after %v, %d requests were put %d times", slow, requests, len(asked))
			}
		})
	}
}

// A shelf answers for any intake node that it has one message of the session that it is asked about.
type shelf struct{}

func (shelf) RoundTrip(r *http.Request) (*http.Response, error) {
	var session int
	err := json.NewDecoder(r.Body).Decode(&session)
	w := httptest.NewRecorder()
	json.NewEncoder(w).Encode([]record.Event{{Ev: record.Kept, Seq: session}})
	return w.Result(), err
}

func TestAnEditorWhoIsLongRefusedAsksSeldomAndStillGetsThrough(t *testing.T) {
	for outage, slack := range map[time.Duration]time.Duration{9 * time.Second: retryPause, 5 * time.Minute: longestPause} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			a, err := askIntake(t.Context(), newPool(make([]Process, 3)), func(context.Context, Process) (bool, error) {
				if time.Since(began) < outage {
					return false, errors.New("busy")
				}
				return true, nil
			})
			if late := time.Since(began) - outage; err != nil || late > slack || a.tries > 300 {
				t.Errorf("after an outage of %v, answered %v late, at try %d: %v", outage, late, a.tries, err)
			}
		})
	}
}

func TestASessionThatTheBoardHasNotHeardOfIsReadBack(t *testing.T) {
	const (
		opened = iota
		refused
		unheardOf
	)
	layout := &Layout{Scenario: new(scenario.Scenario), Hosts: thisMachine(), client: &http.Client{Transport: shelf{}}}
	events := recorded(t, record.Kept, func(p *process) {
		p.layout = layout
		e := &editors{process: p, board: newBoard(), desks: []*deskClient{{pool: newPool([]Process{{Name: "a"}})}}}
		e.board.opened[opened] = 0
		e.board.refused[refused] = true
		e.readBack(t.Context(), &scenario.Plan{Sessions: []scenario.Session{{Number: opened}, {Number: refused}, {Number: unheardOf}}})
	})
	var read []int
	for _, e := range events {
		read = append(read, e.Seq)
	}
	slices.Sort(read)
	if want := []int{opened, unheardOf}; !slices.Equal(read, want) {
		t.Errorf("sessions %v were read back, want %v", read, want)
	}
}

func TestEditorsKeepToAnOwnerOnlyWhileItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(quick, quick, quick)
		go c.pool.watch(t.Context(), c.respond)
		c.write(t, 3)
		c.pool.nodes[2].shards.Store(1 << 7)
		ask := func() string {
			a, _ := askOwner(t.Context(), c.pool, 1<<7, c.take)
			return a.node.Name
		}
		if answered := ask() + ask() + ask(); answered != "bbb" {
			t.Errorf("%q answered", answered)
		}
		c.set("b", frozen)
		began := time.Now()
		if answered := ask(); answered == "b" || time.Since(began) > editorPatience+retryPause+quick {
			t.Errorf("%q answered after %v", answered, time.Since(began))
		}
	})
}

func TestEditorsLeaveANodeThatIsNotReadyWhileAnotherIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 3 * healthEvery // so that none is ever quiet
		c := newCluster(slow, slow, slow)
		began := time.Now()
		go c.pool.watch(t.Context(), func(_ context.Context, node Process) error {
			if node.Name == "a" && time.Since(began) > 2*time.Second {
				return errors.New("not ready")
			}
			return nil
		})
		go func() {
			for sleep(t.Context(), quick) {
				c.pool.nodes[1].note(nil) // it answers others
			}
		}()
		c.write(t, 60)
		if asked, _ := c.write(t, 50); slices.Contains(asked, "a") {
			t.Error("messages went to a node that is not ready")
		}
	})
}
