package lab

// Before editors first answer a source they fetch its conversation. The editors' program asks for many in one request, and so do they.

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost"
	newsfiling "example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

// gatherFor is how long a request waits for more sessions to ask about.
const gatherFor = 20 * time.Millisecond

// An inquiry is one request, about some sessions of a cell.
type inquiry struct {
	sessions []int
	done     chan struct{} // closed once the rest is set
	answers  []acquaintance
	err      error
}

// inquiries are those that have yet to leave.
type inquiries struct {
	mu     sync.Mutex
	byCell map[wick.Cell]*inquiry
}

// inquire asks about a session once, in its cell's next request.
func (e *editors) inquire(ctx context.Context, cell wick.Cell, session int) (acquaintance, error) {
	q, place := e.inquiries.join(cell, session)
	if place == 0 {
		sleep(ctx, gatherFor)
		e.inquiries.leave(cell, q)
		q.answers, q.err = askWitness[[]acquaintance](ctx, e, cell, "/conversations", q.sessions)
		close(q.done)
	}
	<-q.done
	if q.err != nil {
		return acquaintance{}, q.err
	}
	return q.answers[place], nil
}

func (all *inquiries) join(cell wick.Cell, session int) (q *inquiry, place int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	q = all.byCell[cell]
	if q == nil || len(q.sessions) == newsfiling.MaxLogs {
		q = &inquiry{done: make(chan struct{})}
		all.byCell[cell] = q
	}
	q.sessions = append(q.sessions, session)
	return q, len(q.sessions) - 1
}

func (all *inquiries) leave(cell wick.Cell, q *inquiry) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byCell[cell] == q {
		delete(all.byCell, cell)
	}
}

// acquaint is the intake's answer to an inquiry.
func (p *process) acquaint(ctx context.Context, room *newsroom.Newsroom, sessions []int) ([]acquaintance, error) {
	all := make([]acquaintance, len(sessions))
	var finders errgroup.Group
	for i, session := range sessions {
		finders.Go(func() (err error) {
			all[i].ID, err = p.conversationOf(ctx, room, session)
			return err
		})
	}
	if err := finders.Wait(); err != nil || p.scenario.Sessions.Unsealed {
		return all, err
	}
	var found []*acquaintance
	var wanted []newsfiling.From
	for i, a := range all {
		if a.ID != (lanternpost.ID{}) {
			found = append(found, &all[i])
			wanted = append(wanted, newsfiling.From{ID: a.ID})
		}
	}
	if len(wanted) == 0 {
		return all, nil
	}
	logs, err := room.Logs(ctx, wanted)
	for i, log := range logs {
		*found[i] = acquaintanceIn(wanted[i].ID, log)
	}
	return all, err
}

func acquaintanceIn(id lanternpost.ID, log newsfiling.Log) acquaintance {
	if hello := log.Summary.Introduction; hello.ID != 0 {
		return acquaintance{id, sealing.Entry{ID: sealing.EntryID(hello.ID), Kind: sealing.KindIntroduction, Format: sealing.FormatSealed, Body: hello.Body}}
	}
	for _, e := range log.Entries {
		if e.Kind == lanternpost.FromSource || e.Kind == lanternpost.Upload {
			return acquaintance{id, e.Travelled()}
		}
	}
	return acquaintance{}
}
