package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func lineageOf(t *testing.T, n *testNode) Lineage {
	var backup bytes.Buffer
	must.Succeed(t, n.serveBackup(patient(t), &backup))
	return must.Get(ReadLineage(n.cfg, &backup))(t)
}

func TestABackupOfADiskThatWasPutBackContinuesNoLaterOne(t *testing.T) {
	t.Parallel()
	cfg := lone(t)
	n := start(t, cfg)[0]
	must.Succeed(t, n.save(t, Change{Key: "account", Value: []byte("x")}))
	monday := lineageOf(t, n)
	n.halt()
	old := withCopy(t, cfg)
	n = start(t, cfg)[0]
	saveTip(t, n)
	tuesday := lineageOf(t, n)
	n.halt()

	n = start(t, old)[0]
	churn(t, n, 100) // so that its revision is the higher
	wednesday := lineageOf(t, n)
	if wednesday.Continues(tuesday) || monday.Continues(tuesday) {
		t.Error("a backup that lacks the tip may replace the one that has it")
	}
	if !tuesday.Continues(monday) || !wednesday.Continues(monday) {
		t.Error("backups of one history pile up")
	}
}

func TestOnlyTheLatestBackupsStayOnRecord(t *testing.T) {
	t.Parallel()
	n := start(t, lone(t))[0]
	var ops []*pb.RequestOp
	for i := range keptCounterfoils {
		ops = append(ops, sealedOp(n.aead, fmt.Sprint(counterfoilSpace, i), ""))
	}
	must.Succeed(t, n.Persist(patient(t), func(ctx context.Context) error { return n.write(ctx, ops...) }))
	first := lineageOf(t, n)
	lineageOf(t, n)
	if last := lineageOf(t, n); !last.Continues(first) || len(last.counterfoils) != keptCounterfoils+1 {
		t.Errorf("the last has %d counterfoils, and continues the first: %t", len(last.counterfoils), last.Continues(first))
	}
}

func TestABackupGivesUpOnANodeThatFallsSilent(t *testing.T) {
	t.Parallel()
	for name, begins := range map[string]bool{"at once": false, "half way": true} {
		virtual.Run(t, name, func(t *testing.T) {
			cfg := create(t, 1)[0]
			s := must.Get(newReplica(cfg))(t)
			s.standing.Store(&report{Address: cfg.Address, Running: true})
			close(s.inspected)
			must.Succeed(t, s.listen())
			defer s.Close()
			backupStream.Serve(s.cfg.Methods, func(ctx context.Context, w io.Writer, _ io.Reader) error {
				if begins {
					b := newBackupWriter(cfg, w)
					b.begin(SpoolFormat.Newest, 1)
					b.add([]byte(dataSpace), make([]byte, MaxGroup))
				}
				<-ctx.Done()
				return ctx.Err()
			})
			admin := adminOf(t, cfg)
			if begins {
				admin.backupSilence = time.Second
			} else {
				admin.backupStart = time.Second
			}
			if err := admin.Backup(patient(t), io.Discard); !errors.Is(err, errSilent) {
				t.Errorf("it gives %v", err)
			}
		})
	}
}

// The second disk is lost, the third lacks the tip, and the first node has started without its own.
func TestADiskThatIsPutBackUnderAWaitingNodeIsSeen(t *testing.T) {
	virtual.Test(t, testADiskThatIsPutBackUnderAWaitingNodeIsSeen)
}

func testADiskThatIsPutBackUnderAWaitingNodeIsSeen(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	nodes[2].halt()
	saveTip(t, nodes[0])
	halt(nodes...)
	disk := configs[0].Dir
	configs[0].Dir = t.TempDir()
	configs[1].Dir = t.TempDir()
	var waits []func() *testNode
	for _, cfg := range configs {
		waits = append(waits, launch(t, cfg))
	}
	expectWait(t, configs[0], "put back any disk")
	must.Succeed(t, os.Rename(filepath.Join(disk, "member"), filepath.Join(configs[0].Dir, "member")))
	for _, wait := range waits {
		expectTip(t, wait())
	}
}

// The leader is gone. It had committed the tip with the second node's word, and told neither.
func TestStatusNamesTheSurvivorWithTheLongerLog(t *testing.T) {
	virtual.Test(t, testStatusNamesTheSurvivorWithTheLongerLog)
}

func testStatusNamesTheSurvivorWithTheLongerLog(t *testing.T) {
	configs := create(t, 3)
	var members []member
	for i, cfg := range configs {
		members = append(members, member{uint64(i + 1), cfg.Address, false})
	}
	for i, cfg := range configs[:2] {
		s := must.Get(newReplica(cfg))(t)
		s.standing.Store(&report{Address: cfg.Address, Cluster: 9, ID: members[i].ID, Members: members, Commit: 7, Last: position{2, uint64(7 + i)}})
		close(s.inspected)
		must.Succeed(t, s.listen())
		defer s.Close()
	}
	eventually(t, "the second alone to be named", func() bool {
		nodes := adminOf(t, configs[0]).Status(patient(t))
		return !slices.ContainsFunc(nodes, func(n NodeStatus) bool {
			return strings.Contains(n.Waiting, "latest copy") != (n.Address == configs[1].Address)
		})
	})
}

func TestARestoreGivesUpOnANodeThatFallsSilent(t *testing.T) {
	virtual.Test(t, testARestoreGivesUpOnANodeThatFallsSilent)
}

func testARestoreGivesUpOnANodeThatFallsSilent(t *testing.T) {
	cfg := create(t, 1)[0]
	s := must.Get(newReplica(cfg))(t)
	s.standing.Store(&report{Address: cfg.Address})
	close(s.inspected)
	must.Succeed(t, s.listen())
	defer s.Close()
	restoreStream.Serve(s.cfg.Methods, func(ctx context.Context, _ io.Writer, body io.Reader) error {
		io.Copy(io.Discard, body)
		<-ctx.Done()
		return ctx.Err()
	})
	var surveyed atomic.Bool
	reportMethod.Serve(s.cfg.Methods, func(ctx context.Context, _ caller) (report, error) {
		if surveyed.Swap(true) {
			<-ctx.Done()
		}
		return report{Address: cfg.Address}, ctx.Err()
	})
	admin := adminOf(t, cfg)
	admin.backupSilence = time.Second
	if err := admin.Restore(patient(t), strings.NewReader("backup")); !strings.Contains(fmt.Sprint(err), "stopped answering") {
		t.Errorf("it gives %v", err)
	}
}

func TestARestoreGivesUpOnANodeThatAnswersAndGetsNoFurther(t *testing.T) {
	virtual.Test(t, testARestoreGivesUpOnANodeThatAnswersAndGetsNoFurther)
}

func testARestoreGivesUpOnANodeThatAnswersAndGetsNoFurther(t *testing.T) {
	cfg := create(t, 1)[0]
	s := must.Get(newReplica(cfg))(t)
	s.standing.Store(&report{Address: cfg.Address})
	close(s.inspected)
	must.Succeed(t, s.listen())
	defer s.Close()
	restoreStream.Serve(s.cfg.Methods, func(ctx context.Context, _ io.Writer, body io.Reader) error {
		io.Copy(io.Discard, body)
		<-ctx.Done()
		return ctx.Err()
	})
	admin := adminOf(t, cfg)
	admin.backupSilence = time.Second / 2
	if err := admin.Restore(patient(t), strings.NewReader("backup")); !strings.Contains(fmt.Sprint(err), "may yet finish") {
		t.Errorf("it gives %v", err)
	}
}
