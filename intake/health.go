package intake

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/pressure"
)

const (
	// surveyEvery is how often the node looks for what no packet would tell it.
	surveyEvery = time.Second
	// stillAfter is how long uploads may stand still before that is trouble. It is longer than a
	// failover, and than the spool's history takes to clear.
	stillAfter = time.Minute
	// unreachedAfter is how long the relays may take to dial a node. They try five times a second.
	unreachedAfter = 3 * time.Second
	// From probeAfter the return of one probe, another is sent at each survey. By unloopedAfter over twenty
	// in a row are lost, which loss alone all but never does.
	probeAfter    = 5 * time.Second
	unloopedAfter = 30 * time.Second
	// A limit that is reached again and again is logged only so often.
	warnEvery = 10 * time.Minute
	// diskWarning is half an hour of a full line's documents, if they are kept on the same disk.
	diskWarning = 2e9
)

const unreachedTrouble = "what sources send does not arrive, since most relays of the last layer cannot reach it: check its firewall, and their links to it"

// progress is what a node has seen of its own work.
type progress struct {
	taken   atomic.Int64                    // bulk bytes, ever
	service atomic.Pointer[func() string]   // see WatchTrouble
	alarms  atomic.Pointer[func() []string] // see WatchAlarms

	// For how long the node has saved nothing, and for how long sessions have been held back while
	// no bulk byte came. Both are counted in surveys, so that a wrong clock or a pause cannot add to them.
	unsaved, still atomic.Int64
	// For how long most of the last layer has had no link to the node, and most of the first, counted likewise.
	unreached, unlinked atomic.Int64
	// And for how long none of its probes has come back.
	unlooped atomic.Int64
	// unheard is the same, but also counts the time in which it could send none.
	unheard atomic.Int64

	// When the empty pass that waits at the turnstile came, and how long the last one waited.
	queuedAt atomic.Pointer[time.Time]
	queued   atomic.Int64

	// As of the last survey, to which they belong.
	lastPulse time.Time
	lastTaken int64
	wasFull   bool
	warned    map[string]time.Time
}

// survey keeps the node's health up to date, and logs the limits that are near.
func (n *Node) survey() {
	h := &n.health
	state := n.state()
	pulse := n.store.Pulse()
	lengthen(&h.unsaved, pulse.Equal(h.lastPulse))
	h.lastPulse = pulse

	taken := h.taken.Load()
	lengthen(&h.still, taken == h.lastTaken && state.HeldBack > 0)
	h.lastTaken = taken

	lengthen(&h.unreached, n.port.Unreached())
	lengthen(&h.unlinked, n.port.Unlinked())
	n.probeLayers()

	full := n.store.Full()
	if full && !h.wasFull {
		n.rouseHolders()
	}
	h.wasFull = full

	for _, warning := range slices.Concat(n.shortages(state), n.warnings(state)) {
		if time.Since(h.warned[warning]) >= warnEvery {
			h.warned[warning] = time.Now()
			n.log.Warn(warning)
		}
	}
}

// probeLayers sends a packet through the layers and back, if the last came back long enough ago.
func (n *Node) probeLayers() {
	due := time.Duration(n.health.unlooped.Load()) >= probeAfter
	lengthen(&n.health.unheard, true)
	lengthen(&n.health.unlooped, !due || n.port.Probe())
}

func (n *Node) probeBack() {
	n.health.unlooped.Store(0)
	n.health.unheard.Store(0)
}

// Silence returns how long the node has served since one of its own packets last came back through the mix network. It sends one
// every few seconds. Silence cannot be told from delay without waiting, so [Node.Troubles] has it only after some 30 s.
func (n *Node) Silence() time.Duration { return time.Duration(n.health.unheard.Load()) }

func (n *Node) unlooped() bool {
	return time.Duration(n.health.unlooped.Load()) >= n.stretch(unloopedAfter)
}

// rouseHolders lets the handler of every session that holds bytes see that the spool is full. Their
// sources may be long gone, so nothing else would.
func (n *Node) rouseHolders() {
	for sh := range n.owned() {
		for _, r := range sh.all() {
			if r.buffered.Load() {
				r.driver.KickInTurn()
			}
		}
	}
}

// shortages returns the limits of room that hold sources back now.
func (n *Node) shortages(state pressure.State) (shortages []string) {
	who := "strangers are slowed"
	if state.Brimming {
		who = "sources can add nothing"
	} else if state.Closed {
		who = "strangers can add nothing"
	}
	if n.store.Full() {
		shortages = append(shortages, "the spool is at its cap or its disk is nearly full, so new uploads wait and "+who+": delete something, or give it more room")
	}
	if state.IndexShort {
		shortages = append(shortages, "the spool's index nearly fills the memory budget, so "+who+": delete something, or raise memory_mib")
	}
	return shortages
}

