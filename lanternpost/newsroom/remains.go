package newsroom

// What a salvage leaves of a session may be all that there is of a conversation, or an earlier copy of one that a
// return has taken elsewhere. The first must be shown. The second must not: to delete it would remove the other's parts.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	// salvagePrefix begins the shared entries that tell of a salvage with losses: see [intake.Node.Entries].
	salvagePrefix = "wick-salvaged/"
	// scrapsEditor is the name that a conversation is kept to if a salvage has left its restriction in doubt.
	// An administrator can take it, like any other, and the audit log says so.
	scrapsEditor = "salvaged"

	noteSalvaged = "The newsroom's disk was damaged, and was salvaged on %s. Whole conversations may have been lost with no other trace than this note, and only a backup would have them. Nothing written here reaches any source." + noteScraps
	noteScraps   = " Any scraps or copies whose restriction is in doubt are kept to the name “" + scrapsEditor + "”. To see them, an administrator invites an editor of that name."
	noteThawed   = "The newsroom's disk was damaged, and this is the conversation as it was when its source last returned. What followed is lost, unless it is elsewhere in the inbox, or an editor had deleted it."
	noteNoLine   = " No codename leads to it, so nothing written here can reach its source."
)

var salvagedMethod = intake.SessionMethod[string, none]("newsroom.salvaged/1")

