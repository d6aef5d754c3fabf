// Package mailbox owns what a gateway does with a source's packets and replies. It is never told an address.
//
// It promises that only a mailbox's owner collects from it, and no faster than that asks; that no source's
// queue depends on another's; and that a padded link shows nothing of what it carries, or of its clock.
package mailbox

import (
	"container/list"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/mix"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// maxTick adds half of itself to a packet's way, on average.
	maxTick = 20 * time.Millisecond

	// So many seconds' replies may go to a source at once.
	burstSeconds = 2
)

// A Link is the way to a source.
type Link interface {
	Send(kind link.Kind, parts ...[]byte) error
	Close() error
}

// An Office is a gateway's mailboxes. It is used only on its mixer's goroutine.
type Office struct {
	Mixer *mix.Mixer // set before the first tick

	counters *node.Counters
	now      time.Time
	boxes    map[sphinx.Mailbox]*Box
	waiting  map[*Box]bool // those with a reply that waits for a pull
	lookedAt time.Time
	stubs    map[sphinx.Stub]addressee
	parked   list.List // of *node.Packet, oldest first
	parkedAs map[sphinx.Stub]*list.Element
}

// NewOffice returns an Office with no mailboxes.
func NewOffice(counters *node.Counters) *Office {
	return &Office{
		counters: counters, now: time.Now(), boxes: make(map[sphinx.Mailbox]*Box), waiting: make(map[*Box]bool),
		stubs: make(map[sphinx.Stub]addressee), parkedAs: make(map[sphinx.Stub]*list.Element),
	}
}

// Role returns the Office's part in its mixer, which also calls tick.
func (o *Office) Role(tick func(now time.Time)) mix.Role {
	return mix.Role{MaxTick: maxTick, Unwrapped: o.unwrapped, Keyless: o.keyless, Deliver: o.deliver, Tick: func(now time.Time) {
		o.expire(now)
		tick(now)
	}}
}

func (o *Office) unwrapped(p *node.Packet, r *sphinx.Result) {
	switch r.Kind {
	case sphinx.KindReply:
		p.Final = true
		p.Mailbox = r.Mailbox
		p.Label = r.Label
		p.Due = p.Arrived
		copy(p.Data[:], r.Payload)
		o.Mixer.Send(p)
	case sphinx.KindMessage:
		o.echo(p, r.Payload)
	default: // a relay's loop
		o.Mixer.Forward(p, r)
	}
}

// echo answers a ping: a message that is a block and what to send back on it.
func (o *Office) echo(p *node.Packet, message []byte) {
	block := sphinx.Block(message)
	reply, err := block.Reply(message[len(block):])
	if err != nil {
		o.counters.Drop(node.DropMalformed)
		return
	}
	p.To = block.FirstHop()
	p.Due = p.Arrived
	p.Data = *reply
	o.Mixer.Send(p)
}

func (o *Office) deliver(p *node.Packet) {
	switch owner := o.boxes[p.Mailbox]; {
	case p.Stub != sphinx.Stub{}:
		o.deliverOrPark(p)
	case owner == nil:
		o.counters.Drop(node.DropMailbox)
	default:
		owner.deliver(p.Label, p)
	}
}

// expire drops the replies that have waited too long for a stub or a pull.
func (o *Office) expire(now time.Time) {
	o.now = now
	for o.parked.Len() > 0 && now.Sub(o.oldestParked().Due) > limits.ParkedFor {
		o.dropParked()
	}
	if now.Sub(o.lookedAt) < mixnet.PadInterval { // thousands may be waiting
		return
	}
	o.lookedAt = now
	for b := range o.waiting {
		for len(b.queued) > 0 && now.Sub(b.queued[0].ready) >= limits.QueuedFor {
			b.dequeue()
			o.counters.Drop(node.DropMailbox)
		}
	}
}

// A Box is the mailbox of one link.
type Box struct {
	office  *Office
	link    Link
	hello   mixnet.Hello
	replies *rate.Limiter // as its hello asks; nil for no limit
	queued  []queuedReply // on a padded link; oldest first
	stubs   []sphinx.Stub // the last that it was given
}

type queuedReply struct {
	ready time.Time // no pull takes it before this
	frame []byte
}

var padding [mixnet.ReplyFrameSize]byte

// Open gives a link the mailbox that its hello owns, and hangs up on any that had it.
func (o *Office) Open(to Link, hello mixnet.Hello) *Box {
	b := &Box{office: o, link: to, hello: hello}
	if hello.Replies > 0 {
		b.replies = rate.NewLimiter(rate.Limit(hello.Replies), burstSeconds*int(hello.Replies))
	}
	if old := o.boxes[hello.Mailbox()]; old != nil {
		old.link.Close()
	}
	o.boxes[hello.Mailbox()] = b
	return b
}

// Close forgets the mailbox, and all that is in it.
func (b *Box) Close() {
	o := b.office
	if o.boxes[b.hello.Mailbox()] == b {
		delete(o.boxes, b.hello.Mailbox())
	}
	delete(o.waiting, b)
	o.counters.Dropped[node.DropMailbox].Add(int64(len(b.queued)))
	b.SetStubs(nil)
}

// Post passes on a packet from the mailbox's owner.
func (b *Box) Post(p *node.Packet) {
	up, _ := delays(b.hello, b.office.Mixer.Tick())
	b.office.Mixer.Receive(p, up)
}

// Pull sends a padded link one reply, or else padding.
func (b *Box) Pull() {
	if len(b.queued) > 0 && !b.queued[0].ready.After(b.office.now) {
		b.send(b.dequeue())
	} else {
		b.link.Send(mixnet.FramePadding, padding[:])
	}
}

// delays returns how long to keep one packet going up, and one reply going down.
//
// The loop rounds the first down to whole ticks, and the second up. That would leave a padded link
// only a dozen shifts, and a patient service could then tell the phase of its clock, to within a
// tick's remainder. With a random part of a tick mixed in, the rounded delays have the exact means.
func delays(h mixnet.Hello, tick time.Duration) (up, down time.Duration) {
	if !h.Padded {
		return 0, 0
	}
	up, down = h.Delays()
	dither := time.Duration(mixnet.Rand.Int64N(int64(tick)))
	return up + dither, down - dither
}

func (b *Box) deliver(label sphinx.Label, p *node.Packet) {
	switch payload := p.Data[:sphinx.SealedSize]; {
	case b.replies != nil && !b.replies.AllowN(b.office.now, 1):
		b.office.counters.Drop(node.DropRate)
	case !b.hello.Padded:
		b.send(label[:], payload)
	case len(b.queued) < limits.Queued:
		_, down := delays(b.hello, b.office.Mixer.Tick())
		b.queued = append(b.queued, queuedReply{b.office.now.Add(down), slices.Concat(label[:], payload)})
		b.office.waiting[b] = true
	default:
		b.office.counters.Drop(node.DropMailbox)
	}
}

func (b *Box) dequeue() []byte {
	frame := b.queued[0].frame
	b.queued = slices.Delete(b.queued, 0, 1)
	if len(b.queued) == 0 {
		delete(b.office.waiting, b)
	}
	return frame
}

func (b *Box) send(reply ...[]byte) {
	if b.link.Send(mixnet.FrameReply, reply...) != nil {
		b.office.counters.Drop(node.DropMailbox)
		return
	}
	b.office.counters.Sent.Add(1)
}
