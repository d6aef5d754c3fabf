package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
)

func fileOf(t *testing.T, cfg intake.Config) intakeFile {
	file := intakeFile{filepath.Join(t.TempDir(), "intake.toml")}
	must.Succeed(t, os.WriteFile(file.Config, must.Get(toml.Marshal(cfg))(t), 0o600))
	return file
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v, want %q", err, want)
	}
}

// statusSays waits until status prints all the phrases, and succeeds or fails as it should.
func statusSays(t *testing.T, file intakeFile, well bool, phrases ...string) {
	t.Helper()
	testnet.Eventually(t, "status to say "+strings.Join(phrases, "; "), func() bool {
		var out bytes.Buffer
		err := (&clusterStatus{file}).print(t.Context(), &out)
		lacks := func(phrase string) bool { return !strings.Contains(out.String(), phrase) }
		return (err == nil) == well && !slices.ContainsFunc(phrases, lacks)
	})
}

// keepNote keeps a request as the session's one record, or deletes that if the request is empty.
func keepNote(tx *wick.Tx, request []byte) ([]byte, error) {
	if len(request) == 0 {
		tx.Delete("note/")
	} else {
		tx.Put("note/", request)
	}
	return nil, nil
}

func dialCell(s *testservice.Service, cell wick.Cell) (*wick.Session, error) {
	cfg := s.Source()
	cfg.Cell = &cell
	return s.Dial(cfg)
}

func TestACellIsAddedClosedAndRetired(t *testing.T) {
	virtual.Test(t, testACellIsAddedClosedAndRetired)
}

func testACellIsAddedClosedAndRetired(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Authorities: 3}, intake.Config{Answer: keepNote})
	file := fileOf(t, s.Configs[0])
	closeCell := &clusterClose{cellOrder{file, 0}}
	retire := &clusterRetire{cellOrder{file, 0}}
	old := must.Get(s.Dial(s.Source()))(t)
	wantError(t, retire.Run(ctx), "only cell")
	wantError(t, (&clusterClose{cellOrder{file, 1}}).Run(ctx), "no cell 1")

	must.Succeed(t, closeCell.Run(ctx))
	if _, err := s.Dial(s.Source()); !errors.Is(err, wick.ErrRefused) {
		t.Fatalf("with every cell closed: %v", err)
	}
	statusSays(t, file, true, "New sessions are refused")
	must.Succeed(t, (&clusterOpen{cellOrder{file, 0}}).Run(ctx))

	s.AddCell()
	s.Start()
	statusSays(t, file, true, "Cell 0: open, 1 sessions", "Cell 1: open, 0 sessions")
	wantError(t, retire.Run(ctx), "close it first")

	file = fileOf(t, s.Configs[1])
	closeCell = &clusterClose{cellOrder{file, 0}}
	retire = &clusterRetire{cellOrder{file, 0}}
	must.Succeed(t, closeCell.Run(ctx))
	for range 4 { // without waiting for the view to say so
		id := must.Get(s.Dial(s.Source()))(t).ID()
		if id.Cell() != 1 {
			t.Fatalf("a newcomer opened in cell %d", id.Cell())
		}
		must.Get(s.Nodes[0].Status(ctx, id))(t)
	}
	returning := must.Get(dialCell(s, 0))(t)
	wantError(t, retire.Run(ctx), "still has 2 sessions")

	must.Get(s.Nodes[1].Call(ctx, old.ID(), []byte("keep")))(t)
	must.Succeed(t, s.Nodes[0].Swap(ctx, intake.Entry{Key: "account", Value: []byte("x")}))
	must.Succeed(t, errors.Join(old.End(ctx), returning.End(ctx)))
	statusSays(t, file, true, "Cell 0: closed, 0 sessions")
	wantError(t, retire.Run(ctx), "still has records")
	must.Get(s.Nodes[1].Call(ctx, old.ID(), nil))(t)
	testnet.Eventually(t, "the sessions to be let go", func() bool {
		err := retire.Run(ctx)
		if err == nil {
			t.Fatal("it was retired with a shared entry")
		}
		return strings.Contains(err.Error(), "still has shared entries")
	})
	account := must.Get(s.Nodes[0].Get(ctx, "account"))(t)
	err := s.Nodes[0].Swap(ctx, intake.Entry{Key: account.Key, Version: account.Version})
	if !errors.Is(err, intake.ErrUnknown) { // a slow deletion is sent twice; retiring shows that it was made
		must.Succeed(t, err)
	}

	must.Succeed(t, retire.Run(ctx))
	if _, err := dialCell(s, 0); !errors.Is(err, wick.ErrRefused) {
		t.Fatalf("dialling a retired cell: %v", err)
	}
	s.Stop(0)
	statusSays(t, file, true, "Cell 0: retired")
	if cells := s.Nodes[1].Cells(); len(cells) != 1 {
		t.Errorf("the cells are %v", cells)
	}
}

