package agent

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/known"
)

const (
	step = 10 * time.Millisecond
	liar = 2 // the seat
)

// A spread is a bench of two gateways, one near the authorities and one far from them.
type spread struct {
	*bench
	gateways []*benchNode
	intake   *benchNode
	books    [3]*Book
	others   [3]*Courier
	passes   [3]bool // whether each authority passes the others' opinions on
	away     [3]bool // whether each is down
	mail     []letter
	shown    [2][]showing
}

type letter struct {
	at   time.Time
	read func()
}

// A showing is an edition, and what a source would make of the intake node by it.
type showing struct {
	at     time.Time
	status directory.Status
	era    uint32
}

func newSpread(t *testing.T) *spread {
	s := &spread{bench: newBench(t, 5, time.Hour), passes: [3]bool{true, true, true}}
	s.now = when.OnBeat(s.now, time.Second)
	s.gateways = s.nodes[15:17]
	s.intake = s.nodes[17]
	for seat := range s.books {
		s.others[seat] = NewCourier(s.network)
	}
	for seat := range s.books {
		s.announce(seat, s.signed(seat, directory.Working, 1))
	}
	s.pass(5 * time.Second)
	s.shown = [2][]showing{}
	return s
}

// signed returns an authority's opinion, with that word on the intake node.
func (s *spread) signed(seat int, status directory.Status, era uint32) *Book {
	s.intake.Status = status
	s.intake.Report.Era = era
	now := s.now
	s.now = now.Add(-time.Millisecond)
	return s.book(seat)
}

// announce sends an opinion to everyone.
func (s *spread) announce(seat int, b *Book) {
	s.books[seat] = b
	s.tellAuthorities(b)
	s.tellGateways(seat)
}

func (s *spread) tellAuthorities(b *Book) {
	for seat := range s.others {
		s.post(50*time.Millisecond, func() { s.tell(seat, b.Bulletin()) })
	}
}

// tell gives one authority something to pass on.
func (s *spread) tell(seat int, b directory.Bulletin) { s.others[seat].Take(s.now, s.books[seat], b) }

func (s *spread) tellGateways(seat int) {
	if s.away[seat] {
		return
	}
	b := *s.books[seat]
	if s.passes[seat] {
		b.Passed = b.Passing(s.network, s.others[seat].Due).Opinions
		b.Passed[seat] = nil
	}
	for g, gateway := range s.gateways {
		s.post(time.Duration(10+80*g)*time.Millisecond, func() { gateway.hear(s.now, &b) })
	}
}

func (s *spread) post(delay time.Duration, read func()) {
	s.mail = append(s.mail, letter{s.now.Add(delay), read})
}

func (s *spread) pass(d time.Duration) {
	for range d / step {
		s.now = s.now.Add(step)
		s.mail = slices.DeleteFunc(s.mail, func(l letter) bool {
			if !l.at.After(s.now) {
				l.read()
			}
			return !l.at.After(s.now)
		})
		for seat := range s.others {
			before := s.others[seat].Due
			s.others[seat].Release(s.now)
			if s.passes[seat] && s.others[seat].Due != before {
				s.tellGateways(seat)
			}
		}
		for g := range s.gateways {
			s.advance(g)
		}
	}
}

func (s *spread) advance(g int) {
	gateway := s.gateways[g]
	for seat := range s.books {
		if !s.away[seat] {
			gateway.clock.Hear(s.now, seat, s.now)
		}
	}
	before := gateway.editions
	gateway.turn(s.now)
	for seat, opinions := range gateway.handBack[:len(s.others)] {
		s.tell(seat, directory.Bulletin{Opinions: opinions})
	}
	if gateway.editions == before {
		return
	}
	source := directory.NewFollower(s.network)
	source.Add(s.now, gateway.edition.Bulletin)
	e := source.View().Entry(s.intake.ID)
	s.shown[g] = append(s.shown[g], showing{s.now, e.Status, e.Report.Era})
}

func (s *spread) expectAlike() {
	s.t.Helper()
	s.pass(2 * time.Second)
	if !slices.Equal(s.shown[0], s.shown[1]) {
		s.t.Errorf("one gateway published\n%v\nand the other\n%v", s.shown[0], s.shown[1])
	}
	if len(s.shown[0]) < 5 {
		s.t.Errorf("only %d editions were compared", len(s.shown[0]))
	}
}

