package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestADatabaseThatWasSentHasItsNameBeforeEtcdCountsOnIt(t *testing.T) {
	if !apart(t) {
		return
	}
	cfg, mount := onExt4(t, "")
	n := start(t, cfg)[0]
	index := *n.inside.index
	n.halt()
	db := datadir.ToBackendFileName(cfg.Dir)
	must.Succeed(t, os.WriteFile(db+".sent", []byte("sent"), 0o600))
	shell(t, `sync -f $1`, mount)
	top := must.Get(os.Open(mount))(t)

	must.Succeed(t, os.Rename(db+".sent", db))
	index.SetBackend(nil)
	const shutDown = 0x8004587d // ext4's own power cut
	const withNoFlush = 2
	must.Succeed(t, errors.Join(unix.IoctlSetPointerInt(int(top.Fd()), shutDown, withNoFlush), top.Close()))
	shell(t, `umount $1; mount -o loop $1.image $1`, mount)
	if text := must.Get(os.ReadFile(db))(t); string(text) != "sent" {
		t.Error("the old database is back")
	}
}

// withRenameUndone leaves the third node's old database in place, with the place in the log of a later one, whose path it returns.
func withRenameUndone(t *testing.T, meanwhile func(*testNode)) (configs []Config, nodes []*testNode, sent string) {
	configs = create(t, 3)
	nodes = start(t, configs...)
	nodes[2].halt()
	db := datadir.ToBackendFileName(configs[2].Dir)
	old := must.Get(os.ReadFile(db))(t)
	oldSum, _ := os.ReadFile(sumPath(configs[2].Dir))
	nodes[2] = start(t, configs[2])[0]
	saveTip(t, nodes[2])
	churn(t, nodes[2], 50)
	meanwhile(nodes[2])
	nodes[2].halt()

	applied, _ := reachOf(db)
	sent = filepath.Join(filepath.Dir(db), fmt.Sprintf("%016x.snap.db", applied))
	must.Succeed(t, errors.Join(os.Rename(db, sent), os.WriteFile(db, old, 0o600), os.WriteFile(sumPath(configs[2].Dir), oldSum, 0o600)))
	b := backend.NewDefaultBackend(zap.NewNop(), db)
	b.BatchTx().LockOutsideApply()
	schema.UnsafeUpdateConsistentIndex(b.BatchTx(), applied, 1<<20)
	b.BatchTx().Unlock()
	must.Succeed(t, b.Close())
	return configs, nodes, sent
}

func TestACopyThatLacksWhatItClaimsToHaveAbsorbedIsReplaced(t *testing.T) {
	for _, witness := range []string{"the database that was sent", "a compaction in its log", "the other nodes"} {
		t.Run(witness, func(t *testing.T) { virtual.Test(t, func(t *testing.T) { replaceStaleCopy(t, witness) }) })
	}
}

func replaceStaleCopy(t *testing.T, witness string) {
	configs, nodes, sent := withRenameUndone(t, func(n *testNode) {
		if witness == "a compaction in its log" {
			compact(t, n)
		}
	})
	if witness != "the database that was sent" {
		must.Succeed(t, os.Remove(sent))
	}
	if witness == "the other nodes" {
		must.Succeed(t, os.Remove(sumPath(configs[2].Dir))) // or the log, which here has no gap, would show it
		compact(t, nodes[0])
	} else if disk := must.Get(readDisk(configs[2]))(t); disk.Damage != errLacksAbsorbed.Error() {
		t.Fatalf("its history would count in a search for a fork: its damage is %q", disk.Damage)
	}
	expectTip(t, start(t, configs[2])[0], nodes[0], nodes[1])
	if aside := asideIn(configs[2].Dir); len(aside) != 1 {
		t.Errorf("it set aside %q", aside)
	}
}

// The leader may send the same database twice, and etcd leaves the second where it is.
func TestASpareDatabaseThatWasSentIsNoDamage(t *testing.T) {
	t.Parallel()
	cfg := lone(t)
	n := start(t, cfg)[0]
	saveTip(t, n)
	compact(t, n)
	n.halt()
	db := datadir.ToBackendFileName(cfg.Dir)
	must.Succeed(t, os.Link(db, filepath.Join(filepath.Dir(db), "0000000000000001.snap.db")))
	if disk := must.Get(readDisk(cfg))(t); disk.Damage != "" {
		t.Error(disk.Damage)
	}
}
