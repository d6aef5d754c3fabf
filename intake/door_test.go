package intake

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/session"
	"example.org/wick/internal/store"
)

var epoch = time.Unix(1_800_000_000, 0)

func TestHonestCrowdsDoNoWork(t *testing.T) {
	// All on one node, and with every hello of a refused source arriving, since those count too.
	for _, crowd := range []struct {
		hellos int
		over   time.Duration
	}{{40_000, time.Minute}, {2_000 + 4*1_000, 20 * time.Second}} {
		d := door{patience: minAbandoned}
		now := epoch
		rng := rand.New(rand.NewPCG(1, 1))
		for range crowd.hellos {
			now = now.Add(time.Duration(rng.ExpFloat64() * float64(crowd.over) / float64(crowd.hellos)))
			if work, paid := d.admit(now, 0); !paid {
				t.Fatalf("%d in %v: asked for %d bits", crowd.hellos, crowd.over, work)
			}
		}
	}
}

// flood plays an attacker who can try so many nonces a second and send 20,000 hellos, and who
// follows up no opening. It returns the most work asked for and the most seats held once it has
// been noticed.
func flood(d *door, hashRate float64) (work, seats int, end time.Time) {
	const (
		tick           = 100 * time.Millisecond
		ticks          = 6000
		seatTicks      = 450
		abandonedTicks = 150
	)
	var opened [ticks][]int // the work that each cost
	hashes := 0.0
	held := 0
	for i := range ticks {
		end = epoch.Add(time.Duration(i) * tick)
		hashes += hashRate * tick.Seconds()
		for range 2000 {
			bits := d.price(end)
			cost := math.Exp2(float64(bits))
			if hashes < cost {
				break
			}
			d.admit(end, bits)
			hashes -= cost
			opened[i] = append(opened[i], bits)
		}
		hashes = min(hashes, math.Exp2(session.MaxWork))
		held += len(opened[i])
		if i >= abandonedTicks {
			for _, bits := range opened[i-abandonedTicks] {
				d.abandon(1, bits)
			}
		}
		if i >= seatTicks {
			for _, bits := range opened[i-seatTicks] {
				d.abandon(-1, bits)
				held--
			}
		}
		if i > 2*seatTicks {
			work = max(work, d.work)
			seats = max(seats, held)
		}
	}
	return work, seats, end
}

func TestWorkGrowsWithAFloodAndEndsAfterIt(t *testing.T) {
	const (
		limit = 5000
		core  = 10e6
	)
	last := 0
	for _, cores := range []float64{1, 10, 100} {
		d := door{patience: limit / abandonedShare}
		work, seats, end := flood(&d, cores*core)
		t.Logf("%3.0f cores: up to %d bits, and %d seats", cores, work, seats)
		if work <= last || cores <= 10 && seats > limit/2 {
			t.Errorf("%.0f cores: %d bits after %d, and %d seats held", cores, work, last, seats)
		}
		last = work
		d.abandoned.Store(0)
		if d.price(end.Add(3*time.Minute)) > 0 {
			t.Error("work is still asked for")
		}
	}
}

func TestAFloodThatTookEverySeatForNothingCannotBuyThemAgain(t *testing.T) {
	const seats = 1000
	d := door{patience: minAbandoned}
	d.shortAt.Store(epoch.UnixNano())
	d.abandon(minAbandoned, 0)
	if d.price(epoch) != leastWork {
		t.Errorf("a full house with a few slow sources costs %d bits", d.price(epoch))
	}
	d.abandon(seats-minAbandoned, 0)
	if bought := coreHashes * int((abandonedAfter + abandonedFor).Seconds()) >> d.price(epoch); bought > seats/4 {
		t.Errorf("one core buys %d seats before the first of them expires", bought)
	}
}

func TestOneProofSentOverAndOverRaisesNoPrice(t *testing.T) {
	d := door{patience: minAbandoned}
	hello := new(session.Hello)
	for range 3 * freeOpenings {
		d.check(epoch, hello)
	}
	if work := d.price(epoch); work > 0 {
		t.Errorf("copies of one hello raised the price to %d bits", work)
	}
	for i := range freeOpenings {
		d.check(epoch, &session.Hello{ID: session.ID{1, byte(i), byte(i >> 8)}})
	}
	if d.price(epoch) == 0 {
		t.Error("as many different ones did not")
	}
}

func TestChallengesExpire(t *testing.T) {
	d := door{key: [32]byte{1}}
	other := door{key: [32]byte{2}}
	c := d.challenge(epoch)
	if !d.issued(epoch.Add(2*challengePeriod), c) || d.issued(epoch.Add(3*challengePeriod), c) ||
		d.issued(epoch.Add(-challengePeriod), c) || other.issued(epoch, c) {
		t.Error("a challenge is honoured at the wrong time, or by the wrong service")
	}
}

func FuzzRecordKey(f *testing.F) {
	for _, key := range []string{"", "head", "log/1/2", "/"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		parseRecord(store.Entry{Key: key})
		id := wick.SessionID{7}
		r, err := parseRecord(store.Entry{Key: recordKey(id, key)})
		if err != nil || r.Session != id || r.Key != key || !strings.HasPrefix(recordKey(id, key), recordSpace) {
			t.Errorf("%q came back as %+v, %v", key, r, err)
		}
	})
}

// buySeats plays an attacker who completes every handshake, as fast as 100 Mbit/s and its cores allow.
// It returns how many sessions it opened, and the last price.
func buySeats(hashRate float64, length time.Duration, keep bool) (opened, work int) {
	const (
		tick          = 100 * time.Millisecond
		hellosPerTick = 150
	)
	d := door{patience: defaultAdmit / abandonedShare, crowd: crowd{free: freeCrowd}}
	hashes := 0.0
	for now := epoch; now.Before(epoch.Add(length)); now = now.Add(tick) {
		hashes += hashRate * tick.Seconds()
		for range hellosPerTick {
			work = d.price(now)
			if hashes < math.Exp2(float64(work)) {
				break
			}
			hashes -= math.Exp2(float64(work))
			opened++
			d.admit(now, work)
			d.opened(now, 1)
			if keep {
				d.setSeated(opened)
			}
		}
		hashes = min(hashes, math.Exp2(session.MaxWork))
	}
	return opened, work
}

func TestACrowdIsFreeAndAFloodCannotFillTheHouse(t *testing.T) {
	const core = 10e6
	if opened, work := buySeats(core, 30*time.Second, true); opened < 40_000 || work > 0 {
		t.Errorf("a crowd of %d is asked for %d bits", opened, work)
	}
	for _, keep := range []bool{true, false} { // its sessions, or close each at once
		opened, work := buySeats(4*core, 10*time.Minute, keep)
		t.Logf("four cores open %d sessions in ten minutes, the last for %d bits", opened, work)
		if opened > defaultAdmit*4/5 {
			t.Error("that is too many")
		}
	}
	if opened, work := buySeats(4*core, 3*time.Hour, true); opened >= defaultAdmit || work > mostCrowdWork {
		t.Errorf("in three hours they open %d, the last for %d bits", opened, work)
	}
}
