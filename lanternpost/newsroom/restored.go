package newsroom

// A restore may bring back a deleted conversation whose source has since begun again in another cell. It would then be
// shown, changed and returned to in the other's place. So a restored cell shows its IDs to every other, once, and parts
// the twins. Until then it holds back all conversations from before the restore. Their sessions go on, and their tips are saved.

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
)

const (
	// restoredKey is the shared entry that has the cell's last restoration. One that has had none lacks it.
	restoredKey = "conversation-restored"
	// comparePatience is how long an editor's request waits for a conversation that is held back.
	comparePatience = 15 * time.Second
	// unknownYet is [Newsroom.heldBefore], until the node has read the restoration.
	unknownYet = math.MaxInt64
)

// ErrHeldBack means that a conversation's cell has been restored, and has yet to hear from every other.
var ErrHeldBack = errors.New("the conversation has come back from a backup, and another cell has yet to say whether its source has begun again there")

var twinsNowMethod = intake.Method[[]lanternpost.ID, []lanternpost.ID]("newsroom.twins-now")

// A restoration is when an era began that was not the cell's first.
type restoration struct {
	Era        uint64
	Time       time.Time
	Uncompared bool `json:",omitempty"`
}

func (n *Newsroom) lastRestore(ctx context.Context) (last restoration, e intake.Entry, err error) {
	e, err = n.node.Get(ctx, restoredKey)
	json.Unmarshal(e.Value, &last) // one that cannot be read is as good as none
	return last, e, err
}

func (n *Newsroom) saveRestore(ctx context.Context, r restoration, was intake.Entry) error {
	value, _ := json.Marshal(r) // it always encodes
	return n.node.Swap(ctx, intake.Entry{Key: restoredKey, Value: value, Version: was.Version})
}

// noteRestore saves the present as this era's beginning, unless a node has. No claim is made before then, so all say the same.
func (n *Newsroom) noteRestore(ctx context.Context) error {
	last, e, err := n.lastRestore(ctx)
	if err != nil || last.Era == n.node.Era() {
		return err
	}
	return n.saveRestore(ctx, restoration{Era: n.node.Era(), Time: n.now(), Uncompared: true}, e)
}

// holdBack fails for a conversation that may have a twin with a better right.
func (n *Newsroom) holdBack(h *head) error {
	before := n.heldBefore.Load()
	switch {
	case before == 0 || h.Opened.UnixNano() > before || h.Apart || n.isOnlyCell():
		return nil
	case before == unknownYet:
		return errMoved
	}
	return ErrHeldBack
}

// isOnlyCell reports that there is no other, nor any still to be recalled.
func (n *Newsroom) isOnlyCell() bool { return !n.cellsInDoubt.Load() && !n.cells.Several() }

// compareOnce returns once nothing need be held back, or the node stops.
func (n *Newsroom) compareOnce() {
	compared := map[wick.Cell]bool{}
	for pause := minRetry; n.compareRestored(n.ctx, compared) != nil; pause = min(2*pause, compareEvery) {
		if sleep(n.ctx, pause) != nil {
			return
		}
	}
	n.heldBefore.Store(0)
}

// compareRestored sees that the last restore has left no twins, and adds to the cells that have none.
func (n *Newsroom) compareRestored(ctx context.Context, compared map[wick.Cell]bool) error {
	checked, err := n.node.Get(ctx, checkedKey) // first, since it is saved after the restoration
	if err != nil {
		return err
	}
	last, e, err := n.lastRestore(ctx)
	era := n.node.Era()
	switch {
	case err != nil:
		return err
	case checked.Value != nil && string(checked.Value) != strconv.FormatUint(era, 16) && last.Era != era:
		return errUnsure // it is about to be noted
	case !last.Uncompared:
		return nil
	}
	n.heldBefore.Store(last.Time.UnixNano())
	if n.cellsInDoubt.Load() { // checkLinesOnce may not get to that for long
		if err := n.recallCells(ctx); err != nil && n.cellsInDoubt.Load() {
			return err
		}
	}
	for _, cell := range n.cells.Others() {
		if !compared[cell] {
			failure := n.compareAllWith(ctx, cell)
			compared[cell] = failure == nil
			err = errors.Join(err, failure)
		}
	}
	if err != nil {
		return err
	}
	last.Uncompared = false
	return n.saveRestore(ctx, last, e)
}

func (n *Newsroom) compareAllWith(ctx context.Context, cell wick.Cell) error {
	cards, whole := n.catalogue.Cards(Top)
	if !whole {
		return errUnsure
	}
	var ids []lanternpost.ID
	for card := range cards {
		ids = append(ids, card.ID)
	}
	for some := range slices.Chunk(ids, maxCompared) {
		twins, err := fanout.Ask(ctx, n.cells, cell, twinsNowMethod, some, claimPatience)
		for _, id := range twins {
			err = errors.Join(err, n.partTwins(ctx, id, cell))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// amongNow is among, but misses nothing that this cell has saved.
func (n *Newsroom) amongNow(ctx context.Context, ids []lanternpost.ID) ([]lanternpost.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	if n.catalogue.isReading() || n.catalogue.isWhole() && n.node.CatchUp(ctx, "head") != nil {
		return nil, errUnsure
	}
	return slices.DeleteFunc(ids, func(id lanternpost.ID) bool { return !n.catalogue.mayBeBeginning(id) && n.catalogue.Card(id) == nil }), nil
}

// recallCells has a restored cluster learn of the cells that its archive has served. Its backup may be older than one that is
// now off the roster. Until then no codename is called unknown, unless the archive has no mark, and so may be gone for good.
// It succeeds only once, since a second time would undo an operator's forgetting.
func (n *Newsroom) recallCells(ctx context.Context) error {
	if n.recalled.Load() {
		return nil
	}
	_, err := n.MemosWait(ctx)
	if err == nil || errors.Is(err, ErrOtherArchive) {
		n.cellsInDoubt.Store(false)
	}
	if err == nil {
		n.recalled.Store(true)
	}
	return err
}
