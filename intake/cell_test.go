package intake_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

func sourceFor(s *testservice.Service, cell wick.Cell) wick.Config {
	return sourceWith(s.Source(), cell)
}

// countByCell counts sessions by their cells.
func countByCell(sessions []*wick.Session) map[wick.Cell]int {
	counts := map[wick.Cell]int{}
	for _, session := range sessions {
		counts[session.ID().Cell()]++
	}
	return counts
}

// converse has a node write to a session, and its source read that.
func converse(t *testing.T, from *intake.Node, session *wick.Session, text string) {
	t.Helper()
	ctx := testservice.Context(t)
	must.Get(from.Call(ctx, session.ID(), []byte(text)))(t)
	var stream *wick.Stream
	if streams := session.Status().Streams; len(streams) > 0 {
		stream = must.Get(session.Stream(streams[0].ID))(t)
	} else {
		stream = must.Get(session.AcceptStream(ctx))(t)
	}
	expect(t, stream, text)
}

func TestSourcesSpreadOverCellsAndAnyNodeReachesThem(t *testing.T) {
	virtual.Test(t, testSourcesSpreadOverCellsAndAnyNodeReachesThem)
}

func testSourcesSpreadOverCellsAndAnyNodeReachesThem(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 3}, intake.Config{Answer: tell})
	configs := sources(s, 40) // a cell gets none once in three million runs
	sessions := dialAll(t, s, configs...)
	if counts := countByCell(sessions); len(counts) != 3 || len(sessions) != 40 {
		t.Fatalf("the sessions are in cells %v", counts)
	}
	for i, session := range sessions[:9] {
		node := s.Nodes[i%3]
		id := session.ID()
		converse(t, node, session, "hello")
		if status := must.Get(node.Status(ctx, id))(t); status.State != wick.Open {
			t.Errorf("the session is %v", status.State)
		}
		if node.Owns(id) != (node.Cell() == id.Cell()) {
			t.Errorf("cell %d is wrong about owning %v", node.Cell(), id)
		}
	}

	before := sessions[20].ID()
	sessions[20].Close()
	resumed := must.Get(s.Dial(sourceWith(configs[20], before.Cell()+1)))(t)
	if resumed.ID() != before {
		t.Fatalf("%v came back as %v", before, resumed.ID())
	}
	converse(t, s.Nodes[0], resumed, "again")

	for _, id := range []wick.SessionID{{13: 0xce, 14: 0x11, 15: 1}, {13: 0xce, 14: 0x11, 15: 200}} {
		if _, err := s.Nodes[0].Status(ctx, id); !errors.Is(err, intake.ErrNoSession) {
			t.Errorf("%v: %v", id, err)
		}
	}
}

func sourceWith(cfg wick.Config, cell wick.Cell) wick.Config {
	cfg.Cell = &cell
	return cfg
}

func TestRecordsAreReadFromAnotherCell(t *testing.T) {
	virtual.Test(t, testRecordsAreReadFromAnotherCell)
}

func testRecordsAreReadFromAnotherCell(t *testing.T) {
	ctx := testservice.Context(t)
	value := func(i byte) []byte { return bytes.Repeat([]byte{i}, 250<<10) } // so that pages are cut
	put := func(tx *wick.Tx, request []byte) ([]byte, error) {
		tx.Put(fmt.Sprintf("part/\xff%02d", request[0]), value(request[0]))
		return nil, nil
	}
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{Answer: put})
	id := must.Get(s.Dial(sourceFor(s, 1)))(t).ID()
	for i := range byte(10) {
		must.Get(s.Nodes[0].Call(ctx, id, []byte{i}))(t)
	}
	var next byte
	for record, err := range s.Nodes[0].Records(ctx, id, "") {
		if err != nil || record.Session != id || !bytes.Equal(record.Value, value(next)) {
			t.Fatalf("record %d is %q: %v", next, record.Key, err)
		}
		next++
	}
	if next != 10 {
		t.Errorf("read %d records", next)
	}
	if got := must.Get(s.Nodes[0].Record(ctx, id, "part/\xff03"))(t); !bytes.Equal(got, value(3)) {
		t.Error("read the wrong record")
	}
	if got := must.Get(s.Nodes[0].Record(ctx, id, "part/\xff0"))(t); got != nil {
		t.Error("read a record that does not exist")
	}
}

