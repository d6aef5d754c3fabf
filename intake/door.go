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
	"example.org/wick/internal/when"
)

const (
	// freeOpenings is how many hellos for new sessions a node takes in a second before it asks for
	// work. Each costs about 0.3 ms, and 40,000 sources that arrive in a minute make 700 a second.
	freeOpenings = 2000

	// An opening counts as abandoned when its source has not followed it up for several round
	// trips. A node asks for work once those take up one in abandonedShare of the cluster's seats,
	// or minAbandoned if that is more, which is above what loss does to honest sources.
	abandonedAfter = 15 * time.Second
	abandonedShare = 50
	minAbandoned   = 64
	// Where there are few seats, Idle sessions crowd them once they hold more than one in idleShare.
	idleShare = 10
	// Abandoned openings lose their seats if a source finds none. Each still counts toward the price for
	// abandonedFor, which is as long as it would otherwise have stayed.
	abandonedFor = 30 * time.Second
	// The work is then set so that whoever abandons them could afford at most tolerated times that
	// many. Holding them to fewer would cost honest sources more, and the seats are to spare.
	tolerated = 4
	// A flood that took every seat while they were free has not shown how much work it can do. It is assumed
	// to have one core. At a lower price it could buy all the seats again before its payments showed its
	// strength.
	coreHashes = 10_000_000 // a second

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
// of any kind: more openings a second than it can afford, seats held by openings that go nowhere,
// or more sessions than any honest crowd (crowd.go).
// Every node issues the same challenges, and nothing is kept about a source that is sent one.
type door struct {
	key      [32]byte
	patience int64         // how many abandoned openings are not yet pressure
	least    int           // the operator's price, in bits
	hold     time.Duration // the network's, by which the timeouts above are stretched

	shortAt atomic.Int64 // when a hello last found no seat, in Unix nanoseconds

	// Of the sessions in memory now, and those lately put out:
	unconfirmed atomic.Int64
	abandoned   atomic.Int64
	wasted      atomic.Int64 // the hashes that the abandoned ones had to pay

	standings [Known + 1]atomic.Int64 // how many sessions have each, but for Firm

	mu       sync.Mutex
	crowd    crowd
	work     int // in bits
	workAt   time.Time
	passed   int // since passedAt
	passedAt time.Time
	spent    map[session.ID]bool // the openings among those passed
}

// check returns the bits of work that an opening costs now, and whether the hello has paid.
func (d *door) check(now time.Time, hello *session.Hello) (work int, paid bool) {
	proved := d.proved(now, hello)
	d.mu.Lock()
	defer d.mu.Unlock()
	// Copies count once, or a single proof sent over and over would raise the price.
	if d.spent[hello.ID] && proved >= d.work {
		return d.work, true
	}
	work, paid = d.admit(now, proved)
	if paid {
		d.spent[hello.ID] = true
	}
	return work, paid
}

// proved returns the bits of work that a hello has done on a challenge that still stands.
func (d *door) proved(now time.Time, hello *session.Hello) int {
	if hello.Challenge == 0 || !d.issued(now, hello.Challenge) {
		return 0
	}
	return hello.Work()
}

// admit is check, with the door locked, for a new opening that proves so many bits.
func (d *door) admit(now time.Time, proved int) (work int, paid bool) {
	d.adjust(now)
	work = d.work
	if proved < work {
		return work, false
	}
	if now.Sub(d.passedAt) >= time.Second {
		d.recount(now)
	}
	d.passed++
	if d.passed >= freeOpenings {
		d.raise(now, max(leastWork, d.work+1))
		d.recount(now)
	}
	return work, true
}

// adjust lowers the work for the calm that has passed, and raises it for abandoned openings.
func (d *door) adjust(now time.Time) {
	if calm := int(now.Sub(d.workAt) / when.Stretch(calmEvery, d.hold)); calm > 0 {
		d.work -= calm
		d.workAt = now
		if d.work < leastWork {
			d.work = 0
		}
	}
	d.work = max(d.work, d.least, d.crowd.work(now))
	// An opening is known to be abandoned only after many seconds, so a price that followed their number would
	// swing up and down. The work that was paid for them does not depend on the price: it measures what the
	// attacker can afford. So set the price at which that work buys only a tolerable number.
	if d.abandoned.Load() >= d.patience {
		wasted := d.wasted.Load()
		affordable := tolerated * d.patience
		if d.overrun(now) {
			wasted *= tolerated // they ran out of seats to buy, so their means are greater
			if d.abandoned.Load() >= affordable {
				wasted = max(wasted, coreHashes*int64(abandonedFor/time.Second))
			}
		}
		d.raise(now, max(leastWork, bits.Len64(uint64(wasted/affordable))))
	}
}

func (d *door) recount(now time.Time) {
	d.passed = 0
	d.passedAt = now
	d.spent = map[session.ID]bool{}
}

// abandon counts so many more openings, or fewer, that each cost that much work.
func (d *door) abandon(count int64, work int) {
	d.abandoned.Add(count)
	d.wasted.Add(count << work)
}

func (d *door) raise(now time.Time, work int) {
	work = min(work, session.MaxWork)
	if work >= d.work {
		d.work = work
		d.workAt = now
	}
}

// crowded reports whether many seats are held by openings that may yet come to nothing.
func (d *door) crowded(seats int) bool {
	idle := d.standings[Idle].Load()
	return max(d.unconfirmed.Load(), d.abandoned.Load(), idle) >= d.patience || idle*idleShare > int64(seats)
}

// overrun reports whether abandoned openings are keeping sources out, and so are to be put out.
func (d *door) overrun(now time.Time) bool {
	sinceShort := now.Sub(time.Unix(0, d.shortAt.Load())).Abs() // the time of day may have been set back
	return d.abandoned.Load() >= d.patience && sinceShort < when.Stretch(abandonedAfter, d.hold)
}

// remember counts an abandoned opening that is put out.
func (d *door) remember(work int) {
	d.abandon(1, work)
	time.AfterFunc(when.Stretch(abandonedFor, d.hold), func() { d.abandon(-1, work) })
}

// price returns the bits of work that an opening costs.
func (d *door) price(now time.Time) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.adjust(now)
	return d.work
}

func (d *door) challenge(now time.Time) uint64 {
	mac := hmac.New(sha256.New, d.key[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(now.Truncate(when.Stretch(challengePeriod, d.hold)).Unix())))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// issued reports whether a challenge is this period's, or one of the two before.
func (d *door) issued(now time.Time, challenge uint64) bool {
	for age := range time.Duration(3) {
		if challenge == d.challenge(now.Add(-age*when.Stretch(challengePeriod, d.hold))) {
			return true
		}
	}
	return false
}
