package newsroom

// This file encrypts what a newsroom had stored before it sealed: see conversation/stored.go.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/tipline"
)

const (
	// A cell is asked for so many conversations at a time, and works on so many at once, since each waits for two commits.
	storedPerBatch = 2048
	storedAtOnce   = 128
	// storedTries is how often a conversation is begun again, if it is folded or restricted meanwhile.
	storedTries = 5
)

const (
	sealStoredMethod intake.Method[tipline.ID, storedBatch]           = "newsroom.seal-stored/2"
	callSealRecords  call[conversation.Storing, conversation.Storing] = "newsroom.seal-records/1"
	callRefolded     order[conversation.Refolding]                    = "newsroom.refolded/2"
)

// ErrNotConverted is a refusal of [Newsroom.SealStored].
var ErrNotConverted = errors.New("the newsroom does not seal yet, or has no key list in date: see docs/deploy.md, \"Sealing an existing newsroom\"")

// Stored says what [Newsroom.SealStored] has done.
type Stored struct {
	// Sealed counts the conversations that had plain entries, and now have none.
	Sealed int
	// Waiting counts those that keep a reply or a history which the source has yet to save, or the name of a document that is arriving.
	Waiting int
	// SafeOnly lists those that only the recovery key opens, since they are restricted to editors who have no key.
	SafeOnly []tipline.ID
	// Failed says why any are still plain, in whole or in part.
	Failed map[tipline.ID]string
	// LostBundles counts the audit log's bundles that the archive lacks, and so may keep the words of searches. The desk sets it.
	LostBundles int
}

func (s *Stored) add(more Stored) {
	s.Sealed += more.Sealed
	s.Waiting += more.Waiting
	s.SafeOnly = append(s.SafeOnly, more.SafeOnly...)
	for id, why := range more.Failed {
		if s.Failed == nil {
			s.Failed = map[tipline.ID]string{}
		}
		s.Failed[id] = why
	}
}

type storedBatch struct {
	Stored
	Next *tipline.ID // nil after a cell's last
}

// SealStored encrypts every plain entry in every cell, to all editors or to those whom its conversation is restricted to.
// Neither a desk nor a source's new device can open them afterwards. It is safe to stop, and to repeat.
func (n *Newsroom) SealStored(ctx context.Context) (all Stored, err error) {
	if _, err := n.trust(); err != nil {
		return all, err
	}
	lost, err := n.node.ConfirmCells(ctx)
	if err != nil {
		return all, fmt.Errorf("this desk cannot say which cells there are, since %w", err)
	}
	for _, cell := range n.cells.All() {
		for from := new(tipline.ID); from != nil; {
			batch, err := sealStoredMethod.Ask(ctx, n.node, cell, *from)
			if err != nil {
				return all, err
			}
			all.add(batch.Stored)
			from = batch.Next
		}
	}
	if len(lost) > 0 {
		return all, fmt.Errorf("cell %d: %w", lost[0], intake.ErrCellLost)
	}
	return all, nil
}

// trust goes by the list that sources see, since only then do editors' programs have its keys.
func (n *Newsroom) trust() (*sealing.Trust, error) {
	card := n.node.Card()
	teams := n.keys.Teams()
	masthead := n.sealing()
	published, err := sealing.ParseList(card.Delegated)
	if err != nil || masthead == nil || teams.List == nil || teams.List.Personnel != published.Personnel {
		return nil, ErrNotConverted
	}
	t := &sealing.Trust{Address: n.node.Address(), Recovery: masthead.Recovery, List: published, Personnel: teams.Personnel, Began: card.Began}
	if !t.InDate() {
		return nil, ErrNotConverted
	}
	return t, nil
}

// keysOf returns the present identities of some accounts.
func keysOf(t *sealing.Trust, accounts []string) (identities []sealing.Identity) {
	for _, person := range t.Personnel.Editors {
		if slices.Contains(accounts, person.Account) && t.List.Member(person.Identity.Fingerprint(), 0) {
			identities = append(identities, person.Identity)
		}
	}
	return identities
}

func sealerFor(t *sealing.Trust, editors []string) conversation.Sealer {
	storer := new(sealing.Storer)
	named := keysOf(t, editors)
	return func(e format.Entry) ([]byte, error) { return storer.Store(t, len(editors) > 0, named, e) }
}