var whoIs = intake.Method[string, wick.Cell]("test.who")

func serveWhoIs(n *intake.Node) {
	whoIs.Serve(n, func(_ context.Context, refusal string) (wick.Cell, error) {
		if refusal != "" {
			return 0, errors.New(refusal)
		}
		return n.Cell(), nil
	})
}

func TestACellThatIsDownStallsOnlyItsOwnSessions(t *testing.T) {
	virtual.Test(t, testACellThatIsDownStallsOnlyItsOwnSessions)
}

func testACellThatIsDownStallsOnlyItsOwnSessions(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{Answer: tell})
	serveWhoIs(s.Nodes[0])
	serveWhoIs(s.Nodes[1])
	for cell := range wick.Cell(2) {
		if got := must.Get(whoIs.Ask(ctx, s.Nodes[0], cell, ""))(t); got != cell {
			t.Errorf("cell %d answered for %d", got, cell)
		}
		if _, err := whoIs.Ask(ctx, s.Nodes[0], cell, "no"); err == nil || err.Error() != "no" {
			t.Errorf("cell %d's refusal came as %v", cell, err)
		}
	}
	if _, err := whoIs.Ask(ctx, s.Nodes[0], 2, ""); !errors.Is(err, intake.ErrNoCell) {
		t.Errorf("asking a cell that does not exist: %v", err)
	}
	inside := dialAll(t, s, sourceFor(s, 0), sourceFor(s, 1))

	s.Stop(1)
	if counts := countByCell(dialAll(t, s, sources(s, 8)...)); counts[0] != 8 {
		t.Errorf("newcomers are in cells %v", counts)
	}
	converse(t, s.Nodes[0], inside[0], "still here")
	if _, err := whoIs.Ask(ctx, s.Nodes[0], 1, ""); !errors.Is(err, intake.ErrCellSilent) {
		t.Errorf("asking a cell that is down: %v", err)
	}
	want := []intake.CellInfo{{Cell: 0, Working: 1}, {Cell: 1}}
	testnet.Eventually(t, "the cell to be listed as down", func() bool { return slices.Equal(s.Nodes[0].Cells(), want) })

	called := make(chan error, 1)
	go func() {
		_, err := s.Nodes[0].Call(ctx, inside[1].ID(), []byte("back"))
		called <- err
	}()
	s.Start()
	must.Succeed(t, <-called)
	expect(t, must.Get(inside[1].AcceptStream(ctx))(t), "back")
}

// A cell may have been added since the node last heard the authorities.
func TestAStaleRosterDeniesNoCell(t *testing.T) {
	virtual.Test(t, testAStaleRosterDeniesNoCell)
}

func testAStaleRosterDeniesNoCell(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	must.Succeed(t, s.Net.Authorities[0].Stop())
	testnet.Eventually(t, "the node to doubt its roster", func() bool {
		_, err := whoIs.Ask(t.Context(), s.Nodes[0], 1, "")
		return errors.Is(err, intake.ErrCellSilent)
	})
}

// Its conversations still exist, so nobody may take the other cells' word that they do not.
func TestACellThatLeavesTheRosterUnretiredIsOnlySilent(t *testing.T) {
	virtual.Test(t, testACellThatLeavesTheRosterUnretiredIsOnlySilent)
}

func testACellThatLeavesTheRosterUnretiredIsOnlySilent(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{})
	without := must.Get(os.ReadFile(s.Net.RosterFile()))(t)
	s.AddCell()
	s.Start()
	works := func() bool {
		return slices.ContainsFunc(s.Nodes[0].Cells(), func(c intake.CellInfo) bool { return c.Cell == 1 && c.Working > 0 })
	}
	testnet.Eventually(t, "the new cell to be known", works)
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), without, 0o644))
	testnet.Eventually(t, "it to leave the view", func() bool { return !works() })
	if cells := s.Nodes[0].Cells(); len(cells) != 2 {
		t.Errorf("the cells are %v", cells)
	}
}

