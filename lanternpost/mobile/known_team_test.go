//go:build slowbugs

package mobile_test

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/mobile"
	"example.org/wick/lanternpost/newsroom"
)

func TestAPhoneThatReturnsWithNoHistoryKeepsItsTeam(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if known.Bug(t, "3341", lanternpost.ErrChooseTeam.Error()) {
			return
		}
		r := rig.Start(t, 1, 0, newsroom.Config{})
		r.SealMessages(false).Publish(map[uint16][]string{0: {"ann", "ben"}, 1: {"ben"}})
		codename := mobile.NewCodename()
		s := r.Open(lanternpost.Config{Secret: lanternpost.Codename(codename).Secret(r.Address.String()), Fresh: true})
		must.Succeed(t, s.WaitReady(t.Context()))
		s.Say("to all")
		must.Succeed(t, s.WaitSent(t.Context()))
		must.Succeed(t, s.BeginWithholding(t.Context()))
		must.Get(newPhone(t, r, t.TempDir()).resume(t, codename).Send("", "more"))(t)
	})
}
