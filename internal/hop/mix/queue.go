package mix

import (
	"container/heap"
	"sync"
	"time"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/mixnet"
)

var packets = sync.Pool{New: func() any { return new(node.Packet) }}

func clone(p *node.Packet) *node.Packet {
	c := packets.Get().(*node.Packet)
	*c = *p
	return c
}

// A queue is a heap of packets, the soonest due first.
type queue []held

// A held has its packet's Due beside it, so that sorting touches no packet: those are seldom in the cache.
type held struct {
	due    time.Time
	packet *node.Packet
}

// add keeps a copy of p, and reports whether there was room. If not, it drops p
// or one of the packets due late, whichever would stay longer, so that a flood
// of long holds crowds out mostly itself.
func (q *queue) add(p *node.Packet) bool {
	if len(*q) < limits.Held {
		heap.Push(q, held{p.Due, clone(p)})
		return true
	}
	if leaf := limits.Held/2 + mixnet.Rand.IntN(limits.Held/2); p.Due.Before((*q)[leaf].due) {
		(*q)[leaf].due = p.Due
		*(*q)[leaf].packet = *p
		heap.Fix(q, leaf)
	}
	return false
}

// takeDue moves every packet that is due by the given time to the end of due.
func (q *queue) takeDue(due []*node.Packet, by time.Time) []*node.Packet {
	for len(*q) > 0 && !(*q)[0].due.After(by) {
		due = append(due, heap.Pop(q).(*node.Packet))
	}
	return due
}

// newest returns up to n packets, most of which were added of late.
func (q queue) newest(n int) []held { return q[max(len(q)-n, 0):] }

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].due.Before(q[j].due) }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(p any)        { *q = append(*q, p.(held)) }

func (q *queue) Pop() any {
	last := len(*q) - 1
	p := (*q)[last].packet
	(*q)[last] = held{}
	*q = (*q)[:last]
	return p
}
