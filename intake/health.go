package intake

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/wick/internal/store"
)

// stillAfter is how long uploads may stand still before that is trouble. It is longer than a
// failover, and than the spool's history takes to clear.
const stillAfter = time.Minute

// health is what a node has seen of its own progress.
type health struct {
	heldBack atomic.Int64 // sessions whose source has bulk bytes to send, and no grant
	taken    atomic.Int64 // bulk bytes, ever

	// For how long the node has saved nothing, and for how long sessions have been held back while
	// no bulk byte came. Both are counted in surveys, so that a wrong clock or a pause cannot add to them.
	unsaved, still atomic.Int64

	// As of the last survey, to which they belong.
	lastPulse time.Time
	lastTaken int64
}

func (n *Node) countTaken(bytes int64) {
	if bytes > 0 {
		n.health.taken.Add(bytes)
	}
}

// observe is called at each survey.
func (h *health) observe(n *Node) {
	pulse := h.lastPulse
	for sh := range n.owned() {
		pulse = sh.Pulse()
	}
	lengthen(&h.unsaved, pulse.Equal(h.lastPulse))
	h.lastPulse = pulse

	taken := h.taken.Load()
	lengthen(&h.still, taken == h.lastTaken && h.heldBack.Load() > 0)
	h.lastTaken = taken
}

// lengthen adds one survey to a spell if it goes on, and otherwise ends it.
func lengthen(spell *atomic.Int64, goesOn bool) {
	if goesOn {
		spell.Add(int64(surveyEvery))
	} else {
		spell.Store(0)
	}
}

func (n *Node) cannotWrite() bool { return time.Duration(n.health.unsaved.Load()) >= strandedAfter }

// stranded returns a check of whether the node has long been unable to save. It is then cut off
// from its cluster, and would swallow its share of every source's packets.
func (n *Node) stranded() func() bool {
	var w saveWatch
	return func() bool {
		// It takes no shard before it has a view, and a silent node might never be sent one.
		if n.port.View() == nil {
			return false
		}
		pulse := w.pulse
		for sh := range n.owned() {
			pulse = sh.Pulse()
		}
		return w.stranded(time.Now(), pulse)
	}
}

// A saveWatch follows a node's [store.Shard.Pulse].
type saveWatch struct {
	pulse   time.Time
	savedAt time.Time // when it was last seen to move
}

func (w *saveWatch) stranded(now, pulse time.Time) bool {
	// A node that wakes from a pause hears of a save from before it, and may be far behind.
	saved := !pulse.Equal(w.pulse) && now.Sub(pulse) < strandedAfter
	w.pulse = pulse
	if saved || w.savedAt.IsZero() {
		w.savedAt = now
	}
	return now.Sub(w.savedAt) > strandedAfter
}

// networkTrouble grades the node's links to the mix network.
func (n *Node) networkTrouble() store.Trouble {
	why, grave := n.port.Trouble()
	refusal := n.refusal()
	switch {
	case refusal != "":
		return store.Trouble{Grade: store.Disabled, Why: refusal}
	case grave:
		return store.Trouble{Grade: store.Disabled, Why: why}
	case why != "":
		return store.Trouble{Grade: store.Impaired, Why: why}
	}
	return store.Trouble{}
}

// Troubles returns what keeps this node from serving its sources, in words for its operator, or nil.
// It says nothing of any one session, and never waits.
func (n *Node) Troubles() (troubles []string) {
	if n.cannotWrite() {
		troubles = append(troubles, "this node cannot write: see its log, and `wick cluster status`")
	}
	if err := n.store.Trouble(); err != nil {
		troubles = append(troubles, err.Error())
	}
	if why := n.store.Withdrawn(); why != "" {
		troubles = append(troubles, "this node has given up its shards, since "+why)
	} else if trouble := n.networkTrouble(); trouble.Grade != store.Well {
		troubles = append(troubles, "this node's replies are at risk, since "+trouble.Why)
	}
	switch {
	case n.store.Brimming():
		troubles = append(troubles, "the spool or its disk is full, so sources can add nothing: delete something, or give it more room")
	case n.brimming():
		troubles = append(troubles, "the spool's index fills the memory budget, so sources can add nothing: delete something, or raise memory_mib")
	case n.store.Full():
		troubles = append(troubles, "the spool is at its cap or its disk is nearly full, so new uploads wait: delete something, or give it more room")
	}
	if n.cfg.Cluster == "" && len(n.Cells()) > 1 {
		troubles = append(troubles, "the other cells cannot reach this node: set cluster in its file, and restart it")
	}
	if time.Duration(n.health.still.Load()) >= stillAfter {
		troubles = append(troubles, "uploads stand still: sources have waited for over a minute, and none has moved")
	}
	return troubles
}

// Register adds the service's own metrics to those that the node serves.
func (n *Node) Register(metrics prometheus.Collector) error { return n.registry.Register(metrics) }
