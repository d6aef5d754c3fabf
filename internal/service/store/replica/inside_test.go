package replica

import (
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"example.org/wick/internal/rigs/must"
)

// A field can keep its name and change its meaning, which no other test would see.
func TestEtcdIsTheOneThatWasRead(t *testing.T) {
	modules := string(must.Get(os.ReadFile("../../../../go.mod"))(t))
	for _, read := range []string{"go.etcd.io/etcd/server/v3 v3.7.4", "go.etcd.io/raft/v3 v3.7.0", "go.etcd.io/bbolt v1.5.0"} {
		if !strings.Contains(modules, "\t"+read+"\n") {
			t.Errorf("go.mod no longer has %s: check inside.go, checkpoint.go, pages.go, records.go and log.go against the new source, and then name it here", read)
		}
	}
}

func TestAnEtcdThatLacksSomethingIsRefused(t *testing.T) {
	if _, err := reachInto(new(etcdserver.EtcdServer), nil); err == nil || !strings.Contains(err.Error(), "go.mod") {
		t.Error(err)
	}
}
