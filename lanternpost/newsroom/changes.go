package newsroom

// Each node numbers the changes in its own cell as it learns of them: see feed.go. A cursor has a place in the feed of each node
// that has answered, and following any one of a cell's misses nothing. A node that finds no place of its own in the cursor begins
// a census, and from then on has one.

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/tipline"
)

const (
	// maxFeeds is more than the nodes of a cell.
	maxFeeds = 6
	// changesEvery is how often a wait for changes looks at the other cells, and at the key store.
	changesEvery = 250 * time.Millisecond
)

var changesMethod = intake.Method[changesQuestion, changesPage]("newsroom.changes/1")

// A cursor is what [filing.Changes.Cursor] encodes.
type cursor struct {
	Cells map[wick.Cell]cellCursor
	// Closed is as it was when the last census began, and Counting says that this has yet to end.
	Closed   []uint16 `json:",omitempty"`
	Counting bool     `json:",omitempty"`
	// Keys and Silent are as in the last answer.
	Keys   string
	Silent []int `json:",omitempty"`
}

type cellCursor struct {
	Feeds []feedPlace // the last to answer first
	// Census is the first ID that the census has yet to name, or nil once it has named all.
	Census *tipline.ID `json:",omitempty"`
}

type feedPlace struct {
	Name string
	Next uint64
}

func (c cellCursor) in(feed string) (next uint64, known bool) {
	for _, place := range c.Feeds {
		if place.Name == feed {
			return place.Next, true
		}
	}
	return 0, false
}

func (c *cellCursor) advance(feed string, next uint64) {
	others := slices.DeleteFunc(slices.Clone(c.Feeds), func(place feedPlace) bool { return place.Name == feed })
	c.Feeds = append([]feedPlace{{feed, next}}, others[:min(len(others), maxFeeds-1)]...)
}

// parseCursor takes what it cannot read as a cursor that has no place anywhere.
func parseCursor(text string) (c cursor) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || json.Unmarshal(b, &c) != nil {
		return cursor{}
	}
	return c
}

func (c cursor) String() string {
	b, _ := json.Marshal(c) // it always encodes
	return base64.RawURLEncoding.EncodeToString(b)
}

type changesQuestion struct {
	Editor string
	Closed conversation.Closed `json:",omitempty"`
	Cursor cellCursor
	Now    bool `json:",omitempty"` // see [Newsroom.ChangesNow]
}

// A changesPage is one cell's answer.
type changesPage struct {
	Changed []filing.Changed `json:",omitempty"`
	Cursor  cellCursor
	// Afresh says that its census has begun again.
	Afresh bool `json:",omitempty"`
	// Behind says that its feed has more.
	Behind bool `json:",omitempty"`

	woken <-chan struct{}
}

func (n *Newsroom) changesHere(ctx context.Context, q changesQuestion) (changesPage, error) {
	if !n.catalogue.isWhole() {
		return changesPage{}, errUnsure
	}
	ctx, cancel := context.WithTimeout(ctx, fanout.Patience)
	defer cancel()
	err := n.cells.CheckMajority(ctx)
	// A node that takes over must not tell an older state than the last one did. Otherwise it does not
	// wait unasked, or one whose cards lag in a flood would tell nothing at all.
	if err == nil && (q.Now || !n.catalogue.answeredLast(q.Cursor)) {
		err = n.node.CatchUp(ctx, tableOf(conversation.HeadKey))
	}
	if err != nil {
		return changesPage{}, err
	}
	page, woken, whole := n.catalogue.changes(q.Cursor, func(f Filing) bool {
		return q.Editor == "" || f.OpenTo(q.Editor, q.Closed.Leaves(f.Teams.Numbers()))
	})
	if !whole {
		return page, errUnsure
	}
	page.woken = woken
	return page, nil
}

