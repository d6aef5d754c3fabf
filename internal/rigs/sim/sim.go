// Package sim is the one simulated world: a virtual clock, a model of the mix network, and the
// drivers' work for one source and one intake. The tests of package session and the attacks that
// need thousands of sessions both run in it.
//
//	clock.go      virtual time
//	directory.go  nodes that come and go, and views that lag behind them
//	loss.go       nodes that drop more than others, and the loss that the authorities measure
//	paths.go      packets, which take the paths and holds that the source really chose
//	source.go     the source's timers and slots, and its links to its gateways
//	mint.go       reply blocks with no cryptography
//
// All of a world's chance comes from one generator, so a seed repeats exactly. It judges nothing.
// It knows the two ends only as a [Source] and an [Intake], so each user brings its own disks,
// applications and checks, and breaks an end by wrapping it.
package sim

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/sphinx"
)

// Conditions are the settings of a network.
type Conditions struct {
	Relays, Gateways int           // relays in each layer
	Sites            int           // from 2 to 9, or 0 for none; each tier's nodes are dealt to them in turn
	Hold             time.Duration // the mean at each relay
	KeyLifetime      time.Duration
	QuietSlot        time.Duration // for each source's cloak
	Loss             float64       // at each of four hops
	ListedLoss       float64       // what the view says of a whole path
	Duplicate        float64       // the chance of a second copy: more than the replay filters would let through
	Dawdle           float64       // the chance of meeting a paused relay
	Queue            time.Duration // added to every packet's way
}

// Newsday returns the network of the main scenarios.
func Newsday() Conditions {
	c := Conditions{Relays: 50, Gateways: 12, Hold: 450 * time.Millisecond, KeyLifetime: time.Hour}
	c.SetLoss(0.1)
	return c
}

// SetLoss sets the loss at each hop, and has the view tell the truth about it.
func (c *Conditions) SetLoss(loss float64) {
	c.Loss = loss
	c.ListedLoss = 1 - math.Pow(1-loss, Tiers)
}

// An Intake is the service's end. It sends with [World.Fire].
type Intake interface {
	Reach(message []byte, duplicate bool)
	// Flush saves and sends what is due, and calls [World.WakeIntake].
	Flush()
}

// A World is one session's surroundings. Sessions do not affect each other, but through a shared
// Bottleneck, so a crowd is many worlds.
type World struct {
	Conditions
	Clock
	Rand *rand.Rand
	Mint Mint

	View        *View
	ServiceRuns uint8  // how often all of the service's nodes have restarted, for the next view
	Restores    uint32 // and how often from a backup
	Shelf       string // the name of their shelves, if they give one
	NodeRuns    uint8  // how often one of them has, alone
	ServiceAway int    // how many faults keep all its nodes out of the view
	Outage      bool   // as the authorities say
	Revocations uint32 // of the service's keys, as far as sources have heard

	Own      [2]OwnGateway // the source's: at first, gateways 0 and 1
	Landing  time.Time     // when all the packets that are in flight will have arrived
	IntakeAt time.Time     // when the intake is next to be flushed

	// All of these may be nil.
	Uplink, Bottleneck *Link                           // before the relays, and after them
	Filter             func(reply bool) bool           // drops a packet, if it returns false
	Bias               func(*sphinx.Path)              // changes each path that the source's port draws
	OnView             func()                          // is called before the ends are told of a new view
	OnTrip             func(Trip)                      // sees every packet that sets out, cover too
	AtGateway          func(block int, deliver func()) // may delay a reply's delivery, or drop it

	nodes            [Tiers][]node
	frozenUntil      time.Time
	source           Source
	intake           Intake
	slotAt, sourceAt time.Time
	mailboxes        []cloak.Mailbox // as the source was last told
	cutOff           bool            // the source has lost all its gateways, and is to be told so once it has one again
}

// New returns a world at [Genesis], with every node up and no source yet.
func New(c Conditions, rng *rand.Rand, intake Intake) *World {
	w := &World{Conditions: c, Clock: Clock{Now: Genesis}, Rand: rng, intake: intake}
	w.Own[1].Place = 1
	for tier := range GatewayTier {
		w.nodes[tier] = make([]node, c.Relays)
	}
	w.nodes[GatewayTier] = make([]node, c.Gateways)
	w.View = w.survey()
	return w
}

// WakeIntake sets the intake's timer. The zero time stops it.
func (w *World) WakeIntake(at time.Time) { w.setTimer(&w.IntakeAt, at, w.intake.Flush) }

// Uniform draws a duration.
func (w *World) Uniform(from, to time.Duration) time.Duration {
	return from + time.Duration(w.Rand.Int64N(int64(to-from)))
}

// Exponential draws a duration.
func (w *World) Exponential(mean time.Duration) time.Duration {
	return time.Duration(w.Rand.ExpFloat64() * float64(mean))
}

// NewRand returns a generator for a source, seeded from the world's.
func (w *World) NewRand() *rand.ChaCha8 {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.Rand.Uint64())
	return rand.NewChaCha8(seed)
}

// ServiceKey and ServiceKEM are the service's handshake key, before any revocation.
var ServiceKey, ServiceKEM = KeyAfter(0)

// KeyAfter returns the service's handshake key after so many revocations.
func KeyAfter(revocations uint32) (*ecdh.PublicKey, hpke.PrivateKey) {
	key, _ := ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{7 + 8*byte(revocations)}, 32)) // any 32 bytes will do
	kem, _ := hpke.NewDHKEMPrivateKey(key)
	return key.PublicKey(), kem
}
