package replica

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
)

type toldLog struct {
	storage.Storage
	told chan string
}

func (l toldLog) tell(what ...any) error {
	l.told <- fmt.Sprint(what...)
	return nil
}

func (l toldLog) SaveSnap(s *raftpb.Snapshot) error { return l.tell("save ", s.Metadata.GetIndex()) }
func (l toldLog) Release(s *raftpb.Snapshot) error  { return l.tell("release ", s.Metadata.GetIndex()) }
func (l toldLog) Close() error                      { return l.tell("close") }

func TestOnlyTheLeadersSnapshotIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := toldLog{told: make(chan string, 20)}
		l := &snapshotter{Storage: log, applied: func() uint64 { return 5 }, replacing: func() error { return nil }, awaitCheckpoint: func() {
			time.Sleep(time.Second)
			log.tell("checkpoint")
		}}
		take := func(index uint64) {
			snapshot := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index}}
			must.Succeed(t, l.SaveSnap(snapshot))
			must.Succeed(t, l.Release(snapshot))
		}
		expect := func(want ...string) {
			t.Helper()
			var got []string
			for len(log.told) > 0 {
				got = append(got, <-log.told)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
		take(4)
		expect()
		take(6)
		expect("checkpoint", "save 4", "release 4", "checkpoint", "save 6", "release 6")
		take(5)
		must.Succeed(t, l.Close())
		expect("checkpoint", "save 5", "release 5", "close")
	})
}

// The clock stands still while a disk is copied.
func TestASnapshotHoldsUpNoWriteAndOutrunsNoDatabase(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs := create(t, 3)
		nodes := start(t, configs...)
		n := nodes[0]
		churn(t, n, limits.LogEntries-100)
		slowCheckpoints(t, n)
		crashed := configs[0]
		for saved := false; !saved; {
			began := time.Now()
			churn(t, n, 50)
			if took := time.Since(began); took > 200*time.Millisecond {
				t.Fatal("writes waited for", took)
			}
			time.Sleep(100 * time.Millisecond)
			crashed.Dir = t.TempDir()
			must.Succeed(t, os.CopyFS(datadir.ToMemberDir(crashed.Dir), os.DirFS(datadir.ToMemberDir(configs[0].Dir))))
			if disk := must.Get(readDisk(crashed))(t); disk.Damage != "" {
				t.Fatal("a sound disk:", disk.Damage)
			}
			saved = readLog(datadir.ToWALDir(crashed.Dir), 0, false).snapshot.GetIndex() >= limits.LogEntries
			must.Succeed(t, os.RemoveAll(crashed.Dir))
		}
	})
}

func TestOnlyTheLogBeforeASnapshotIsDroppedAndThatAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := start(t, create(t, 3)...)[0]
		dir := datadir.ToWALDir(n.cfg.Dir)
		addFiles := func(want int) {
			for range 3 {
				churn(t, n, 1)
				must.Succeed(t, n.endLogFile())
			}
			time.Sleep(2 * linkEvery)
			if files := named(dir, "*.wal"); len(files) != want {
				t.Fatalf("the log has %d files, want %d", len(files), want)
			}
		}
		addFiles(4)
		churn(t, n, limits.LogEntries)
		addFiles(4) // from the one that has the snapshot
		n.halt()
		must.Succeed(t, n.dropReleasedLogs())
		if log := readLog(dir, 0, false); log.damage != nil {
			t.Fatal("after a stop:", log.damage)
		}
	})
}
