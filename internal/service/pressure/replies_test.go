package pressure

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A route is all that lies between a node's writes and their acknowledgements: one queue, and then holds and repairs.
type route struct {
	m        *Machine
	random   *rand.Rand
	now      time.Time
	began    time.Time
	capacity int // writes a second
	loss     float64
	down     func(since time.Duration) bool

	conversations []*conversation
	queue         []*letter
	carried       []int // in each second
	refusals      int
}

type conversation struct {
	Account
	every          time.Duration // between its replies, on average
	from, until    time.Duration
	gone           bool // its source has left without a word
	outbox, flight []*letter
	retryAt        time.Time
	written, acked uint64
	waits          []time.Duration // from when each was meant to be written until it had left the queue
}

type letter struct {
	from       *conversation
	meant, ack time.Time
}

const routeTick = 50 * time.Millisecond

func newRoute(seed uint64, capacity int) *route {
	now := time.Unix(1e9, 0)
	r := &route{m: New(Config{Hold: 450 * time.Millisecond}), random: rand.New(rand.NewPCG(seed, 1)), now: now, began: now, capacity: capacity}
	r.down = func(time.Duration) bool { return false }
	return r
}

func (r *route) add(count int, every, from, until time.Duration) (added []*conversation) {
	for range count {
		added = append(added, &conversation{every: every, from: from, until: until})
	}
	r.conversations = append(r.conversations, added...)
	return added
}

// roundTrip has a mean of 2.5 s if nothing is lost, as the lab measures.
func (r *route) roundTrip() (took time.Duration) {
	for range 6 {
		took += time.Duration(r.random.ExpFloat64() * 0.42 * float64(time.Second))
	}
	for r.random.Float64() < r.loss {
		took += 4 * time.Second
	}
	return took
}

func (r *route) run(length time.Duration) {
	for end := r.now.Add(length); r.now.Before(end); r.now = r.now.Add(routeTick) {
		since := r.now.Sub(r.began)
		if since%(250*time.Millisecond) == 0 {
			r.m.Measure(r.now, Measurement{Cap: 1 << 30, Share: 1})
		}
		if since%time.Second == 0 {
			r.carried = append(r.carried, 0)
		}
		for _, i := range r.random.Perm(len(r.conversations)) {
			r.serve(r.conversations[i], since)
		}
		for left := r.capacity / int(time.Second/routeTick); left > 0 && len(r.queue) > 0 && !r.down(since); left-- {
			l := r.queue[0]
			r.queue = r.queue[1:]
			l.ack = r.now.Add(r.roundTrip())
			l.from.waits = append(l.from.waits, r.now.Sub(l.meant))
			r.carried[len(r.carried)-1]++
		}
	}
}

func (r *route) serve(c *conversation, since time.Duration) {
	if c.from <= since && since < c.until && r.random.Float64() < float64(routeTick)/float64(c.every) {
		c.outbox = append(c.outbox, &letter{from: c, meant: r.now})
	}
	if len(c.outbox) > 0 && !r.now.Before(c.retryAt) {
		if after := r.m.Admit(r.now, &c.Account, 500, c.written, c.acked); after > 0 {
			c.retryAt = r.now.Add(after + time.Duration(r.random.Int64N(int64(after/2))))
			r.refusals++
		} else {
			c.flight = append(c.flight, c.outbox[0])
			r.queue = append(r.queue, c.outbox[0])
			c.outbox = c.outbox[1:]
			c.written += 500
		}
	}
	// A packet also carries the replies before it.
	for i, l := range slices.Backward(c.flight) {
		if !c.gone && !l.ack.IsZero() && !r.now.Before(l.ack) {
			c.acked += 500 * uint64(i+1)
			c.flight = c.flight[i+1:]
			break
		}
	}
	r.m.Follow(r.now, &c.Account, c.written, c.acked)
}

func TestAFloodOfRepliesIsSharedAndSparesLightConversations(t *testing.T) {
	const (
		capacity = 200
		flood    = 60 * time.Second
	)
	for seed := range uint64(3) {
		r := newRoute(seed, capacity)
		heavy := r.add(200, time.Second/3, 0, flood)
		light := r.add(100, 10*time.Second, 20*time.Second, time.Hour) // once what came before the first acknowledgement has drained
		r.run(flood)

		total := 0
		for _, n := range r.carried[10:] {
			total += n
		}
		if want := capacity * len(r.carried[10:]) * 85 / 100; total < want {
			t.Errorf("seed %d: it carried %d, and should have %d", seed, total, want)
		}
		var waits []time.Duration
		for _, c := range light {
			waits = append(waits, c.waits...)
		}
		slices.Sort(waits)
		if p99 := waits[len(waits)*99/100]; p99 > 3*time.Second {
			t.Errorf("seed %d: light conversations queued for %v", seed, p99)
		}
		for _, c := range heavy {
			if share := capacity * int(flood/time.Second) / len(heavy); len(c.waits) < share/2 || len(c.waits) > share*2 {
				t.Errorf("seed %d: a conversation got %d through, where its share is %d", seed, len(c.waits), share)
			}
		}

		for slices.ContainsFunc(heavy, func(c *conversation) bool { return len(c.outbox) > 0 }) && r.now.Sub(r.began) < 4*flood {
			r.run(time.Second)
		}
		r.run(15 * time.Second)
		if state := r.m.State(r.now); state.RepliesBudget != 0 || state.RepliesInFlight > 60 {
			t.Errorf("seed %d: after %v the budget is %d, with %d in flight", seed, r.now.Sub(r.began), state.RepliesBudget, state.RepliesInFlight)
		}
	}
}

