package lab

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

const (
	// While sessions are late, the board settles who gets traffic rollEvery at a
	// time, and rollLead ahead, so that every process has drawn it in time.
	rollEvery = time.Second
	rollLead  = time.Second
	// lastSample lets every process write the sample that covers the end of the duration.
	lastSample = 1500 * time.Millisecond

	// editorPatience is how long an intake node may answer nobody before editors also try the next.
	editorPatience = 500 * time.Millisecond
	// retryPause keeps an editor from spinning when every node refuses at once.
	retryPause = 50 * time.Millisecond
	// shunTime is how long editors go first to other nodes after one has let them down.
	shunTime = 2 * time.Second
	// readers is how many sessions or folders are read back at once. Each read
	// of a session waits for one of the intake's group commits, so it takes many.
	readers = 256
)

// A letter is an editor's message on its way to an intake node.
type letter struct {
	Session int
	Number  int
	Content []byte
}

// editors writes the editors' messages. It is a process of its own, so that no
// fault at the intake can hold up the schedule.
type editors struct {
	*process
	board     *board
	timetable *timetable
	intakes   []intakeNode
	turn      atomic.Uint64
	usual     atomic.Int64 // microseconds that the latest answer took

	mu       sync.Mutex
	outboxes map[int][]letter // of the sessions that have a request under way
}

type intakeNode struct {
	address string
	// Times, as the record writes them.
	answered atomic.Int64 // when it last did, to anyone
	shunned  atomic.Int64 // until when
}

func (p *process) runEditors(ctx context.Context) error {
	nodes := p.layout.withRole(scenario.Intake)
	e := &editors{process: p, board: newBoard(), timetable: newTimetable(p.scenario), intakes: make([]intakeNode, len(nodes)), outboxes: map[int][]letter{}}
	for i, n := range nodes {
		e.intakes[i].address = p.layout.address(n, editorPort)
	}
	if time.Now().After(p.zero) {
		return errors.New("the editors' host cannot join a run after its warm-up; start a new run")
	}
	if err := p.layout.serve(ctx, p.self, linkPort, e.board.routes()); err != nil {
		return err
	}

	live, endTraffic := context.WithCancel(ctx)
	var traffic sync.WaitGroup
	traffic.Go(func() {
		for until := time.Duration(0); until != scenario.Never && sleepUntil(live, p.at(until-rollLead)); {
			r := e.board.callRoll(p.scenario)
			e.timetable.extend(r)
			until = r.Until
		}
	})
	traffic.Go(func() { e.schedule(live) })
	traffic.Go(func() {
		for s := range firm(live, e.timetable, func(p *scenario.Plan) []scenario.Strike { return p.Strikes }, strikeTime) {
			traffic.Go(func() { follow(live, p.zero, []scenario.Strike{*s}, e.recordStrike) })
		}
	})
	e.awaitDrain(ctx)
	endTraffic()
	traffic.Wait()
	if ctx.Err() != nil {
		return nil
	}

	last := e.timetable.latest.Load()
	o := outcome{Token: p.layout.Token, Start: p.Start, End: time.Now(), Attendance: last.Attendance, Refused: e.board.refusals()}
	e.board.enter(readingBack)
	if err := writeJSON(filepath.Join(partsOf(p.Records, p.Start), outcomeFile), o); err != nil {
		return err
	}
	e.readBack(ctx, last.plan)
	e.board.enter(finished)
	<-ctx.Done()
	return nil
}

// recordStrike writes a strike's one line. Its targets may be on many hosts,
// and each of those ends the run if it cannot do its part.
func (e *editors) recordStrike(s *scenario.Strike, on bool) {
	event := record.Event{Ev: record.Undo, Do: s.Do, Nodes: append([]string{}, s.Nodes...)}
	if on {
		event.Ev = record.Fault
		override(&event.Loss, s.Loss)
	}
	e.writer.Write(event)
}

// awaitDrain returns when the duration is over and nothing is under way, or the drain has run out.
func (e *editors) awaitDrain(ctx context.Context) {
	sleepUntil(ctx, e.at(e.scenario.Duration+lastSample))
	ctx, cancel := context.WithDeadline(ctx, e.layout.drained(e.Start))
	defer cancel()
	sources := len(e.layout.withRole(scenario.Source))
	for c := e.board.notice().Counts; c.Drawn < sources || c.Owed+c.Opening > 0; c = e.board.notice().Counts {
		if !sleep(ctx, boardPoll) {
			return
		}
	}
	// The sources have everything. Their last acknowledgements may still be on the way.
	last := map[int]int{}
	for _, m := range e.timetable.latest.Load().plan.Messages {
		if m.From == scenario.Editor {
			last[m.Session] = m.Number
		}
	}
	var group errgroup.Group
	group.SetLimit(readers)
	for session, number := range last {
		group.Go(func() error {
			_, err := askIntake[struct{}](ctx, e, "/landed", letter{Session: session, Number: number})
			return err
		})
	}
	group.Wait() // it fails only when the drain runs out
}

