package sealing

import (
	"encoding/json"
	"slices"

	"example.org/wick/lanternpost/internal/readers"
)

// A Role says whose program a [Thread] is in.
type Role uint8

// The roles.
const (
	Source Role = iota
	Editor
	Recovery
)

// A Thread is one program's side of one conversation. Only Take, Open and Reopen change it, and the other methods
// are safe for concurrent use.
type Thread struct {
	State

	me       *Keys
	role     Role
	teams    func(KeyID) *Keys
	contexts *contexts
	// standIn is the anchor of what editors write among themselves while the source has shown no key.
	standIn Fingerprint
	// only, if set, takes the place of the audience among an entry's recipients.
	only []Identity
}

// NewThread begins a thread. teams returns the keys of a team, present or earlier, or nil if they are not at hand.
// A source gives neither teams nor the conversation's ID.
func NewThread(me *Keys, role Role, conversation [16]byte, teams func(KeyID) *Keys) *Thread {
	return &Thread{me: me, role: role, teams: teams, contexts: new(contexts), standIn: Fingerprint(hash("conversation", conversation[:]))}
}

// With returns a thread that has the same keys and HPKE contexts, and another state.
func (th *Thread) With(s State) *Thread {
	other := *th
	other.State = s
	return &other
}

// Only returns a thread that seals to the recovery key and up to [MaxNamed] editors alone. It is for a share to some of the audience.
func (th *Thread) Only(editors ...Identity) *Thread {
	other := *th
	other.only = editors
	return &other
}

// State is what a program must keep of a conversation, beside its entries. It can be copied, and stored as JSON.
// Nothing that a desk says may reset any of it but the heads.
type State struct {
	// Anchor is the source's fingerprint, which an editor's program pins. Source is zero until an entry of the source's
	// has opened. A source needs neither.
	Anchor Fingerprint `json:",omitzero"`
	Source Identity    `json:",omitzero"`
	// Team is whom the source writes to. Its first message or document makes that Fixed. After that the safe can change
	// it, and so can a device of the source's that had to choose again, but never back to team 0.
	Team  uint16 `json:",omitempty"`
	Fixed bool   `json:",omitempty"`

	Audience Audience `json:",omitzero"`
	// Doubted is a later one, if a recovery key that has been replaced signed it, and nothing bears it out.
	// That key may have been stolen, or not. So a source seals only to those whom both admit.
	Doubted *Audience `json:",omitempty"`
	// Unsigned are the editors to whom a desk says that it keeps the conversation, if it says so. Until there is an audience
	// entry, a source seals to those alone. A desk can only shut editors out by that, and it bears on no verdict.
	// It is a desk's word, and so is not stored with the rest.
	Unsigned *[]Identity `json:"-"`
	// Seen is the greatest serial in an entry that has been verified since the audience was set.
	Seen uint32 `json:",omitempty"`

	// BeganSealed is the source's word that the conversation has never had a plain entry.
	BeganSealed bool `json:",omitempty"`
	// SourceSeals and EditorsSeal say that a message, or a reply, has been verified. No plain one may follow.
	SourceSeals, EditorsSeal bool `json:",omitempty"`

	// Heads are the parents of the next entry, and Notes the further parents of a note. Both must name only what
	// the newsroom has: after a restore, empty them and [State.Follow] what is left.
	Heads, Notes []Name `json:",omitempty"`

	// Shares are the keys that colleagues have given.
	Shares []Shared `json:",omitempty"`
}

// An Audience is what the standing audience entry says. The zero value is the whole team.
type Audience struct {
	Serial uint32
	Team   uint16 `json:",omitempty"` // that it was set for
	// Named has a key of each account. That stands for the account's later keys too.
	Named []Identity `json:",omitempty"`
	// Newer has those later keys that have signed a reply. An earlier key of the same account can then change no audience.
	Newer []Fingerprint `json:",omitempty"`
	// HandedOver says that it let someone in, and that its signer had left by the time it came. That is usually a hand-over.
	// But a desk with that editor's key could have made it, so tell the person.
	HandedOver bool `json:",omitempty"`
}

// MarshalBinary returns the state as JSON.
func (s *State) MarshalBinary() ([]byte, error) { return json.Marshal(s) }

