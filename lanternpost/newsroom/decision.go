package newsroom

// This file keeps the ratchets, and takes decisions to the archive and back: see conversation/decision.go.
// A codename may begin again in any cell, so each cell has every other's ratchet, and seals under them all.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/conversation"
)

// turnEvery is how often a cell turns its ratchets and asks for the others', once all have answered.
const turnEvery = time.Minute

var (
	ratchetsMethod = intake.Method[none, conversation.Ratchets]("newsroom.ratchets/1")
	decideMethod   = intake.Method[conversation.Decision, none]("newsroom.decide/1")
)

// ratchets returns the cell's, and their entry. The first node to want them draws one.
func (n *Newsroom) ratchets(ctx context.Context) (rs conversation.Ratchets, e intake.Entry, err error) {
	for {
		e, err = n.node.Get(ctx, conversation.RatchetsKey)
		if err != nil || json.Unmarshal(e.Value, &rs) == nil && len(rs) > 0 {
			return rs, e, err
		}
		err = n.saveRatchets(ctx, conversation.NewRatchets(n.oldestPeriod()), e)
		if err != nil && !raced(err) {
			return nil, e, err
		}
	}
}

func (n *Newsroom) saveRatchets(ctx context.Context, rs conversation.Ratchets, old intake.Entry) error {
	value, _ := json.Marshal(rs) // it always encodes
	return n.node.Swap(ctx, intake.Entry{Key: conversation.RatchetsKey, Value: value, Version: old.Version})
}

// needRatchets sees that the cell has some, so that no backup has a new conversation and none.
func (n *Newsroom) needRatchets(ctx context.Context) error {
	if n.hasRatchets.Load() {
		return nil
	}
	_, _, err := n.ratchets(ctx)
	n.hasRatchets.Store(err == nil)
	return err
}

func (n *Newsroom) ratchetsHere(ctx context.Context, _ none) (conversation.Ratchets, error) {
	rs, _, err := n.ratchets(ctx)
	return rs, err
}

// oldestPeriod is the first whose key is kept. It is not the present one, since another cell's clock may be behind.
func (n *Newsroom) oldestPeriod() int { return conversation.PeriodOf(n.clock()) - 1 }

// keepTurningRatchets runs until the newsroom closes. It asks a cell that is new, or was silent, every second.
func (n *Newsroom) keepTurningRatchets() {
	var heard []wick.Cell
	var due time.Time
	for sleep(n.ctx, time.Second) == nil {
		others := n.cells.Others()
		if !n.node.Leads() || slices.Equal(others, heard) && time.Now().Before(due) {
			continue
		}
		theirs, silent := fanout.Gather(n.ctx, n.cells.Insisting(), others, ratchetsMethod, none{}, fanout.Patience)
		if n.turnRatchets(n.ctx, theirs) == nil && len(silent) == 0 {
			heard = others
			due = time.Now().Add(turnEvery)
		}
	}
}

// turnRatchets adds those that the cell lacks, and forgets old keys. A restored cell needs its own until it has heeded the memos.
func (n *Newsroom) turnRatchets(ctx context.Context, theirs []conversation.Ratchets) error {
	wait, err := n.MemosWait(ctx)
	if err != nil {
		return err
	}
	ours, e, err := n.ratchets(ctx)
	if err != nil {
		return err
	}
	all := conversation.Ratchets{}
	for _, some := range append(theirs, ours) {
		maps.Copy(all, some)
	}
	if _, counted := n.Date(); counted && !wait {
		all = all.At(n.oldestPeriod())
	}
	if maps.Equal(all, ours) {
		return nil
	}
	return n.saveRatchets(ctx, all, e)
}

var errUnheard = errors.New("a source's choice waits for a cell that has yet to answer this one")

// lacksACell reports that some cell's ratchet is not among these, as just after a conversion.
func (n *Newsroom) lacksACell(rs conversation.Ratchets) bool { return len(rs) < len(n.cells.All()) }

// recordDecision waits for no other cell. If it lacks one's ratchet, it leaves a chore for later.
func (n *Newsroom) recordDecision(ctx context.Context, box wick.SessionID, memo string, d conversation.Decision) error {
	rs, _, err := n.ratchets(ctx)
	if err == nil && n.lacksACell(rs) {
		err = callOwe.tell(ctx, n, box, conversation.Errand{Name: memo + conversation.RepeatSuffix, Chore: d.Chore()})
	}
	if err != nil {
		return err
	}
	return n.putDecision(ctx, rs, d)
}

// recordForEveryCell fails until this cell has the ratchet of every other.
func (n *Newsroom) recordForEveryCell(ctx context.Context, d conversation.Decision) error {
	rs, _, err := n.ratchets(ctx)
	if err != nil || n.lacksACell(rs) {
		return cmp.Or(err, errUnheard)
	}
	return n.putDecision(ctx, rs, d)
}

// putDecision puts a decision in the archive. It then tells the other cells, since one that has just been
// restored may have looked there already. One that is silent looks when it is restored.
func (n *Newsroom) putDecision(ctx context.Context, rs conversation.Ratchets, d conversation.Decision) error {
	number, part := rs.Seal(d, n.clock())
	if err := n.archive.Put(ctx, conversation.DecisionsName, number, part); err != nil {
		return err
	}
	fanout.Gather(ctx, n.cells.Insisting(), n.cells.Others(), decideMethod, d, fanout.Patience)
	return ctx.Err()
}

// decideHere makes a decision for whatever conversation it binds in this cell.
func (n *Newsroom) decideHere(ctx context.Context, d conversation.Decision) (none, error) {
	p, h, err := n.follow(ctx, d.Lookup)
	if h != nil && d.Binds(h) {
		err = unlessAbsent(callChoose.tell(ctx, n, p.Box, d.Option))
	}
	return none{}, err
}

// lateDecisions are those that were made after the backup from which the cell was restored.
type lateDecisions struct {
	mu       when.Mutex
	byLookup map[lanternpost.ID][]conversation.Decision // nil until they are read, and once they are heeded
}

func (l *lateDecisions) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byLookup = nil
}

func (n *Newsroom) lateDecisions(ctx context.Context) (_ map[lanternpost.ID][]conversation.Decision, err error) {
	n.late.mu.Lock()
	defer n.late.mu.Unlock()
	if n.late.byLookup == nil {
		n.late.byLookup, err = n.readDecisions(ctx)
	}
	return n.late.byLookup, err
}

// readDecisions returns all that the cell's ratchets open.
func (n *Newsroom) readDecisions(ctx context.Context) (map[lanternpost.ID][]conversation.Decision, error) {
	rs, _, err := n.ratchets(ctx)
	if err != nil {
		return nil, err
	}
	parts, err := n.archive.ReadAll(ctx, conversation.DecisionsName, rs.MayOpen)
	for _, part := range parts {
		if err == nil && rs.Miss(part, len(n.cells.All())) {
			err = n.noteDoubt(ctx, "a source's choice is damaged, or is sealed under no key that the backup has")
		}
	}
	if err != nil {
		return nil, err
	}
	found := map[lanternpost.ID][]conversation.Decision{}
	for _, d := range rs.OpenAll(parts) {
		found[d.Lookup] = append(found[d.Lookup], d)
	}
	return found, nil
}

// heedDecisions makes some again.
func (n *Newsroom) heedDecisions(ctx context.Context, decisions []conversation.Decision) (failure error) {
	for _, d := range decisions {
		_, err := n.decideHere(ctx, d)
		failure = cmp.Or(failure, err)
	}
	return failure
}