// warnings returns the limits that are near, and what costs sources only time.
func (n *Node) warnings(state pressure.State) (warnings []string) {
	warn := func(near bool, warning string) {
		if near {
			warnings = append(warnings, warning)
		}
	}
	used, spoolCap := n.store.Usage()
	warn(n.unreached(), unreachedTrouble)
	warn(used > spoolCap*4/5, "the spool is near its cap: delete something, or raise spool_mib")
	warn(n.store.DiskSpare() < diskWarning, "the spool's disk has under 2 GB to spare: make room on it")
	warn(state.Kept > n.budget*3/5, "the spool's index takes over 60% of the memory budget: delete something, or raise memory_mib")
	warn(state.Seated > n.limit*7/10, "over 70% of the seats are taken: end sessions that are not needed, raise admit, or add a cell")
	warn(state.Price > n.cfg.WorkBits, "so many sessions are opening that each costs work: if it is a flood, purge it afterwards")
	advice := n.keyAdvice()
	warn(advice != "", "this node needs new keys, since "+advice)
	advice = listAdvice(n.neighbours.latestCharter(), n.cfg.Cell)
	warn(advice != "", advice)
	warn(state.Overloaded, "commits have long been slow, so few newcomers are let in: give the nodes more cores or faster disks, or add a cell")
	return warnings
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

func (n *Node) unreached() bool { return time.Duration(n.health.unreached.Load()) >= unreachedAfter }

// cutOff is what the view tells sources and `wick network status`.
func (n *Node) cutOff() bool {
	return n.unreached() || time.Duration(n.health.unlinked.Load()) >= unreachedAfter
}

// stranded returns a check of whether the node is cut off from its cluster,
// and would swallow its share of every source's packets.
func (n *Node) stranded() func() bool {
	var w saveWatch
	return func() bool {
		// It takes no shard before it has a view, and a silent node might never be sent one.
		if n.port.View() == nil {
			return false
		}
		// One that is only behind stays, since to leave the view and come back would wake every source.
		return w.stranded(time.Now(), n.store.Pulse()) && !n.store.Behind() || n.store.SwallowsPackets()
	}
}

// passQueue times an empty pass at the turnstile. That keeps commits quick however many passes wait, so they alone would hide a slow node.
func (n *Node) passQueue() time.Duration {
	h := &n.health
	if came := h.queuedAt.Load(); came != nil {
		return max(time.Since(*came), time.Duration(h.queued.Load()))
	}
	came := time.Now()
	h.queuedAt.Store(&came)
	n.turnstiles.passes.Start(func() {
		h.queued.Store(int64(time.Since(came)))
		h.queuedAt.Store(nil)
	})
	return time.Duration(h.queued.Load())
}

// A saveWatch follows a node's [store.Store.Pulse].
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

// examine returns the troubles that the store cannot see.
func (n *Node) examine() (troubles []health.Trouble) {
	add := func(kind health.Kind, why string) {
		if why != "" {
			troubles = append(troubles, health.Trouble{Kind: kind, Why: why})
		}
	}
	add(health.Keys, n.refusal())
	add(health.NoPath, n.Superseded())
	if why, grave := n.port.Trouble(); grave {
		add(health.NoRelays, why)
	} else {
		add(health.StaleView, why)
	}
	switch why := n.noPath(); {
	case why != "":
		add(health.NoPath, why)
	case n.unreached():
		add(health.Unreached, unreachedTrouble)
	case n.unlooped():
		add(health.NoPath, "none of the packets that it sends through the layers comes back: check the links between the layers, and see `wick network status`")
	}
	if n.cannotWrite() {
		add(health.Unsaved, "it cannot write: see its log, and `wick cluster status`")
	}
	if trouble := n.health.service.Load(); trouble != nil {
		add(health.Service, (*trouble)())
	}
	if alarms := n.health.alarms.Load(); alarms != nil {
		for _, why := range (*alarms)() {
			add(health.Shared, why)
		}
	}
	for _, why := range n.shortages(n.state()) {
		add(health.Shared, why)
	}
	if n.cfg.Cluster == "" && len(n.Cells()) > 1 {
		add(health.Shared, "the other cells cannot reach this node: set cluster in its file, and restart it")
	}
	if time.Duration(n.health.still.Load()) >= stillAfter {
		add(health.Shared, "uploads stand still: sources have waited for over a minute, and none has moved")
	}
	return troubles
}

// noPath names a kind of node that every path needs, and of which the view has none. No other intake node would do better.
func (n *Node) noPath() string {
	const noneUp = "no %s is up: see `wick network status`"
	v := n.port.View()
	if v == nil {
		return ""
	}
	for layer := range directory.Layers {
		if len(v.Nodes(layer)) == 0 {
			return fmt.Sprintf(noneUp, fmt.Sprint("relay of layer ", layer+1))
		}
	}
	if len(v.Nodes(directory.GatewayTier)) == 0 {
		return fmt.Sprintf(noneUp, "gateway")
	}
	return ""
}

// awaitingView is examine, for a node that has yet to serve.
func awaitingView() []health.Trouble {
	return []health.Trouble{{Kind: health.Starting, Why: "it has yet to get a view of the mix network: see its log, and check its links to the authorities"}}
}

// Troubles returns what keeps this node from serving its sources, in words for its operator, or nil. It is
// what `wick cluster status` says of the node. It says nothing of any one session, and never waits.
func (n *Node) Troubles() (troubles []string) {
	for _, t := range n.store.Verdict() {
		troubles = append(troubles, t.String())
	}
	return troubles
}

// WatchTrouble adds to [Node.Troubles] what trouble returns: why something that the service needs fails on this node,
// or an empty string. It is called often, from any goroutine, and must not wait. If another node is spared a trouble
// for 20 s, this one gives its sessions up. So have every node try that thing every 10 s, even one that has none.
func (n *Node) WatchTrouble(trouble func() string) { n.health.service.Store(&trouble) }

// WatchAlarms is [Node.WatchTrouble], for troubles that no other node would escape. They move no session.
func (n *Node) WatchAlarms(alarms func() []string) { n.health.alarms.Store(&alarms) }

// Withdrawn says why this node has given its sessions up to nodes that are better off, for as long as that
// cause lasts. A load balancer should then pass it over too. It is empty otherwise, and never waits.
func (n *Node) Withdrawn() string {
	cause, _ := n.store.Verdict().Withdrawn()
	return cause.Why
}

// Register adds the service's own metrics to those that the node serves.
func (n *Node) Register(metrics prometheus.Collector) error { return n.registry.Register(metrics) }
