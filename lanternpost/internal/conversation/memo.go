package conversation

// Whatever takes a conversation from someone leaves a memo in the archive, by a chore that is saved with the act. A
// restored cell does the act again. Each memo's name follows from the conversation's key, and so says nothing of a
// codename, and nothing at all once the conversation is deleted.
//
// The memo of a choice is empty. Any other has one sealed part for each time that its act was done: see extent.go for deletions.

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost/internal/format"
)

// RestrictionKey is the record of the last [Restriction] that an editor made.
const RestrictionKey = IDTable + "restriction"

// An Act is what a memo stands for.
type Act string

// The acts that have no particulars.
const (
	ActDelete   Act = "deletion"
	ActRestrict Act = "restriction"
	// ActRekey replaces a key that sealing has itself given. Its memo is empty.
	ActRekey Act = "rekeying"
)

// ActChoose is a source's choice.
func ActChoose(option format.Option) Act { return Act(fmt.Sprintf("choice %d", option)) }

// ActShred is the deletion of a document.
func ActShred(d *Document) Act { return Act(fmt.Sprintf("document %d", d.id())) }

// MemoKey returns the key of the memo that an act leaves.
func (k Key) MemoKey(a Act) Key {
	return sha256.Sum256(fmt.Appendf(nil, "lanternpost 1 %s %x", a, k[:]))
}

// A Lineage is the keys that a conversation may have had since a head was saved. Sealing what is stored changes the key.
type Lineage []Key

// Lineage returns that of a head's key. exists reports whether a memo was left.
func (k Key) Lineage(exists func(Key) (bool, error)) (Lineage, error) {
	if k == (Key{}) {
		return nil, nil
	}
	keys := Lineage{k, k.StoredKey()}
	for {
		next := keys[len(keys)-1].StoredKey()
		keys = append(keys, next)
		if replaced, err := exists(next.MemoKey(ActRekey)); !replaced || err != nil {
			return keys, err
		}
	}
}

// MemoKeys returns those that an act may have had.
func (l Lineage) MemoKeys(a Act) (keys []Key) {
	for _, k := range l {
		keys = append(keys, k.MemoKey(a))
	}
	return keys
}

// leaveMemo owes an act's memo. With no key, the conversation is in no backup that could find it.
func (s *Step) leaveMemo(a Act, c Chore, record []byte) {
	if s.world.Archive && s.Key != (Key{}) {
		s.Owe(Errand{s.Key.MemoKey(a).MemoName(), c + Chore(base64.StdEncoding.EncodeToString(s.Key.SealMemo(a, record)))})
	}
}

// A Restriction is who may see a conversation from some time on.
type Restriction struct {
	Editors []string `json:",omitempty"`
	Teams   []uint16 `json:",omitempty"`
	Time    time.Time
}

// Restriction returns the present one, with no time.
func (h *Head) Restriction() Restriction {
	return Restriction{Editors: slices.Clone(h.Editors), Teams: slices.Clone(h.Teams)}
}

func (s *Step) lastRestriction() (r Restriction) {
	json.Unmarshal(s.tx.Get(RestrictionKey), &r) // there may be none
	return r
}

// SealMemo returns the part of an act's memo that holds a record.
func (k Key) SealMemo(a Act, record []byte) []byte {
	key := format.DocumentKey(k.MemoKey(a))
	return key.Seal(0, record)
}

// RecordRestriction leaves a memo if an editor's request has changed the restriction from what it was.
func (s *Step) RecordRestriction(was Restriction) {
	if s.Stage != Live || slices.Equal(was.Editors, s.Editors) && slices.Equal(was.Teams, s.Teams) {
		return
	}
	r := s.Restriction()
	r.Time = slices.MaxFunc([]time.Time{s.world.Now(), s.lastRestriction().Time.Add(time.Nanosecond)}, time.Time.Compare)
	s.tx.Put(RestrictionKey, marshal(r))
	s.leaveMemo(ActRestrict, chorePart, marshal(r))
}

// Deletes reports that a chore leaves the memo of a deletion.
func (c Chore) Deletes() bool { return strings.HasPrefix(string(c), string(choreDeleted)) }

// Part returns what a chore is to add to its memo, or nil.
func (c Chore) Part() []byte {
	text, has := strings.CutPrefix(string(c), string(chorePart))
	if !has {
		text, has = strings.CutPrefix(string(c), string(choreDeleted))
	}
	if !has {
		return nil
	}
	part, _ := base64.StdEncoding.DecodeString(text) // one that is damaged is added so, and read as that
	return part
}

// LatestRestriction returns the last of those in a memo's parts. If one cannot be read, nobody knows who was kept
// out, and so only [Salvaged] is let in.
func LatestRestriction(parts [][]byte) (latest Restriction) {
	for _, part := range parts {
		var r Restriction
		if json.Unmarshal(part, &r) != nil {
			return Restriction{Editors: []string{Salvaged}}
		}
		if r.Time.After(latest.Time) {
			latest = r
		}
	}
	return latest
}

func inDoubt(editors []string) bool { return slices.Equal(editors, []string{Salvaged}) }

// RestrictAgain makes a restriction that a restore has undone. It opens nothing that a salvage has closed.
func (s *Step) RestrictAgain(r Restriction) {
	switch {
	case s.Stage != Live || inDoubt(s.Editors):
		return
	case r.Time.After(s.lastRestriction().Time):
		s.tx.Put(RestrictionKey, marshal(r))
		if len(r.Teams) > 0 {
			s.Teams = r.Teams
		}
	case !r.Time.IsZero() || !inDoubt(r.Editors):
		return
	}
	s.setRestriction(r.Editors)
	s.outdate()
	s.dirty = true
}
