package cloak

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/network/pace"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

// A wish is what a session asks of its pacer before every slot.
type wish struct {
	least   pace.Level
	backlog float64
	ceiling pace.Level
}

func paced(config Config) *pair {
	config.Rand = rand.NewChaCha8([32]byte{1})
	p := &pair{Cloak: New(start, config), now: start}
	p.Cover(p)
	return p
}

// slots returns how many there are in so long, and how many of those the session is offered.
func (p *pair) slots(d time.Duration, w wish) (all, offered float64) {
	end := p.now.Add(d)
	p.Pacer.Pace(p.now, w.least, w.backlog, w.ceiling)
	for p.NextSlot().Before(end) {
		p.now = p.NextSlot()
		all++
		if p.Slot(p.now) != nil {
			offered++
		}
		p.Pacer.Pace(p.now, w.least, w.backlog, w.ceiling)
	}
	p.now = end
	return all, offered
}

func near(got, want float64) bool { return math.Abs(got-want) < 4*math.Sqrt(want) }

func TestASessionGetsNoMoreSlotsThanItsUserAllows(t *testing.T) {
	const seconds = 1000
	const all = pace.MaxLevels
	for name, c := range map[string]struct {
		Config
		wish
		least, most float64 // a second
	}{
		"nothing to say":               {Config{}, wish{pace.Quiet, 0, all}, 0.06, 0.14},
		"a small backlog":              {Config{}, wish{pace.Quiet, 5, all}, 1.8, 2.2},
		"a larger one":                 {Config{}, wish{pace.Quiet, 7, all}, 11.5, 12.5},
		"under a ceiling":              {Config{Fast: true}, wish{all, 1e9, pace.Racing}, 11.5, 12.5},
		"no bytes of its own":          {Config{}, wish{pace.Racing, 0, all}, 2, 6},
		"any backlog":                  {Config{}, wish{all, 1e9, all}, 39, 42},
		"any backlog, by choice":       {Config{Fast: true}, wish{all, 1e9, all}, 630, 650},
		"no bytes, by choice":          {Config{Fast: true}, wish{pace.Racing, 0, all}, 11.5, 12.5},
		"any backlog, at a fixed pace": {Config{Constant: true, Fast: true}, wish{all, 1e9, all}, 3.999, 4},
	} {
		slots, offered := paced(c.Config).slots(seconds*time.Second, c.wish)
		if rate := slots / seconds; rate < c.least || rate > c.most {
			t.Errorf("with %s: %v slots a second", name, rate)
		}
		if c.Constant && !near(offered, slots*2/3) || !c.Constant && offered != slots {
			t.Errorf("with %s: the session is offered %v slots of %v", name, offered, slots)
		}
	}
}

func TestOnlyADocumentsFirstSlotsAreAboveTheTop(t *testing.T) {
	p := paced(Config{})
	slots := 0
	p.Pacer.Pace(p.now, pace.MaxLevels, 1e9, pace.MaxLevels)
	for ; p.Pacer.Level() > pace.Uploading; slots++ {
		if p.Pacer.Level() > pace.Uploading+1 || slots > 2*limits.Sprint {
			t.Fatalf("slot %d is at level %d", slots, p.Pacer.Level())
		}
		p.now = p.NextSlot()
		p.Slot(p.now)
		p.Pacer.Pace(p.now, pace.MaxLevels, 1e9, pace.MaxLevels)
	}
	if slots < limits.Sprint {
		t.Errorf("%d slots were", slots)
	}
}

// Or its end would mark the last real packet.
func TestALevelOutlastsItsNeedByARandomTime(t *testing.T) {
	const trials = 400
	for from, mean := range map[pace.Level]time.Duration{pace.Talking: limits.LingerTalking, pace.Racing: limits.LingerRacing, pace.Uploading: limits.LingerFaster} {
		p := paced(Config{Fast: true})
		long := 0.0
		for range trials {
			p.Pacer.Pace(p.now, from, 0, from)
			began := p.now
			for ; p.Pacer.Level() == from; p.now = p.now.Add(mean / 50) {
				p.Pacer.Pace(p.now, pace.Quiet, 0, pace.MaxLevels)
			}
			if want := min(from-1, pace.Talking); p.Pacer.Level() != want {
				t.Fatalf("level %d fell to %d", from, p.Pacer.Level())
			}
			if p.now.Sub(began) > mean {
				long++
			}
		}
		if !near(long, trials/math.E) {
			t.Errorf("level %d lasted longer than its mean %v times of %d", from, long, trials)
		}
	}
}