// The service tells each authority apart, so it can make what a majority says as brief as it likes.
func TestAServiceCannotFlickerAtSomeGatewaysAlone(t *testing.T) {
	s := newSpread(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		seat := random.IntN(3)
		status := []directory.Status{directory.Absent, directory.Working, directory.Working}[random.IntN(3)]
		s.announce(seat, s.signed(seat, status, 1+random.Uint32N(2)))
		s.pass(step + time.Duration(random.Int64N(int64(2*Pulse))))
	}
	s.expectAlike()
}

// The service has the honest two differ, so that the liar has the casting vote.
func TestOneAuthorityCannotTellTwoGatewaysTwoThings(t *testing.T) {
	s := newSpread(t)
	s.announce(0, s.signed(0, directory.Absent, 1))
	s.passes[liar] = false
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		status := []directory.Status{directory.Absent, directory.Working}[random.IntN(2)]
		lie := s.signed(liar, status, 1)
		chosen := s.gateways[random.IntN(2)]
		switch random.IntN(5) {
		case 0:
			chosen.hear(s.now, lie)
		case 1:
			chosen.overhear(s.now, lie.Bulletin())
		case 2:
			s.tell(random.IntN(2), lie.Bulletin())
		case 3: // backdated, to arrive as a pulse is counted
			s.pass(2 * Pulse)
			s.tellAuthorities(lie)
		case 4: // it passes on an honest opinion at once, and to one gateway
			s.announce(0, s.signed(0, status, 1))
			lie.Passed[0] = s.books[0].Opinion
			chosen.hear(s.now, lie)
		}
		s.pass(step + time.Duration(random.Int64N(int64(2*Pulse))))
	}
	s.expectAlike()
}

// restartBehindALiar has the honest two differ, and the liar be the first to reach a gateway that has restarted.
// It tells that one alone that the intake node is absent, in an opinion with that date.
func (s *spread) restartBehindALiar(date time.Time) {
	s.announce(0, s.signed(0, directory.Absent, 1))
	s.pass(2 * time.Second)
	s.restart(s.lie(directory.Absent, date))
}

// lie returns an opinion of the liar's, with any date.
func (s *spread) lie(status directory.Status, date time.Time) *Book {
	lie := s.signed(liar, status, 1)
	claim := lie.Opinion.Claim
	claim.Signed = date.UnixMicro()
	lie.Opinion = s.network.Sign(claim, s.authorities[liar])
	return lie
}

// restart starts the second gateway again. The liar is the first to reach it.
func (s *spread) restart(lie *Book) {
	s.gateways[1].keeper = newKeeper(s.network, s.gateways[1].identity)
	s.gateways[1].hear(s.now, lie)
	s.shown[1] = nil
	s.tellGateways(0)
	s.tellGateways(1)
	s.pass(5 * time.Second)
}

func (s *spread) expectIntakeAlike() {
	s.t.Helper()
	first := s.gateways[0].published.Entry(s.intake.ID).Status
	second := s.gateways[1].published.Entry(s.intake.ID).Status
	if first != second {
		s.t.Errorf("one gateway publishes the intake node as %v, and the other as %v", first, second)
	}
}

// Everyone keeps to the latest date, so nothing would ever replace that opinion.
func TestAnOpinionThatIsDatedBeyondItsEpochSplitsNoGatewaysForGood(t *testing.T) {
	s := newSpread(t)
	s.restartBehindALiar(s.now.AddDate(1, 0, 0))
	s.announce(liar, s.signed(liar, directory.Working, 1))
	s.pass(2 * time.Second)
	s.expectIntakeAlike()
}

func TestOneAuthorityCannotTellAGatewayThatRestartsATaleOfItsOwn(t *testing.T) {
	s := newSpread(t)
	s.restartBehindALiar(s.now.Add(time.Minute))
	s.expectIntakeAlike()
	if shown := s.shown[1]; len(shown) != 1 || shown[0].status != directory.Working {
		t.Errorf("the gateway that restarted published %v", shown)
	}
}

// It needs no private word for this. The second opinion is dated earlier than the first, or alike.
func TestOneAuthorityCannotGoBackOnItsWordForAGatewayThatRestarts(t *testing.T) {
	for _, earlier := range []time.Duration{time.Second, 0} {
		for _, statuses := range [][2]directory.Status{{directory.Absent, directory.Working}, {directory.Working, directory.Absent}} {
			s := newSpread(t)
			s.announce(0, s.signed(0, directory.Absent, 1))
			date := s.now.Add(time.Minute)
			s.announce(liar, s.lie(statuses[0], date))
			s.pass(2 * time.Second)
			s.announce(liar, s.lie(statuses[1], date.Add(-earlier)))
			s.pass(2 * time.Second)
			s.restart(s.books[liar])
			s.expectIntakeAlike()
		}
	}
}

