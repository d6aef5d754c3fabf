//go:build slowbugs

package newsroom_test

import (
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestGoingBackKeepsALaterRestrictionAtItsSource(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if known.Bug(t, "3331", "the editor who was shut out opens") {
			return
		}
		ctx := t.Context()
		r := rig.Start(t, 1, 0, newsroom.Config{})
		office := r.SealMessages(false)
		office.Publish(map[uint16][]string{0: {"ana", "bo"}})
		s := r.Begin()
		s.Say("tip")
		must.Succeed(t, s.WaitSent(ctx))
		goBack := r.BackUpToGoBack(0)
		office.Editor("ana").Restrict(s.ID, "ana")
		time.Sleep(time.Minute)
		s.Close()
		goBack()
		s = r.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
		must.Succeed(t, s.WaitReady(ctx))
		s.Say("my name")
		must.Succeed(t, s.WaitSent(ctx))
		bo := office.Editor("bo")
		bo.Account = "ana" // as if a desk gave him the entries
		if got := strings.Join(bo.Read(s.ID), ", "); strings.Contains(got, "my name") {
			t.Errorf("the editor who was shut out opens %s", got)
		}
	})
}