// takeOffRoster adds a cell, lets a source into it, stops it, and puts the roster back as it was. It returns what that took out.
func takeOffRoster(t *testing.T, s *testservice.Service) (stanza []byte) {
	without := must.Get(os.ReadFile(s.Net.RosterFile()))(t)
	s.AddCell()
	stanza = bytes.TrimPrefix(must.Get(os.ReadFile(s.Net.RosterFile()))(t), without)
	s.Start()
	must.Get(s.Dial(sourceFor(s, 1)))(t)
	s.Stop(1)
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), without, 0o644))
	awaitRoster(t, s, 0)
	return stanza
}

// awaitRoster goes by a gateway's own view, since sources are not told at once of nodes that do not work.
func awaitRoster(t *testing.T, s *testservice.Service, numbers ...uint8) {
	s.Net.Tiers[directory.GatewayTier][0].Await(t, func(v *directory.View) bool {
		return slices.EqualFunc(v.Cells(s.Address), numbers, func(c directory.Cell, number uint8) bool { return c.Number == number })
	})
}

func knows(n *intake.Node, cell wick.Cell) bool {
	return slices.ContainsFunc(n.Cells(), func(c intake.CellInfo) bool { return c.Cell == cell })
}

// The node has its cluster's data and no memory of its own, as one that has just been installed.
func TestACellThatLeftTheRosterIsKnownToANodeThatStartsLater(t *testing.T) {
	virtual.Test(t, testACellThatLeftTheRosterIsKnownToANodeThatStartsLater)
}

func testACellThatLeftTheRosterIsKnownToANodeThatStartsLater(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{})
	takeOffRoster(t, s)
	s.Stop(0)
	must.Succeed(t, os.RemoveAll(filepath.Join(s.Configs[0].Dir, "cells.json")))
	s.StartNodes([]int{0})
	if !knows(s.Nodes[0], 1) {
		t.Errorf("the cells are %v", s.Nodes[0].Cells())
	}
}

// The backup is older than the other cell, which then has a session, and leaves the roster.
func TestARestoredCellKnowsOfALaterOneThatIsOffTheRoster(t *testing.T) {
	virtual.Test(t, testARestoredCellKnowsOfALaterOneThatIsOffTheRoster)
}

func testARestoredCellKnowsOfALaterOneThatIsOffTheRoster(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{})
	spool := must.Get(spoolconfig.Of(s.Configs[0]))(t)
	admin := must.Get(replica.NewAdmin(spool))(t)
	defer admin.Close()
	var backup bytes.Buffer
	must.Succeed(t, admin.Backup(t.Context(), &backup))
	takeOffRoster(t, s)
	s.Stop(0)
	must.Succeed(t, os.RemoveAll(spool.Dir))
	must.Succeed(t, replica.Restore(t.Context(), spool, &backup))
	s.StartNodes([]int{0})
	if !knows(s.Nodes[0], 1) {
		t.Errorf("the cells are %v", s.Nodes[0].Cells())
	}
}

func TestANewCellHearsOfOneThatIsOffTheRoster(t *testing.T) {
	virtual.Test(t, testANewCellHearsOfOneThatIsOffTheRoster)
}

func testANewCellHearsOfOneThatIsOffTheRoster(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{})
	stanza := takeOffRoster(t, s)
	s.AddCell()
	roster := must.Get(os.ReadFile(s.Net.RosterFile()))(t)
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), bytes.Replace(roster, stanza, nil, 1), 0o644))
	awaitRoster(t, s, 0, 2)
	s.StartNodes([]int{2})
	testnet.Eventually(t, "the third cell to know of the second", func() bool { return knows(s.Nodes[2], 1) })
}

func TestSourcesFillEveryCellBeforeAnyIsRefused(t *testing.T) {
	virtual.Test(t, testSourcesFillEveryCellBeforeAnyIsRefused)
}

