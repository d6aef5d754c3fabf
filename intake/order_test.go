package intake_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// A move is one step at either end. It reads all that has come, replaces a record, and then does what its verb says.
type (
	move struct {
		Name, Verb string // its name is what it puts, and what it writes
		Pick       int    // of the unfinished streams
		Fail       bool
	}
	moveResult struct {
		Name, Record string
		Read         map[wick.StreamID]string
		Stream       wick.StreamID
		Status       wick.Status
	}
)

const makeMove intake.SessionMethod[move, moveResult] = "order.move/1"

func (m move) take(tx *wick.Tx) (r moveResult, err error) {
	const key = intake.OwnTable + "last"
	var last moveResult
	if json.Unmarshal(tx.Get(key), &last) == nil && last.Name == m.Name {
		return last, nil // a call may be served twice
	}
	r = moveResult{Name: m.Name, Record: last.Name, Read: map[wick.StreamID]string{}, Status: tx.Status()}
	for i, st := range r.Status.Streams {
		r.Read[st.ID] = string(tx.Peek(st.ID))
		tx.Release(st.ID, len(r.Read[st.ID]))
		if i == m.Pick%len(r.Status.Streams) {
			r.Stream = st.ID
		}
	}
	switch m.Verb {
	case "open":
		r.Stream, err = tx.Open(wick.Class(m.Pick % 2))
	case "write":
		_, err = tx.Write(r.Stream, []byte(m.Name))
	case "close":
		err = tx.CloseWrite(r.Stream)
	case "reset":
		err = tx.Reset(r.Stream)
	case "box":
		intake.NewBox(tx)
	case "detach":
		intake.Detach(tx)
	}
	saved, _ := json.Marshal(r)
	tx.Put(key, saved)
	if m.Fail {
		return r, errors.New("undone")
	}
	return r, err
}

// An endModel is what one end has been told of a session.
type endModel struct {
	written, read map[wick.StreamID]string
	saved         map[wick.StreamID]int
	record        string
}

// A game is a session's two ends, the source first, beside a model of them.
type game struct {
	*testservice.Service
	t       *testing.T
	cfg     wick.Config
	session *wick.Session
	moves   int
	ends    [2]endModel
	reset   map[wick.StreamID]bool
	boxed   bool
}

// replace opens another session, and does not wait for it.
func (g *game) replace() {
	cfg := g.cfg
	cfg.Replace = true
	g.session = must.Get(g.Dial(cfg))(g.t)
	for i, record := range []string{g.ends[0].record, ""} {
		g.ends[i] = endModel{map[wick.StreamID]string{}, map[wick.StreamID]string{}, map[wick.StreamID]int{}, record}
	}
	g.reset = map[wick.StreamID]bool{}
	g.boxed = false
}

func (g *game) serve() {
	makeMove.Serve(g.Nodes[0], func(tx *wick.Tx, m move) (moveResult, error) { return m.take(tx) })
}

// play makes a move at one end. Any that has a verb may be refused, and must then have changed nothing.
func (g *game) play(end int, m move) {
	g.moves++
	m.Name = fmt.Sprint(g.moves, ";")
	ctx := testservice.Context(g.t)
	var r moveResult
	var err error
	if end == 0 {
		err = g.session.Update(ctx, func(tx *wick.Tx) (err error) {
			r, err = m.take(tx)
			return err
		})
	} else {
		r, err = makeMove.Ask(ctx, g.Nodes[0], g.session.ID(), m)
	}
	doomed := m.Fail || m.Verb == "box" && g.boxed
	lawful := m.Verb == "" || m.Verb == "box" || m.Verb == "detach"
	if doomed && err == nil || !doomed && lawful && err != nil || ctx.Err() != nil {
		g.t.Fatalf("end %d: %+v gives %v", end, m, err)
	}
	if err != nil {
		return
	}
	g.check(end, r)
	g.ends[end].record = m.Name
	g.boxed = g.boxed || m.Verb == "box"
	g.reset[r.Stream] = g.reset[r.Stream] || m.Verb == "reset"
	if m.Verb == "write" {
		g.ends[end].written[r.Stream] += m.Name
	}
}

