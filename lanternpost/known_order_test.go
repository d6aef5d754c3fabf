//go:build slowbugs

package lanternpost_test

import (
	"bytes"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestADeviceShowsADocumentAndAMessageInTheNewsroomsOrder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if known.Bug(t, "2034", "the newsroom has") {
			return
		}
		ctx := t.Context()
		r := rig.Start(t, 1, 0, newsroom.Config{})
		s := r.Begin()
		s.Say("tip")
		must.Succeed(t, s.WaitSent(ctx))
		connect := s.ResumeOffline()
		must.Get(s.Upload(ctx, "", "ledger", bytes.NewReader(make([]byte, 1_500_000))))(t)
		s.Say("see the ledger")
		connect()
		must.Succeed(t, s.WaitSent(ctx))
		shown, _, err := s.Recent(ctx, 0)
		must.Succeed(t, err)
		if filed := judged(must.Get(r.Rooms[0].History(ctx, s.ID))(t)); !slices.Equal(judged(shown), filed) {
			t.Errorf("the device shows %q, and the newsroom has %q", judged(shown), filed)
		}
	})
}