// tellOfSalvages puts a note in the inbox of each salvage with losses. Once the lines are checked, it looks for what that has left unlisted.
func (n *Newsroom) tellOfSalvages(ctx context.Context, checked bool) (failures error) {
	for e, err := range n.node.Entries(ctx, salvagePrefix, "") {
		if err != nil {
			return err
		}
		_, err = salvagedMethod.Ask(ctx, n.node, sessionFor(e.Key, n.node.Cell()), string(e.Value))
		if err == nil && checked {
			// Scraps can take minutes, for which no copy should stay hidden under a codename.
			err = errors.Join(n.divideParts(ctx), n.findScraps(ctx), n.divideParts(ctx))
		}
		if err == nil && checked {
			err = n.node.Swap(ctx, intake.Entry{Key: e.Key, Version: e.Version})
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// sessionFor returns an ID in a cell, which no source has, and on which all nodes agree.
func sessionFor(name string, cell wick.Cell) wick.SessionID {
	sum := sha256.Sum256([]byte(name))
	return wick.SessionID(append(sum[:13], 0xce, 0x11, byte(cell)))
}

func (n *Newsroom) showSalvage(tx *wick.Tx, day string) (none, error) {
	return none{}, n.showNote(tx, fmt.Sprintf(noteSalvaged, day))
}

// A scrap is what is left of a session that has no head and no spare.
type scrap struct {
	page, document string   // the first key of each, if it has any
	parts          []string // their names
	segments       segmentsRead
}

// segmentsRead has the sums of their entries, by position. All scraps share it, so that each segment is read once.
type segmentsRead map[segmentOf]map[int][sha256.Size]byte

type segmentOf struct {
	session wick.SessionID
	segment
}

// findScraps makes a conversation of each scrap that cannot be an earlier copy of one that is listed.
func (n *Newsroom) findScraps(ctx context.Context) (failures error) {
	scraps := map[wick.SessionID]*scrap{}
	spared := map[wick.SessionID]bool{} // those are for findStrays
	segments := segmentsRead{}
	take := func(r intake.Record) {
		switch {
		case r.Value == nil || n.catalogue.has(r.Session):
		case r.Key == openKey:
			spared[r.Session] = true
		default:
			if scraps[r.Session] == nil {
				scraps[r.Session] = &scrap{segments: segments}
			}
			scraps[r.Session].add(r)
		}
	}
	if err := errors.Join(n.readTable(ctx, "log", take), n.readTable(ctx, "document", take)); err != nil {
		return err
	}
	inOrder := func(a, b wick.SessionID) int { return bytes.Compare(a[:], b[:]) } // so that of two copies all nodes choose the same
	for _, session := range slices.SortedFunc(maps.Keys(scraps), inOrder) {
		if !spared[session] {
			failures = errors.Join(failures, n.showScrap(ctx, session, scraps[session]))
		}
	}
	return failures
}

func (s *scrap) add(r intake.Record) {
	first := &s.document
	if strings.HasPrefix(r.Key, ledger.Log) {
		first = &s.page
	} else if name := nameOfParts(r.Value); name != "" {
		s.parts = append(s.parts, name)
	}
	if *first == "" || r.Key < *first {
		*first = r.Key
	}
}

// nameOfParts returns nothing for a document's record that has none, or cannot be read.
func nameOfParts(stored []byte) string {
	var r record
	if json.Unmarshal(stored, &r) != nil || r.Parts == nil {
		return ""
	}
	return r.Parts.Name
}

func (n *Newsroom) showScrap(ctx context.Context, session wick.SessionID, s *scrap) error {
	now, err := n.node.AsOfNow(ctx)
	if err != nil {
		return err
	}
	if h, err := n.savedHead(now, session); err != nil || h.Stage != absent {
		return err
	}
	cards, _ := n.catalogue.Cards(Top)
	for card := range cards {
		copied, err := n.mayBeOne(now, card, session, s)
		if copied && err == nil {
			_, err = n.rescue(ctx, Ref{card.ID, session}, card.Session)
		}
		if copied || err != nil {
			return err
		}
	}
	_, err = n.remake(ctx, session)
	return unlessAbsent(err)
}

// mayBeOne reports that a conversation has any of a scrap's parts, or its first records.
func (n *Newsroom) mayBeOne(ctx context.Context, card *Card, session wick.SessionID, s *scrap) (bool, error) {
	if len(s.parts) > 0 && card.Documents > 0 {
		names, err := n.namesOfParts(ctx, card.Session, new(head))
		if shared := shareAny(names, s.parts); shared || err != nil {
			return shared, err
		}
	}
	if card.returns == 0 && card.ID != apartID(card.Session) {
		return false, nil // it has had no other session
	}
	may, err := n.holdsLike(ctx, card.Session, session, s)
	if may || err != nil {
		return may, err
	}
	h, err := n.savedHead(ctx, card.Session)
	if err != nil || h.holding() {
		return false, err
	}
	// Its records were on their way elsewhere.
	if next := n.catalogue.Card(card.ID); next != nil && next.Session != card.Session {
		return n.mayBeOne(ctx, next, session, s)
	}
	return false, errUnsure
}

// holdsLike reports that a session has a scrap's first records, though it may have deleted the document or folded the page.
func (n *Newsroom) holdsLike(ctx context.Context, later, session wick.SessionID, s *scrap) (bool, error) {
	if s.document != "" {
		theirs, err := n.node.Record(ctx, later, s.document) // a document that is deleted keeps its record
		if err != nil || theirs == nil || nameOfParts(theirs) != "" {
			return false, err
		}
	}
	if s.page == "" {
		return len(s.parts) == 0, nil // a deleted document does not say which it was
	}
	own, err := n.savedPage(ctx, session, s.page)
	if err != nil {
		return false, err
	}
	theirs, err := n.savedPage(ctx, later, s.page)
	if err != nil || len(theirs.Runs) > 0 {
		return slices.EqualFunc(own.Runs, theirs.Runs, sameTexts), err
	}
	h, err := n.savedHead(ctx, later)
	if err != nil {
		return false, err
	}
	return n.hasFolded(ctx, later, &h, own, s.segments)
}

// hasFolded reports that a session's segments have all of a page.
func (n *Newsroom) hasFolded(ctx context.Context, session wick.SessionID, h *head, p page, read segmentsRead) (bool, error) {
	for position, sum := range p.sums() {
		index := slices.IndexFunc(h.Segments, func(s segment) bool { return s.End > position })
		if index < 0 {
			return false, nil
		}
		at := segmentOf{session, h.Segments[index]}
		if read[at] == nil {
			folded, err := n.readSegment(ctx, h, index)
			if errors.Is(err, ErrArchive) || ctx.Err() != nil { // otherwise it is lost, and has nothing
				return false, errors.Join(err, ctx.Err())
			}
			read[at] = maps.Collect(folded.sums())
		}
		if read[at][position] != sum {
			return false, nil
		}
	}
	return len(p.Runs) > 0, nil
}

// savedPage returns an empty page for one that is missing, or cannot be read.
func (n *Newsroom) savedPage(ctx context.Context, session wick.SessionID, key string) (page, error) {
	stored, err := n.node.Record(ctx, session, key)
	p, _ := decodePage(stored)
	return p, err
}

func sameTexts(a, b run) bool { return slices.EqualFunc(a.Texts, b.Texts, bytes.Equal) }

func shareAny(names, others []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(others, name) })
}

// noteFrozen takes a session's latest head.
func (n *Newsroom) noteFrozen(session wick.SessionID, h *head) {
	if h.Stage == frozen {
		n.frozen.Store(session, none{})
	} else {
		n.frozen.Delete(session)
	}
}

// checkFrozen sees that no session stays frozen for a successor that will never come. Editors could neither open nor delete it.
func (n *Newsroom) checkFrozen(ctx context.Context) (failures error) {
	n.frozen.Range(func(session, _ any) bool {
		failures = errors.Join(failures, unlessAbsent(n.thawOrPurge(ctx, session.(wick.SessionID))))
		return ctx.Err() == nil
	})
	return failures
}

func (n *Newsroom) thawOrPurge(ctx context.Context, session wick.SessionID) error {
	h, err := n.savedHead(ctx, session)
	if err != nil || h.Stage != frozen {
		return err
	}
	l, err := n.line(ctx, h.ID) // after the head, since a return takes its place before it freezes
	place := slices.Index(l.sessions, session)
	if err != nil || place >= 0 && place < len(l.sessions)-1 {
		return err
	}
	later, err := n.voidedCopy(ctx, session, &h)
	if err != nil {
		return err
	}
	if card := n.catalogue.Card(h.ID); later != nil || card != nil && int(card.returns) > h.Returns {
		return n.dismiss(ctx, Ref{h.ID, session})
	}
	if err := callThaw.tell(ctx, n, session, thawing{Queued: h.Queued, Apart: place < 0}); err != nil {
		return err
	}
	return n.awaitCard(ctx, session)
}

// A thawing makes a frozen session live again.
type thawing struct {
	Queued int // as the job saw it
	// Apart is for one that is in no line. Nothing says whether its source has voided the codename since.
	Apart bool `json:",omitempty"`
	// Void and Editors are those of a later session that is in its place.
	Void    bool     `json:",omitempty"`
	Editors []string `json:",omitempty"`
}

func (s *step) thaw(t thawing) error {
	switch {
	case s.leftOver(): // it has lost its head, which is made again in the step that hides or restricts it
	case s.Stage != frozen:
		return nil
	case s.Queued != t.Queued:
		return errMoved // a return has begun to copy it
	}
	if err := s.seek(); err != nil || !s.holding() {
		return err
	}
	s.Stage = live
	if err := s.mend(); err != nil {
		return err
	}
	if len(t.Editors) > 0 {
		s.narrow(t.Editors)
	}
	s.Void = s.Void || t.Void
	note := noteThawed
	if t.Apart {
		s.ID = apartID(s.session)
		s.Apart = true
		note += noteNoLine
	}
	s.countLost()
	s.note(note)
	s.touch(s.n.now())
	return nil
}
