package newsroom

// A restore begins a new era. Each conversation learns of that in its next step, and tells both of its ends.
//
// A salvage may also have lost a head, which only a step makes again, or a pointer; or it may have brought back a
// conversation whose codename has begun another. So once in each era the pointers are held against the heads.
// Until then they are in doubt, and nothing goes by them.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

const (
	// checkedKey is the shared entry that names the last era in which the pointers were checked, and the memos heeded.
	checkedKey = "conversation-era"
	// restoredKey has the cell's last restoration. One that has had none lacks it.
	restoredKey = "conversation-restored"
	// salvagePrefix begins the shared entries that tell of a salvage with losses: see [intake.Node.Entries].
	salvagePrefix = "wick-salvaged/"

	noteSalvaged = "The newsroom's disk was damaged, and was salvaged on %s. Whole conversations may have been lost with no other trace than this note, and only a backup would have them. Nothing written here reaches any source." +
		" Any conversation whose restriction is in doubt is kept to the name “" + conversation.Salvaged + "”. To see those, an administrator invites an editor of that name."
)

var announceMethod = intake.SessionMethod[string, none]("newsroom.announce/1")

// A restoration is when an era began that was not the cell's first.
type restoration struct {
	Era  uint64
	Time time.Time
	// Uncompared says that the other cells have yet to be shown what came back: see twins.go.
	Uncompared bool `json:",omitempty"`
	// Settled is the Time of the last earlier one whose memos were all heeded. Whatever outlived that has been in use
	// since, and so no deletion from before it is made again.
	Settled time.Time `json:",omitzero"`
}

// Restored returns when this node's cell last came back from a backup or a damaged disk, or zero.
// Whatever had been saved since that backup is lost.
func (n *Newsroom) Restored() time.Time { return n.restored }

// era is enough of the node's to tell that there has been a restore. It is never zero.
func (n *Newsroom) era() uint32 {
	<-n.started
	return uint32(n.node.Era()) | 1
}

func (n *Newsroom) noteText() string { return eraText(n.node.Era()) }

func eraText(era uint64) string { return fmt.Sprintf("%x", era) }

// readEra learns how the era stands, before any step is taken. The first node to see a restore saves its time.
func (n *Newsroom) readEra(ctx context.Context) error {
	checked, err := n.node.Get(ctx, checkedKey)
	if err != nil {
		return err
	}
	salvages, err := n.salvages(ctx)
	if err != nil {
		return err
	}
	last, e, err := n.lastRestore(ctx)
	unchecked := string(checked.Value) != n.noteText()
	if err == nil && unchecked && (checked.Value != nil || len(salvages) > 0) && last.Era != n.node.Era() {
		if err := n.doubtNoArchive(ctx); err != nil {
			return err
		}
		if string(checked.Value) == eraText(last.Era) {
			last.Settled = last.Time
		}
		last = restoration{n.node.Era(), latest(n.clock(), last.Time.Add(time.Millisecond)), true, last.Settled}
		value, _ := json.Marshal(last) // it always encodes
		err = n.node.Swap(ctx, intake.Entry{Key: restoredKey, Value: value, Version: e.Version})
	}
	n.restored = last.Time
	n.uncompared.Store(last.Uncompared)
	n.inDoubt.Store(unchecked && n.cfg.Watched)
	n.replaying.Store(unchecked && last.Era == n.node.Era() && n.HasArchive())
	n.salvaging.Store(len(salvages) > 0 && n.cfg.Watched)
	return err
}

func (n *Newsroom) lastRestore(ctx context.Context) (last restoration, e intake.Entry, err error) {
	e, err = n.node.Get(ctx, restoredKey)
	json.Unmarshal(e.Value, &last) // one that cannot be read is as good as none
	return last, e, err
}

func (n *Newsroom) salvages(ctx context.Context) (salvages []intake.Entry, err error) {
	for e, err := range n.node.Entries(ctx, salvagePrefix, "") {
		if err != nil {
			return nil, err
		}
		salvages = append(salvages, e)
	}
	return salvages, nil
}

