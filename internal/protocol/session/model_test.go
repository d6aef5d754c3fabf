package session

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
)

// A model is a scenario in simulated time: the real state machines, with traffic and faults of the
// scenario's shape. It has no CPU, disks or sockets, and takes seconds, so it is where a policy is
// tried first.
type model struct {
	conditions
	sessions int
	bursts   float64 // a second, over all sessions, each way
	surged   float64 // the share of sessions that are sent twelve quick messages
	faults   []fault
}

// A fault is something that goes wrong, so long after the traffic begins.
type fault struct {
	at time.Duration
	do func(*world)
}

const modelDuration = 3 * time.Minute

var (
	// A fifth of the middle layer fails, half of it silently.
	relaysFail = fault{50 * time.Second, func(w *world) {
		failing := w.Rand.Perm(w.Relays)
		w.Crash(1, failing[:5], 2*time.Second, 40*time.Second)
		w.Crash(1, failing[5:10], 10*time.Second, 40*time.Second)
	}}
	// One intake node of three and one gateway die in the surge.
	machinesDie = fault{133 * time.Second, func(w *world) {
		if w.Rand.IntN(3) == 0 {
			w.crashIntake(700 * time.Millisecond)
		}
		w.Crash(sim.GatewayTier, []int{w.Rand.IntN(w.Gateways)}, time.Second, 26*time.Second)
	}}
	gatewaysRestart = fault{30 * time.Second, func(w *world) {
		w.Crash(sim.GatewayTier, w.Rand.Perm(w.Gateways), time.Second, 6*time.Second)
		w.Isolate(w.Uniform(6*time.Second, 9*time.Second))
	}}
	// All but one relay of each layer fail, some silently. Then the middle layer has none for a while.
	oneRelayLeft = fault{20 * time.Second, func(w *world) {
		for layer := range sim.GatewayTier {
			failing := w.Rand.Perm(w.Relays - 1)
			w.Crash(layer, failing[:10], 4*time.Second, 110*time.Second)
			w.Crash(layer, failing[10:], time.Second, 110*time.Second)
		}
	}}
	noRelayLeft    = fault{60 * time.Second, func(w *world) { w.Crash(1, []int{w.Relays - 1}, time.Second, 26*time.Second) }}
	intakesRestart = fault{110 * time.Second, func(w *world) { w.restartIntake(8 * time.Second) }}
	siteLost       = fault{125 * time.Second, func(w *world) { w.loseSite(40 * time.Second) }}
)

// loseSite silences one site of three, with an intake node that may be the session's. The view shows it 3 s later.
func (w *world) loseSite(outage time.Duration) {
	const noticed = 3 * time.Second
	if w.Rand.IntN(3) == 0 {
		w.crashIntake(noticed + 500*time.Millisecond)
	}
	w.After(noticed, func() { w.NodeRuns++ })
	w.CrashSite(w.Rand.IntN(3), noticed, outage)
}

func threeSites() conditions {
	c := gentle()
	c.Sites = 3
	return c
}

