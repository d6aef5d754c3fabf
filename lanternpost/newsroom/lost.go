package newsroom

// A salvage can also set sessions at odds with each other, and with their lines. It may lose a head, which only a
// step makes again; lose all of a session but its place; or bring back a session that a return has taken over from.
// So once after each restore the lines are held against the catalogue. Until then they are in doubt, and
// nothing goes by their places.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
)

const (
	// checkedKey is the shared entry that names the last era in which that was done.
	checkedKey = "conversation-era"

	noteLost = "Nothing is left of the conversation %s but a trace. Unless an editor had deleted it, it was lost from the newsroom's disk, and only a backup has it. Nothing written here can reach its source."
)

var lostMethod = intake.SessionMethod[lanternpost.ID, none]("newsroom.lost/1")

// checkLinesOnce checks the lines and heeds the memos when the catalogue is whole, unless that has been done in this era.
// It goes on until it has succeeded or ctx ends.
func (n *Newsroom) checkLinesOnce(ctx context.Context, whole <-chan struct{}) error {
	era := strconv.FormatUint(n.node.Era(), 16)
	sound := false // the lines have been checked
	for pause := minRetry; ; pause = min(2*pause, maxRetry) {
		checked, err := n.node.Get(ctx, checkedKey)
		if err == nil && string(checked.Value) == era {
			n.linesInDoubt.Store(false)
			if n.recallCells(ctx) == nil || sleep(ctx, pause) != nil {
				return nil
			}
			continue
		}
		if err == nil && checked.Value != nil {
			err = n.noteRestore(ctx)
		}
		if err == nil && !sound {
			select {
			case <-whole:
			case <-ctx.Done():
			}
			err = n.checkLines(ctx)
			n.linesInDoubt.Store(false) // even if it has failed, or one session could keep every source out
			err = errors.Join(err, n.stepUnmended(ctx), n.tellOfSalvages(ctx, err == nil))
			sound = err == nil
		}
		err = errors.Join(err, n.recallCells(ctx), n.heedMemos(ctx))
		if err == nil {
			err = n.node.Swap(ctx, intake.Entry{Key: checkedKey, Version: checked.Version, Value: []byte(era)})
		}
		if err == nil || sleep(ctx, pause) != nil {
			return nil
		}
		if pause == maxRetry {
			n.cfg.Log.Warn("could not look for conversations that a salvage has left out of the inbox, or for what a restore has undone, and will try again", "err", err)
		}
	}
}

func (n *Newsroom) checkLines(ctx context.Context) (failures error) {
	failures = n.dismissOvertaken(ctx)
	for e, err := range n.node.Entries(ctx, linePrefix, "") {
		if err != nil {
			return err
		}
		for place := range slices.Chunk(e.Value, placeSize) {
			r := Ref{lanternpost.ID(place), wick.SessionID(place[len(lanternpost.ID{}):])}
			failures = errors.Join(failures, n.checkPlace(ctx, r))
		}
	}
	if err := errors.Join(failures, n.findStrays(ctx)); err != nil {
		return err // a successor may still be unlisted
	}
	if err := n.dismissOvertaken(ctx); err != nil { // again, for successors whose heads have just been made
		return err
	}
	return n.checkFrozen(ctx)
}

func (n *Newsroom) dismissOvertaken(ctx context.Context) (failures error) {
	for _, card := range n.catalogue.overtaken() {
		failures = errors.Join(failures, n.dismiss(ctx, Ref{card.ID, card.Session}))
	}
	return failures
}

// readTable calls fn for every record of a table, and fails unless the catalogue is then whole.
func (n *Newsroom) readTable(ctx context.Context, table string, fn func(intake.Record)) error {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	err := n.node.WatchLarge(reading, table, fn, stop)
	if ctx.Err() != nil || reading.Err() == nil || n.catalogue.isReading() {
		return errors.Join(errUnsure, err)
	}
	return nil
}

// remake has a session make its head again. It waits for the card, which later checks go by.
func (n *Newsroom) remake(ctx context.Context, session wick.SessionID) (*head, error) {
	h, err := callStage.ask(ctx, n, session, none{})
	if err != nil {
		return nil, err
	}
	return h, n.awaitCard(ctx, session)
}