// UnmarshalBinary replaces the state.
func (s *State) UnmarshalBinary(b []byte) error {
	*s = State{}
	return json.Unmarshal(b, s)
}

// Restricted reports whether only the accounts in Audience.Named may read. A restriction binds only the team that it
// was set for. Only one from before the spool's level 7 can have been set before the source chose its team.
func (s *State) Restricted() bool {
	chosen := s.Fixed || s.Audience.Team == readers.AllEditors
	return len(s.Audience.Named) > 0 && (!chosen || s.Audience.Team == s.Team)
}

// RestrictedByDesk reports that entries go to the editors in Unsigned.
func (s *State) RestrictedByDesk() bool {
	return s.Unsigned != nil && s.Audience.Serial == 0 && s.Team == readers.AllEditors
}

// AudienceMissing reports that an entry was written under a later audience than this program has been given.
func (s *State) AudienceMissing() bool { return s.Seen > s.Audience.Serial }

// Admits reports whether an editor is in the audience now.
func (s *State) Admits(t *Trust, editor Identity) bool {
	if !t.InDate() {
		return false
	}
	key := editor.Fingerprint()
	listed, _ := t.List.Editor(key)
	r := readers.Readers[Fingerprint]{Teams: []uint16{s.Team}, EveryMember: !s.Restricted()}
	if s.Audience.names(t, key) {
		r.Named = []Fingerprint{key}
	}
	return r.Admits(key, listed.Teams)
}

// OnlyRecovery reports that no editor could open what the source wrote now: the list has expired, or the team or
// all who were named have gone.
func (s *State) OnlyRecovery(t *Trust) bool {
	return slices.Equal(s.recipients(t, KindMessage), []PublicKey{t.Recovery.Key()})
}

// recipients returns the keys to which an entry is sealed. The whole team can open an audience entry or an introduction,
// so that an editor who is named later, or has a new key, can follow each change and answer the source.
func (s *State) recipients(t *Trust, kind Kind) []PublicKey {
	keys := []PublicKey{t.Recovery.Key()}
	if !t.InDate() {
		return keys
	}
	team, found := t.List.Team(s.Team)
	named := s.Audience.Named
	switch {
	case s.RestrictedByDesk() && kind != KindIntroduction: // whoever is to sign the restriction needs the source's key
		named = *s.Unsigned
	case s.Doubted != nil && kind != KindIntroduction:
		named = slices.DeleteFunc(slices.Clone(s.Doubted.Named), func(editor Identity) bool {
			return s.Restricted() && !s.Audience.names(t, editor.Fingerprint())
		})
	case found && (kind == KindAudience || kind == KindIntroduction || !s.Restricted()):
		return []PublicKey{team.Key}
	}
	for _, editor := range named {
		key, member := t.List.keyNow(editor, s.Team)
		if member && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Follow makes a verified entry a parent of the next, in the place of its own parents. [Thread.Take] does that for all
// but documents. Those travel apart, so only their source follows them, once it has the receipt.
func (s *State) Follow(kind Kind, name Name, parents []Name) {
	heads := &s.Heads
	if kind == KindNote {
		heads = &s.Notes
	}
	if kind == KindDocument || kind == KindAttachment { // a deleted one names nothing, so the next entry must name its parents too
		parents = nil
	}
	kept := slices.DeleteFunc(slices.Clone(*heads), func(head Name) bool { return head == name || slices.Contains(parents, head) })
	*heads = latest(append(kept, name), maxHeads)
}

// maxHeads is how many entries can wait to be named. Each entry names the oldest, so all are named in the end.
const maxHeads = 64

func latest(names []Name, n int) []Name { return names[max(len(names)-n, 0):] }

// pick returns up to n of some heads: the newest, and the oldest of the others.
func pick(heads []Name, n int) []Name {
	if len(heads) <= n {
		return heads
	}
	return slices.Concat(heads[:n-1], latest(heads, 1))
}

// Parents returns those of an entry that is written now.
func (s *State) Parents(kind Kind) []Name {
	switch kind {
	case KindMessage, KindReply, KindDocument:
		return pick(s.Heads, maxParents)
	case KindNote:
		notes := pick(s.Notes, maxParents/2)
		return slices.Concat(notes, pick(s.Heads, maxParents-len(notes)))
	}
	return nil
}