// Changes implements [filing.Vault]. It needs [Newsroom.Watch] on every node.
func (n *Newsroom) Changes(ctx context.Context, from string) (filing.Changes, error) {
	c := parseCursor(from)
	enough := time.After(filing.ChangesWait)
	for {
		was := c
		answer, woken := n.gatherChanges(ctx, &c, false)
		if len(answer.Changed) > 0 || answer.Begins || answer.Ends || c.Keys != was.Keys || !slices.Equal(c.Silent, was.Silent) {
			return answer, ctx.Err()
		}
		select {
		case <-woken:
		case <-time.After(changesEvery):
		case <-enough:
			return answer, nil
		case <-ctx.Done():
			return answer, ctx.Err()
		}
	}
}

// ChangesNow implements [filing.Vault].
func (n *Newsroom) ChangesNow(ctx context.Context, from string) (filing.Changes, error) {
	answer, _ := n.gatherChanges(ctx, new(parseCursor(from)), true)
	return answer, ctx.Err()
}

// gatherChanges asks every cell once, and moves the cursor on.
func (n *Newsroom) gatherChanges(ctx context.Context, c *cursor, now bool) (all filing.Changes, woken <-chan struct{}) {
	closed := n.closedTo(ctx)
	if !slices.Equal(closed, c.Closed) {
		*c = cursor{Closed: closed}
	}
	cells := n.cells.Listed()
	answers := make(chan fanout.Answer[changesPage], len(cells))
	next := map[wick.Cell]cellCursor{}
	for _, cell := range cells {
		next[cell] = c.Cells[cell]
		q := changesQuestion{editorOf(ctx), closed, c.Cells[cell], now}
		go func() { answers <- n.changesIn(ctx, cell, q) }()
	}
	var afresh []wick.Cell
	for range cells {
		a := <-answers
		if a.Err != nil {
			all.Silent = append(all.Silent, int(a.Cell))
			continue
		}
		a.Value.addTo(&all, a.Cell)
		next[a.Cell] = a.Value.Cursor
		if a.Value.Afresh {
			afresh = append(afresh, a.Cell)
		}
		if a.Value.woken != nil {
			woken = a.Value.woken
		}
	}
	slices.Sort(all.Silent)
	all.Begins, all.Ends = c.moveTo(next, afresh)
	all.More = all.More || slices.ContainsFunc(all.Current, func(cell wick.Cell) bool { return c.Cells[cell].Census != nil })
	all.Keys = n.keys.Digest()
	c.Keys = all.Keys
	c.Silent = all.Silent
	all.Cursor = c.String()
	return all, woken
}

func (page changesPage) addTo(all *filing.Changes, cell wick.Cell) {
	for _, changed := range page.Changed {
		changed.Cell = cell
		all.Changed = append(all.Changed, changed)
	}
	if !page.Behind {
		all.Current = append(all.Current, cell)
	}
	all.More = all.More || page.Behind
}

func (n *Newsroom) changesIn(ctx context.Context, cell wick.Cell, q changesQuestion) (a fanout.Answer[changesPage]) {
	a.Cell = cell
	if cell == n.node.Cell() {
		a.Value, a.Err = n.changesHere(ctx, q)
	} else {
		a.Value, a.Err = fanout.Ask(ctx, n.cells, cell, changesMethod, q, fanout.Patience)
	}
	return a
}

// moveTo takes each cell's next place. If one has begun its census afresh, or has left the newsroom, all begin again.
func (c *cursor) moveTo(next map[wick.Cell]cellCursor, afresh []wick.Cell) (begins, ends bool) {
	begins = len(afresh) > 0
	for cell := range c.Cells {
		if _, stays := next[cell]; !stays {
			begins = true
		}
	}
	unfinished := false
	for cell, place := range next {
		if begins && !slices.Contains(afresh, cell) {
			place.Census = new(tipline.ID)
			next[cell] = place
		}
		unfinished = unfinished || place.Census != nil
	}
	ends = (begins || c.Counting) && !unfinished
	c.Cells = next
	c.Counting = unfinished
	return begins, ends
}
