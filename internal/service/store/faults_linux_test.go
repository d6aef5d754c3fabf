package store

import (
	"testing"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
)

// A limit on the size of files makes every write fail, as a broken disk does.
func TestAFailedDiskAcknowledgesNothing(t *testing.T) {
	r := newRig(t, 1)
	p := r.nodes[0]
	must.Succeed(t, unix.Prlimit(p.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	if r.ask(patient(t), p, 0) {
		t.Error("a write that failed was acknowledged")
	}
	if p.Wait(t.Context()) == nil {
		t.Error("the node did not report a failure")
	}
	p.start()
	r.served(p)
}
