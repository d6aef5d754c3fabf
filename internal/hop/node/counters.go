package node

import (
	"fmt"
	"sync/atomic"
)

// A Drop is a reason for dropping a packet.
type Drop int

// Only DropOverload means that this node has more work than it can do.
const (
	DropOverload  Drop = iota // a queue or a table of this node's is full
	DropMalformed             // the frame has the wrong kind or size
	DropKey                   // addressed to a key that this node does not accept now
	DropTampered              // the header or the payload fails its check
	DropReplay                // seen before
	DropHold                  // asks for an absurd hold
	DropRoute                 // the next hop is unknown, out of the view or in the wrong layer
	DropNeighbour             // the link to the next hop is down, or that node is not reading
	DropMailbox               // nobody collected it
	DropRate                  // a source sent too fast
	drops
)

func (d Drop) String() string {
	return [drops]string{"overload", "malformed", "key", "tampered", "replay", "hold", "route", "neighbour", "mailbox", "rate"}[d]
}

// Counters are a node's totals. They say nothing of any one source.
type Counters struct {
	Received  atomic.Int64 // packets from links
	Sent      atomic.Int64 // packets to links
	Loops     atomic.Int64 // a relay's cover loops, or an authority's probes
	LoopsBack atomic.Int64 // a relay's loops that have come back
	Held      atomic.Int64 // packets in the hold queue now
	Sources   atomic.Int64 // sources connected now
	Fill      atomic.Int64 // of the fullest table, in percent
	Dropped   [drops]atomic.Int64
}

// Drop counts one dropped packet.
func (c *Counters) Drop(why Drop) { c.Dropped[why].Add(1) }

func (c *Counters) show(m *Metrics) {
	m.Show("wick_packets_received_total", "Packets taken from links.", Reading(&c.Received))
	m.Show("wick_packets_sent_total", "Packets given to links.", Reading(&c.Sent))
	m.Show("wick_loops_total", "Cover loops started by this relay, or probes by this authority.", Reading(&c.Loops))
	m.Show("wick_loops_returned_total", "Cover loops of this relay's that have come back.", Reading(&c.LoopsBack))
	m.Show("wick_packets_held", "Packets in the hold queue.", Reading(&c.Held))
	m.Show("wick_sources_connected", "Sources connected to this gateway.", Reading(&c.Sources))
	m.Show("wick_fill_percent", "How full the fullest of the hold queue, the replay tags and a gateway's links is.", Reading(&c.Fill))
	dropped := make(map[string]func() float64)
	for why := range drops {
		dropped[fmt.Sprintf("{reason=%q}", why)] = Reading(&c.Dropped[why])
	}
	m.ShowEach("wick_packets_dropped_total", "Packets dropped, by reason.", dropped)
}

// Reading lets [Metrics] read v.
func Reading(v *atomic.Int64) func() float64 {
	return func() float64 { return float64(v.Load()) }
}
