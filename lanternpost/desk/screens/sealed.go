package screens

// In a sealed newsroom the editors' program shows each entry with its verdict. A desk has only the sealed bytes.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/search"
	"example.org/wick/lanternpost/tipline"
)

// Nickname follows the source's key if that is known, since a desk can put another source under an ID.
func (r *Row) Nickname() string { return search.Nickname(cmp.Or(r.Fingerprint, r.ID)) }

// Link is the address of the conversation's page. It leads to no other source.
func (r *Row) Link() string { return r.target().link() }

func (t Target) link() string {
	if t.Fingerprint == (tipline.ID{}) {
		return "/c/" + t.ID.String()
	}
	return "/c/" + t.ID.String() + "?fingerprint=" + t.Fingerprint.String()
}

// Pinned reports that the source's key is known.
func (r *Row) Pinned() bool { return r.Fingerprint != tipline.ID{} }

// ForATeam reports that the desk shows the conversation only to some team.
func (t thread) ForATeam() bool { return len(t.Teams) > 0 && !slices.Contains(t.Teams, 0) }

// unshown reports that a kind of entry only carries keys.
func unshown(k tipline.Kind) bool { return k == tipline.Audience || k == tipline.Share }

// unopened reports that the editors' program has no text for an entry.
func unopened(v sealing.Verdict) bool { return v == sealing.NoKey || v == sealing.Forged }

// withholds reports that a page does not show what a source has sent, though it may be read later, or elsewhere.
func (s *Screens) withholds(e tipline.Entry) bool {
	closed := e.Seal == sealing.NoKey || !s.cfg.Program && e.Format != tipline.Plain
	return unavailable(e) || closed && (e.Kind == tipline.FromSource || e.Kind == tipline.Upload)
}

// Names reports that a conversation is restricted to an editor, among others. The editors' program goes by no desk's word for that.
func (p page) Names(c *Conversation, editor string) bool {
	if p.Opens() {
		return slices.Contains(c.Reading.Audience, editor)
	}
	return slices.Contains(c.Editors, editor)
}

func verdict(v sealing.Verdict) state {
	switch v {
	case sealing.Verified:
		return state{v.String(), "Sealed", "ok"}
	case sealing.Plain, sealing.Stored:
		return state{v.String(), "Not sealed: the newsroom's servers could have written this", "wait"}
	case sealing.Former:
		return state{v.String(), "From someone who no longer has this conversation, or whose key was replaced", "wait"}
	case sealing.NoKey:
		return state{v.String(), "Sealed to a key that you do not have", "wait"}
	}
	return state{v.String(), "Could not be verified: damaged or forged", "bad"}
}

// Flaw puts into words what is wrong with the place of one of the items, if anything. A source can bring any of
// it about, so it blames nobody.
func (t thread) Flaw(i int) string {
	restored := !t.Restored.IsZero() && t.Items[i].Position >= t.RestoredAt
	switch t.Items[i].Order {
	case sealing.Missing:
		return "Something before this is missing." + t.likelyCause(i, restored)
	case sealing.Moved:
		if restored {
			return "What this follows was sent again after the restore."
		}
		return "These came out of order, and are shown as they were written."
	case sealing.Repeated:
		return "This came more than once."
	}
	return ""
}

func (t thread) likelyCause(i int, restored bool) string {
	gap := func(e tipline.Entry) bool {
		return e.Kind == tipline.Lost || e.Kind == tipline.Unavailable || unopened(e.Seal)
	}
	switch {
	case slices.ContainsFunc(t.Items[:i], gap):
		return " It is likely to be an entry above that could not be read."
	case restored:
		return " It is likely to have been lost in the restore."
	}
	return ""
}

// An entryName is an entry's ID as the API has it: 16 hexadecimal digits.
type entryName tipline.EntryID

func (n entryName) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(n)), nil }

func (n *entryName) UnmarshalText(text []byte) error {
	var b [8]byte
	err := format.Unhex(b[:], text)
	*n = entryName(binary.BigEndian.Uint64(b[:]))
	return err
}

// sealedJSON is what a desk's API has in place of a text.
type sealedJSON struct {
	Entry  entryName      `json:"entry,omitempty"`
	Refers entryName      `json:"refers,omitempty"`
	Format tipline.Format `json:"format,omitempty"`
	Sealed []byte         `json:"sealed,omitempty"`
}
