package replica

import (
	"fmt"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestTheLogInMemoryIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	const (
		size  = 10_000
		limit = 50_000
	)
	n := start(t, lone(t))[0]
	for i := range 250 {
		must.Succeed(t, n.write(patient(t), sealedOp(n.aead, fmt.Sprint(TableSpace, "ballast/", i), string(make([]byte, size)))))
	}
	n.trimLog(limit)
	log := n.inside.entries
	first := must.Get(log.FirstIndex())(t)
	snapshot := must.Get(log.Snapshot())(t)
	last := snapshot.GetMetadata().GetIndex()
	if kept := last + 1 - first; last < 100 || kept == 0 || kept > 20 {
		t.Errorf("entries %d to %d are kept", first, last)
	}
	must.Succeed(t, n.save(t, Change{Key: "still", Value: []byte("works")}))
}