func testSourcesFillEveryCellBeforeAnyIsRefused(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Cells: 3}, intake.Config{Admit: 2})
	var inside []*wick.Session
	for _, cfg := range sources(s, 8) {
		inside = append(inside, dialAll(t, s, cfg)...)
	}
	if counts := countByCell(inside); len(inside) != 6 {
		t.Errorf("the sessions are in cells %v", counts)
	}
	testnet.Eventually(t, "every cell to be listed as full", func() bool {
		return !slices.ContainsFunc(s.Nodes[0].Cells(), func(c intake.CellInfo) bool { return c.Admission != intake.CellFull })
	})
	must.Succeed(t, inside[0].End(testservice.Context(t)))
	testnet.Eventually(t, "the freed seat", func() bool { return len(dialAll(t, s, s.Source())) == 1 })
}

func TestAClosedCellTakesAReturn(t *testing.T) {
	virtual.Test(t, testAClosedCellTakesAReturn)
}

func testAClosedCellTakesAReturn(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	admit := intake.Method[directory.Admission, peer.None](cells.MethodAdmit)
	must.Get(admit.Ask(testservice.Context(t), s.Nodes[0], 0, directory.Closed))(t)
	if _, err := s.Dial(s.Source()); !errors.Is(err, wick.ErrRefused) {
		t.Errorf("a newcomer gets %v", err)
	}
	cfg := s.Source()
	cfg.Returning = true
	must.Get(s.Dial(cfg))(t)
}

func TestASlowReadOfTheLedgerUndoesNoOrder(t *testing.T) {
	virtual.Test(t, testASlowReadOfTheLedgerUndoesNoOrder)
}

func testASlowReadOfTheLedgerUndoesNoOrder(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	for _, order := range []directory.Admission{directory.Closed, directory.Open} {
		if got := must.Get(s.Nodes[0].OrderBehindARead(order))(t); got != order {
			t.Errorf("after the order %v, the door goes by %v", order, got)
		}
	}
}

func TestNoSeatIsGivenInACellThatHasJustBeenRetired(t *testing.T) {
	virtual.Test(t, testNoSeatIsGivenInACellThatHasJustBeenRetired)
}

func testNoSeatIsGivenInACellThatHasJustBeenRetired(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	var refusals func() int64
	testnet.Eventually(t, "the retirement", func() bool {
		refusals = s.Nodes[0].RetireBehindAHello()
		return refusals != nil
	})
	testnet.Eventually(t, "a refusal", func() bool { return refusals() > 0 })
}

// The retired cell is still on the roster. The other's node has its cluster's data and no memory of its own, as on a clean machine.
func TestARetiredCellStaysSoAfterARevocation(t *testing.T) {
	virtual.Test(t, testARetiredCellStaysSoAfterARevocation)
}

func testARetiredCellStaysSoAfterARevocation(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Authorities: 1, Cells: 2}, intake.Config{})
	admit := intake.Method[directory.Admission, peer.None](cells.MethodAdmit)
	testnet.Eventually(t, "the cells to know each other", func() bool { return knows(s.Nodes[1], 0) && knows(s.Nodes[0], 1) })
	must.Get(admit.Ask(ctx, s.Nodes[1], 1, directory.Closed))(t)
	must.Get(admit.Ask(ctx, s.Nodes[1], 1, directory.Retired))(t)
	must.Succeed(t, intake.ListCells(s.Configs[0].Key, intake.CellOrder{Retire: []wick.Cell{1}}))
	s.Stop(1)
	s.Stop(0)
	must.Succeed(t, intake.Certify(s.Configs[0].Key, filepath.Join(t.TempDir(), "service.key"), intake.Order{Add: []intake.Identity{{1}}, Revoke: true}))
	s.StartNodes([]int{0})
	s.Net.Tiers[directory.GatewayTier][0].Await(t, func(v *directory.View) bool { return v.Charter(s.Address).Revocations == 1 })
	s.Stop(0)
	must.Succeed(t, os.Remove(filepath.Join(s.Configs[0].Dir, "cells.json")))
	s.StartNodes([]int{0})
	if knows(s.Nodes[0], 1) {
		t.Errorf("the cells are %v", s.Nodes[0].Cells())
	}
}
