package intake

import (
	"example.org/wick/internal/node"
	"example.org/wick/internal/stream"
)

const (
	// Packets that wait for a save may take up one in queuedShare of the node's memory budget.
	queuedShare = 4
	// heavy is what a session may buffer once the node has used three quarters of its budget, so
	// that those who hold the most wait first.
	heavy = 1 << 20
	// Past the budget or the spool's cap, what a session may hold of chat is halved for each further
	// eighth, down to one packet's worth. So nothing but that grows past seven quarters of either.
	rationSteps = 8
	maxHalvings = 6
)

// charge counts so many bytes of packets as queued, until release is called. If too many are
// queued already, it counts a drop and returns nil.
func (n *Node) charge(size int) (release func()) {
	if n.queued.Add(int64(size)) > n.budget/queuedShare {
		n.queued.Add(-int64(size))
		n.counters.Drop(node.DropOverload)
		return nil
	}
	return func() { n.queued.Add(-int64(size)) }
}

func (r *resident) setBuffered(size int64) {
	r.shard.node.buffered.Add(size - r.buffered)
	r.buffered = size
}

// Tight reports whether the session's bulk streams must wait.
func (r *resident) Tight() bool {
	n := r.shard.node
	used := n.buffered.Load()
	return used >= n.budget || used >= n.budget/4*3 && r.buffered > heavy || n.store.Full()
}

// ration returns how much chat a session may hold, and still take more, while room is short.
func (n *Node) ration() int {
	used, limit := n.store.Usage()
	steps := max(n.buffered.Load()*rationSteps/n.budget, used*rationSteps/limit) - rationSteps
	return stream.InteractiveWindow >> min(max(steps, 0), maxHalvings)
}
