package conversation

import (
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
)

// One step removes so many records, or so many parts. Listing them reads them too.
const (
	recordsPerRemoval = 512
	partsPerRemoval   = 64
)

// A Regard is what editors have made of a conversation.
type Regard struct{ Spam, TakenUp, Restricted bool }

// RegardOf returns what they have made of one.
func RegardOf(s *Summary) Regard { return Regard{s.Spam, s.TakenUp(), s.Restricted()} }

func (s *Step) stillHas(g filing.Grounds) bool {
	unmarked := g.Spam && !s.Spam
	added := g.Arrived != nil && *g.Arrived != s.Arrived
	return !unmarked && !added && !(g.Spare && s.Filing().WorkedOn())
}

// A Deletion has the conditions on which a conversation is to be deleted, if any.
type Deletion struct {
	// IdleSince spares one that either side has added to since.
	IdleSince time.Time `json:",omitzero"`
	// Regard is as whoever discards the conversation saw it. With it, one that is not idle, or is [filing.Filing.Kept], gives [filing.ErrChanged] too.
	Regard  *Regard        `json:",omitempty"`
	Grounds filing.Grounds `json:",omitzero"`
}

// unseen reports that the conversation was chosen as one of a flood, which nothing tells from a real tip.
func (d Deletion) unseen() bool { return d.Regard != nil || d.Grounds.Spare }

// Delete begins the conversation's deletion, if the request's conditions hold. If it was chosen unseen, and its
// source has sent anything, it is only set aside.
func (s *Step) Delete(a Asker, d Deletion) error {
	err := s.Check(a)
	if err == filing.ErrNotFound && s.Stage == Deleting {
		return nil
	}
	if err == nil {
		err = s.catchUp()
	}
	if err != nil {
		return err
	}
	idle := d.IdleSince.IsZero() || s.Active.Before(d.IdleSince)
	disregarded := d.Regard != nil && (!idle || *d.Regard != RegardOf(&s.Summary) || s.Filing().Kept())
	if s.hasOutgrown(a.Shown) || disregarded || !s.stillHas(d.Grounds) {
		return filing.ErrChanged
	}
	if d.unseen() && s.Arrived > 0 {
		s.setAside()
		return nil
	}
	if idle {
		s.beginDeleting()
	}
	return nil
}

// setAside frees the conversation's seat at once, and has its entries folded into the archive.
func (s *Step) setAside() {
	s.Aside = true
	s.dirty = true
	s.abort(reasonAside)
	s.dropUnsent()
}

func (s *Step) beginDeleting() {
	s.Stage = Deleting
	s.dirty = true
	s.abort(reasonDeleted)
	s.dropUnsent()
}

// dropUnsent empties the chat and the downloads of a session that is over. The spool would otherwise keep its copies of entries for minutes.
func (s *Step) dropUnsent() {
	if chat, ok := s.tx.Stream(s.Chat); ok && chat.Saved < chat.Written {
		s.tx.Reset(s.Chat) // it fails only if there is no such stream
	}
	for _, st := range s.tx.Status().Streams {
		if _, _, download := s.request(st); download {
			s.tx.Reset(st.ID)
		}
	}
}

// Purge removes a batch of a deleted conversation's records after a key, or at last its head. It returns the batch's
// last key, or nothing when it is done. It leaves chores for the archive, whose keys go at once.
func (s *Step) Purge(after string) (last string, err error) {
	if s.Stage != Deleting {
		return "", nil
	}
	if s.attached() || !s.Over || len(s.Uploads) > 0 {
		return "", ErrNotNow // this step sees to that
	}
	for _, table := range []string{DocumentTable, IDTable, LogTable} { // in the order of their keys
		if after < table || strings.HasPrefix(after, table) {
			last = s.remove(table, after, recordsPerRemoval)
		}
		if last != "" {
			return last, nil
		}
	}
	if s.Key != (Key{}) && s.hasGathered() {
		s.Owe(Errand{s.Key.Name(), Sweep(wick.SessionID{})})
	}
	s.tx.Delete(HeadKey)
	s.Head = Head{}
	return "", nil
}

// DropParts removes the next of the parts under a prefix, as Purge does records.
func (s *Step) DropParts(prefix, after string) (last string) {
	return s.remove(prefix, after, partsPerRemoval)
}

// remove deletes the next records under a prefix after a key, at most n, and returns the last of them.
// Going on from there keeps the work in proportion: the store is slow to pass over deleted keys.
func (s *Step) remove(prefix, after string, n int) (last string) {
	if !strings.HasPrefix(after, prefix) {
		after = ""
	}
	for _, key := range s.tx.KeysAfter(prefix, after, n) {
		if prefix == DocumentTable {
			if d, _ := DecodeDocument(s.tx.Get(key)); d.Parts != nil { // one that cannot be read names no parts
				s.Owe(Errand{d.Parts.Name, Sweep(d.Parts.Spool)})
			}
		}
		s.tx.Delete(key)
		last = key
	}
	return last
}
