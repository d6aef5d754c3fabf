package agent

import (
	"testing"
	"time"
	"unsafe"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/known"
)

const year = 366 * 24 * time.Hour

func TestOneClockDoesNotMoveTheNetworksTime(t *testing.T) {
	const silent = time.Duration(-1)
	right := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		own         time.Duration
		authorities [3]time.Duration
	}{
		"ours is ahead":                  {own: year},
		"ours is behind":                 {own: -year},
		"ours is ahead, and one is down": {year, [3]time.Duration{0, silent, 0}},
		"one of theirs is ahead":         {0, [3]time.Duration{year, 0, 0}},
		"one is ahead, and one is down":  {0, [3]time.Duration{year, silent, 0}},
		"one is behind, and one is down": {0, [3]time.Duration{0, silent, -year}},
		"only the one that is ahead":     {0, [3]time.Duration{year, silent, silent}},
	} {
		clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 3)})
		now := right.Add(c.own)
		for i, ahead := range c.authorities {
			if ahead != silent {
				clock.Hear(now, i, right.Add(ahead))
			}
		}
		// It runs on when they have all fallen silent.
		now = now.Add(time.Hour)
		if off := clock.At(now).Sub(right.Add(time.Hour)); off.Abs() > clockSlack || clock.HearsMajority(now) {
			t.Errorf("%s: the network's time is off by %v", name, off)
		}
	}
}

func TestATimeThatIsInDisputeIsInDoubt(t *testing.T) {
	const silent = time.Duration(-1)
	type clocks []time.Duration // ours, and then each authority's
	for name, c := range map[string]struct {
		history        []clocks
		recalled       time.Duration
		earlier, later time.Duration
	}{
		"no majority has been heard":               {history: []clocks{{year, 0, silent, silent}}},
		"ours is outvoted":                         {history: []clocks{{year, 0, 0, silent}}},
		"ours and one of theirs are outvoted":      {history: []clocks{{year, year, 0, 0}}},
		"one is ahead, and one is down":            {history: []clocks{{0, year, 0, silent}}},
		"we share one that is ahead":               {history: []clocks{{year, year, 0, silent}}, earlier: year},
		"we share one that goes back":              {history: []clocks{{0, 0, 0, silent}, {-year, -year, 0, silent}}, later: year},
		"we start with one that is behind":         {history: []clocks{{-year, -year, 0, silent}}, recalled: -year / 2, later: year},
		"a record is ahead, and none is heard":     {history: []clocks{{0, silent}}, recalled: year},
		"we start ahead of the only authority":     {history: []clocks{{year, 0}}},
		"a record is ahead, and the clocks agree":  {history: []clocks{{0, 0, 0, silent}}, recalled: year},
		"the only authority is behind":             {history: []clocks{{0, -year}}, later: year},
		"it is behind, and our records are old":    {history: []clocks{{0, -year}}, recalled: -year / 2, later: year},
		"the only authority goes back":             {history: []clocks{{0, 0}, {0, -year}}, later: year},
		"the only authority is put right":          {history: []clocks{{0, -year}, {0, 0}}},
		"ours jumps ahead of the only authority's": {history: []clocks{{0, 0}, {year, 0}}},
		"ours is put right by the only authority":  {history: []clocks{{year, 0}, {0, 0}}},
	} {
		clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, len(c.history[0])-1)})
		right := time.Now()
		now := right
		for _, ahead := range c.history {
			now = setAhead(right, ahead[0])
			for i, theirs := range ahead[1:] {
				if theirs != silent {
					clock.Hear(now, i, right.Add(theirs))
				}
			}
		}
		clock.Recall(now, right.Add(c.recalled))
		earlier, later := clock.Doubt(now)
		if (earlier-c.earlier).Abs() > clockSlack || (later-c.later).Abs() > clockSlack {
			t.Errorf("%s: it may be %v earlier, or %v later", name, earlier, later)
		}
	}
}

