package store

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A limit on the size of files makes every write fail, as a broken disk does.
func TestAFailedDiskAcknowledgesNothing(t *testing.T) {
	r := newRig(t, 1)
	p := r.nodes[0]
	must(t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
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
	if testing.Short() {
		t.Skip("writes several hundred megabytes")
	}
	n := start(t, lone(t))[0]
	sh := n.anyShard(t)
	value := make([]byte, MaxCommit/2)
	for i := range maxMapped/len(value) + 8 {
		must(t, save(sh, Change{Key: fmt.Sprint(i), Value: value}))
	}
	n.etcd.Backend().ForceCommit()
	for after := ""; ; {
		page, err := sh.Range("", after, 1)
		if must(t, err); len(page) == 0 {
			break
		}
		after = page[0].Key
	}
	n.trimMapping()
	if mappedBytes() >= maxMapped {
		maps, _ := os.ReadFile("/proc/self/maps")
		t.Errorf("%d MiB are still mapped in, of:\n%s", mappedBytes()>>20, maps)
	}
}
