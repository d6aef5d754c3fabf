package intake_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

// startWatched has real authorities.
func startWatched(t *testing.T) (*testservice.Service, *storetest.Archive) {
	a := &storetest.Archive{Name: "a"}
	return testservice.Start(t, testnet.Options{Intakes: 1, Authorities: 3}, intake.Config{Archives: []intake.Archive{a}}), a
}

func TestALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced(t *testing.T) {
	virtual.Test(t, testALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced)
}

func testALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced(t *testing.T) {
	s, a := startWatched(t)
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
	must.Succeed(t, n.Swap(ctx, intake.Entry{Key: "undisturbed", Value: []byte{1}}))
	s.Stop(0)
	must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{}))(t)
}

func TestARecoveryGoesOnOnlyIfMostAuthoritiesCannotBeVouchingForTheCell(t *testing.T) {
	for _, c := range []struct {
		name         string
		unreached    int
		networkIsOff bool
		want         error
	}{
		{"one is out of reach", 1, false, nil},
		{"two are out of reach", 2, false, intake.ErrAlive},
		{"none runs", 0, true, nil},
	} {
		virtual.Run(t, c.name, func(t *testing.T) {
			s, a := startWatched(t)
			ctx := testservice.Context(t)
			must.Succeed(t, s.Nodes[0].Archived(ctx))
			s.Stop(0)
			for _, authority := range s.Net.Authorities {
				if c.networkIsOff {
					must.Succeed(t, authority.Stop())
				}
			}
			elsewhere := s.Configs[0]
			elsewhere.Dir = t.TempDir()
			elsewhere.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if slices.ContainsFunc(s.Net.Network.Authorities[:c.unreached], func(p directory.Peer) bool { return p.Address == address }) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return netio.Dial(ctx, network, address)
			}
			puts := a.Puts.Load()
			_, err := intake.Recover(ctx, elsewhere, intake.Recovery{})
			if claimed := a.Puts.Load() > puts; !errors.Is(err, c.want) || claimed != (c.want == nil) {
				t.Errorf("the recovery gives %v, and has claimed the archive: %t", err, claimed)
			}
		})
	}
}

// Every authority has answered the recovery, so each could have refused to vouch for the node afterwards.
func TestANodeThatReturnsAfterItsRecoveryConfirmsNothing(t *testing.T) {
	virtual.Test(t, testANodeThatReturnsAfterItsRecoveryConfirmsNothing)
}

func testANodeThatReturnsAfterItsRecoveryConfirmsNothing(t *testing.T) {
	if known.Bug(t, "2981", "the replaced node has confirmed a write") {
		return
	}
	s, a := startWatched(t)
	ctx := testservice.Context(t)
	must.Succeed(t, s.Nodes[0].Archived(ctx))
	s.Stop(0)
	elsewhere := s.Configs[0]
	elsewhere.Dir = t.TempDir()
	must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{}))(t)

	a.Down.Store(true)
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	old, err := intake.Listen(ctx, s.Configs[0])
	if err != nil {
		return
	}
	defer old.Close()
	if old.Swap(ctx, intake.Entry{Key: "lost", Value: []byte{1}}) == nil {
		t.Error("the replaced node has confirmed a write, which the recovered spool lacks")
	}
}