func (g *game) check(end int, r moveResult) {
	own := &g.ends[end]
	other := &g.ends[1-end]
	if r.Record != own.record {
		g.t.Fatalf("end %d has the record %q, and not %q", end, r.Record, own.record)
	}
	for id, text := range r.Read {
		own.read[id] += text
	}
	for id, written := range other.written {
		if read := own.read[id]; !strings.HasPrefix(written, read) || len(read) < other.saved[id] {
			g.t.Fatalf("end %d has read %q of %q, of which %d bytes were called saved", end, read, written, other.saved[id])
		}
	}
	for id, written := range own.written {
		saved := len(written)
		for saved > 0 && r.Status.Delivery(id, int64(saved)) != wick.DeliverySaved {
			saved--
		}
		if saved < own.saved[id] {
			g.t.Fatalf("end %d takes back bytes of stream %d that were saved: %+v", end, id, r.Status)
		}
		own.saved[id] = saved
	}
	if r.Status.Delivery(1<<20, 1) == wick.DeliverySaved {
		g.t.Fatalf("end %d calls a stream saved that was never opened", end)
	}
}

// end checks that a good end has delivered all that the source wrote, but to streams that were reset.
func (g *game) end() {
	err := g.session.End(testservice.Context(g.t))
	if status := g.session.Status(); status.State != wick.Ended && !errors.Is(err, wick.ErrFailed) {
		g.t.Fatalf("End gives %v, and leaves %+v", err, status)
	}
	// End reports dropped bytes without waiting for the service to agree.
	testnet.Eventually(g.t, "the agreement", func() bool { return g.session.Status().State == wick.Ended })
	for _, end := range []int{0, 1, 0} {
		g.play(end, move{})
	}
	for id, written := range g.ends[0].written {
		if read := g.ends[1].read[id]; err == nil && !g.reset[id] && read != written {
			g.t.Fatalf("End succeeds with %q of %q delivered", read, written)
		}
	}
}

func TestCallsInAnyOrderWithRestartsConfirmOnlyWhatIsSo(t *testing.T) {
	virtual.Test(t, testCallsInAnyOrderWithRestartsConfirmOnlyWhatIsSo)
}

func testCallsInAnyOrderWithRestartsConfirmOnlyWhatIsSo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	g := &game{Service: testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(*wick.Tx) error { return nil }}), t: t}
	g.cfg = g.Source()
	g.cfg.Shard = new(wick.Shard(7))
	g.serve()
	must.Succeed(t, must.Get(g.Dial(g.cfg))(t).Close())
	verbs := []string{"open", "open", "write", "write", "write", "write", "close", "close", "reset", "box", "detach"}
	draw := func(end int) move {
		return move{Verb: verbs[random.IntN(len(verbs)-2+2*end)], Pick: random.IntN(100), Fail: random.IntN(6) == 0}
	}
	var running []wick.SessionID // at the service, though their source has gone on to another
	for round := range 3 {
		g.replace()
		for range 6 {
			g.play(0, draw(0))
		}
		must.Get(g.session.OpenStream(testservice.Context(t), wick.Interactive))(t)
		g.play(0, move{})
		for range 60 {
			switch n := random.IntN(60); {
			case n == 0:
				g.Stop(0)
				g.Start()
				g.serve()
			case n < 3:
				must.Succeed(t, g.session.Close())
				g.session = must.Get(g.Dial(g.cfg))(t)
			case n < 10:
				time.Sleep(100 * time.Millisecond) // for some packets to arrive, though nothing rests on that
			default:
				g.play(n%2, draw(n%2))
			}
			for _, id := range running {
				if g.Nodes[0].Attach(g.session.ID(), id, func(*wick.Tx) error { return nil }) == nil {
					t.Fatal("a running session's records are given to another")
				}
			}
		}
		if round == 0 {
			running = append(running, g.session.ID())
		} else {
			g.end()
		}
		must.Succeed(t, g.session.Close())
	}
}
