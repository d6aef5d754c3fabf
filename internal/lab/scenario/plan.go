package scenario

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// Never is the time of something that does not happen.
const Never = time.Duration(math.MaxInt64)

// A Plan is everything that happens in one district of a run. Its times count from the end of
// the warm-up, so the first sessions open at negative times.
type Plan struct {
	District District
	Sessions []Session // in order of number; those that churn brings have numbers from Sessions.Count on
	Messages []Message // of all sessions and both sides, in order of time
	Strikes  []Strike  // in order of time; only the first district has those on nodes
}

// Session returns one of the district's sessions by its number, or nil if there are not so many.
func (p *Plan) Session(number int) *Session {
	i := p.District.place(number)
	if i >= len(p.Sessions) {
		return nil
	}
	return &p.Sessions[i]
}

// A Session is one source's life.
type Session struct {
	Number int
	Open   time.Duration
	// Close is Never for most. The plan cannot know how long delivery takes, so
	// a source stays beyond it until its Messages, both ways, have arrived.
	Close    time.Duration
	Messages []Message // of both sides, in order of time
}

// IsControl reports whether a session's source shares nothing with the others in its process. One
// in 17 is: that is a prime, so that they are spread over the processes and the districts.
func IsControl(session int) bool { return session%17 == 16 }

// A Message is a chat message or a document.
type Message struct {
	At      time.Duration
	Session int
	From    string // Editor or Source
	Upload  bool   // it is a document, or from an editor a file
	Number  int    // counts from 0 among its session's chat from this side, or its documents
	Bytes   int
	// Offers is set if it is the reply that offers a file, whose Stream is its text.
	Offers *Message
}

// Kind, Stream and Seq place m in the record. Each document is a stream of its
// own, since documents may overtake each other.
func (m *Message) Kind() string {
	switch {
	case m.Upload && m.From == Editor, m.Offers != nil:
		return "download"
	case m.Upload:
		return "upload"
	}
	return "chat"
}

// Stream is "chat", or like "upload-2".
func (m *Message) Stream() string {
	if m.Upload {
		return m.Kind() + "-" + strconv.Itoa(m.Number)
	}
	return "chat"
}

// Seq is m's place in its stream and direction.
func (m *Message) Seq() int {
	if m.Upload {
		return 0
	}
	return m.Number
}

// The plan is drawn without watching the run, so it allows a generous time for
// what only the run can know. These count round trips of the scenario's network.
const (
	settleTrips = 7  // from the first packet of a session that churn brings until it is given traffic
	quietTrips  = 10 // from a session's last message until it may be closed

	// minRoundTrip stands in on a fast network, where a source's pacing is what takes time.
	minRoundTrip = time.Second
	// slowUpload, in bytes a second, says how long a document keeps its session busy.
	slowUpload = 12 << 10
	// maxTries ends the search for a suitable session when there is hardly any.
	maxTries = 1000
)

// Attendance is what only a run can know of the first Sessions.Count sessions.
// Those that it does not name were open when the warm-up ended.
type Attendance struct {
	// Refused had been refused by then, and have no rank.
	Refused []int
	// Late were still opening. Each gets traffic from the time given, which is Never until it is open.
	Late map[int]time.Duration
}

// Draw makes the plan. Traffic goes to open sessions only, so it takes the
// attendance, which is nil if nobody is missing. A late session changes nothing
// that comes before its time, so a run can follow a plan and draw it again.
func (s *Scenario) Draw(a *Attendance) *Plan { return s.DrawUntil(a, Never) }

