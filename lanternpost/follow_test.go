package lanternpost_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// All three cells are sound, and sources reach them all. The return has two to pass before its own.
func TestAReturnFindsItsCellWhileTheCellsAreCutApart(t *testing.T) {
	virtual.Test(t, testAReturnFindsItsCellWhileTheCellsAreCutApart)
}

func testAReturnFindsItsCellWhileTheCellsAreCutApart(t *testing.T) {
	lanternpost.SetFirstPatience(t, 3*time.Second)
	ctx := testservice.Context(t)
	var cut atomic.Bool
	apart := func(ctx context.Context, network, address string) (net.Conn, error) {
		if cut.Load() && strings.Contains(address, ":1500") { // the clusters' ports
			return nil, errors.New("the links between the cells are down")
		}
		return netio.Dial(ctx, network, address)
	}
	r := rig.StartCells(t, 3, 1, newsroom.Config{Intake: intake.Config{DialContext: apart}})
	r.BeginIn(1) // a new cell takes nobody until it has met the others
	r.BeginIn(2)
	cut.Store(true)
	for node := range r.Rooms {
		r.Restart(node) // which closes its links
	}
	s := r.Open(lanternpost.Config{Wick: wick.Config{Cell: new(wick.Cell(0))}, Fresh: true})
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))

	back := r.Open(lanternpost.Config{Wick: wick.Config{Cell: new(wick.Cell(1))}, Return: true})
	must.Succeed(t, back.WaitReady(ctx))
	if history := must.Get(back.History(ctx))(t); len(history) != 1 {
		t.Errorf("it brings %v", history)
	}
}

// A newsroom that says nothing to a return has it move on, again and again. A proxy stands in for the watcher of the link.
func TestASilentNewsroomCannotMakeAConstantSourceDialAgain(t *testing.T) {
	virtual.Test(t, testASilentNewsroomCannotMakeAConstantSourceDialAgain)
}

func testASilentNewsroomCannotMakeAConstantSourceDialAgain(t *testing.T) {
	lanternpost.SetFirstPatience(t, 200*time.Millisecond)
	ctx := testservice.Context(t)
	var hellos atomic.Int32
	service := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 || tx.Get("greeted") != nil {
			return nil
		}
		tx.Put("greeted", []byte{1})
		tx.OnSaved(func() { hellos.Add(1) })
		return nil
	}})
	watcher := proxytest.Start(t)
	cfg := service.Source()
	cfg.Pacing = wick.Constant
	cfg.Proxy = watcher.URL
	c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: cfg, Return: true}))(t)
	defer c.Close()
	testnet.Eventually(t, "two moves", func() bool { return hellos.Load() >= 3 })
	dialled := watcher.Asked()
	if len(slices.Compact(slices.Sorted(slices.Values(dialled)))) < len(dialled) {
		t.Errorf("it dialled %v", dialled)
	}
}

// Each cell takes longer than a return first waits.
func TestAReturnOutwaitsCellsThatAreAllSlow(t *testing.T) {
	virtual.Test(t, testAReturnOutwaitsCellsThatAreAllSlow)
}

func testAReturnOutwaitsCellsThatAreAllSlow(t *testing.T) {
	lanternpost.SetFirstPatience(t, time.Second)
	ctx := testservice.Context(t)
	service := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 || tx.Get("greeted") != nil {
			return nil
		}
		tx.Put("greeted", []byte{1})
		session := tx.Session()
		time.AfterFunc(2*time.Second, func() {
			session.Update(ctx, func(tx *wick.Tx) error {
				_, err := tx.Write(streams[0].ID, format.Encode(format.Welcome{Conversation: [16]byte{1}}))
				return err
			})
		})
		return nil
	}})
	c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source(), Return: true}))(t)
	defer c.Close()
	must.Succeed(t, c.WaitReady(ctx))
}

// The folder is copied once its return has been denied. The codename then begins, and the copy is put back.
func TestAnOldFolderRepeatsNoDenial(t *testing.T) {
	virtual.Test(t, testAnOldFolderRepeatsNoDenial)
}

func testAnOldFolderRepeatsNoDenial(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	old := r.Open(lanternpost.Config{Return: true})
	if err := old.WaitReady(ctx); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Fatal(err)
	}
	old.Close()
	begun := r.Open(lanternpost.Config{})
	must.Succeed(t, begun.WaitReady(ctx))

	old.Resume()
	must.Succeed(t, old.BeginAgain(ctx))
	if err := old.WaitReady(ctx); !errors.Is(err, wick.ErrFailed) || old.Status(ctx).Unknown != nil {
		t.Errorf("it gives %v", err)
	}
	must.Succeed(t, old.Reconnect(ctx))
	must.Succeed(t, old.WaitReady(ctx))
	if old.Conversation.ID() != begun.ID {
		t.Error("it has another conversation")
	}
}

// The program does not ask to return, and comes to another cell, as when its own is closed or full.
func TestAUsedSecretGetsItsConversationFromAnotherCell(t *testing.T) {
	virtual.Test(t, testAUsedSecretGetsItsConversationFromAnotherCell)
}

func testAUsedSecretGetsItsConversationFromAnotherCell(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	first := r.BeginIn(0)
	first.Say("tip")
	must.Succeed(t, first.WaitSent(ctx))

	second := r.Open(lanternpost.Config{Secret: first.Config.Secret, Wick: wick.Config{Cell: new(wick.Cell(1))}})
	second.Say("more")
	must.Succeed(t, second.WaitReady(ctx))
	must.Succeed(t, second.WaitSent(ctx))
	if history := must.Get(second.History(ctx))(t); second.ID != first.ID || len(history) != 2 {
		t.Errorf("it has conversation %v for %v, with %v", second.ID, first.ID, history)
	}

	r.Stop(0)
	r.BeginIn(1) // a cell that is down holds up no newcomer
}
