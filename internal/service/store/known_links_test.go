//go:build slowbugs

package store

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/known"
)

// An uplink carries what one node sends. Its connections take turns, a packet at a time.
// It needs real time, since net/http holds locks while it writes.
type uplink struct {
	bitsPerSecond atomic.Int64 // zero for no limit
	mu            sync.Mutex
	busyUntil     time.Time
}

const linkPacket = 8 << 10

func (l *uplink) carry(size int) {
	rate := l.bitsPerSecond.Load()
	if rate == 0 {
		return
	}
	l.mu.Lock()
	l.busyUntil = when.Latest(l.busyUntil, time.Now()).Add(time.Duration(int64(size) * 8 * int64(time.Second) / rate))
	until := l.busyUntil
	l.mu.Unlock()
	time.Sleep(time.Until(until))
}

type linkedConn struct {
	net.Conn
	ours, theirs *uplink
}

func (c linkedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), linkPacket)])
	c.theirs.carry(n)
	return n, err
}

func (c linkedConn) Write(b []byte) (written int, _ error) {
	for packet := range slices.Chunk(b, linkPacket) {
		c.ours.carry(len(packet))
		n, err := c.Conn.Write(packet)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// startLinked returns three nodes that serve, with the leader first, and each one's link by its address.
func startLinked(t *testing.T) (nodes []*testNode, links map[string]*uplink) {
	configs := create(t, 3)
	links = map[string]*uplink{}
	for i, cfg := range configs {
		links[cfg.Address] = new(uplink)
		configs[i].Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := netio.Dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return linkedConn{conn, links[cfg.Address], links[address]}, nil
		}
	}
	nodes = start(t, configs...)
	time.Sleep(10 * time.Second)
	leader := slices.IndexFunc(nodes, func(n *testNode) bool { return n.replica.Leading() })
	nodes[0], nodes[leader] = nodes[leader], nodes[0]
	return nodes, links
}

// longestStall saves 4 MiB, which is the least that uploads are granted, and then chats through a node for a minute.
func longestStall(t *testing.T, uploading []*testNode, via *testNode) (longest time.Duration) {
	for i := range 16 {
		startSaving(uploading[i%len(uploading)].anyShard(t), Change{Key: fmt.Sprint("part/", i), Value: make([]byte, 256<<10)})
	}
	answered := time.Now()
	for end := answered.Add(time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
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

// The links carry those uploads to both followers in 14 s.
func TestUploadsOnNarrowLinksDoNotStopChat(t *testing.T) {
	t.Parallel()
	if known.Sometimes(t, "3043", "saved nothing") {
		return
	}
	nodes, links := startLinked(t)
	for _, link := range links {
		link.bitsPerSecond.Store(5e6)
	}
	if stall := longestStall(t, nodes, nodes[1]); stall > 30*time.Second {
		t.Errorf("the cell saved nothing for %v", stall)
	}
}