// hidden reports that a head has yet to be checked since a salvage, and so may admit editors that it should not.
func (n *Newsroom) hidden(box wick.SessionID, h *head) bool {
	return n.salvaging.Load() && box.Cell() == n.node.Cell() && h.Era != n.era()
}

// checkEraOnce mends what a salvage has done and heeds the memos, unless that has been done in this era.
// It goes on until it has succeeded or ctx ends.
func (n *Newsroom) checkEraOnce(ctx context.Context) {
	defer n.late.forget()
	mended := false
	for pause := minRetry; ; pause = min(2*pause, maxRetry) {
		checked, err := n.node.Get(ctx, checkedKey)
		if err == nil && string(checked.Value) == n.noteText() {
			n.inDoubt.Store(false)
			n.salvaging.Store(false)
			n.replaying.Store(false)
			return
		}
		if err == nil && !mended {
			err = n.mendCell(ctx)
			mended = err == nil
		}
		unheeded := n.heedMemos(ctx)
		if unheeded == nil || errors.Is(unheeded, ErrOtherArchive) { // that may be gone for good
			n.replaying.Store(false)
		}
		err = errors.Join(err, unheeded)
		if err == nil {
			err = n.node.Swap(ctx, intake.Entry{Key: checkedKey, Version: checked.Version, Value: []byte(n.noteText())})
		}
		if err == nil || sleep(ctx, pause) != nil {
			return
		}
		if pause == maxRetry {
			n.cfg.Log.Warn("could not look for conversations that a salvage has left out of the inbox, or for what a restore has undone, and will try again", "err", err)
		}
	}
}

// A census is what a cell's heads say.
type census struct {
	boxes map[wick.SessionID]bool // true if it is to take a step
	names map[lanternpost.ID][]wick.SessionID
}

func (n *Newsroom) mendCell(ctx context.Context) error {
	salvages, err := n.salvages(ctx)
	if err != nil {
		return err
	}
	c := census{map[wick.SessionID]bool{}, map[lanternpost.ID][]wick.SessionID{}}
	note := func(box wick.SessionID, h *head) {
		// A session that is open takes a step by itself, but a salvage may have lost it.
		c.boxes[box] = h.Era != n.era() && (!h.Over || len(salvages) > 0)
		for _, name := range h.Names(box) {
			if h.Stage == conversation.Live && !slices.Contains(c.names[name], box) {
				c.names[name] = append(c.names[name], box)
			}
		}
	}
	err = n.readTable(ctx, conversation.HeadKey, func(r intake.Record) {
		h, _ := conversation.DecodeHead(r.Value) // one that cannot be read has no names
		note(r.Session, &h)
	})
	if err != nil {
		return err
	}
	failures := errors.Join(n.recoverHeadless(ctx, c, note), n.mendPointers(ctx, c))
	n.inDoubt.Store(false) // even if that has failed, or one conversation could keep every source out
	failures = errors.Join(failures, n.stepBoxes(ctx, c), n.stepVisits(ctx))
	for _, e := range salvages {
		_, err := announceMethod.Ask(ctx, n.node, boxFor(e.Key, n.node.Cell()), fmt.Sprintf(noteSalvaged, e.Value))
		failures = errors.Join(failures, err)
		if failures == nil {
			failures = n.node.Swap(ctx, intake.Entry{Key: e.Key, Version: e.Version})
		}
	}
	if failures == nil {
		n.salvaging.Store(false)
	}
	return failures
}

func tableOf(key string) string {
	table, _, _ := strings.Cut(key, "/")
	return table
}

// readTable calls fn for every record in the table of a key.
func (n *Newsroom) readTable(ctx context.Context, key string, fn func(intake.Record)) error {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	present := func(r intake.Record) {
		if r.Value != nil {
			fn(r)
		}
	}
	err := n.node.WatchLarge(reading, tableOf(key), present, stop)
	if ctx.Err() != nil || reading.Err() == nil {
		return errors.Join(errUnsure, err)
	}
	return nil
}

