package intake_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

func TestALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced(t *testing.T) {
	virtual.Test(t, testALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced)
}

func testALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced(t *testing.T) {
	s, a := startArchived(t, 1)
	ctx := testservice.Context(t)
	n := s.Nodes[0]
	must.Succeed(t, n.Archived(ctx))
	a.Down.Store(true)
	must.Succeed(t, n.Swap(ctx, intake.Entry{Key: "confirmed", Value: []byte{1}}))

	reached := &storetest.Archive{Name: "a"}
	reached.Change(func(objects map[string][]byte) { maps.Copy(objects, a.Objects()) })
	elsewhere := s.Configs[0]
	elsewhere.Dir = t.TempDir()
	elsewhere.Archives = []intake.Archive{reached}
	elsewhere.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == elsewhere.Cluster {
			return nil, errors.New("there is no way to the node")
		}
		return netio.Dial(ctx, network, address)
	}
	if _, err := intake.Recover(ctx, elsewhere, intake.Recovery{}); !errors.Is(err, intake.ErrAlive) || reached.Puts.Load() > 0 {
		t.Fatalf("a recovery beside a node that confirms writes gives %v, after %d puts", err, reached.Puts.Load())
	}
	s.Stop(0)
	must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{}))(t)
}
