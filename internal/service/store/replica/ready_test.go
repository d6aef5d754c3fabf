package replica

import (
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestAStartDoesNotWaitForEtcdToRepeatALostWrite(t *testing.T) {
	t.Parallel()
	n := start(t, lone(t))[0]
	<-n.etcd.ReadyNotify()
	*reach[chan struct{}](n.etcd, "readych") = make(chan struct{})
	must.Succeed(t, n.awaitReady(patient(t)))
}