// awaitCard returns once the catalogue has a session as it is saved.
func (n *Newsroom) awaitCard(ctx context.Context, session wick.SessionID) error {
	for {
		h, err := n.savedHead(ctx, session)
		if err != nil || h.Stage != live || n.catalogue.has(session) && n.catalogue.Card(h.ID) != nil {
			return err
		}
		if err := sleep(ctx, askAgain); err != nil {
			return err
		}
	}
}

// findStrays makes again the heads of the conversations that have lost their lines too, and still have a spare.
// Other records do not say whose they are, and so may be what a return has copied.
func (n *Newsroom) findStrays(ctx context.Context) (failures error) {
	strays := map[wick.SessionID]*head{} // their spares
	copied := map[Ref]wick.SessionID{}   // by whom
	err := n.readTable(ctx, "log", func(r intake.Record) {
		open, _ := decodePage(r.Value) // one that cannot be read has no spare
		spare, err := decodeHead(open.Spare)
		if err != nil || spare.Stage == absent {
			return
		}
		switch card := n.catalogue.Card(spare.ID); {
		case card == nil:
			strays[r.Session] = &spare
		case !n.catalogue.has(r.Session) && int(card.returns) > spare.Returns && compareOpenings(card.Opened(), spare.Opened) == 0:
			copied[Ref{spare.ID, r.Session}] = card.Session
		}
	})
	if err != nil {
		return err
	}
	for session, spare := range strays {
		later, err := n.voidedCopy(ctx, session, spare)
		if later != nil {
			copied[Ref{spare.ID, session}] = later.Session
		}
		if later != nil || err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		h, err := n.headOf(ctx, session)
		if err == nil && h.Stage == live { // its card may be a moment behind
			err = n.startLine(ctx, h.ID, session)
		}
		if err == nil {
			err = n.awaitCard(ctx, session)
		}
		if err != errTaken {
			failures = errors.Join(failures, unlessAbsent(err))
		}
	}
	for r, later := range copied {
		_, err := n.rescue(ctx, r, later)
		failures = errors.Join(failures, err)
	}
	return failures
}

// voidedCopy returns the card of a later session whose parts a stray names, or at whose very instant it began. One that has
// voided the codename has another ID, so only that shows them to be one conversation. To delete the stray would remove those parts.
//
// One whose head was made afresh is not later: the stray has the only key to their folded history. See shared.go.
func (n *Newsroom) voidedCopy(ctx context.Context, stray wick.SessionID, spare *head) (*Card, error) {
	own, err := n.namesOfParts(ctx, stray, spare)
	if err != nil {
		return nil, err
	}
	cards, _ := n.catalogue.Cards(Top)
	for card := range cards {
		if int(card.returns) <= spare.Returns || card.Session == stray || card.ID != apartID(card.Session) {
			continue
		}
		if card.Opened().Equal(spare.Opened) && !spare.Opened.Equal(DayOf(spare.Opened)) {
			return card, nil
		}
		if len(own) == 0 {
			continue
		}
		h, err := n.savedHead(ctx, card.Session)
		if err != nil {
			return nil, err
		}
		theirs, err := n.namesOfParts(ctx, card.Session, &h)
		if err != nil {
			return nil, err
		}
		if shareAny(theirs, own) {
			return card, nil
		}
	}
	return nil, nil
}

// namesOfParts returns those of a session's documents, and of its folded history.
func (n *Newsroom) namesOfParts(ctx context.Context, session wick.SessionID, h *head) (names []string, err error) {
	if h.Key != (Key{}) {
		names = append(names, h.Key.Name())
	}
	for stored, err := range n.node.Records(ctx, session, documentTable) {
		if err != nil {
			return nil, err
		}
		if name := nameOfParts(stored.Value); name != "" {
			names = append(names, name)
		}
	}
	return names, nil
}

// dismiss keeps a return from going on from a session that a later one has overtaken. It purges only one that is
// frozen, and has nothing of its own: one that is live may be no predecessor, but another conversation under the same codename.
func (n *Newsroom) dismiss(ctx context.Context, r Ref) error {
	h, err := n.savedHead(ctx, r.Session)
	if err != nil {
		return err
	}
	if h.Stage != frozen {
		return n.leave(ctx, r.ID, r.Session)
	}
	later, err := n.voidedCopy(ctx, r.Session, &h)
	if err != nil {
		return err
	}
	later, err = n.orListed(ctx, r.ID, later)
	if err != nil {
		return err
	}
	if later == nil || later.Session == r.Session { // it has just been deleted
		return n.purge(ctx, r.ID, r.Session)
	}
	return n.purgeCopied(ctx, r, later.Session)
}

