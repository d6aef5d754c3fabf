package editor

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

// An outcome is what has come of fetching a conversation.
type outcome int

const (
	unanswered outcome = iota
	partial            // there is more to fetch
	holed              // the archive did not give some entries
	whole
	gone
)

// fetch asks a desk once for what is new in some conversations, opens that on all cores, and fills in their outcomes.
func (p *Program) fetch(ctx context.Context, ids []lanternpost.ID, outcomes []outcome) error {
	return p.fetchFrom(ctx, p.desks.Logs, p.unfetched(ids), outcomes)
}

// unfetched returns where the index's part of each conversation ends.
func (p *Program) unfetched(ids []lanternpost.ID) []filing.From {
	wanted := make([]filing.From, len(ids))
	for i, id := range ids {
		wanted[i].ID = id
		if row := p.index.Row(id); row != nil {
			wanted[i].Position = max(row.Held-1, 0) // one comes again, to show that the history is still the same
		}
	}
	return wanted
}

func (p *Program) fetchFrom(ctx context.Context, ask func(context.Context, []filing.From) ([]filing.Log, error), wanted []filing.From, outcomes []outcome) error {
	number := p.fetches.Add(1)
	logs, err := ask(ctx, wanted)
	if err != nil {
		return err
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, log := range logs {
		if !log.Silent {
			g.Go(func() (err error) {
				outcomes[i], err = p.file(ctx, number, wanted[i], log)
				return err
			})
		}
	}
	return g.Wait()
}

// file brings one conversation up to a log, which the fetch of that number has brought.
func (p *Program) file(ctx context.Context, number uint64, asked filing.From, log filing.Log) (result outcome, err error) {
	var lost screens.Submission
	err = p.with(asked.ID, func(c *conversation) error {
		switch {
		case number < c.fetched: // one that began later has been filed
			result = c.outcome()
		case log.Gone:
			c.fetched = number
			p.forget(c)
			result = gone
		default:
			c.fetched = number
			result = c.takeLog(p.keyring.Load(), asked.Position, log)
			lost = c.lostInRestore(p.keyring.Load())
			if mayOwe(log.Summary) {
				p.unchecked.add(asked.ID)
			}
		}
		return nil
	})
	if err == nil && len(lost.Messages) > 0 {
		err = p.putBack(ctx, lost)
	}
	if err != nil {
		return unanswered, err
	}
	return result, nil
}

// putBack fails only if it is worth trying again. An entry that a desk refuses for good must not hold up the inbox.
func (p *Program) putBack(ctx context.Context, lost screens.Submission) error {
	err := p.submitAll(ctx, lost)
	if problem, _ := errors.AsType[screens.Problem](err); passing(problem) {
		return err
	}
	return nil
}

// passing reports that a call which no person waits for is worth another try.
func passing(p screens.Problem) bool {
	return p.Status >= 500 || p == screens.ErrChanged || p == screens.ErrSignedOut
}

// catchUp fetches a conversation until the program has all that a desk can give.
func (p *Program) catchUp(ctx context.Context, id lanternpost.ID) error {
	for {
		var result [1]outcome
		err := p.fetch(ctx, []lanternpost.ID{id}, result[:])
		switch {
		case err != nil:
			return err
		case result[0] == unanswered:
			return errSilent
		case result[0] == gone:
			return screens.ErrNoPage
		case result[0] != partial:
			return nil
		}
	}
}

// refresh has the next list show what this editor has just done. If it fails, the desks' changes bring the same.
func (p *Program) refresh(ctx context.Context, ids ...lanternpost.ID) {
	if p.keyring.Load().checkReader(p.me.Identity()) != nil {
		return
	}
	for some := range slices.Chunk(ids, filing.MaxLogs) {
		limited, cancel := context.WithTimeout(ctx, 2*lagAllowed)
		err := p.fetch(limited, some, make([]outcome, len(some)))
		cancel()
		if err != nil {
			return
		}
	}
}