func TestWhatRefusesNoReply(t *testing.T) {
	for name, arrange := range map[string]func(*route){
		"a sudden surge that the route can carry": func(r *route) { r.add(200, time.Second/4, 10*time.Second, 20*time.Second) },
		"an outage":  func(r *route) { r.down = func(since time.Duration) bool { return since/(15*time.Second) == 1 } },
		"heavy loss": func(r *route) { r.loss = 0.4 },
	} {
		for seed := range uint64(3) {
			r := newRoute(seed, 1000)
			r.add(300, 3*time.Second, 0, time.Hour)
			arrange(r)
			r.run(time.Minute)
			if r.refusals > 0 {
				t.Errorf("seed %d: %d were refused in %s", seed, r.refusals, name)
			}
		}
	}
}

func TestAReplyToManyWhoHaveJustLeftRefusesNoOther(t *testing.T) {
	for seed := range uint64(3) {
		r := newRoute(seed, 1000)
		r.add(150, 3*time.Second, 0, time.Hour)
		for i := range 2000 {
			at := 10*time.Second + time.Duration(i/13)*routeTick
			r.add(1, routeTick, at, at+routeTick)[0].gone = true
		}
		r.run(30 * time.Second)
		if r.refusals > 0 {
			t.Errorf("seed %d: %d were refused", seed, r.refusals)
		}
	}
}

func TestNothingIsKeptOfRepliesThatAreNeverAcknowledged(t *testing.T) {
	r := newRoute(0, 100)
	r.down = func(time.Duration) bool { return true }
	r.add(50, time.Second, 0, 5*time.Second)
	r.run(2 * time.Minute)
	if left := &r.m.replies; len(left.writers) > 0 || left.inFlight != 0 {
		t.Errorf("%d sessions are kept, with %v in flight", len(left.writers), left.inFlight)
	}
}

func TestPushingBackEndsWithASlowSpell(t *testing.T) {
	r := newRoute(1, 2000)
	r.add(300, 2*time.Second, 0, time.Hour)
	r.run(25 * time.Second)
	delayed := map[*letter]bool{}
	for range 30 * time.Second / routeTick { // a layer adds 2 s each way, and nothing queues
		r.run(routeTick)
		for _, c := range r.conversations {
			for _, l := range c.flight {
				if !delayed[l] && !l.ack.IsZero() {
					delayed[l] = true
					l.ack = l.ack.Add(4 * time.Second)
				}
			}
		}
	}
	r.run(10 * time.Second)
	r.refusals = 0
	r.run(5 * time.Second)
	if r.refusals > 0 {
		t.Errorf("10 s after the spell, %d writes are refused on an idle route", r.refusals)
	}
}

func TestAFullStreamIsPushedBackOnlyWhileItsSourceAcknowledges(t *testing.T) {
	const (
		size   = 8000
		window = 256 << 10
	)
	for name, rate := range map[string]uint64{"slow": 20_000, "silent": 0, "fast": 400_000} {
		r := newRoute(0, 0)
		var a Account
		var taken, written, acked uint64
		for range time.Minute / routeTick {
			r.run(routeTick)
			if r.m.Admit(r.now, &a, size, written, acked) == 0 {
				taken += size
			} else {
				r.refusals++
			}
			acked = min(acked+rate/uint64(time.Second/routeTick), written)
			written = min(taken, acked+window)
			r.m.Follow(r.now, &a, written, acked)
		}
		if slow := name == "slow"; slow != (r.refusals > 0) || slow && taken-acked > window+2*size {
			t.Errorf("with a %s source %d were refused, and %d bytes wait", name, r.refusals, taken-acked)
		}
	}
}

func TestTheBudgetStaysWhenAFloodedRouteNarrows(t *testing.T) {
	r := newRoute(1, 600)
	r.add(200, time.Second/8, 0, time.Hour)
	r.run(20 * time.Second)
	r.capacity = 60
	for range 20 {
		r.run(time.Second)
		if r.m.State(r.now).RepliesBudget == 0 {
			t.Fatal("it is lifted, with this many queued:", len(r.queue))
		}
	}
}
