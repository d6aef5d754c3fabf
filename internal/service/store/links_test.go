package store

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/memnet"
	"example.org/wick/internal/rigs/virtual"
)

// startLinked returns three nodes that serve, with the leader first.
func startLinked(t *testing.T) ([]*testNode, memnet.Links) {
	configs := create(t, 3)
	links := memnet.NewLinks(configs[0].Peers)
	for i, cfg := range configs {
		configs[i].Dial = links.Dialer(cfg.Address)
	}
	nodes := start(t, configs...)
	time.Sleep(10 * time.Second)
	leader := slices.IndexFunc(nodes, func(n *testNode) bool { return n.replica.Leading() })
	nodes[0], nodes[leader] = nodes[leader], nodes[0]
	return nodes, links
}

const uploaded = 4 << 20

// longestStall saves what was uploaded, and then chats through a node for half a minute.
func longestStall(t *testing.T, uploading []*testNode, via *testNode) (longest time.Duration) {
	for i := range 16 {
		startSaving(uploading[i%len(uploading)].anyShard(t), Change{Key: fmt.Sprint("part/", i), Value: make([]byte, uploaded/16)})
	}
	answered := time.Now()
	for end := answered.Add(30 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, err := via.count(ctx, 0)
		cancel()
		longest = max(longest, time.Since(answered))
		if err == nil {
			answered = time.Now()
		}
	}
	return longest
}

// The links carry those uploads to a follower in 14 s.
func TestUploadsOnNarrowLinksDoNotStopChat(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, links := startLinked(t)
		for _, link := range links {
			link.BitsPerSecond.Store(2.5e6)
			link.Received.Store(0)
		}
		stall := longestStall(t, nodes, nodes[1])
		received := links[nodes[2].cfg.Address].Received.Load()
		t.Log(stall, received)
		if stall > 20*time.Second || received > 2*uploaded {
			t.Errorf("the cell saved nothing for %v, and a follower was sent %d bytes", stall, received)
		}
	})
}
