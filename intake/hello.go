package intake

import (
	"errors"
	"time"

	"example.org/wick"
	"example.org/wick/internal/node"
	"example.org/wick/internal/session"
)

const (
	// maxOpening bounds a shard's hellos that wait for a seat: seconds' worth, at the door's free rate.
	maxOpening = 256
	// replySize is about what a reply that carries no stream costs while it waits.
	replySize = 512
)

// An opening is a hello that has got past the door.
type opening struct {
	*session.Hello
	work   int       // the bits that it had to pay
	proved int       // the bits that it has paid
	asked  time.Time // for a seat
}

// mayDisplace reports whether the hello has paid for a seat that a Stranger is using.
func (o opening) mayDisplace() bool { return o.Returning && o.proved >= returnWork }

// waits reports whether the hello, if it finds no seat, is to try again.
func (o opening) waits(now time.Time) bool { return now.Sub(o.asked) < seatWait }

// hello takes a request for a new session, a copy of one, or a knock.
func (sh *shard) hello(id wick.SessionID, message []byte) {
	n := sh.node
	// Opening a hello takes public-key work, so a node under strain opens only so many new ones a second.
	if r, _ := sh.find(id); r == nil && !n.strain.takesHello() {
		n.metrics.deferred.Add(1)
		return
	}
	hello, err := n.openHello(message)
	if err != nil {
		n.counters.Drop(node.DropTampered)
		return
	}
	if !hello.Spoken() {
		sh.confirm(hello.Excuse())
		return
	}
	r, err := sh.load(id)
	switch {
	case err == nil && !r.isTomb():
		r.post(len(message), func(now time.Time) { r.machine.Hello(now, n.port.View(), hello) })
	case err != nil && !errors.Is(err, ErrNoSession):
		// The store cannot say, so neither can we.
	case hello.Knock:
		sh.confirm(hello.Disown())
	case err == nil:
		// A late copy of the hello of a session that is over.
	case n.refuses(hello):
		n.metrics.refusals.Add(1)
		sh.confirm(hello.Refuse())
	default:
		sh.queue(hello)
	}
}

// refuses reports whether a hello for a new session is turned away before it reaches the door.
func (n *Node) refuses(hello *session.Hello) bool {
	if n.brimming() || n.closedTo(hello) {
		return true
	}
	return n.strain.overloaded.Load() && !hello.Returning
}

// confirm sends replies that save nothing, once the fence shows that this node may speak for the shard.
func (sh *shard) confirm(replies []session.Reply) {
	release := sh.node.charge(len(replies) * replySize)
	if release == nil {
		return
	}
	sh.Commit(nil, func(err error) {
		release()
		if err == nil {
			go sh.node.send(replies)
		}
	})
}

// queue has a new session's hello wait for a seat, if it gets past the door.
func (sh *shard) queue(hello *session.Hello) {
	n := sh.node
	id := wick.SessionID(hello.ID)
	now := time.Now()
	work, paid := n.door.check(now, hello)
	if n.strain.overloaded.Load() {
		// Only a source that is returning gets this far. Anyone can claim to be, so the claim is not free.
		work = max(work, returnWork)
		paid = paid && n.door.proved(now, hello) >= work
	}
	if !paid {
		n.metrics.demands.Add(1)
		sh.confirm(hello.Demand(n.door.challenge(now), work))
		return
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.counted && !sh.opening[id] && !sh.seated[id] && len(sh.opening) < maxOpening {
		sh.opening[id] = true
		n.seats.ask(sh, opening{Hello: hello, work: work, proved: n.door.proved(now, hello), asked: now})
	}
}

// decide acts on whether the ledger (seats.go) has a seat for a hello. With none, the hello waits, is asked
// for more work, or is refused. A seat is counted before decide returns.
func (sh *shard) decide(hello opening, admit bool) {
	n := sh.node
	id := wick.SessionID(hello.ID)
	now := time.Now()
	if admit {
		sh.setSeat(id, true)
	} else {
		n.door.shortAt.Store(now.UnixNano())
	}
	// A hello waits for a seat only while it has paid the present price. Otherwise a flood that came while
	// seats were free would take each one as it was freed.
	price := n.door.price(now)
	if !admit && hello.waits(now) && hello.proved >= price {
		n.seats.ask(sh, hello) // another session may yet make way
		return
	}
	go func() {
		switch {
		case admit:
			sh.open(hello)
		case hello.Returning && !hello.mayDisplace():
			n.demand(hello, max(price, returnWork))
		case hello.proved < price:
			n.demand(hello, price)
		case hello.Returning && n.hasStrangers(): // say nothing: a Stranger will soon make way for its next hello
		case !n.door.crowded(n.seats.limit): // a refusal is final, so in doubt leave it to the next hello
			n.metrics.refusals.Add(1)
			n.send(hello.Refuse())
		}
		sh.mu.Lock()
		defer sh.mu.Unlock()
		delete(sh.opening, id)
	}()
}

func (n *Node) demand(hello opening, work int) {
	n.metrics.demands.Add(1)
	n.send(hello.Demand(n.door.challenge(time.Now()), work))
}

// open makes the session for a hello that has a seat.
func (sh *shard) open(hello opening) {
	n := sh.node
	id := wick.SessionID(hello.ID)
	machine, err := session.Accept(time.Now(), n.port.View(), &n.protocol, hello.Hello)
	if err != nil {
		sh.setSeat(id, false)
		return
	}
	sh.loading.Lock()
	defer sh.loading.Unlock()
	if r, _ := sh.find(id); r == nil && !sh.lost() {
		n.metrics.openings.Add(1)
		n.door.opened(time.Now(), n.share())
		r = newResident(sh, id, machine)
		r.work = hello.work
		sh.house(r)
	}
}
