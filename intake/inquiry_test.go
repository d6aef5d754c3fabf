package intake_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/base/sockets"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/store/storetest"
)

// startWatched has real authorities.
func startWatched(t *testing.T, authorities int) (*testservice.Service, *storetest.Archive) {
	a := &storetest.Archive{Name: "a"}
	return testservice.Start(t, testnet.Options{Intakes: 1, Authorities: authorities}, intake.Config{Archives: []intake.Archive{a}}), a
}

func TestALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced(t *testing.T) {
	virtual.Test(t, testALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced)
}

func testALoneNodeThatIsOnlyCutOffFromItsArchiveIsNotReplaced(t *testing.T) {
	s, a := startWatched(t, 3)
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

func TestARecoveryGoesOnOnlyIfTheAuthoritiesOrTheOperatorSayThatTheCellHasStopped(t *testing.T) {
	for _, c := range []struct {
		authorities, hung, rejected int
		want                        error
	}{
		{1, 0, 1, intake.ErrUnproven},
		{2, 1, 0, intake.ErrUnproven},
		{3, 1, 0, intake.ErrUnproven},
		{3, 0, 3, intake.ErrUnproven},
		{5, 1, 0, nil},
		{5, 1, 1, intake.ErrUnproven},
	} {
		virtual.Run(t, fmt.Sprintf("of %d, %d hang and %d reject", c.authorities, c.hung, c.rejected), func(t *testing.T) {
			s, a := startWatched(t, c.authorities)
			ctx := testservice.Context(t)
			must.Succeed(t, s.Nodes[0].Archived(ctx))
			s.Stop(0)
			elsewhere := s.Configs[0]
			elsewhere.Dir = t.TempDir()
			elsewhere.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				switch seat := slices.IndexFunc(s.Net.Network.Authorities, func(p directory.Peer) bool { return p.Address == address }); {
				case seat < 0:
				case seat < c.hung:
					<-ctx.Done()
					return nil, ctx.Err()
				case seat < c.hung+c.rejected:
					return nil, sockets.ErrRefused
				}
				return netio.Dial(ctx, network, address)
			}
			puts := a.Puts.Load()
			_, err := intake.Recover(ctx, elsewhere, intake.Recovery{})
			if claimed := a.Puts.Load() > puts; !errors.Is(err, c.want) || claimed != (c.want == nil) {
				t.Errorf("the recovery gives %v, and has claimed the archive: %t", err, claimed)
			}
			if err != nil {
				must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{Stopped: true}))(t)
			}
		})
	}
}

func TestAnArchiveThatMayGetNoClaimTakesTheOperatorsWord(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		bucket := &storetest.Archive{Name: "bucket"}
		folder := &storetest.Archive{Name: "folder", IsLocal: true}
		s := testservice.StartQuickly(t, testnet.Options{Intakes: 1}, intake.Config{Archives: []intake.Archive{bucket, folder}})
		ctx := testservice.Context(t)
		must.Succeed(t, s.Nodes[0].Archived(ctx))
		s.Stop(0)
		elsewhere := s.Configs[0]
		elsewhere.Dir = t.TempDir()
		for name, archives := range map[string][]intake.Archive{
			"another machine's folder": {bucket, &storetest.Archive{Name: "folder", IsLocal: true}},
			"another bucket":           {&storetest.Archive{Name: "new"}, folder},
			"one left out":             {bucket},
		} {
			elsewhere.Archives = archives
			if _, err := intake.Recover(ctx, elsewhere, intake.Recovery{}); !errors.Is(err, intake.ErrUnproven) || !errors.Is(err, intake.ErrAlive) {
				t.Fatalf("with %s, the recovery gives %v", name, err)
			}
		}
		must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{Stopped: true}))(t)
	})
}

func TestAnAuthorityHearsANodeThatOnlyListensAndNotOneThatOnlyAnnounces(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := testservice.New(t, testnet.Options{Intakes: 1, Authorities: 1}, intake.Config{})
		charter := must.Get(keyfile.Load(s.Configs[0].Key))(t).Charter
		endpoint := link.Endpoint{Identity: must.Get(node.LoadIdentity(s.Configs[0].Identity))(t)}
		stranded := agent.New(agent.Config{Network: s.Net.Network, Endpoint: endpoint, Intake: true, Charter: charter, Unfit: func() bool { return true }})
		inquireDuring := func(run func(context.Context)) error {
			var running sync.WaitGroup
			defer running.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			running.Go(func() { run(ctx) })
			time.Sleep(time.Second)
			return (&agent.Inquirer{Network: s.Net.Network, Service: charter.Address}).AwaitQuiet(ctx)
		}
		if err := inquireDuring(stranded.Announce); err != nil || !stranded.HeardSince().IsZero() {
			t.Errorf("while it announces, the inquiry gives %v, and it has heard since %v", err, stranded.HeardSince())
		}
		if err := inquireDuring(stranded.Run); err == nil || errors.Is(err, agent.ErrUnanswered) {
			t.Errorf("while it listens, the inquiry gives %v", err)
		}
	})
}

func TestAnArchiveThatWasPutBackDoesNotPassForWholeOnAWrongWord(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, a := startWatched(t, 3)
		ctx := testservice.Context(t)
		must.Succeed(t, s.Nodes[0].Archived(ctx))
		earlier := &storetest.Archive{Name: "a"}
		earlier.Change(func(objects map[string][]byte) { maps.Copy(objects, a.Objects()) })
		time.Sleep(15 * time.Second)
		s.Stop(0)
		elsewhere := s.Configs[0]
		elsewhere.Dir = t.TempDir()
		elsewhere.Archives = []intake.Archive{earlier}
		end := must.Get(intake.LogHead(ctx, elsewhere))(t)
		if _, err := intake.Recover(ctx, elsewhere, intake.Recovery{Died: end, Stopped: true}); !errors.Is(err, intake.ErrRanOn) || earlier.Puts.Load() > 0 {
			t.Fatalf("the recovery gives %v, after %d puts", err, earlier.Puts.Load())
		}
		if !must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{Died: end, Force: true}))(t).Stale {
			t.Error("a forced recovery is not stale")
		}
		elsewhere.Dir = t.TempDir()
		elsewhere.Archives = []intake.Archive{a}
		if must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{Died: must.Get(intake.LogHead(ctx, elsewhere))(t)}))(t).Stale {
			t.Error("a recovery from the whole log is stale")
		}
	})
}

func TestANodeThatReturnsAfterItsRecoveryConfirmsNothing(t *testing.T) {
	virtual.Test(t, testANodeThatReturnsAfterItsRecoveryConfirmsNothing)
}

func testANodeThatReturnsAfterItsRecoveryConfirmsNothing(t *testing.T) {
	s, a := startWatched(t, 3)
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