func TestWakingFromSleepIsNoBurst(t *testing.T) {
	p := paced(Config{Constant: true})
	p.now = p.now.Add(time.Hour)
	p.Slot(p.now)
	if !p.NextSlot().After(p.now) {
		t.Errorf("the next slot was due %v ago", p.now.Sub(p.NextSlot()))
	}
}

func TestRatesThatANetworkMayNotAskForAreIgnored(t *testing.T) {
	p := paced(Config{Fast: true})
	p.Pacer.Pace(p.now, pace.MaxLevels, 1, pace.MaxLevels)
	p.SetRates(pace.Rates{1, 2, 12, 20})
	p.SetRates(pace.Rates{1, 2, 12, 1e6})
	if slots, _ := p.slots(10*time.Second, wish{pace.MaxLevels, 1, pace.MaxLevels}); !near(slots, 200) {
		t.Errorf("%v slots in ten seconds", slots)
	}
}

func TestAServiceCanMakeASourceRaceOnlyForItsRation(t *testing.T) {
	p := paced(Config{})
	slots := 0
	p.Pacer.Pace(p.now, pace.Racing, 0, pace.MaxLevels)
	for ; p.Pacer.Level() == pace.Racing && slots < 1000; slots++ {
		p.now = p.NextSlot()
		p.Slot(p.now)
		p.Pacer.Pace(p.now, pace.Racing, 0, pace.MaxLevels)
	}
	if slots < limits.FavourBurst || slots > 2*limits.FavourBurst || p.Pacer.Level() != pace.Talking {
		t.Errorf("it raced for %d slots, and then took level %d", slots, p.Pacer.Level())
	}
}

func TestADocumentsEndGoesAsFastAsItsStart(t *testing.T) {
	p := paced(Config{Fast: true})
	p.Pacer.Pace(p.now, pace.MaxLevels, 1, pace.MaxLevels)
	if slots, _ := p.slots(time.Minute, wish{pace.Uploading, 1, pace.MaxLevels}); !near(slots, 60*640) {
		t.Errorf("%v slots in a minute", slots)
	}
}

func TestAViewThatLosesMostPathsBringsOneQuietSlotForward(t *testing.T) {
	const sources = 1000
	thinned := new(network)
	for layer := range supply.Layers {
		nodes := new(network).Nodes(layer)
		for _, ref := range nodes[:len(nodes)/3] {
			thinned.down = append(thinned.down, ref.Node)
		}
	}
	trip := holdsPerTrip * thinned.Hold()
	slots := 0.0
	for seed := range sources {
		p := newSeededPair(64, seed)
		p.SetNetwork(p.now, thinned, mailboxesAt(0, 1))
		if wait := p.NextSlot().Sub(p.now); wait > trip {
			t.Fatalf("the first slot comes after %v", wait)
		}
		for end := p.now.Add(time.Minute); p.NextSlot().Before(end); slots++ {
			p.Slot(p.NextSlot())
		}
	}
	if usual := 60 * pace.Default[pace.Quiet]; slots < sources*usual || slots > sources*(usual+1) {
		t.Errorf("%d sources had %v slots in a minute", sources, slots)
	}
}

func TestASessionCanBringForwardOnlyAFewSlotsAndOnlyAfterALoss(t *testing.T) {
	p := newSeededPair(64, 1)
	brought := func() (count int) {
		for range 100 {
			p.Pacer.BringForward(p.now)
			if p.Pacer.brought {
				count++
			}
			p.now = p.NextSlot()
			p.Slot(p.now)
		}
		return count
	}
	if count := brought(); count > 0 {
		t.Errorf("%d slots came early with no node lost", count)
	}
	p.SetNetwork(p.now, &network{down: []sphinx.NodeID{new(network).Nodes(0)[0].Node}}, mailboxesAt(0, 1))
	if count := brought(); count != 10 {
		t.Errorf("%d slots came early after one view", count)
	}
}