// recoverHeadless has each box that has entries and no head make one again.
func (n *Newsroom) recoverHeadless(ctx context.Context, c census, note func(wick.SessionID, *head)) error {
	headless := map[wick.SessionID]bool{}
	look := func(r intake.Record) {
		if _, known := c.boxes[r.Session]; !known {
			headless[r.Session] = true
		}
	}
	failures := errors.Join(n.readTable(ctx, conversation.LogTable, look), n.readTable(ctx, conversation.DocumentTable, look))
	for box := range headless {
		h, err := callRecover.ask(ctx, n, box, none{})
		note(box, &h)
		failures = errors.Join(failures, unlessAbsent(err))
	}
	return failures
}

// mendPointers leaves a pointer for each name that a head has, and no other.
func (n *Newsroom) mendPointers(ctx context.Context, c census) (failures error) {
	doubted := maps.Clone(c.names)
	for e, err := range n.node.Entries(ctx, conversation.PointerPrefix, "") {
		if err != nil {
			return err
		}
		for _, p := range conversation.DecodePointers(e.Value) {
			if slices.Equal(c.names[p.Name], []wick.SessionID{p.Box}) && n.belongsIn(ctx, p.Name, e.Key) {
				delete(doubted, p.Name)
			} else if _, named := c.names[p.Name]; !named {
				doubted[p.Name] = nil
			}
		}
	}
	for name, boxes := range doubted {
		err := n.mendPointer(ctx, name, boxes)
		for raced(err) {
			err = n.mendPointer(ctx, name, boxes)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// belongsIn is false for all of an entry's pointers if a salvage has lost the salt.
func (n *Newsroom) belongsIn(ctx context.Context, name lanternpost.ID, key string) bool {
	salt, err := n.salt(ctx)
	return err == nil && conversation.PointerKey(salt, name) == key
}

// mendPointer has a name lead to the latest conversation that has it, among some boxes and the one that it leads to.
// It reads all afresh, since another node may have finished and let sources in.
func (n *Newsroom) mendPointer(ctx context.Context, name lanternpost.ID, boxes []wick.SessionID) error {
	p, err := n.pointer(ctx, name)
	if err != nil {
		return err
	}
	if p.exists() {
		boxes = append([]wick.SessionID{p.Box}, boxes...) // first, so that it wins a tie
	}
	var winner wick.SessionID
	var opened time.Time
	for _, box := range boxes {
		h, err := n.savedHead(ctx, box)
		if err != nil {
			return err
		}
		leaving := h.Stage == conversation.Deleting || h.Apart && h.Lookup == name
		if slices.Contains(h.Names(box), name) && !leaving && h.Opened.After(opened) {
			winner = box
			opened = h.Opened
		}
	}
	if winner != p.Box {
		err = n.repoint(ctx, p, winner)
	}
	for _, box := range boxes {
		if box != winner && err == nil {
			err = unlessAbsent(callDisplace.tell(ctx, n, box, name))
		}
	}
	return err
}

// stepBoxes has the conversations take their first step of the era that should not wait for an editor or a source.
func (n *Newsroom) stepBoxes(ctx context.Context, c census) error {
	var g errgroup.Group
	g.SetLimit(maxSettling)
	for box, due := range c.boxes {
		if due && ctx.Err() == nil {
			g.Go(func() error {
				_, err := callRecover.ask(ctx, n, box, none{})
				return unlessAbsent(err)
			})
		}
	}
	return errors.Join(g.Wait(), ctx.Err())
}

// stepVisits has the sessions whose state a salvage has lost remove their own records.
func (n *Newsroom) stepVisits(ctx context.Context) error {
	sessions := map[wick.SessionID]bool{}
	failures := n.readTable(ctx, conversation.VisitKey, func(r intake.Record) { sessions[r.Session] = true })
	for session := range sessions {
		failures = errors.Join(failures, unlessAbsent(callVisit.tell(ctx, n, session, none{})))
	}
	return failures
}

// boxFor returns an ID in a cell, which no source has, and on which all nodes agree.
func boxFor(name string, cell wick.Cell) wick.SessionID {
	sum := sha256.Sum256([]byte(name))
	return wick.SessionID(append(sum[:13], 0xce, 0x11, byte(cell)))
}

func (n *Newsroom) announce(tx *wick.Tx, note string) (none, error) {
	return none{}, n.step(tx, func(s *conversation.Step) error {
		s.Announce(note)
		return nil
	})
}
