package store

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/must"
)

// A limit on the size of files makes every write fail, as a broken disk does.
func TestAFailedDiskAcknowledgesNothing(t *testing.T) {
	r := newRig(t, 1)
	p := r.nodes[0]
	must.Succeed(t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	if r.ask(patient(t), p, 0) {
		t.Error("a write that failed was acknowledged")
	}
	if p.cmd.Wait() == nil {
		t.Error("the node did not report a failure")
	}
	p.start()
	r.served(p)
}

func TestTheSpoolDoesNotStayMapped(t *testing.T) {
	const mebibytes = 16
	n := start(t, lone(t))[0]
	sh := n.anyShard(t)
	for i := range mebibytes {
		must.Succeed(t, save(sh, Change{Key: fmt.Sprint(i), Value: make([]byte, 1<<20)}))
	}
	n.etcd.Backend().ForceCommit()
	_, err := sh.Range("", "", 0)
	must.Succeed(t, err)
	before := mappedBytes()
	n.trimMapping(0)
	if freed := (before - mappedBytes()) >> 20; freed < mebibytes/2 {
		t.Errorf("only %d MiB were unmapped", freed)
	}
}
