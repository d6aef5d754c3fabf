package migrate

// The name of a conversation's memo follows from its key and the act. That of a choice is empty. Any other has a sealed
// part for each time that its act was done. A deletion's says what it took, and whatever holds more than that stays.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/offline"
)

const (
	restrictionKey = conversation.IDTable + "restriction"

	actDelete   = "deletion"
	actRestrict = "restriction"
	// actRekey replaced a key that sealing had itself given.
	actRekey = "rekeying"

	// NoteSpared is for editors, whose programs know it by its words.
	NoteSpared = "An editor deleted this conversation, or a document in it, before the newsroom was restored. " +
		"It is kept, since it may hold what they never saw. Read it, and delete it again if that is still right."
)

func actChoose(option format.Option) string { return fmt.Sprintf("choice %d", option) }

func memoKey(k conversation.Key, act string) conversation.Key {
	return sha256.Sum256(fmt.Appendf(nil, "lanternpost 1 %s %x", act, k[:]))
}

// A redoing is one conversation, whose acts are being done again.
type redoing struct {
	*Memos
	settled   time.Time
	decisions map[lanternpost.ID][]decision

	*conversation.Step
	stored  *rewrite.Stored
	keys    []conversation.Key // those that it may have had since, as sealing changed them
	changed bool
	spared  bool
}

func (r *redoing) conversation(ctx context.Context, w *rewrite.Rewrite, s *rewrite.Stored) error {
	h, _ := conversation.DecodeHead(s.Get(conversation.HeadKey)) // one that cannot be read is shown to nobody
	if h.Stage != conversation.Live {
		return nil
	}
	r.stored = s
	r.Step = offline.Reopen(w, s, h)
	r.findKeys()
	err := errors.Join(r.restrict(ctx), r.shred(ctx), r.delete(ctx))
	r.choose()
	if r.changed {
		r.Save()
	}
	return err
}

func (r *redoing) findKeys() {
	if r.Key == (conversation.Key{}) {
		return
	}
	r.keys = []conversation.Key{r.Key, r.Key.StoredKey()}
	for more := true; more; {
		next := r.keys[len(r.keys)-1].StoredKey()
		r.keys = append(r.keys, next)
		more = r.has(memoKey(next, actRekey))
	}
}

// read returns the parts of all that an act has left.
func (r *redoing) read(ctx context.Context, act string) (parts [][]byte, err error) {
	for _, key := range r.keys {
		some, err := r.open(ctx, memoKey(key, act))
		if err != nil {
			return nil, err
		}
		parts = append(parts, some...)
	}
	return parts, nil
}

func (r *redoing) choose() {
	for _, option := range offline.Options {
		chosen := slices.ContainsFunc(r.keys, func(k conversation.Key) bool { return r.has(memoKey(k, actChoose(option))) })
		decided := slices.ContainsFunc(r.decisions[r.Lookup], func(d decision) bool {
			return d.Option == option && r.Leads(d.Lookup) && !r.Opened.After(d.Time) // one that began later is a fresh start
		})
		if r.Stage != conversation.Live || r.HasChosen(option) || !chosen && !decided {
			continue
		}
		offline.Choose(r.Step, option)
		r.changed = true
	}
}

// A restriction is who may see a conversation from some time on.
type restriction struct {
	Editors []string
	Teams   []uint16
	Time    time.Time
}

// restrict makes the latest restriction. It opens nothing that is in doubt.
func (r *redoing) restrict(ctx context.Context) error {
	parts, err := r.read(ctx, actRestrict)
	var own, latest restriction
	json.Unmarshal(r.stored.Get(restrictionKey), &own) // there may be none
	for _, part := range parts {
		var one restriction
		if json.Unmarshal(part, &one) != nil { // nobody knows who was kept out
			r.hide()
		} else if one.Time.After(latest.Time) {
			latest = one
		}
	}
	if latest.Time.After(own.Time) && !slices.Equal(r.Editors, []string{conversation.Salvaged}) {
		if len(latest.Teams) > 0 {
			r.Teams = latest.Teams
		}
		r.Restrict(latest.Editors)
		r.changed = true
	}
	return err
}

func (r *redoing) hide() {
	r.Restrict([]string{conversation.Salvaged})
	r.changed = true
}

// An extent is what one deletion took.
type extent struct {
	// Restored is when its cell had last been restored, or zero.
	Restored time.Time
	// Count has the numbers of the source's messages, the replies and the documents.
	Count [lanternpost.Upload + 1]int
	// Sent has the IDs of the source's messages, and Whole those of the documents that had arrived whole.
	Sent  []format.Span
	Whole []format.EntryID
}

func (e *extent) add(d *conversation.Document) {
	if d.Document != nil && d.Document.Verdict == lanternpost.Verified {
		e.Whole = append(e.Whole, d.EntryID())
	}
}

// within reports that a deletion took all of an extent.
func (e extent) within(taken extent) bool {
	for kind, count := range e.Count {
		if count > taken.Count[kind] {
			return false
		}
	}
	for _, span := range e.Sent {
		for i := range format.EntryID(span.Count) {
			if !slices.ContainsFunc(taken.Sent, func(t format.Span) bool { return t.Has(span.First + i) }) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(e.Whole, func(id format.EntryID) bool { return !slices.Contains(taken.Whole, id) })
}

// taken reports that a deletion took all that is held. If one took less, or nobody knows what, it tells editors, and the readers stay as they are.
// It passes over a deletion that only the backup's copy has: a restore to an empty archive undoes a mistake.
func (r *redoing) taken(ctx context.Context, act string, held extent) (bool, error) {
	if !slices.ContainsFunc(r.keys, func(k conversation.Key) bool { return r.live[memoName(memoKey(k, act))] != nil }) {
		return false, nil
	}
	parts, err := r.read(ctx, act)
	found := false
	unread := false
	for _, part := range parts {
		var e extent
		switch {
		case json.Unmarshal(part, &e) != nil:
			unread = true
		case e.Restored.Before(r.settled):
		case held.within(e):
			return true, err
		default:
			found = true
		}
	}
	if unread && act == actDelete { // it may well have taken all
		r.Aside = true
		r.changed = true
	}
	if (found || unread) && !r.spared {
		r.Note(NoteSpared)
		r.spared = true
		r.changed = true
	}
	return false, err
}

func (r *redoing) shred(ctx context.Context) error {
	for _, d := range offline.Documents(r.stored) {
		if d.Parts == nil {
			continue
		}
		var held extent
		held.add(&d)
		deleted, err := r.taken(ctx, fmt.Sprintf("document %d", d.EntryID()), held)
		if deleted {
			err = offline.DeleteDocument(r.Step, d.Position)
			r.changed = true
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *redoing) delete(ctx context.Context) error {
	held := extent{Sent: r.SentSpans()}
	copy(held.Count[:], r.Count[:])
	for _, d := range offline.Documents(r.stored) {
		held.add(&d)
	}
	deleted, err := r.taken(ctx, actDelete, held)
	if deleted {
		r.Stage = conversation.Deleting
		r.Over = true
		r.changed = true
	}
	return err
}
