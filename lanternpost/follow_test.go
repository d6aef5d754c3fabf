package lanternpost_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// All three cells are sound, and sources reach them all. The return has two to pass before its own.
func TestAReturnFindsItsCellWhileTheCellsAreCutApart(t *testing.T) {
	lanternpost.SetFirstPatience(t, 3*time.Second)
	ctx := testservice.Context(t)
	apart := func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.Contains(address, ":1500") { // the clusters' ports
			return nil, errors.New("the links between the cells are down")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	r := rig.StartCells(t, 3, 1, newsroom.Config{Intake: intake.Config{DialContext: apart}})
	s := r.Open(lanternpost.Config{Wick: wick.Config{Cell: new(wick.Cell(0))}})
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))

	back := r.Open(lanternpost.Config{Wick: wick.Config{Cell: new(wick.Cell(1))}, Return: true})
	must.Succeed(t, back.WaitReady(ctx))
	if history := must.Get(back.History(ctx))(t); len(history) != 1 {
		t.Errorf("it brings %v", history)
	}
}
