package lab

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/lab/scenario"
)

const (
	// boardPoll is how often sources and hosts look at the board.
	boardPoll = 250 * time.Millisecond
	// boardTimeout gives up one look, so that a lost connection is replaced.
	boardTimeout = 5 * time.Second
	// maxRequest holds all of one process's sessions.
	maxRequest = 64 << 20
)

// A phase is how far a run has got.
type phase int

const (
	running     phase = iota
	readingBack       // the drain has ended
	finished          // the intake's disks have been read back
	judged            // only if the hosts judge the run themselves
)

// A tally is what a process of sources posts on the board.
type tally struct {
	Process string
	Opened  []int             // sessions, since its last tally
	Refused []int             // likewise
	Cells   map[int]wick.Cell // where each of Opened did
	Counts  counts
}

type counts struct {
	Open, Refused, Failed int // sessions
	Delivered             int // messages, both ways
	Owed                  int // planned messages that have not arrived, and still may
	Opening               int // sessions that have been neither let in nor refused
	Drawn                 int // processes that have the whole plan
}

func (c *counts) add(more counts, times int) {
	c.Open += times * more.Open
	c.Refused += times * more.Refused
	c.Failed += times * more.Failed
	c.Delivered += times * more.Delivered
	c.Owed += times * more.Owed
	c.Opening += times * more.Opening
	c.Drawn += times * more.Drawn
}

// A notice is what anyone can read on a board.
type notice struct {
	District int
	Phase    phase
	Until    time.Duration // of the roll
	Counts   counts
}

// A board holds the few facts about a district that no plan can know: which
// sessions opened, and whether anything is still under way. It lives in the
// editors' process. It is told and asked, and never tells anyone what to do.
type board struct {
	mu      sync.Mutex
	phase   phase
	roll    roll
	opened  map[int]wick.Cell
	refused map[int]bool
	counts  map[string]counts // by process
}

func newBoard() *board {
	return &board{opened: map[int]wick.Cell{}, refused: map[int]bool{}, counts: map[string]counts{}}
}

func (b *board) routes() *http.ServeMux {
	mux := http.NewServeMux()
	route(mux, "/tally", func(_ context.Context, t tally) (notice, error) {
		b.post(t)
		return b.notice(), nil
	})
	route(mux, "/roll", func(context.Context, struct{}) (roll, error) {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.roll, nil
	})
	return mux
}

func (b *board) post(t tally) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, session := range t.Opened {
		b.opened[session] = t.Cells[session]
	}
	for _, session := range t.Refused {
		b.refused[session] = true
	}
	b.counts[t.Process] = t.Counts
}

func (b *board) notice() notice {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := notice{Phase: b.phase, Until: b.roll.Until}
	for _, c := range b.counts {
		n.Counts.add(c, 1)
	}
	return n
}

// callRoll settles who gets traffic for one more rollEvery. Whoever has opened
// since the last call gets it from the start of that.
func (b *board) callRoll(s *scenario.Scenario) roll {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := scenario.Attendance{Late: map[int]time.Duration{}}
	if last := b.roll.Attendance; last != nil {
		a.Refused = last.Refused
		a.Late = maps.Clone(last.Late)
	} else {
		for i := range s.District.Part(s.Sessions.Count) {
			session := s.District.Number(i)
			if b.refused[session] {
				a.Refused = append(a.Refused, session)
			} else if !b.hasOpened(session) {
				a.Late[session] = scenario.Never
			}
		}
	}
	awaited := false
	for session, from := range a.Late {
		if from == scenario.Never && b.hasOpened(session) {
			a.Late[session] = b.roll.Until
		}
		awaited = awaited || !b.hasOpened(session) && !b.refused[session]
	}
	b.roll = (roll{&a, b.roll.Until + rollEvery})
	if !awaited || b.roll.Until >= s.Duration {
		b.roll.Until = scenario.Never
	}
	return b.roll
}

func (b *board) enter(p phase) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.phase = p
}

// hasOpened needs the lock.
func (b *board) hasOpened(session int) bool {
	_, opened := b.opened[session]
	return opened
}

// cellOf says where a session opened, if it ever has.
func (b *board) cellOf(session int) (cell wick.Cell, opened bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	cell, opened = b.opened[session]
	return cell, opened
}

func (b *board) wasRefused(session int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.refused[session]
}

func (b *board) refusals() []int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Sorted(maps.Keys(b.refused))
}

// route serves one JSON request and its answer at path.
func route[Request, Answer any](mux *http.ServeMux, path string, serve func(context.Context, Request) (Answer, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		answer, err := serve(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		json.NewEncoder(w).Encode(answer) // an asker that has gone will ask again
	})
}

// serve answers the run's own processes on one of p's ports, until ctx ends.
func (l *Layout) serve(ctx context.Context, p Process, port int, mux *http.ServeMux) error {
	listener, err := net.Listen("tcp", l.listenAddress(p, port))
	if err != nil {
		return err
	}
	server := &http.Server{ReadHeaderTimeout: boardTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(l.Token)) != 1 {
			http.Error(w, "this port belongs to another run", http.StatusForbidden)
			return
		}
		mux.ServeHTTP(w, r)
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(listener)
	return nil
}

// newClient keeps a connection for each of the readers, and uses no proxy. It makes no more, or the lab's
// own questions would swamp a desk that is slow.
func newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: readers, MaxConnsPerHost: readers}}
}

// ask is the other end of route.
func (l *Layout) ask(ctx context.Context, address, path string, request, answer any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	body, err = l.post(ctx, address, path, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

// post sends bytes to another of the run's processes, and returns its answer.
func (l *Layout) post(ctx context.Context, address, path string, body []byte) ([]byte, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header.Set("Authorization", l.Token)
	response, err := l.client.Do(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", address, bytes.TrimSpace(answer))
	}
	return answer, err
}

func (l *Layout) askBoard(ctx context.Context, district int, path string, request, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, boardTimeout)
	defer cancel()
	return l.ask(ctx, l.boardAddress(district), path, request, answer)
}

func (l *Layout) boardAddress(district int) string {
	return l.address(l.withRole(scenario.Editor)[district], linkPort)
}
