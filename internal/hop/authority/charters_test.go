package authority

import (
	"testing"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/rootkey"
)

func TestARevocationOutlivesTheAuthoritiesRestartsAndAThiefsReplays(t *testing.T) {
	root := rootkey.New([32]byte{1})
	stolen := root.Charter(0, 7, nil)
	revocation := root.Charter(1, 1, nil)
	w := newWorld(t, 1, 3, 2)
	w.roster.Nodes[w.tiers[directory.IntakeTier][0].ID].Service = root.Address()
	published := func(want *charter.Charter) func() bool {
		return func() bool { return w.view.Charter(root.Address()).Signed == want.Signed }
	}
	for _, a := range w.authorities {
		w.boot(a)
		a.takeCharter(stolen)
	}
	w.until("the first charter is published", 10*time.Second, published(stolen))

	w.authorities[0].takeCharter(revocation) // one is enough, and the node that brought it may then go down
	w.until("the revocation is published", 5*time.Second, published(revocation))

	for _, a := range w.authorities {
		w.boot(a)
		a.takeCharter(stolen)
	}
	for range 600 {
		w.run(100 * time.Millisecond)
		if !published(revocation)() {
			t.Fatal("the revocation was undone")
		}
	}
}

func TestAGatewayBringsBackARevocationThoughTheAuthorityHasSignedSince(t *testing.T) {
	root := rootkey.New([32]byte{1})
	w := newWorld(t, 1, 3, 2)
	w.roster.Nodes[w.tiers[directory.IntakeTier][0].ID].Service = root.Address()
	old := agent.Sign(w.network, w.authorities[0].identity, w.now, directory.Survey{}, nil, nil, root.Charter(1, 0, nil))
	for _, a := range w.authorities {
		w.boot(a)
	}
	w.run(10 * time.Second)
	w.authorities[1].remind(w.now, old.Bulletin())
	w.until("the revocation is published", 5*time.Second, func() bool { return w.view.Charter(root.Address()).Revocations == 1 })
}

func TestADelegatesCharterIsPublishedWhileItsServiceNamesIt(t *testing.T) {
	root := rootkey.New([32]byte{1})
	delegate := rootkey.New([32]byte{2})
	stranger := rootkey.New([32]byte{3})
	list := delegate.Charter(0, 5, []byte("a list"))
	w := newWorld(t, 1, 3, 2)
	w.roster.Nodes[w.tiers[directory.IntakeTier][0].ID].Service = root.Address()
	published := func() bool { return w.view.Charter(delegate.Address()).Signed == list.Signed }
	for _, a := range w.authorities {
		w.boot(a)
		a.takeCharter(root.Sign(charter.Charter{Serial: 1, Delegate: delegate.Address()}))
	}
	w.authorities[0].takeCharter(list)
	w.until("it is published", 10*time.Second, published)

	for _, a := range w.authorities {
		w.boot(a)
		for range 200 {
			a.takeCharter(delegate.Charter(0, 4, nil))
			a.takeCharter(delegate.Charter(1, 6, nil))
			a.takeCharter(stranger.Charter(0, 1, nil))
			w.run(100 * time.Millisecond)
			if !published() || len(w.view.Charters()) != 2 {
				t.Fatalf("the view has %v", w.view.Charters().List())
			}
		}
	}
	w.authorities[0].takeCharter(root.Sign(charter.Charter{Serial: 2, Delegate: [32]byte{4}}))
	w.until("it is dropped", 10*time.Second, func() bool { return len(w.view.Charters()) == 1 })
}
