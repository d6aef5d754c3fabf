package replica

import (
	"errors"
	"testing"
	"time"

	"example.org/wick/internal/rigs/memnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/peer"
)

// startLinked returns three nodes, of which the first leads.
func startLinked(t *testing.T) ([]*testNode, memnet.Links) {
	configs := create(t, 3)
	links := memnet.NewLinks(configs[0].Peers)
	for i, cfg := range configs {
		configs[i].Dial = links.Dialer(cfg.Address)
	}
	nodes := start(t, configs...)
	new(wiredCell).giveLead(t, nodes[0])
	time.Sleep(time.Second)
	return nodes, links
}

func large(n *testNode) Op { return n.Seal(Change{Key: "large", Value: make([]byte, MaxGroup)}) }

func TestASlowWriteIsSentOnceAndCostsNoElection(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, links := startLinked(t)
		term := nodes[0].etcd.Term()
		leaders := links[nodes[0].cfg.Address]
		leaders.BitsPerSecond.Store(2e6)
		leaders.Received.Store(0)
		other := make(chan error)
		go func() { other <- nodes[2].Write(patient(t), large(nodes[2])) }()
		must.Succeed(t, errors.Join(nodes[1].Write(patient(t), large(nodes[1])), <-other))
		if received := leaders.Received.Load(); received > 3*MaxGroup || nodes[0].etcd.Term() != term {
			t.Errorf("the leader was sent %d bytes, and has gone from term %d to %d", received, term, nodes[0].etcd.Term())
		}
	})
}

func TestAWriteThatRaftDropsIsFoundOut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, _ := startLinked(t)
		gone := nodes[2].etcd.MemberID()
		nodes[2].halt()
		must.Succeed(t, nodes[0].save(t, Change{Key: "k"}))
		nodes[0].voter.TransferLeadership(t.Context(), nodes[0].etcd.Lead(), uint64(gone)) // it drops writes until it gives that up
		began := time.Now()
		err := nodes[1].Write(patient(t), large(nodes[1]))
		if e := must.Get(nodes[1].Get(patient(t), "large"))(t); err != ErrDropped || e.Value != nil || time.Since(began) > 2*tryFor {
			t.Errorf("after %v: %v, with %d bytes saved", time.Since(began), err, len(e.Value))
		}
	})
}

func TestAnOrderWhoseWriteIsDroppedIsNotSettled(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, _ := startLinked(t)
		gone := nodes[2].etcd.MemberID()
		nodes[2].halt()
		must.Succeed(t, nodes[0].save(t, Change{Key: "k"}))
		nodes[0].voter.TransferLeadership(t.Context(), nodes[0].etcd.Lead(), uint64(gone))
		err := nodes[1].invite(patient(t), freeAddress())
		if !errors.Is(err, peer.ErrNotReady) {
			t.Error("it would not be given again:", err)
		}
	})
}