// DrawUntil is Draw for what begins before a time, which is quicker.
func (s *Scenario) DrawUntil(a *Attendance, until time.Duration) *Plan {
	d := &drawer{s: s, until: min(until, s.Duration), plan: Plan{District: s.District}, trip: max(s.Network.RoundTrip(), minRoundTrip), faulty: map[string]time.Duration{}}
	d.perhapsFaulty = map[string]time.Duration{}
	d.openSessions(cmp.Or(a, new(Attendance)))

	// Steps that fall together run in this order. Each table has a generator of
	// its own, so that changing one leaves the others' times and sizes alone.
	for i, f := range s.Faults {
		if f.Target != Source && s.District.Index > 0 {
			continue
		}
		rng := s.rand("fault", i)
		d.at(f.At, func() { d.strike(rng, f) })
	}
	for i, surge := range s.Surges {
		rng := s.rand("surge", i)
		d.at(surge.At, func() { d.surge(rng, surge) })
	}
	for i, chat := range s.Chats {
		rng := s.rand("chat", i)
		d.arrive(s.rand("chat arrivals", i), chat.Arrivals, func(at time.Duration, session int) {
			d.burst(rng, Message{At: at, Session: session, From: chat.From}, chat.Burst.draw(rng), chat.Gap, chat.Bytes)
		})
	}
	d.documents(Message{From: Source, Upload: true}, s.Uploads)
	d.documents(Message{From: Editor, Upload: true}, s.Downloads)
	rng := s.rand("churn", 0)
	for n := 0.5 + float64(s.District.Index); n < s.Sessions.ChurnPerS*s.Duration.Seconds(); n += float64(s.District.Stride()) {
		at := seconds(n / s.Sessions.ChurnPerS)
		d.at(at, func() { d.replace(rng, at) })
	}

	slices.SortStableFunc(d.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, step := range d.steps {
		step.do()
	}
	d.number()
	return &d.plan
}

func (s *Scenario) generator(name string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %s", s.Seed, name)))
}

func (s *Scenario) rand(table string, i int) *rand.Rand {
	name := table + strconv.Itoa(i)
	if s.District.Index > 0 {
		name += " of district " + strconv.Itoa(s.District.Index)
	}
	return rand.New(s.generator(name))
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// z99 is the standard normal distribution's 99th percentile.
const z99 = 2.3263478740408408

func (d LogNormal) draw(rng *rand.Rand) int {
	x := d.Median * math.Pow(d.P99/d.Median, rng.NormFloat64()/z99)
	return int(max(1, min(math.Round(x), d.Max)))
}

// A drawer plays a scenario through in order of time.
type drawer struct {
	s      *Scenario
	plan   Plan
	trip   time.Duration
	until  time.Duration // nothing begins from then on
	steps  []step
	ranks  []seat
	busy   []time.Duration          // as plan.Sessions: until when it may have work under way
	faulty map[string]time.Duration // by name: until when a fault is in force

	undecided     int                      // strikes so far
	perhapsFaulty map[string]time.Duration // as faulty, for the candidates of those
}

type step struct {
	at time.Duration
	do func()
}

// A seat is a rank, and the session that has it now.
type seat struct {
	session int
	ready   time.Duration // when it can be taken to be open
}

func (d *drawer) at(at time.Duration, do func()) {
	if at < d.until {
		d.steps = append(d.steps, step{at, do})
	}
}

// open adds a session, and returns its number.
func (d *drawer) open(at time.Duration) int {
	number := d.s.District.Number(len(d.plan.Sessions))
	d.plan.Sessions = append(d.plan.Sessions, Session{Number: number, Open: at, Close: Never})
	d.busy = append(d.busy, 0)
	return number
}

func (d *drawer) openSessions(a *Attendance) {
	district := d.s.District
	count := d.s.Sessions.Count
	warmup := d.s.Warmup
	for i := range district.Part(count) {
		d.open(seconds(warmup.Seconds()*2/3*float64(district.Number(i))/float64(count)) - warmup)
	}
	refused := slices.Sorted(slices.Values(a.Refused))
	// Ranks are shuffled, or the busiest would be the oldest, and share a process.
	for _, i := range d.s.rand("ranks", 0).Perm(district.Part(count)) {
		number := district.Number(i)
		if _, found := slices.BinarySearch(refused, number); !found {
			d.ranks = append(d.ranks, seat{session: number, ready: a.Late[number]})
		}
	}
}

// arrive calls do at each time of a Poisson stream, with a session drawn by rank.
func (d *drawer) arrive(rng *rand.Rand, a Arrivals, do func(at time.Duration, session int)) {
	perS := a.PerS * d.s.District.share(d.s.Sessions.Count, a.Zipf)
	if len(d.ranks) == 0 || perS == 0 {
		return
	}
	weights := make([]float64, len(d.ranks))
	total := 0.0
	for r := range weights {
		total += d.s.District.weight(r, a.Zipf)
		weights[r] = total
	}
	end := min(a.At+a.For, d.s.Duration).Seconds()
	for t := a.At.Seconds() + rng.ExpFloat64()/perS; t < end; t += rng.ExpFloat64() / perS {
		at := seconds(t)
		d.at(at, func() {
			for range maxTries {
				r, _ := slices.BinarySearch(weights, rng.Float64()*total)
				if d.ranks[r].ready <= at {
					do(at, d.ranks[r].session)
					return
				}
			}
		})
	}
}

// documents adds the tables' messages, which are like one.
func (d *drawer) documents(like Message, tables []Upload) {
	for i, table := range tables {
		rng := d.s.rand(like.Kind(), i)
		d.arrive(d.s.rand(like.Kind()+" arrivals", i), table.Arrivals, func(at time.Duration, session int) {
			m := Message{At: at, Session: session, From: like.From, Upload: true, Bytes: table.Bytes.draw(rng)}
			if m.From == Editor {
				d.add(Message{At: at, Session: session, From: Editor, Offers: &m})
			}
			d.add(m)
		})
	}
}

// burst adds count messages like m, the first at m.At.
func (d *drawer) burst(rng *rand.Rand, m Message, count int, gap time.Duration, bytes LogNormal) {
	for range count {
		m.Bytes = bytes.draw(rng)
		d.add(m)
		m.At += seconds(rng.ExpFloat64() * gap.Seconds())
	}
}

func (d *drawer) add(m Message) {
	d.plan.Messages = append(d.plan.Messages, m)
	i := d.s.District.place(m.Session)
	d.busy[i] = max(d.busy[i], m.At+quietTrips*d.trip+seconds(float64(m.Bytes)/slowUpload))
}

// openAt lists the sessions that are open at a time, in a random order.
func (d *drawer) openAt(rng *rand.Rand, at time.Duration) []int {
	var sessions []int
	for _, r := range rng.Perm(len(d.ranks)) {
		if d.ranks[r].ready <= at {
			sessions = append(sessions, d.ranks[r].session)
		}
	}
	return sessions
}

func (d *drawer) surge(rng *rand.Rand, s Surge) {
	sessions := d.openAt(rng, s.At)
	district := d.s.District
	sessions = sessions[:min(len(sessions), district.Part(s.Sessions))]
	for i, session := range sessions {
		// The districts take turns.
		at := s.At + seconds(s.Over.Seconds()*float64(district.Number(i))/float64(len(sessions)*district.Stride()))
		d.burst(rng, Message{At: at, Session: session, From: Editor}, s.Messages, s.Gap, s.Bytes)
	}
}

// replace closes an idle session and gives its rank to a new one.
func (d *drawer) replace(rng *rand.Rand, at time.Duration) {
	if len(d.ranks) == 0 {
		return
	}
	for range maxTries {
		seat := &d.ranks[rng.IntN(len(d.ranks))]
		back, struck := d.faulty[SessionName(seat.session)]
		if seat.ready > at || d.busy[d.s.District.place(seat.session)] > at || struck && back > at-quietTrips*d.trip {
			continue
		}
		d.plan.Session(seat.session).Close = at
		seat.session = d.open(at)
		seat.ready = at + settleTrips*d.trip
		return
	}
}

// number puts the messages in order, and hands each session its own.
func (d *drawer) number() {
	slices.SortStableFunc(d.plan.Messages, func(a, b Message) int { return cmp.Compare(a.At, b.At) })
	type lane struct {
		session int
		from    string
		upload  bool
	}
	counts := map[lane]int{}
	for i := range d.plan.Messages {
		m := &d.plan.Messages[i]
		l := lane{m.Session, m.From, m.Upload}
		m.Number = counts[l]
		counts[l]++
		if m.Offers != nil { // which comes next
			m.Offers.Number = counts[lane{m.Session, m.From, true}]
			m.Bytes = len(m.Offers.Stream())
		}
		session := d.plan.Session(m.Session)
		session.Messages = append(session.Messages, *m)
	}
}