// Each honest authority is told another, and a gateway that restarts hears them in another order.
func TestTwoOpinionsOfOneDateAreOrderedAlikeByAll(t *testing.T) {
	s := newSpread(t)
	absent := s.lie(directory.Absent, s.now).Bulletin()
	working := s.lie(directory.Working, s.now).Bulletin()
	first := directory.NewFollower(s.network)
	first.Add(s.now, absent)
	first.Add(s.now, working)
	second := directory.NewFollower(s.network)
	second.Add(s.now, working)
	second.Add(s.now, absent)
	if first.Held().Opinions != second.Held().Opinions {
		t.Error("each keeps another opinion")
	}
}

// tellATaleWhileAnotherIsAway has the liar tell one gateway that the intake node is absent, while nobody passes on to it.
func (s *spread) tellATaleWhileAnotherIsAway() {
	s.announce(0, s.signed(0, directory.Absent, 1))
	s.away[1] = true
	s.pass(time.Minute)
	s.gateways[1].hear(s.now, s.lie(directory.Absent, s.now.Add(10*time.Minute)))
	s.pass(2 * time.Second)
}

func TestATaleForOneGatewayEndsWhenTheAuthoritiesAreBack(t *testing.T) {
	s := newSpread(t)
	s.tellATaleWhileAnotherIsAway()
	s.away[1] = false
	s.pass(2 * time.Second)
	s.expectIntakeAlike()
}

func TestOneAuthorityCannotTellAGatewayATaleWhileAnotherIsAway(t *testing.T) {
	if known.Bug(t, "530", "one gateway published") {
		return
	}
	s := newSpread(t)
	s.announce(0, s.signed(0, directory.Absent, 1))
	s.away[1] = true
	s.pass(time.Minute)
	s.shown = [2][]showing{}
	s.gateways[1].hear(s.now, s.lie(directory.Absent, s.now))
	s.pass(5 * time.Second)
	if !slices.Equal(s.shown[0], s.shown[1]) {
		t.Errorf("one gateway published %v, and the other %v", s.shown[0], s.shown[1])
	}
}

// They may be of an earlier release, or cut off from each other.
func TestAuthoritiesThatPassNothingOnAreStillHeard(t *testing.T) {
	for _, passes := range [][3]bool{{}, {true, false, false}, {true, true, false}} {
		s := newSpread(t)
		s.passes = passes
		s.announce(0, s.signed(0, directory.Absent, 1))
		s.announce(1, s.signed(1, directory.Absent, 1))
		s.pass(overdueAfter + 2*Pulse)
		if len(s.shown[1]) != 1 || s.shown[1][0].status != directory.Absent {
			t.Errorf("with %v, the gateway published %v", passes, s.shown[1])
		}
	}
}

func TestADepartureIsPublishedWithinTwoPulses(t *testing.T) {
	s := newSpread(t)
	s.announce(0, s.signed(0, directory.Absent, 1))
	s.announce(1, s.signed(1, directory.Absent, 1))
	s.pass(2 * Pulse)
	if len(s.shown[1]) != 1 || s.shown[1][0].status != directory.Absent {
		t.Errorf("the gateway published %v", s.shown[1])
	}
}

// Left to the beacons, it would end the sessions of one gateway at a time.
func TestACellThatRetiresWithNoNodeWorkingIsNews(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	intake := b.nodes[len(b.nodes)-1]
	intake.Status = directory.Absent
	b.say(0, 1, 2)
	b.wait(5 * time.Second)
	intake.Report.Admission = directory.Retired
	b.say(0, 1, 2)
	b.wait(time.Second)
	if got := b.gateway.published.Cell(intake.Service, 0).Admission; got != directory.Retired {
		t.Errorf("the cell is published as %v", got)
	}
}

func TestAnEpochIsPublishedPromptlyThoughNoAuthoritySignsForIt(t *testing.T) {
	s := newSpread(t)
	start := s.network.Start(s.network.Epoch(s.now) + 1)
	s.now = start.Add(-time.Second)
	s.pass(time.Second + turnAfter)
	if began := s.gateways[1].published.Began(); !began.Equal(start) {
		t.Errorf("the gateway has published the epoch that began at %v", began)
	}
}