// schedule starts each message at its time.
func (e *editors) schedule(ctx context.Context) {
	for m := range firm(ctx, e.timetable, func(p *scenario.Plan) []scenario.Message { return p.Messages }, messageTime) {
		if m.From != scenario.Editor {
			continue
		}
		if !sleepUntil(ctx, e.at(m.At)) {
			return
		}
		if _, refused := e.board.session(m.Session); refused {
			continue
		}
		content, _ := io.ReadAll(e.scenario.Content(m)) // a generator cannot fail
		e.writer.Write(e.sendEvent(m, record.SHA(content)))
		e.post(ctx, letter{m.Session, m.Number, content})
	}
}

// post sends a letter behind its session's earlier ones. To keep their order a session has one
// request under way at a time, and the letters that fall due meanwhile share the next.
func (e *editors) post(ctx context.Context, l letter) {
	e.mu.Lock()
	defer e.mu.Unlock()
	waiting, busy := e.outboxes[l.Session]
	e.outboxes[l.Session] = append(waiting, l)
	if !busy {
		go func() {
			for letters := e.collect(l.Session); letters != nil; letters = e.collect(l.Session) {
				askIntake[struct{}](ctx, e, "/write", letters)
			}
		}()
	}
}

// collect empties a session's outbox. If it was empty already, the session is no longer busy.
func (e *editors) collect(session int) []letter {
	e.mu.Lock()
	defer e.mu.Unlock()
	letters := e.outboxes[session]
	if e.outboxes[session] = nil; letters == nil {
		delete(e.outboxes, session)
	}
	return letters
}

func (p *process) sendEvent(m *scenario.Message, sha string) record.Event {
	return record.Event{
		Ev: record.Send, T: p.at(m.At).UnixMicro(), Session: scenario.SessionName(m.Session),
		Stream: m.Stream(), From: m.From, Seq: m.Seq(), Kind: m.Kind(), Bytes: m.Bytes, SHA: sha,
	}
}

// askIntake puts a request to one intake node after another until one answers.
// A silent node is not given up on, so a request may take effect more than once.
func askIntake[Answer any](ctx context.Context, e *editors, path string, request any) (Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		node   int
		answer Answer
		err    error
	}
	results, asking := make(chan result, len(e.intakes)), make([]bool, len(e.intakes))
	for node, asked := e.choose(), record.Now(); ; {
		if !asking[node] {
			asking[node] = true
			go func(r result) {
				n, began := &e.intakes[r.node], record.Now()
				if r.err = e.layout.ask(ctx, n.address, path, request, &r.answer); r.err == nil {
					n.answered.Store(record.Now())
					e.usual.Store(record.Now() - began)
				}
				results <- r
			}(result{node: node})
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.answer, nil
			}
			asking[r.node] = false
			sleep(ctx, retryPause)
		case <-time.After(editorPatience):
			now := record.Now()
			if now-e.intakes[node].answered.Load() < editorPatience.Microseconds() || now-asked < 2*e.usual.Load() {
				continue // it is only busy, and asking twice would make the cluster busier
			}
		case <-ctx.Done():
			return *new(Answer), ctx.Err()
		}
		e.intakes[node].shunned.Store(record.Now() + shunTime.Microseconds())
		node, asked = (node+1)%len(e.intakes), record.Now()
	}
}

// choose takes the intake nodes in turn, and passes over those that are shunned.
func (e *editors) choose() (node int) {
	for range e.intakes {
		node = int(e.turn.Add(1) % uint64(len(e.intakes)))
		if e.intakes[node].shunned.Load() < record.Now() {
			break
		}
	}
	return node
}

// readBack records what the intake has of the sources' messages, once it has
// been killed and has come back from its disks.
func (e *editors) readBack(ctx context.Context, plan *scenario.Plan) {
	var group errgroup.Group
	group.SetLimit(readers)
	for number := range plan.Sessions {
		if opened, _ := e.board.session(number); !opened {
			continue
		}
		group.Go(func() error {
			kept, err := askIntake[[]record.Event](ctx, e, "/kept", number)
			if len(kept) > 0 {
				e.writer.Write(kept...)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		slog.Error("the intake's disks were not all read back", "error", err)
	}
}
