package intake_test

// The mistakes by which one cell could come to hold, or to speak for, another's sessions.

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
)

func wantNoStart(t *testing.T, cfg intake.Config, why string) {
	t.Helper()
	node, err := intake.Listen(testservice.Context(t), cfg)
	if err == nil {
		node.Close()
	}
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, want %q", err, why)
	}
}

func TestCellsCannotBeMixedUp(t *testing.T) {
	virtual.Test(t, testCellsCannotBeMixedUp)
}

func testCellsCannotBeMixedUp(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{Answer: tell})
	sessions := dialAll(t, s, sourceFor(s, 0), sourceFor(s, 1))
	s.Stop(1)

	virtual.Step(t, "another cell's disk", func(t *testing.T) {
		cfg := s.Configs[1]
		cfg.Dir = filepath.Join(t.TempDir(), "spool")
		must.Succeed(t, os.CopyFS(cfg.Dir, os.DirFS(s.Configs[0].Dir)))
		wantNoStart(t, cfg, "from this node's cell")
	})

	virtual.Step(t, "a file that names another cell than the roster", func(t *testing.T) {
		cfg := s.Configs[1]
		cfg.Dir = filepath.Join(t.TempDir(), "spool")
		cfg.Cell = 0
		must.Succeed(t, intake.Create(cfg))
		wantNoStart(t, cfg, "the roster has this node in cell 1")
	})

	virtual.Step(t, "another cell's node in peers, and an invitation from it", func(t *testing.T) {
		admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(s.Configs[0]))(t)))(t)
		defer admin.Close()
		must.Succeed(t, admin.Add(t.Context(), s.Configs[1].Cluster))
		cfg := s.Configs[1]
		cfg.Dir = filepath.Join(t.TempDir(), "spool")
		cfg.Peers = []string{s.Configs[0].Cluster}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stopped := make(chan error)
		go func() {
			_, err := intake.Listen(ctx, cfg)
			stopped <- err
		}()
		own := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(cfg))(t)))(t)
		defer own.Close()
		testnet.Eventually(t, "the node to get no answer from its peer", func() bool {
			for _, n := range own.Status(ctx) {
				if strings.Contains(n.Waiting, cfg.Peers[0]+" to answer") {
					return true
				}
			}
			return false
		})
		cancel()
		if <-stopped == nil {
			t.Error("it joined the other cell")
		}
	})

	s.Start()
	converse(t, s.Nodes[1], sessions[0], "unharmed")
	converse(t, s.Nodes[0], sessions[1], "unharmed")
}

// A second cell whose number was left out of both its files and the roster.
func TestASecondClusterDoesNotServeTheSameCell(t *testing.T) {
	virtual.Test(t, testASecondClusterDoesNotServeTheSameCell)
}

func testASecondClusterDoesNotServeTheSameCell(t *testing.T) {
	s := testservice.New(t, testnet.Options{Intakes: 3}, intake.Config{Answer: tell})
	for i := range s.Configs {
		s.Configs[i].Dir = filepath.Join(t.TempDir(), "spool")
		s.Configs[i].Peers = nil
		must.Succeed(t, intake.Create(s.Configs[i]))
	}
	s.Nodes[0] = must.Get(intake.Listen(t.Context(), s.Configs[0]))(t)
	session := must.Get(s.Dial(s.Source()))(t)
	wantNoStart(t, s.Configs[1], "already serves cell 0")
	converse(t, s.Nodes[0], session, "unharmed")
}