func TestSecondsOfDriftDoNotBearOutAClockThatIsAYearAhead(t *testing.T) {
	clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 1)})
	right := time.Now()
	clock.Hear(right, 0, right)
	const lasts = 48 * time.Hour
	now := setAhead(right.Add(lasts+10*time.Second), year) // it also runs fast, by 58 parts in a million
	clock.Hear(now, 0, right.Add(lasts))
	if _, later := clock.Doubt(now); later > time.Minute {
		t.Errorf("a stamp is %v late", later)
	}
}

func TestANodeThatStartsInDoubtWithOldRecordsStampsNothingEarly(t *testing.T) {
	if known.Bug(t, 686) {
		return
	}
	clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 1)})
	now := time.Now()
	clock.Hear(now, 0, now.Add(-time.Hour))
	clock.Recall(now, now.Add(-2*time.Hour))
	_, later := clock.Doubt(now)
	if early := now.Sub(clock.At(now).Add(later)); early > clockWrong {
		t.Errorf("a stamp is %v early", early)
	}
}

func TestANodeThatStartsBehindAndHearsNoMajorityStampsNothingEarly(t *testing.T) {
	if known.Bug(t, 686) {
		return
	}
	clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 3)})
	right := time.Now()
	now := setAhead(right, -10*time.Minute)
	clock.Recall(now, right)
	_, later := clock.Doubt(now)
	if early := right.Sub(clock.At(now).Add(later)); early > clockWrong {
		t.Errorf("a stamp is %v early", early)
	}
}

func TestANodeThatStartsBehindBelievesOneAuthorityThatItsRecordsBearOut(t *testing.T) {
	if known.Bug(t, 686) {
		return
	}
	clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 3)})
	right := time.Now()
	now := setAhead(right, -year)
	clock.Hear(now, 0, right)
	clock.Recall(now, right)
	if earlier, later := clock.Doubt(now); earlier > clockSlack || (later-year).Abs() > clockSlack {
		t.Errorf("it may be %v earlier, or %v later", earlier, later)
	}
}

func TestANodeThatIsAheadIsNotBorneOutByItsOwnStamps(t *testing.T) {
	if known.Bug(t, 786) {
		return
	}
	right := time.Now()
	now := setAhead(right, year)
	first := right.Add(8 * time.Second)
	stamp := first
	for range 5 { // it starts again, and writes a record
		clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 1)})
		clock.Hear(now, 0, right)
		clock.Recall(now, stamp)
		_, later := clock.Doubt(now)
		stamp = clock.At(now).Add(later)
	}
	if grown := stamp.Sub(first); grown > time.Minute {
		t.Errorf("the error has grown by %v", grown)
	}
}

func TestASoleAuthorityThatIsAheadDatesNothingLate(t *testing.T) {
	if known.Bug(t, 785) {
		return
	}
	clock := NewClock(&directory.Network{Authorities: make([]directory.Peer, 1)})
	now := time.Now()
	clock.Hear(now, 0, now)
	clock.Hear(now, 0, now.Add(year))
	_, later := clock.Doubt(now)
	if late := clock.At(now).Add(later).Sub(now); late > clockWrong {
		t.Errorf("a stamp is %v late", late)
	}
}

// setAhead returns what time.Now gives once the time of day has been set: the monotonic reading is as it was.
func setAhead(now time.Time, by time.Duration) time.Time {
	type inside struct {
		_         uint64
		monotonic time.Duration
	}
	set := now.Add(by)
	(*inside)(unsafe.Pointer(&set)).monotonic -= by
	return set
}

func TestANodeWithAWrongClockKeepsItsKeysAndItsView(t *testing.T) {
	for _, ahead := range []time.Duration{3 * time.Hour, -3 * time.Hour, year, -year} {
		b := newBench(t, 1, time.Hour)
		n := b.gateway
		generation := b.gateway.Generation
		for range 3 {
			for i := range b.authorities {
				n.clock.Hear(b.now.Add(ahead), i, b.now)
				n.hear(b.now, b.book(i))
			}
			n.turn(b.now.Add(ahead))
			if n.Generation != generation || b.network.Epoch(n.view.Began()) != b.network.Epoch(b.now) || !delivers(n.view, n) {
				t.Fatalf("with its clock %v ahead, the node does not accept the keys of the present", ahead)
			}
			b.now = b.now.Add(time.Hour)
		}
	}
}