// orListed returns the card that is listed under a codename, unless there is one of a session that has voided that.
// One that looks so may only be a copy that was rescued sooner, and has given its parts up to the listed one.
func (n *Newsroom) orListed(ctx context.Context, id lanternpost.ID, voided *Card) (*Card, error) {
	listed := n.catalogue.Card(id)
	if voided == nil {
		return listed, nil
	}
	h, err := n.savedHead(ctx, voided.Session)
	if h.Void || listed == nil || !listed.follows(voided) {
		return voided, err
	}
	return listed, err
}

// follows reports that a card is of a later session of another's conversation, as far as cards tell.
func (c *Card) follows(other *Card) bool {
	return c.returns > other.returns && compareOpenings(c.Opened(), other.Opened()) == 0
}

// checkPlace sees that a place has a conversation behind it, or goes.
func (n *Newsroom) checkPlace(ctx context.Context, r Ref) error {
	if card := n.catalogue.Card(r.ID); card != nil && card.Session == r.Session {
		return nil
	}
	h, err := n.savedHead(ctx, r.Session)
	switch {
	case err != nil:
		return err
	case h.Stage == absent || h.Stage == mute:
		return n.checkHeadless(ctx, r)
	}
	return n.leaveIfApart(ctx, r, &h)
}

// leaveIfApart takes a session that is set apart out of its codename's line, where its place would outlive it.
func (n *Newsroom) leaveIfApart(ctx context.Context, r Ref, h *head) error {
	if h.Apart && h.ID != r.ID {
		return n.leave(ctx, r.ID, r.Session)
	}
	return nil
}

func (n *Newsroom) checkHeadless(ctx context.Context, r Ref) error {
	card := n.catalogue.Card(r.ID)
	if card == nil && n.catalogue.isReading() {
		return errUnsure
	}
	l, err := n.line(ctx, r.ID) // after the head, since a deletion takes the place first
	place := slices.Index(l.sessions, r.Session)
	switch {
	case err != nil || place < 0:
		return err
	case card != nil && slices.Index(l.sessions, card.Session) > place:
		return n.purgeCopied(ctx, r, card.Session)
	}
	h, err := n.remake(ctx, r.Session)
	if err == nil {
		return n.leaveIfApart(ctx, r, h)
	}
	if err == errAbsent && card == nil && place == len(l.sessions)-1 {
		_, err = lostMethod.Ask(ctx, n.node, r.Session, r.ID)
	}
	if unlessAbsent(err) != nil {
		return err
	}
	return n.leave(ctx, r.ID, r.Session)
}

// stepUnmended has every session take a step whose head is from before the restore, and says that it is open.
// One that is, takes that step by itself. One that is over would not, though its head lacks its last tips.
func (n *Newsroom) stepUnmended(ctx context.Context) (failures error) {
	n.unmended.Range(func(session, _ any) bool {
		_, err := callStage.ask(ctx, n, session.(wick.SessionID), none{})
		failures = errors.Join(failures, unlessAbsent(err))
		return ctx.Err() == nil
	})
	return errors.Join(failures, ctx.Err())
}

// noteUnmended takes a session's latest head.
func (n *Newsroom) noteUnmended(session wick.SessionID, h *head) {
	if h.filing() && !h.Over && h.Bearing.Era != n.era() {
		n.unmended.Store(session, none{})
	} else {
		n.unmended.Delete(session)
	}
}

// showAsLost gives a session of which nothing is left a conversation that says so.
func (n *Newsroom) showAsLost(tx *wick.Tx, id lanternpost.ID) (none, error) {
	return none{}, n.showNote(tx, fmt.Sprintf(noteLost, id))
}

func (n *Newsroom) showNote(tx *wick.Tx, note string) error {
	return n.step(tx, func(s *step) error {
		if s.leftOver() {
			s.head = s.freshHead()
			s.mendRestriction()
			s.countLost()
			s.note(note)
			s.touch(s.n.now())
		}
		return nil
	})
}
