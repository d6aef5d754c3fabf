package attack

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/mixnet"
	"example.org/wick/internal/session"
	"example.org/wick/internal/stream"
	"example.org/wick/internal/supply"
	"example.org/wick/sphinx"
)

const virtualStage = "the real state machines at both ends, on a virtual clock, over a model of newsday's network"

// A world is one real session on a virtual clock. Its blocks take the paths and holds that the
// source chose. Sessions do not affect each other, so a crowd is many worlds.
type world struct {
	terms
	rand   *rand.Rand
	now    float64
	agenda []step // latest first
	err    error

	view      *view
	mint      mint
	gateways  [2]gatewayModel
	hello     mixnet.Hello // what the source has asked of them
	source    *session.Source
	intake    *session.Intake
	keys      sessionKeys
	chat      stream.ID
	timers    struct{ slot, source, intake float64 }
	hastenAt  float64 // from when the source's clock runs fast
	takenOver bool    // a hostile service has stopped the real intake

	onHeard  func(*heard) // the service has read a packet
	onRead   func(to stream.Side, bytes int)
	onTrip   func(trip)
	onSent   func(left, arrived float64) // a message is on its way to the service
	onQueued func(fired, ready float64)  // a reply waits for a pull on a padded link

	// What can be seen of it.
	up, down  []float64  // when packets were on the source's links
	replied   []float64  // when the service spent a block
	heard     []sighting // what the service read
	delivered []float64  // when a reply reached one of the source's gateways
}

// terms are a world's settings.
type terms struct {
	constant bool
	copies   int // blocks for each reply, or zero

	// These take defences away.
	bias      func(*sphinx.Path) // changes every path
	eager     bool               // a constant source that offers cover is asked again
	unshifted bool               // a constant source's gateways delay nothing
	haste     float64            // how many seconds its clock gains in a second, after hastenAt
}

type step struct {
	at float64
	do func()
}

// A gatewayModel is one of the source's two gateways.
type gatewayModel struct {
	ref            sphinx.Ref
	dead, unlinked bool
	extraLoss      float64 // of the replies that an ordinary one would deliver
	tick           float64 // the last of the source's pulls that a reply has taken
}

// A trip is one packet's way through the layers.
type trip struct {
	path    sphinx.Path
	reply   bool
	hops    int             // the relays that it entered
	in, out [layers]float64 // when it entered and left each
	arrives bool
}

var (
	serviceKey, _ = ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{7}, 32))
	serviceKEM, _ = hpke.NewDHKEMPrivateKey(serviceKey)
)

// settled is when every world's session has been open for a while, and its attack begins.
const settled = 120.0

// crowd runs n worlds side by side. Each is handed to run at time settled, with a stream open.
func crowd[T any](ctx context.Context, seed uint64, n int, t terms, run func(i int, w *world) T) ([]T, error) {
	results := make([]T, n)
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < n && running.Err() == nil; i++ {
		group.Go(func() error {
			for try := uint64(0); try < 8; try++ { // loss can make an opening late
				if w := openWorld(rand.New(rand.NewPCG(seed, uint64(i)<<3|try)), t); w.chat != noStream {
					results[i] = run(i, w)
					return w.err
				}
			}
			return errors.New("a simulated session never opened")
		})
	}
	return results, cmp.Or(group.Wait(), ctx.Err())
}

const noStream = ^stream.ID(0)

// openWorld runs a new session until it has settled. Its chat is noStream if it did not open in time.
func openWorld(rng *rand.Rand, t terms) *world {
	w := &world{terms: t, view: wholeView, rand: rng, now: 20 * rng.Float64(), mint: mint{bias: t.bias}, chat: noStream, hastenAt: settled}
	for i, at := range rng.Perm(gatewayCount)[:2] {
		w.gateways[i] = gatewayModel{ref: ref(gatewayTier, at), tick: w.now + pullLag}
		w.hello.Shift = uint8(rng.Float64() * mixnet.Shifts)
	}
	w.hello.Padded = t.constant && !t.unshifted
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rng.Uint64())
	config := session.SourceConfig{Service: serviceKey.PublicKey(), Constant: t.constant, Mint: &w.mint, Rand: rand.NewChaCha8(seed)}
	w.source, w.err = session.NewSource(w.clock(), config)
	if w.err != nil {
		return w
	}
	w.tellSource(w.view)
	for w.now < settled/2 && !w.source.Established() {
		w.runUntil(w.now + 1)
	}
	if !w.source.Established() {
		return w
	}
	s, err := w.source.Streams.Open(false)
	w.flushSource()
	w.runUntil(settled)
	if err == nil && w.intake.Streams.Stream(s.ID()) != nil {
		w.chat = s.ID()
		w.up = nil
		w.down = nil
		w.replied = nil
		w.delivered = nil
	}
	return w
}

