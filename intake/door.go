package intake

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/session"
)

const (
	// freeOpenings is how many hellos for new sessions a node takes in a second before it asks for
	// work. Each costs about 0.3 ms, and 40,000 sources that arrive in a minute make 700 a second.
	freeOpenings = 2000
	// maxOpening bounds a shard's hellos that wait for a seat: seconds' worth, at the free rate.
	maxOpening = 256

	// An opening counts as abandoned when its source has not followed it up for several round
	// trips. A node asks for work once those take up one in abandonedShare of the cluster's seats,
	// or minAbandoned if that is more, which is above what loss does to honest sources.
	abandonedAfter = 15 * time.Second
	abandonedShare = 50
	minAbandoned   = 64

	// leastWork takes a few milliseconds. Less would not be worth the round trip that asks for it.
	leastWork = 16
	// calmEvery is how long the pressure must stay off for the work to be halved. It is longer
	// than a round trip, so that most answers come while their demand still stands.
	calmEvery = 10 * time.Second
	// A challenge is issued for one period and honoured for two more, in which even
	// [session.MaxWork] can be done.
	challengePeriod = time.Minute
)

// A door decides how much work a new session costs. It is none until the node is under pressure,
// of either kind: more openings than it can afford, or seats held by openings that go nowhere.
// Every node issues the same challenges, and nothing is kept about a source that is sent one.
type door struct {
	key       [32]byte
	patience  int          // how many abandoned openings are not yet pressure
	abandoned atomic.Int64 // in memory now

	mu       sync.Mutex
	work     int // in bits
	workAt   time.Time
	passed   int // since passedAt
	passedAt time.Time
}

// check returns nil if the hello may pass, and otherwise the replies that demand work of it.
func (d *door) check(now time.Time, hello *session.Hello) []session.Reply {
	proved := 0
	if hello.Challenge != 0 && d.issued(now, hello.Challenge) {
		proved = hello.Work()
	}
	if work := d.admit(now, proved); work > 0 {
		return hello.Demand(d.challenge(now), work)
	}
	return nil
}

// admit counts a hello that proves so many bits and returns zero, or returns the bits that it needs.
func (d *door) admit(now time.Time, proved int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if calm := int(now.Sub(d.workAt) / calmEvery); calm > 0 {
		if d.work, d.workAt = d.work-calm, now; d.work < leastWork {
			d.work = 0
		}
	}
	// Abandonment shows late, so the work follows its size and does not keep climbing while it lasts.
	if over := int(d.abandoned.Load()) / d.patience; over > 0 {
		d.raise(now, leastWork+2*bits.Len(uint(over)))
	}
	if proved < d.work {
		return d.work
	}
	if now.Sub(d.passedAt) >= time.Second {
		d.passed, d.passedAt = 0, now
	}
	if d.passed++; d.passed >= freeOpenings {
		d.raise(now, max(leastWork, d.work+1))
		d.passed, d.passedAt = 0, now
	}
	return 0
}

func (d *door) raise(now time.Time, work int) {
	if work = min(work, session.MaxWork); work >= d.work {
		d.work, d.workAt = work, now
	}
}

// crowded reports whether abandoned openings are holding many seats.
func (d *door) crowded() bool { return int(d.abandoned.Load()) >= d.patience }

// demanded returns the bits of work that were last demanded.
func (d *door) demanded() int { return d.admit(time.Now(), -1) }

func (d *door) challenge(now time.Time) uint64 {
	mac := hmac.New(sha256.New, d.key[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(now.Truncate(challengePeriod).Unix())))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (d *door) issued(now time.Time, challenge uint64) bool {
	for age := range time.Duration(3) {
		if challenge == d.challenge(now.Add(-age*challengePeriod)) {
			return true
		}
	}
	return false
}
