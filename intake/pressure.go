package intake

// This file joins the node to its [pressure.Machine]: it takes the measurements, and tells the operator
// which limits are near. seats.go and holding.go carry the machine's decisions out.

import (
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/service/pressure"
)

const (
	// measureEvery is as often as the store measures itself.
	measureEvery = 250 * time.Millisecond
	// Packets that wait for a save may take one part in queuedShare of the memory budget, beyond it.
	queuedShare = 4
)

// A Standing is what the service thinks of a session. It decides who makes way when every seat is
// taken, and who is slowed when the node is short of room or time. A session that makes way is aborted,
// and its records stay.
type Standing uint8

const (
	// Firm never makes way. With a [Config.Handle], it is the standing of a session that has not been given another.
	Firm = Standing(pressure.Firm)
	// Known makes way only once it has been silent for 7.5 minutes. It has a reserve of room that no other can use.
	Known = Standing(pressure.Known)
	// Stranger has begun, and the service has no reason yet to trust it. All such share one ration. It makes way
	// before the Known, and even while it talks, for a source that is [wick.Config.Returning].
	Stranger = Standing(pressure.Stranger)
	// Idle is a stranger that has begun nothing. It makes way for anyone, once it has had half a minute to begin.
	Idle = Standing(pressure.Idle)
	// Unwanted makes way for anyone after 10 s, and none of its bytes is taken.
	Unwanted = Standing(pressure.Unwanted)
)

// SetStanding is for a [Config.Handle]. The standing is not saved, so set it in every step. It
// takes effect at once, even if the step then fails.
func SetStanding(tx *api.Tx, standing Standing) {
	residentOf(tx).setStanding((*driver.Tx)(tx), pressure.Standing(min(standing, Unwanted)))
}

func (n *Node) state() pressure.State { return n.pressure.State(time.Now()) }

func (n *Node) measure() {
	used, spoolCap := n.store.Usage()
	n.pressure.Measure(time.Now(), pressure.Measurement{
		Keys: n.store.Keys(), Spool: used, Cap: spoolCap,
		Full: n.store.Full(), DiskSpare: n.store.DiskSpare(), Share: n.share(), Sync: n.store.SyncTime(),
		Spared:  n.store.Spared(),
		Unsaved: time.Since(n.store.Pulse()), Outrun: n.store.Outrun(),
	})
	n.noteBusy()
}

// every calls fn again and again, until the node stops.
func (n *Node) every(period time.Duration, fn func()) {
	for tick := time.Tick(period); ; {
		select {
		case <-tick:
			fn()
		case <-n.ctx.Done():
			return
		}
	}
}

// timeCommit times an empty commit. A node with no shard has no load, and a commit that fails met a takeover.
func (n *Node) timeCommit() {
	var some *shard
	var wait time.Duration
	settling := false
	for sh := range n.owned() {
		some = sh
		settling = settling || !sh.loaded()
	}
	if some != nil {
		wait, _ = some.Time(n.ctx)
	}
	if wait > 0 {
		n.readers.saveTime.Store(int64(wait + n.store.Settling()))
	}
	n.pressure.Time(wait, settling)
	n.protocol.Strained.Store(n.pressure.State(time.Now()).Strained)
}

// charge counts so many bytes of packets as queued, until release is called. If too many are
// queued already, it counts a drop and returns nil.
func (n *Node) charge(size int) (release func()) {
	release = func() { n.queued.Add(-int64(size)) }
	total := n.queued.Add(int64(size))
	if total > n.budget/queuedShare {
		release()
		n.counters.Drop(node.DropOverload)
		return nil
	}
	return release
}
