package pressure

// These hold each level that the package's comments state, from both sides.

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
)

const (
	testMemory = 64 << 20
	testCap    = 800 << 20
	eighth     = testCap / 8
	indexKeys  = testMemory / keyMemory // would take all the memory
)

var noon = time.Unix(1_800_000_000, 0)

// measuredAs returns a lone node with ten seats. A DiskSpare of zero stands for plenty.
func measuredAs(measured Measurement) *Machine {
	m := New(Config{Seats: 10, Memory: testMemory})
	measured.Cap = testCap
	measured.Share = 1
	if measured.DiskSpare == 0 {
		measured.DiskSpare = 1 << 40
	}
	m.Measure(noon, measured)
	return m
}

// seated adds a session that has had its standing, and been silent, for so long.
func seated(m *Machine, standing Standing, age, silence time.Duration) *Account {
	a := &Account{Session: new(visitor)}
	m.Report(noon.Add(-age), a, Status{Standing: standing, Seated: true, Opened: noon.Add(-age), Heard: noon.Add(-silence)})
	return a
}

func TestRoomAtEachLevel(t *testing.T) {
	const window = limits.InteractiveWindow
	room := func(bulk stream.Admission, chat int) stream.Room { return stream.Room{Bulk: bulk, Chat: chat} }
	full := func(spool int64) Measurement { return Measurement{Spool: spool, Full: true} }
	for name, c := range map[string]struct {
		Measurement
		standing     Standing
		others, mine int64 // memory, of the Firm and of the session
		want         stream.Room
	}{
		"under half the memory":       {Measurement{}, Firm, testMemory/2 - 1, 0, room(stream.Spare, stream.AnyChat)},
		"half":                        {Measurement{}, Firm, testMemory / 2, 0, room(stream.Granted, stream.AnyChat)},
		"nearly all":                  {Measurement{}, Firm, testMemory - 1, 0, room(stream.Granted, stream.AnyChat)},
		"all":                         {Measurement{}, Firm, testMemory, 0, room(stream.Granted, window)},
		"nearly half as much again":   {Measurement{}, Firm, testMemory*3/2 - 1, 0, room(stream.Granted, window/8)},
		"half as much again":          {Measurement{}, Firm, testMemory * 3 / 2, 0, room(stream.NoBulk, window/16)},
		"what the index leaves":       {Measurement{Keys: indexKeys / 2}, Firm, testMemory / 2, 0, room(stream.Granted, window)},
		"a quarter is always left":    {Measurement{Keys: indexKeys}, Firm, testMemory/8 - 1, 0, room(stream.Spare, stream.AnyChat)},
		"the Known have a reserve":    {Measurement{}, Known, 2 * testMemory, testMemory/8 - 1, room(stream.Spare, stream.AnyChat)},
		"which they can use up":       {Measurement{}, Known, 2 * testMemory, testMemory / 4, room(stream.Granted, window)},
		"the spool at its cap":        {full(8 * eighth), Firm, 0, 0, room(stream.Begun, window)},
		"and under a quarter more":    {full(10*eighth - 1), Firm, 0, 0, room(stream.Begun, window/2)},
		"and a quarter more":          {full(10 * eighth), Firm, 0, 0, room(stream.NoBulk, window/4)},
		"the Known, under a half":     {full(12*eighth - 1), Known, 0, 0, room(stream.Spare, stream.AnyChat)},
		"the Known, at a half":        {full(12 * eighth), Known, 0, 0, room(stream.Begun, window)},
		"the Known, nearly at twice":  {full(16*eighth - 1), Known, 0, 0, room(stream.NoBulk, window/8)},
		"nobody at twice":             {full(16 * eighth), Known, 0, 0, room(stream.NoBulk, stream.NoChat)},
		"a disk with little to spare": {Measurement{DiskSpare: diskStep * 3 / 4, Full: true}, Firm, 0, 0, room(stream.NoBulk, window/4)},
		"an index just under its end": {Measurement{Keys: indexKeys*9/8 - 1}, Known, 0, 0, room(stream.Spare, stream.AnyChat)},
		"an index at its end":         {Measurement{Keys: indexKeys * 9 / 8}, Known, 0, 0, room(stream.NoBulk, stream.NoChat)},
	} {
		m := measuredAs(c.Measurement)
		a := new(Account)
		m.Report(noon, new(Account), Status{Memory: c.others})
		m.Report(noon, a, Status{Standing: c.standing, Memory: c.mine})
		if got := m.Room(a); got.Bulk != c.want.Bulk || got.Chat != c.want.Chat {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAStrangerHasFewUploadsOnceAQuarterIsUsed(t *testing.T) {
	for _, c := range []struct {
		Measurement
		Status
		waits bool
	}{
		{Measurement{Spool: 2*eighth - 1, Keys: indexKeys/4 - 1}, Status{Standing: Stranger, Uploads: 1000}, false},
		{Measurement{Spool: 2 * eighth}, Status{Standing: Stranger, Uploads: fewUploads - 1}, false},
		{Measurement{Spool: 2 * eighth}, Status{Standing: Stranger, Uploads: fewUploads}, true},
		{Measurement{Keys: indexKeys / 4}, Status{Standing: Stranger, Uploads: fewUploads}, true},
		{Measurement{Spool: 2 * eighth}, Status{Standing: Known, Uploads: 1000}, false},
		{Measurement{Spool: 2 * eighth}, Status{Standing: Firm, Uploads: 1000}, false},
	} {
		m := measuredAs(c.Measurement)
		a := new(Account)
		m.Report(noon, a, c.Status)
		if got := m.Room(a); (got.Bulk == stream.Begun) != c.waits || got.Chat != stream.AnyChat {
			t.Errorf("%+v has %+v", c, got)
		}
	}
}

func TestStrangersHaveFewStreamsFirst(t *testing.T) {
	for memory, want := range map[int64][2]bool{testMemory/2 - 1: {}, testMemory / 2: {true}, testMemory - 1: {true}, testMemory: {true, true}} {
		m := measuredAs(Measurement{})
		m.Report(noon, new(Account), Status{Memory: memory})
		firm := m.Room(seated(m, Firm, 0, 0))
		if got := [2]bool{m.Room(seated(m, Stranger, 0, 0)).Few, firm.Few}; got != want || firm.SavedOnly == firm.Few {
			t.Errorf("with %d bytes in memory: %v, and %+v", memory, got, firm)
		}
	}
}

func TestWhenStrangersAreRationedAndThenShutOut(t *testing.T) {
	for _, c := range []struct {
		Measurement
		rationed, closed bool
	}{
		{Measurement{Keys: indexKeys*3/4 - 1}, false, false},
		{Measurement{Keys: indexKeys * 3 / 4}, true, false},
		{Measurement{Keys: indexKeys - 1}, true, false},
		{Measurement{Keys: indexKeys}, true, true},
		{Measurement{Spool: 15*eighth - 1, Full: true}, true, false},
		{Measurement{Spool: 15 * eighth, Full: true}, true, true},
		{Measurement{DiskSpare: diskStep/8 + 1, Full: true}, true, false},
		{Measurement{DiskSpare: diskStep / 8, Full: true}, true, true},
	} {
		m := measuredAs(c.Measurement)
		state := m.State(noon)
		refused := m.Knock(noon, Request{}).Verdict == Refuse
		mute := m.Room(seated(m, Stranger, time.Hour, 0)).Chat == stream.NoChat
		if state.Rationed != c.rationed || state.Closed != c.closed || refused != c.closed || mute != c.closed {
			t.Errorf("%+v: %+v; refused %v, mute %v", c.Measurement, state, refused, mute)
		}
		if m.Knock(noon, Request{Returning: true}).Verdict != Wait {
			t.Errorf("%+v: a return is turned away", c.Measurement)
		}
	}
}

// A return must be able to say who it is, and no more.
func TestAClosedCellHearsAReturnsFirstWords(t *testing.T) {
	m := measuredAs(Measurement{Keys: indexKeys})
	a := seated(m, Stranger, 0, 0)
	m.Enter(noon, a)
	m.Spend(a, 0, firstWords/2-1)
	heard := m.Room(a).Chat != stream.NoChat
	m.Spend(a, 0, 1)
	if !heard || m.Room(a).Chat != stream.NoChat {
		t.Errorf("before the end of its first words it is heard: %v; after: %+v", heard, m.Room(a))
	}
}

func TestWhoMakesWayAndInWhatOrder(t *testing.T) {
	m := measuredAs(Measurement{})
	seated(m, Firm, time.Hour, time.Hour)
	seated(m, Opening, time.Hour, time.Hour)
	seated(m, Idle, grace-1, time.Hour)
	seated(m, Known, time.Hour, SilentAfter-1)
	seated(m, Guest, SilentAfter-1, time.Hour) // its node has not listened for long enough
	order := []*Account{
		seated(m, Idle, grace, 0),
		seated(m, Stranger, time.Hour, time.Hour),
		seated(m, Stranger, time.Hour, SilentAfter),
		seated(m, Known, 2*time.Hour, 2*time.Hour),
		seated(m, Stranger, time.Minute, 0),
		seated(m, Stranger, time.Hour, 0),
	}
	for i, c := range []struct{ pressing, returning, leavers int32 }{{0, 0, 1}, {1, 0, 1}, {2, 0, 2}, {3, 0, 3}, {9, 0, 4}, {9, 5, 5}, {9, 9, 6}} {
		turn := m.Deal(noon, Tally{Seated: 10, Waiting: 9, Pressing: c.pressing, Returning: c.returning}, nil)
		if !slices.Equal(turn.Leavers, order[:c.leavers]) {
			t.Errorf("case %d: %d make way, or the wrong ones", i, len(turn.Leavers))
		}
	}
}

// A refusal is final for the source.
func TestWhenAFullHouseRefuses(t *testing.T) {
	late := Request{Asked: noon.Add(-seatWait), Turns: leastTurns}
	paid := Request{Asked: late.Asked, Turns: leastTurns, Returning: true, Proved: returnWork}
	weary := paid
	weary.Asked = noon.Add(-time.Hour)
	for name, c := range map[string]struct {
		Request
		leaving  int32
		standing Standing
		sessions int
		want     Verdict
	}{
		"after its wait":            {late, 0, Firm, 0, Refuse},
		"just before":               {Request{Asked: late.Asked.Add(1), Turns: leastTurns}, 0, Firm, 0, Wait},
		"while one is leaving":      {late, 1, Firm, 0, Ignore},
		"with a tenth idle":         {late, 0, Idle, 1, Refuse},
		"with more":                 {late, 0, Unwanted, 2, Ignore},
		"with a tenth opening":      {late, 0, Opening, 1, Refuse},
		"with a flood of them":      {late, 0, Abandoned, leastFlood, Ignore},
		"a newcomer, for strangers": {late, 0, Stranger, 1, Refuse},
		"a return, for strangers":   {paid, 0, Stranger, 1, Wait},
		"however long it waits":     {weary, 0, Stranger, 1, Ignore},
		"a return, for nobody":      {paid, 0, Firm, 0, Refuse},
	} {
		m := measuredAs(Measurement{})
		for range c.sessions {
			seated(m, c.standing, 0, 0)
		}
		if got := m.Deal(noon, Tally{Seated: 10, Leaving: c.leaving}, []Request{c.Request}).Answers[0]; got.Verdict != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAStrainedNodeOpensOnlySoManyHellos(t *testing.T) {
	m := measuredAs(Measurement{})
	m.Time(time.Millisecond, false)
	for range strainedTimings {
		m.Time(time.Second, false)
	}
	for elapsed, want := range []int{strainedHellos, strainedHellos / 2} {
		m.Measure(noon.Add(time.Duration(elapsed)*time.Second/2), m.measured)
		opened := 0
		for opened <= want && m.Hears(nil) {
			opened++
		}
		if opened != want {
			t.Errorf("%d were opened, and not %d", opened, want)
		}
	}
}

func TestAGrantIsToppedUpOnlyWhenHalfIsUsedAndIsTakenBackIfUnused(t *testing.T) {
	const portion = testMemory / 2 / mostPortionShare
	m := measuredAs(Measurement{})
	first := seated(m, Firm, 0, 0)
	draw := func(at time.Duration, a *Account, held int, taken int64) Grant {
		return m.Draw(noon.Add(at), a, stream.Demand{Backlog: 1 << 30, Granted: held, Wanted: 1 << 30, Taken: taken})
	}
	for _, c := range [][2]int{{0, portion}, {portion/2 + 1, 0}, {portion / 2, portion / 2}} {
		if got := draw(0, first, c[0], 7).More; got != int64(c[1]) {
			t.Errorf("holding %d, it is granted %d", c[0], got)
		}
	}
	if draw(AwayAfter, first, portion, 7).Revoke {
		t.Error("it is taken back though nobody waits")
	}
	for range mostPortionShare {
		draw(0, seated(m, Firm, 0, 0), 0, 0)
	}
	if draw(2*AwayAfter, first, portion, 7+leastUse).Revoke || !draw(3*AwayAfter, first, portion, 6+2*leastUse).Revoke {
		t.Error("while others wait, it is not kept just as long as it is used")
	}
}

func TestTheKnownHaveAQuarterOfThePoolWhateverOthersHold(t *testing.T) {
	const pool = testMemory / 2
	m := measuredAs(Measurement{})
	for range mostPortionShare {
		m.Draw(noon, seated(m, Firm, 0, 0), stream.Demand{Backlog: pool, Wanted: pool / mostPortionShare})
	}
	granted := int64(0)
	for range 8 {
		granted += m.Draw(noon, seated(m, Known, 0, 0), stream.Demand{Backlog: pool / 16, Wanted: pool / 16}).More
	}
	if state := m.State(noon); granted != pool/reserveShare || state.Granted != pool+granted || state.HeldBack != 4 {
		t.Errorf("they were granted %d: %+v", granted, state)
	}
}