func models() map[string]model {
	tight := lossy()
	tight.config = IntakeConfig{Capacity: 16, BlocksPerReply: 2}
	deep := lossy()
	deep.config.Capacity = 128
	deepest := lossy()
	deepest.config.Capacity = limits.MaxTarget
	all := map[string]model{
		"newsday": {conditions: lossy(), sessions: 40000, bursts: 100, surged: 0.05, faults: []fault{relaysFail}},
		// A fifth of newsday's traffic, with fewer of the sessions that have none.
		"newsday-dense": {conditions: lossy(), sessions: 2000, bursts: 20, surged: 0.2, faults: []fault{relaysFail}},
		"deep-stock":    {conditions: deep, sessions: 2000, bursts: 20, surged: 0.2, faults: []fault{relaysFail}},
		"fast-day":      {conditions: deepest, sessions: 1000, bursts: 10, surged: 0.2, faults: []fault{relaysFail}},
		"worst-minute":  {conditions: lossy(), sessions: 40000, bursts: 100, surged: 0.05, faults: []fault{relaysFail, machinesDie}},
		"blackout":      {conditions: lossy(), sessions: 40000, bursts: 100, faults: []fault{gatewaysRestart, intakesRestart}},
		"site-lost":     {conditions: threeSites(), sessions: 40000, bursts: 100, surged: 0.05, faults: []fault{siteLost}},
		"last-relay":    {conditions: lossy(), sessions: 4000, bursts: 10, faults: []fault{oneRelayLeft, noRelayLeft}},
		"sixteen":       {conditions: tight, sessions: 8000, bursts: 30, surged: 0.05},
		"crowded":       {conditions: lossy(), sessions: 2000, bursts: 30},
	}
	for _, percent := range []int{0, 2, 5, 15, 20, 30} {
		all[fmt.Sprint("loss-", percent)] = model{conditions: lossy().losing(float64(percent) / 100), sessions: 8000, bursts: 20, surged: 0.05}
	}
	return all
}

// BenchmarkReplyWait runs each model on a fresh seed. Its waits are in simulated seconds.
func BenchmarkReplyWait(b *testing.B) {
	for name, m := range models() {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for unit, value := range m.run(b, rand.Uint64()) {
					b.ReportMetric(value, unit)
				}
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// A figure outside its band means that the policy has changed, for the worse or for the better.
// The bands leave room for the luck of any seed.
func TestNewsdayStaysInItsBands(t *testing.T) {
	if *seeds < usualSeeds {
		t.Skip("this is a short run")
	}
	t.Parallel()
	bands := map[string][2]float64{
		"p50":            {0.75, 0.9},
		"p99":            {1.65, 1.95},
		"blocks/message": {5.2, 5.8},
		"starved":        {0, 0.002},
		"source-p99":     {2, 2.7},
		"open-p99":       {5.5, 7.5},
		"open-commits":   {3, 5},
	}
	for _, seed := range []uint64{1 << 32, 2 << 32} {
		figures := models()["newsday-dense"].run(t, seed)
		for name, band := range bands {
			if got := figures[name]; got < band[0] || got > band[1] {
				t.Errorf("seed %d: %s is %.4g, outside %v", seed, name, got, band)
			}
		}
	}
}

func TestADeepStockBuysSpeedForFewMorePackets(t *testing.T) {
	if *seeds < usualSeeds {
		t.Skip("this is a short run")
	}
	t.Parallel()
	figures := models()["deep-stock"].run(t, 1<<32)
	for name, most := range map[string]float64{"p99": 1.5, "blocks/message": 9.4, "receipts/s": 170} {
		if got := figures[name]; got > most {
			t.Errorf("%s is %.4g, over %v", name, got, most)
		}
	}
}

func TestTheDeepestStockBuysMoreSpeed(t *testing.T) {
	if *seeds < usualSeeds {
		t.Skip("this is a short run")
	}
	t.Parallel()
	figures := models()["fast-day"].run(t, 1<<32)
	for name, most := range map[string]float64{"p99": 1.3, "blocks/message": 13.5} {
		if got := figures[name]; got > most {
			t.Errorf("%s is %.4g, over %v", name, got, most)
		}
	}
}

func TestExtraCopiesFollowTheCapacityAndGiveWayToStrain(t *testing.T) {
	for _, c := range []struct {
		capacity int
		strained bool
		copies   int
	}{{64, false, 6}, {96, false, 6}, {128, false, 10}, {192, false, 14}, {192, true, 6}} {
		conditions := gentle()
		conditions.config = IntakeConfig{Capacity: c.capacity, Strained: new(atomic.Bool)}
		w := newWorld(t, 1, conditions).open()
		id := w.chat(false)
		w.run(time.Minute)
		w.config.Strained.Store(c.strained)
		w.tally = tally{}
		w.say(stream.Intake, id, 100)
		w.run(w.Hold)
		w.require(w.tally.spent[ForData] == c.copies, "%+v: a message took %d blocks", c, w.tally.spent[ForData])
	}
}

// The first outage's aid goes unanswered for a few sources, and lapses just as the second ends.
func TestASecondOutageGetsFirstAidToo(t *testing.T) {
	if *seeds < usualSeeds {
		t.Skip("this is a short run")
	}
	t.Parallel()
	const (
		outage     = 26 // seconds
		resumption = 18 // seconds
	)
	if slowest := models()["last-relay"].run(t, 3<<32)["max"]; slowest > outage+resumption {
		t.Errorf("a reply took %.0f s", slowest)
	}
}

// An outcome is what one session or many came to.
type outcome struct {
	waits           [2][]float64 // by sender
	opens           []float64
	opening, steady tally
}

func (o *outcome) add(other outcome) {
	for side := range o.waits {
		o.waits[side] = append(o.waits[side], other.waits[side]...)
	}
	o.opens = append(o.opens, other.opens...)
	o.opening.add(other.opening)
	o.steady.add(other.steady)
}

func (t *tally) add(other tally) {
	t.slots += other.slots
	t.forward += other.forward
	t.issued += other.issued
	t.starved += other.starved
	t.commits += other.commits
	for purpose, n := range other.spent {
		t.spent[purpose] += n
	}
	t.credentialBytes = max(t.credentialBytes, other.credentialBytes)
}

// run returns the model's figures, by their units.
func (m model) run(tb testing.TB, seed uint64) map[string]float64 {
	weights := make([]float64, m.sessions)
	allWeights := 0.0
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -0.6)
		allWeights += weights[rank]
	}
	var mu sync.Mutex
	var total outcome
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for rank, weight := range weights {
		group.Go(func() error {
			got := m.session(tb, seed+uint64(rank), m.bursts*weight/allWeights)
			mu.Lock()
			defer mu.Unlock()
			total.add(got)
			return nil
		})
	}
	_ = group.Wait()
	return total.figures()
}