func (w *world) at(at float64, do func()) {
	at = max(at, w.now)
	i := sort.Search(len(w.agenda), func(i int) bool { return w.agenda[i].at <= at })
	w.agenda = slices.Insert(w.agenda, i, step{at, do})
}

func (w *world) runUntil(end float64) {
	for len(w.agenda) > 0 && w.agenda[len(w.agenda)-1].at <= end {
		next := w.agenda[len(w.agenda)-1]
		w.agenda = w.agenda[:len(w.agenda)-1]
		w.now = next.at
		next.do()
	}
	w.now = end
}

// timer moves one of the drivers' timers.
func (w *world) timer(set *float64, at float64, do func()) {
	at += 1e-6
	if at != *set { // so that rounding never makes it early
		*set = at
		w.at(at, func() {
			if *set == at {
				*set = 0
				do()
			}
		})
	}
}

// clock is the source's clock.
func (w *world) clock() time.Time {
	return genesis.Add(duration(w.now + w.haste*max(w.now-w.hastenAt, 0)))
}

// fromClock is the inverse of clock.
func (w *world) fromClock(t time.Time) float64 {
	at := t.Sub(genesis).Seconds()
	return at - max(at-w.hastenAt, 0)*w.haste/(1+w.haste)
}

// linked returns the gateways that the source is connected to, and finds in the view.
func (w *world) linked() (linked []*gatewayModel) {
	for i := range w.gateways {
		if g := &w.gateways[i]; !g.unlinked && w.view.Accepts(g.ref) {
			linked = append(linked, g)
		}
	}
	return linked
}

func (w *world) tellSource(v *view) {
	var mailboxes []supply.Mailbox
	for _, g := range w.linked() {
		mailboxes = append(mailboxes, supply.Mailbox{Gateway: g.ref})
	}
	w.source.SetNetwork(w.clock(), v, mailboxes)
	w.flushSource()
}

// read has an application take all that has arrived.
func (w *world) read(side stream.Side, m *stream.Mux) {
	for _, s := range m.Streams() {
		if n := len(s.Peek()); n > 0 {
			s.Release(n)
			if w.onRead != nil {
				w.onRead(side, n)
			}
		}
	}
}

func (w *world) flushSource() {
	w.read(stream.Source, w.source.Streams)
	w.source.Flush(w.clock()).Saved()
	if at := w.source.Deadline(); !at.IsZero() {
		w.timer(&w.timers.source, w.fromClock(at), w.flushSource)
	}
	if !w.eager {
		w.timer(&w.timers.slot, w.fromClock(w.source.NextSlot()), w.slot)
	} else if w.timers.slot == 0 {
		w.timer(&w.timers.slot, w.now+session.ConstantInterval.Seconds()-1e-6, w.slot)
	}
}

// slot is one of the source's turns to send. With no message it sends cover.
func (w *world) slot() {
	message := w.source.Slot(w.clock())
	for tries := 8; message == nil && w.eager && tries > 0; tries-- {
		message = w.source.Slot(w.clock())
	}
	w.flushSource()
	w.up = append(w.up, w.now)
	if message == nil && w.onTrip == nil {
		return
	}
	path := w.drawPath()
	if message != nil {
		w.source.Departed(session.Departure{Number: w.source.LastNumber(), At: w.clock(), Holds: path.Holds()})
	}
	if linked := w.linked(); !linked[w.rand.IntN(len(linked))].dead && w.rand.Float64() >= hopLoss {
		if at, ok := w.carry(path, false); ok && message != nil {
			up, _ := w.hello.Delays()
			at += up.Seconds()
			w.at(at, func() { w.reachIntake(message) })
			if w.onSent != nil {
				w.onSent(w.now, at)
			}
		}
	}
}

// drawPath draws a forward path as the source's port would.
func (w *world) drawPath() (path sphinx.Path) {
	for tier := range layers {
		path[tier] = sphinx.Hop{Ref: ref(tier, w.rand.IntN(layerWidth)), Hold: duration(w.rand.ExpFloat64() * meanHold)}
	}
	if w.bias != nil {
		w.bias(&path)
	}
	return path
}

func (w *world) link() float64 { return linkDelay * (1 + w.rand.Float64()) }

// carry takes a packet through the layers, and returns when it reaches the far end.
func (w *world) carry(path sphinx.Path, reply bool) (at float64, ok bool) {
	t := trip{path: path, reply: reply}
	at = w.now + w.link()
	for ; t.hops < layers && w.rand.Float64() >= hopLoss; t.hops++ {
		t.in[t.hops] = at + w.link()
		at = t.in[t.hops] + path[t.hops].Hold.Seconds()
		t.out[t.hops] = at
	}
	t.arrives = t.hops == layers && (!reply || w.rand.Float64() >= hopLoss)
	if w.onTrip != nil {
		w.onTrip(t)
	}
	return at + w.link(), t.arrives
}

