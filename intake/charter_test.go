package intake_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// unlistedRoot returns a copy of the service's root with no list of cells, as an earlier release wrote it.
func unlistedRoot(t *testing.T, s *testservice.Service) string {
	secret, _, _ := bytes.Cut(must.Get(os.ReadFile(s.Configs[0].Key))(t), []byte("\n"))
	path := filepath.Join(t.TempDir(), "root.key")
	must.Succeed(t, os.WriteFile(path, secret, 0o600))
	return path
}

func refusesToStart(t *testing.T, cfg intake.Config, why string) {
	t.Helper()
	n, err := intake.Listen(testservice.Context(t), cfg)
	if err == nil {
		n.Close()
	}
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, want %q", err, why)
	}
}

func TestAServiceWithNoListServesButCannotSayWhichCellsThereAre(t *testing.T) {
	virtual.Test(t, testAServiceWithNoListServesButCannotSayWhichCellsThereAre)
}

func testAServiceWithNoListServesButCannotSayWhichCellsThereAre(t *testing.T) {
	s := testservice.New(t, testnet.Options{Authorities: 1, Cells: 2}, intake.Config{Answer: tell})
	root := unlistedRoot(t, s)
	s.Configs[0].Key = root
	s.Configs[1].Key = root
	s.Start()
	session := must.Get(s.Dial(sourceFor(s, 1)))(t)
	converse(t, s.Nodes[0], session, "before")
	if list := s.Nodes[0].CellList(); list.Complete || len(list.Cells) != 2 || session.Charter().Serving != nil {
		t.Errorf("the node has %+v, and the source %+v", list, session.Charter())
	}

	must.Succeed(t, intake.ListCells(root, intake.CellOrder{Add: []wick.Cell{0, 1}, Retire: []wick.Cell{7}}))
	s.Stop(0)
	s.Start()
	testnet.Eventually(t, "the other cell and the source to have the list", func() bool {
		list := s.Nodes[1].CellList()
		return list.Complete && list.Serial == session.Charter().Serial
	})
	if c := session.Charter(); !slices.Equal(c.Serving, []wick.Cell{0, 1}) || !slices.Equal(c.Retired, []wick.Cell{7}) {
		t.Errorf("the source has %+v", c)
	}
	if session.Card().Serial != 0 || s.Nodes[0].Card().Serial != 0 {
		t.Error("the list is taken for a card")
	}
	converse(t, s.Nodes[0], session, "after")
}

// The restored node's own file is from before the other cell too, so only the view can tell it.
func TestACellIsKnownFromThePublishedCharterAlone(t *testing.T) {
	virtual.Test(t, testACellIsKnownFromThePublishedCharterAlone)
}

func testACellIsKnownFromThePublishedCharterAlone(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{})
	earlier := filepath.Join(t.TempDir(), "root.key")
	must.Succeed(t, os.WriteFile(earlier, must.Get(os.ReadFile(s.Configs[0].Key))(t), 0o600))
	takeOffRoster(t, s)
	s.Stop(0)
	must.Succeed(t, os.RemoveAll(filepath.Join(s.Configs[0].Dir, "cells.json")))
	s.Configs[0].Key = earlier
	s.StartNodes([]int{0})
	if list := s.Nodes[0].CellList(); !list.Complete || len(list.Cells) != 2 {
		t.Errorf("it has %+v", list)
	}
}

// A slip leaves a cell out of the first list. Its sources wait, and nobody is told that it does not exist.
func TestACellThatTheCharterLacksIsRefusedAndWaitedFor(t *testing.T) {
	virtual.Test(t, testACellThatTheCharterLacksIsRefusedAndWaitedFor)
}

func testACellThatTheCharterLacksIsRefusedAndWaitedFor(t *testing.T) {
	s := testservice.New(t, testnet.Options{Authorities: 1, Cells: 2}, intake.Config{})
	s.Configs[1].Key = unlistedRoot(t, s)
	root := unlistedRoot(t, s)
	s.Configs[0].Key = root
	s.Start()
	must.Succeed(t, intake.ListCells(root, intake.CellOrder{Add: []wick.Cell{0}}))
	s.Stop(0)
	s.StartNodes([]int{0})
	left := s.Net.Tiers[directory.IntakeTier][1]
	s.Net.Await(t, func(v *directory.View) bool { return v.Refusal(left.ID) == directory.ErrUnlisted })
	const advice = "wick key cells ROOT FILE --add 1"
	testnet.Eventually(t, "the node to say why", func() bool { return strings.Contains(strings.Join(s.Nodes[1].Troubles(), " "), advice) })
	if !knows(s.Nodes[0], 1) {
		t.Errorf("the cells are %v", s.Nodes[0].Cells())
	}

	s.Stop(1)
	s.Configs[1].Key = root
	refusesToStart(t, s.Configs[1], advice)
	if _, err := intake.CheckKey(s.Configs[1]); err == nil {
		t.Error("its key passes the check")
	}
	must.Succeed(t, intake.ListCells(root, intake.CellOrder{Add: []wick.Cell{1}}))
	s.Start()
	must.Get(s.Dial(sourceFor(s, 1)))(t)
}

func TestRetiringACellInTheCharterLosesNothingAndFreesNoNumber(t *testing.T) {
	virtual.Test(t, testRetiringACellInTheCharterLosesNothingAndFreesNoNumber)
}

func testRetiringACellInTheCharterLosesNothingAndFreesNoNumber(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1, Cells: 2}, intake.Config{Answer: tell})
	session := must.Get(s.Dial(sourceFor(s, 1)))(t)
	must.Succeed(t, intake.ListCells(s.Configs[0].Key, intake.CellOrder{Retire: []wick.Cell{1}}))
	s.Stop(0)
	s.Start()
	testnet.Eventually(t, "the cell to be closed", func() bool {
		return slices.Contains(s.Nodes[0].Cells(), intake.CellInfo{Cell: 1, Working: 1, Admission: intake.CellClosed})
	})
	converse(t, s.Nodes[0], session, "still here")

	s.Stop(1)
	testnet.Eventually(t, "nobody to wait for it", func() bool { return !knows(s.Nodes[0], 1) })
	s.Start()
	testnet.Eventually(t, "it to be reached again", func() bool { return knows(s.Nodes[0], 1) })

	s.Stop(1)
	must.Succeed(t, os.RemoveAll(s.Configs[1].Dir))
	must.Succeed(t, intake.Create(s.Configs[1]))
	refusesToStart(t, s.Configs[1], "never used again")
}