func quantile(values []float64, q float64) float64 {
	slices.Sort(values)
	return values[int(q*float64(len(values)-1))]
}

func (o *outcome) figures() map[string]float64 {
	replies := o.waits[stream.Intake]
	perMessage := func(n int) float64 { return float64(n) / float64(len(replies)) }
	perSecond := func(n int) float64 { return float64(n) / modelDuration.Seconds() }
	perOpening := func(n int) float64 { return float64(n) / float64(len(o.opens)) }
	return map[string]float64{
		"p50":            quantile(replies, 0.5),
		"p99":            quantile(replies, 0.99),
		"p999":           quantile(replies, 0.999),
		"max":            quantile(replies, 1),
		"source-p99":     quantile(o.waits[stream.Source], 0.99),
		"blocks/message": perMessage(o.steady.spent[ForData] + o.steady.spent[ForRepair]),
		"starved":        perMessage(o.steady.starved),
		"receipts/s":     perSecond(o.steady.spent[ForControl]),
		"issued/s":       perSecond(o.steady.issued),
		"slots/s":        perSecond(o.steady.slots),
		"forward/s":      perSecond(o.steady.forward),
		"commits/s":      perSecond(o.steady.commits),
		"credential-B":   float64(o.steady.credentialBytes),
		"open-p99":       quantile(o.opens, 0.99),
		"open-blocks":    perOpening(o.opening.issued),
		"open-slots":     perOpening(o.opening.slots),
		"open-commits":   perOpening(o.opening.commits),
	}
}

func (w *world) logNormal(median, p99, most float64) int {
	return int(min(max(math.Round(median*math.Exp(w.Rand.NormFloat64()*math.Log(p99/median)/2.326)), 1), most))
}

