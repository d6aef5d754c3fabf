//go:build slowbugs

package editor

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

func TestARestrictionSignedForTheWrongTeamEndsWithMembership(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1335", "has left the team, and still sees") {
		return
	}
	w := unsealed(t)
	mara := w.laptop("mara")
	w.name(mara)
	lena := mara.join().awaitReady().hire("lena", true)
	mara.staff("Courts", "mara")
	s := w.tip(1, "tip")

	// This leaves the head as an earlier release did after the audience entry below: with both teams, and restricted to lena.
	room := w.Rooms[0]
	must.Succeed(t, room.HandOver(t.Context(), s.ID, must.Get(room.Look(t.Context(), s.ID))(t).Version(), "lena"))
	mara.staff("Courts", "mara", "lena")
	lena.reads(s, "no_key")
	must.Get(lena.program.write(lena.context(), screens.Target{ID: s.ID}, false, func(_ *keyring, c *conversation) (b batch, _ error) {
		b.Target = screens.Target{ID: s.ID, Seen: c.row.AllSeen()}
		b.Messages = []filing.Message{audienceMessage([]sealing.Person{lena.program.person()})}
		return b, nil
	}))(t)

	mara.staff("Courts", "mara")
	if _, err := room.Look(newsroom.As(t.Context(), "lena"), s.ID); err == nil {
		t.Error("lena has left the team, and still sees its conversation")
	}
}