func TestACellIsNotRetiredWithBytesThatTheServiceHasYetToRead(t *testing.T) {
	virtual.Test(t, testACellIsNotRetiredWithBytesThatTheServiceHasYetToRead)
}

func testACellIsNotRetiredWithBytesThatTheServiceHasYetToRead(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{ResumeStreams: true})
	file := fileOf(t, s.Configs[0])
	source := must.Get(dialCell(s, 1))(t)
	stream := must.Get(source.OpenStream(ctx, wick.Interactive))(t)
	must.Get(stream.Write([]byte("an order")))(t)
	must.Succeed(t, errors.Join(stream.CloseWrite(), source.End(ctx)))
	must.Succeed(t, (&clusterClose{cellOrder{file, 1}}).Run(ctx))
	statusSays(t, file, true, "Cell 1: closed, 0 sessions")
	retire := &clusterRetire{cellOrder{file, 1}}
	wantError(t, retire.Run(ctx), "yet to read")

	must.Get(io.ReadAll(must.Get(s.Nodes[1].Accept())(t)))(t)
	testnet.Eventually(t, "the retirement", func() bool { return retire.Run(ctx) == nil })
}

func TestACellThatIsLostForGoodIsRetiredByTheRoot(t *testing.T) {
	virtual.Test(t, testACellThatIsLostForGoodIsRetiredByTheRoot)
}

func testACellThatIsLostForGoodIsRetiredByTheRoot(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{})
	without := must.Get(os.ReadFile(s.Net.RosterFile()))(t)
	s.AddCell()
	s.Start()
	must.Get(dialCell(s, 1))(t)
	s.Stop(1)
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), without, 0o644))
	file := fileOf(t, s.Configs[0])
	statusSays(t, file, false, "Cell 1: none of its nodes")

	root := s.Configs[0].Key
	must.Succeed(t, (&keyCells{Root: root, Retire: []wick.Cell{1}}).Run())
	for range 2 {
		s.Stop(0)
		s.StartNodes([]int{0})
		if cells := s.Nodes[0].Cells(); len(cells) != 1 {
			t.Errorf("the cells are %v", cells)
		}
	}
	statusSays(t, file, true)
	wantError(t, (&keyCells{Root: root, Add: []wick.Cell{1}}).Run(), "never used again")
}

func TestABackupNeverDestroysTheOnlyCopyOfARetiredCell(t *testing.T) {
	for name, emptied := range map[string]bool{"lost": false, "emptied": true} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := testservice.Context(t)
			s := testservice.Start(t, testnet.Options{Authorities: 1, Cells: 2}, intake.Config{})
			file := fileOf(t, s.Configs[0])
			path := filepath.Join(t.TempDir(), "backup")
			backup := &clusterBackup{file, path}
			statusSays(t, file, true, "Cell 0: open", "Cell 1: open")
			must.Succeed(t, backup.Run(ctx))
			whole := must.Get(os.ReadFile(path))(t)
			if emptied {
				must.Succeed(t, (&clusterClose{cellOrder{file, 1}}).Run(ctx))
				must.Succeed(t, (&clusterRetire{cellOrder{file, 1}}).Run(ctx))
				statusSays(t, file, true, "Cell 1: retired")
			}
			s.Stop(1)
			must.Succeed(t, (&keyCells{Root: s.Configs[0].Key, Retire: []wick.Cell{1}}).Run())
			s.Stop(0)
			s.StartNodes([]int{0})
			statusSays(t, file, true, "Cell 1: retired")
			testnet.Eventually(t, "the node's folder to say so", func() bool {
				cell, _ := cells.Load(s.Configs[0].Dir).Find(1)
				return cell.Admission == directory.Retired
			})

			kept := path + ".kept-1"
			if !emptied {
				wantError(t, backup.Run(ctx), "only copy")
				must.Succeed(t, os.Rename(path, kept))
				wantError(t, backup.Run(ctx), "off the roster")
				if lost := must.Get(s.Nodes[0].ConfirmCells(ctx))(t); !slices.Equal(lost, []wick.Cell{1}) {
					t.Errorf("the node calls the cells %v lost", lost)
				}
			} else {
				must.Succeed(t, backup.Run(ctx))
			}
			if !bytes.Equal(must.Get(os.ReadFile(kept))(t), whole) {
				t.Error("the backup that had the cell is gone")
			}
		})
	}
}