// greet opens the chat as the tip line does, and returns once the source knows that its first words are saved.
func (w *world) greet() stream.ID {
	w.require(w.until(5*time.Minute, func() bool { return w.mux(stream.Source) != nil }), "the session never opened")
	chat, err := w.source.Streams.Open(false)
	w.require(err == nil, "opening a stream: %v", err)
	w.write(stream.Source, chat, 37)
	w.require(w.until(5*time.Minute, func() bool { return chat.Status().Acked > 0 }), "the first words were never saved")
	return chat.ID()
}

func (m model) session(tb testing.TB, seed uint64, bursts float64) (o outcome) {
	m.early = true
	w := newWorld(tb, seed, m.conditions)
	talk := newTalk(w, w.greet())
	o.opens = []float64{w.Now.Sub(sim.Genesis).Seconds()}
	w.run(sim.Genesis.Add(45 * time.Second).Sub(w.Now))
	o.opening = w.tally
	w.tally = tally{}

	between := time.Duration(float64(time.Second) / bursts)
	for at := w.Exponential(between); at < modelDuration; at += w.Exponential(between) {
		talk.burst(stream.Intake, at, w.logNormal(2, 12, 30), 700*time.Millisecond, 120, 1500, 8000)
	}
	for at := w.Exponential(between); at < modelDuration; at += w.Exponential(between) {
		talk.burst(stream.Source, at, w.logNormal(1, 6, 12), 3*time.Second, 150, 2500, 20000)
	}
	if w.Rand.Float64() < m.surged {
		talk.burst(stream.Intake, w.Uniform(130*time.Second, 140*time.Second), 12, 200*time.Millisecond, 300, 1000, 2000)
	}
	for _, f := range m.faults {
		w.After(f.at, func() { f.do(w) })
	}
	w.run(modelDuration)
	o.steady = w.tally
	w.run(time.Minute)
	w.require(w.until(10*time.Minute, w.idle), "messages were never delivered")
	o.steady.spent[ForData] = w.tally.spent[ForData]
	o.steady.spent[ForRepair] = w.tally.spent[ForRepair]
	o.waits = talk.waits
	return o
}

// A talk is two people writing on one stream. They write again what a crash has lost.
type talk struct {
	w       *world
	id      stream.ID
	sealing int          // the bytes that it adds to a message
	written [2]uint64    // by sender: where the stream ends once all its messages are on it
	waiting [2][]message // by sender: those that have not arrived
	waits   [2][]float64
}

type message struct {
	end uint64
	at  time.Time
}

func newTalk(w *world, id stream.ID) *talk {
	t := &talk{w: w, id: id}
	t.written[stream.Source] = uint64(len(w.ends[stream.Source].ledger(id).written))
	w.onRestored = func() { t.catchUp(stream.Intake) }
	w.onDelivered = func(to stream.Side, _ stream.ID, upTo uint64) {
		from := 1 - to
		for len(t.waiting[from]) > 0 && t.waiting[from][0].end <= upTo {
			t.waits[from] = append(t.waits[from], w.Now.Sub(t.waiting[from][0].at).Seconds())
			t.waiting[from] = t.waiting[from][1:]
		}
	}
	return t
}

// burst schedules count messages, whose sizes are log-normal.
func (t *talk) burst(side stream.Side, at time.Duration, count int, gap time.Duration, median, p99, most float64) {
	const framing = 20
	for range count {
		t.w.After(at, func() {
			t.written[side] += uint64(framing + t.sealing + t.w.logNormal(median, p99, most))
			t.waiting[side] = append(t.waiting[side], message{t.written[side], t.w.Now})
			t.catchUp(side)
		})
		at += t.w.Exponential(gap)
	}
}

// catchUp writes the messages that are not on the stream, if their end is up.
func (t *talk) catchUp(side stream.Side) {
	streams := t.w.mux(side)
	if streams == nil {
		return
	}
	chat := streams.Stream(t.id)
	if chat == nil { // it is this end's to open
		chat = must.Get(streams.Open(false))(t.w.tb)
	}
	if missing := t.written[side] - chat.Status().Written; missing > 0 {
		t.w.write(side, chat, int(missing))
	}
}