func (w *world) reachIntake(message []byte) {
	id, isHello, message, err := session.Route(message)
	now := genesis.Add(duration(w.now))
	known := w.intake != nil && w.intake.ID() == id
	switch {
	case err != nil:
	case isHello:
		var hello *session.Hello
		hello, err = session.ParseHello(serviceKEM, message)
		if err == nil && known {
			w.heard = append(w.heard, sighting{at: w.now, knock: true})
			w.intake.Hello(now, w.view, hello)
		} else if err == nil && !hello.Knock {
			w.intake, err = session.Accept(now, w.view, &session.IntakeConfig{Capacity: 64, BlocksPerReply: w.copies}, hello)
		}
	case known:
		var h *heard
		h, err = w.keys.read(message)
		if err != nil {
			break
		}
		w.heard = append(w.heard, h.sighting(w.now))
		if w.onHeard != nil {
			w.onHeard(h)
		}
		if !w.takenOver {
			err = w.intake.Receive(now, w.view, message)
		}
	}
	w.err = errors.Join(w.err, err)
	w.flushIntake()
}

func (w *world) flushIntake() {
	if w.intake == nil || w.takenOver {
		return
	}
	now := genesis.Add(duration(w.now))
	w.read(stream.Intake, w.intake.Streams)
	b := w.intake.Flush(now, w.view)
	b.Saved()
	w.keys.learn(w.intake.ID(), b.Changes)
	for i := range b.Replies {
		w.fire(&b.Replies[i].Block, b.Replies[i].Message)
	}
	if at := w.intake.Deadline(now, w.view); !at.IsZero() {
		w.timer(&w.timers.intake, at.Sub(genesis).Seconds(), w.flushIntake)
	}
}

// fire sends a reply on a block, unless the block has been spent.
func (w *world) fire(block *sphinx.Block, message []byte) {
	r := w.mint.route(block)
	if r.spent {
		return
	}
	r.spent = true
	w.replied = append(w.replied, w.now)
	g := &w.gateways[0]
	if g.ref != r.path[gatewayTier].Ref {
		g = &w.gateways[1]
	}
	fired := w.now
	spent := *block
	if at, ok := w.carry(r.path, true); ok {
		w.at(at, func() { w.deliver(g, w.mint.route(&spent), fired, message) })
	}
}

// deliver is a gateway's last step. Under constant pacing a reply takes the place of padding.
func (w *world) deliver(g *gatewayModel, r *route, fired float64, message []byte) {
	at := w.now
	if g.dead || w.constant && g.tick > at+longestQueue || g.extraLoss > 0 && w.rand.Float64() < g.extraLoss {
		return
	}
	r.delivered = true
	w.delivered = append(w.delivered, at)
	if w.constant {
		_, down := w.hello.Delays()
		ready := at + down.Seconds()
		if w.onQueued != nil {
			w.onQueued(fired, ready)
		}
		g.tick += padInterval * max(1, math.Ceil((ready-g.tick)/padInterval))
		at = g.tick
	} else {
		w.down = append(w.down, at)
	}
	label := r.label
	w.at(at, func() {
		_ = w.source.Receive(w.clock(), label, message) // a block may have outlived its credential
		w.flushSource()
	})
}

// write has an application write size bytes at that time.
func (w *world) write(side stream.Side, at float64, size int) {
	w.at(at, func() {
		mux := w.source.Streams
		flush := w.flushSource
		if side == stream.Intake {
			mux = w.intake.Streams
			flush = w.flushIntake
		}
		w.err = errors.Join(w.err, mux.Stream(w.chat).Write(make([]byte, size)))
		flush()
	})
}

// upload has the source start to send a document.
func (w *world) upload(size int) {
	s, err := w.source.Streams.Open(true)
	if err == nil {
		err = s.Write(make([]byte, size))
	}
	w.err = errors.Join(w.err, err)
	w.flushSource()
}

// converse has one side write bursts of short messages, so many a second on average, until end.
// It returns when each message is written.
func (w *world) converse(side stream.Side, perSecond, end float64) (written []float64) {
	for at := w.now + w.rand.ExpFloat64()/perSecond; at < end; at += w.rand.ExpFloat64() / perSecond {
		next := at
		for more := true; more; more = w.rand.Float64() < 0.6 {
			w.write(side, next, messageSize)
			written = append(written, next)
			next += 0.7 * w.rand.ExpFloat64()
		}
	}
	slices.Sort(written)
	return written
}

const messageSize = 150