// startEmpty starts nodes whose disks are gone, and returns a function that waits until they serve.
func startEmpty(t *testing.T, s *testservice.Service, nodes ...int) (wait func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	errs := make([]error, len(s.Nodes))
	for _, i := range nodes {
		must.Succeed(t, os.RemoveAll(s.Configs[i].Dir))
		wg.Go(func() { s.Nodes[i], errs[i] = intake.Listen(ctx, s.Configs[i]) })
	}
	t.Cleanup(func() {
		cancel()
		wg.Wait()
	})
	return func() {
		wg.Wait()
		must.Succeed(t, errors.Join(errs...))
	}
}

func TestOneCommandBacksUpAndRestoresEveryCell(t *testing.T) {
	virtual.Test(t, testOneCommandBacksUpAndRestoresEveryCell)
}

func testOneCommandBacksUpAndRestoresEveryCell(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 3, Intakes: 3}, intake.Config{Answer: keepNote})
	file := fileOf(t, s.Configs[0])
	path := filepath.Join(t.TempDir(), "backup")
	backup := &clusterBackup{file, path}
	restore := &clusterRestore{intakeFile: file, File: path}
	note := func(ids []wick.SessionID, text string) {
		for _, id := range ids {
			must.Get(s.Nodes[0].Call(ctx, id, []byte(text)))(t)
		}
	}
	var ids []wick.SessionID
	for cell := range wick.Cell(3) {
		session := must.Get(dialCell(s, cell))(t)
		ids = append(ids, session.ID())
		session.Close()
	}
	note(ids, "before")
	must.Succeed(t, backup.Run(ctx))
	whole := must.Get(os.ReadFile(path))(t)
	note(ids, "after")
	wantError(t, restore.Run(ctx), "no cell was restored")

	for i := 3; i < 9; i++ {
		s.Stop(i)
	}
	statusSays(t, file, false, "Cell 0: open", "Cell 1: not serving", "Cell 2: not serving")
	statusSays(t, fileOf(t, s.Configs[3]), false, "Cell 0: open", "Cell 1: not serving")
	wantError(t, backup.Run(ctx), "lacks some cells")
	must.Get(os.Stat(path + incompleteSuffix))(t)
	if !bytes.Equal(must.Get(os.ReadFile(path))(t), whole) {
		t.Fatal("a backup that lacks cells replaced a whole one")
	}
	wantError(t, restore.Run(ctx), "cell 1 is not restored: no node answers")

	waitForMost := startEmpty(t, s, 3, 4, 5, 6, 7)
	testnet.Eventually(t, "the cell whose nodes are all empty to be restored, and no other", func() bool {
		err := restore.Run(ctx)
		return !strings.Contains(err.Error(), "cell 1") && strings.Contains(err.Error(), s.Configs[8].Cluster+" does not answer, and may still have data")
	})
	waitForLast := startEmpty(t, s, 8)
	testnet.Eventually(t, "the last cell to be restored", func() bool { return restore.Run(ctx) == nil })
	waitForMost()
	waitForLast()
	s.Net.Await(t, func(v *directory.View) bool { return len(v.Intakes(s.Address)) == len(s.Nodes) })
	for cell, want := range []string{"after", "before", "before"} {
		if got := must.Get(s.Nodes[0].Record(ctx, ids[cell], "note/"))(t); string(got) != want {
			t.Errorf("cell %d has %q, want %q", cell, got, want)
		}
	}
}

func TestABackupIsRestoredOnlyIntoItsOwnCell(t *testing.T) {
	virtual.Test(t, testABackupIsRestoredOnlyIntoItsOwnCell)
}

func testABackupIsRestoredOnlyIntoItsOwnCell(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{Answer: keepNote})
	zero := fileOf(t, s.Configs[0])
	one := fileOf(t, s.Configs[1])
	all := filepath.Join(t.TempDir(), "all")
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	id := must.Get(dialCell(s, 1))(t).ID()
	must.Get(s.Nodes[0].Call(ctx, id, []byte("kept")))(t)
	must.Succeed(t, (&clusterBackup{zero, all}).Run(ctx))

	s.Stop(0)
	s.Stop(1)
	must.Succeed(t, (&clusterSalvage{zero, salvaged, "", false}).Run(ctx))
	must.Succeed(t, os.RemoveAll(s.Configs[1].Dir))
	wantError(t, (&clusterRestore{intakeFile: one, File: salvaged}).Run(ctx), "of another cell")

	wantError(t, (&clusterRestore{intakeFile: one, File: all}).Run(ctx), "cell 0 is not restored")
	s.Start()
	if got := must.Get(s.Nodes[0].Record(ctx, id, "note/"))(t); string(got) != "kept" {
		t.Errorf("the restored cell has %q", got)
	}
}