func (n *Newsroom) sealRecords(s *step, from conversation.Storing) (conversation.Storing, error) {
	t, err := n.trust()
	if err != nil {
		return from, errNotNow // the node that asks is a moment ahead
	}
	return s.SealRecords(from, sealerFor(t, s.Editors))
}

func (n *Newsroom) sealStoredHere(ctx context.Context, from tipline.ID) (batch storedBatch, err error) {
	if err := n.node.CatchUp(ctx, tableOf(conversation.HeadKey)); err != nil {
		return batch, err
	}
	cards, whole := n.catalogue.inOrderOfID(from, storedPerBatch+1)
	if !whole {
		return batch, errUnsure
	}
	if len(cards) > storedPerBatch {
		batch.Next = &cards[storedPerBatch].ID
		cards = cards[:storedPerBatch]
	}
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(storedAtOnce)
	for _, card := range cards {
		g.Go(func() error {
			done, err := n.sealConversation(ctx, card.Box)
			if err != nil {
				done.Failed = map[tipline.ID]string{card.ID: err.Error()}
			}
			mu.Lock()
			defer mu.Unlock()
			batch.add(done)
			if errors.Is(err, ErrArchive) { // all the rest would fail too
				return err
			}
			return ctx.Err()
		})
	}
	return batch, g.Wait()
}

func (n *Newsroom) sealConversation(ctx context.Context, box wick.SessionID) (done Stored, err error) {
	for try := range storedTries {
		done, err = n.trySealing(ctx, box)
		if err != errNotNow || sleep(ctx, time.Duration(try)*changesEvery) != nil {
			break
		}
	}
	return done, unlessAbsent(err)
}

func (n *Newsroom) trySealing(ctx context.Context, box wick.SessionID) (done Stored, err error) {
	before, err := n.savedHead(ctx, box)
	if err != nil {
		return done, err
	}
	if before.PlainEnd == 0 {
		if before.Converted && before.Owed && !before.Over { // an earlier release called it sealed while a plain history waited
			done.Waiting = 1
		}
		return done, nil
	}
	var storing conversation.Storing
	for more := true; more; more = storing.After != "" {
		storing, err = callSealRecords.ask(ctx, n, box, storing)
		if err != nil {
			return done, err
		}
	}
	t, err := n.trust()
	if err != nil {
		return done, errNotNow
	}
	h, err := n.savedHead(ctx, box)
	if err != nil {
		return done, err
	}
	f := h.Refold(before.PlainEnd, storing)
	if err := n.refold(ctx, box, &h, f, sealerFor(t, h.Editors)); err != nil {
		return done, err
	}
	if err := callRefolded.tell(ctx, n, box, *f); err != nil {
		return done, err
	}
	if h.Restricted() && keysOf(t, h.Editors) == nil {
		done.SafeOnly = []tipline.ID{h.ID}
	}
	after, err := n.savedHead(ctx, box)
	if err != nil {
		return done, err
	}
	if after.PlainEnd != 0 {
		done.Waiting = 1
	} else {
		done.Sealed = 1
	}
	return done, nil
}

// refold puts an encrypted copy of each of a head's segments in the archive.
func (n *Newsroom) refold(ctx context.Context, box wick.SessionID, h *head, f *conversation.Refolding, sealer conversation.Sealer) error {
	for i := range h.Segments {
		p, err := n.readSegment(ctx, h, i)
		if errors.Is(err, ErrLost) {
			return n.explainLoss(ctx, box, h.Key, err)
		}
		if err != nil {
			return err
		}
		gathered, err := f.Add(p, sealer)
		if err != nil {
			return fmt.Errorf("an entry could not be sealed: %w", err)
		}
		for _, g := range gathered {
			if err := n.putSegment(ctx, g); err != nil {
				return err
			}
		}
	}
	return nil
}

// explainLoss says why a segment under a key is missing. If the conversation still has that key, it must keep it:
// nothing else names or opens the segment in a backup.
func (n *Newsroom) explainLoss(ctx context.Context, box wick.SessionID, key conversation.Key, loss error) error {
	now, err := n.savedHead(ctx, box)
	if err != nil {
		return err
	}
	if now.Key != key || now.Stage != conversation.Live {
		return errNotNow
	}
	return fmt.Errorf("%w. Bring it back with `restore --archive-only`, or if no backup has it, export the conversation and delete it", loss)
}
