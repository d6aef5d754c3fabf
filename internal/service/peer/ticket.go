package peer

// A call is sent again when a node seems gone. The first copy may only be held up, in that node's socket or on
// its way, and arrive after the call has returned and later ones have been served. So a call that must keep its
// place carries a ticket, and whoever serves it keeps a gate, which lets no copy in once the call has been answered.
//
// A gate's memory is short, and is lost with it. A ticket therefore bears the gate's stamp, and is good only
// while that memory is whole. A caller that is refused is given the stamp, and tries again. Nobody does so for a late copy.
//
// A call that its caller gives up has no answer, and so the gate would still let it in. The caller's next tickets name it as void.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// ticketHeader has a call's ticket. A node from before tickets ignores it, and serves every copy.
	ticketHeader = "Wick-Ticket"
	ticketForm   = "%d %d %d %d %d"
	stampForm    = "%d %d %d"
	// voidHeader has the calls that the ticket makes void.
	voidHeader = "Wick-Void"
	// maxVoid is the most of those. A caller that gives up more at one gate, with none answered between, forgets the oldest.
	maxVoid = 64
	// pageCalls is how many calls fill one of a gate's two pages.
	pageCalls = 1024
	// hastyTries of a call are over at the first refusal, unless an answer is arriving: one to learn the stamp, and one to get round a node that is paused.
	hastyTries = 2
)

type ticket struct {
	gate, page uint64        // from the stamp
	until      time.Duration // by the gate's clock: no later than the caller's deadline
	call, try  uint64
	void       []uint64 // earlier calls, which were given up
}

type ticketKey struct{}

func ticketOf(ctx context.Context) (t ticket, has bool) {
	t, has = ctx.Value(ticketKey{}).(ticket)
	return t, has
}

// attachTicket and withTicket carry a context's ticket over one hop. A node that passes a call on so passes its ticket too.
func attachTicket(req *http.Request) {
	t, has := ticketOf(req.Context())
	if !has {
		return
	}
	req.Header.Set(ticketHeader, fmt.Sprintf(ticketForm, t.gate, t.page, t.until, t.call, t.try))
	for _, call := range t.void {
		req.Header.Add(voidHeader, strconv.FormatUint(call, 10))
	}
}

func withTicket(req *http.Request) context.Context {
	text := req.Header.Get(ticketHeader)
	if text == "" {
		return req.Context()
	}
	var t ticket
	fmt.Sscanf(text, ticketForm, &t.gate, &t.page, &t.until, &t.call, &t.try) // one that is malformed fits no gate
	for _, text := range req.Header.Values(voidHeader) {
		call, _ := strconv.ParseUint(text, 10, 64) // and this names no call
		t.void = append(t.void, call)
	}
	return context.WithValue(req.Context(), ticketKey{}, t)
}

// A Gate stands before something that one node serves at a time, for as long as this one does. It is ready for use when zero.
type Gate struct {
	mu     sync.Mutex
	name   uint64 // random, and never zero once in use
	opened time.Time
	page   uint64
	// These have the latest try that is over, by call: on this page, and on the one before.
	tries, earlier map[uint64]uint64
}

// Check fails if the call that came with ctx may not be served now. Use it where calls are served one at a time.
//
// It lets in a second copy while the first has no answer. That cannot be late, and a refusal would
// have the caller drop the first and begin again, for as long as its calls are slow.
func (g *Gate) Check(ctx context.Context) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	t, has := ticketOf(ctx)
	if has && (!g.honours(t) || t.try <= g.latest(t.call)) {
		return g.refusal()
	}
	for _, call := range t.void {
		g.shutOut(call, math.MaxUint64)
	}
	return nil
}

// Leave shuts out every copy of this try, and of earlier ones. A call that has passed Check must leave before it is answered.
func (g *Gate) Leave(ctx context.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t, has := ticketOf(ctx); has {
		g.shutOut(t.call, t.try)
	}
}

func (g *Gate) shutOut(call, try uint64) {
	try = max(try, g.latest(call))
	if len(g.tries) >= pageCalls {
		g.page++
		g.earlier = g.tries
		g.tries = map[uint64]uint64{}
	}
	g.tries[call] = try
}

func (g *Gate) honours(t ticket) bool {
	return g.name != 0 && t.gate == g.name && t.page+1 >= g.page && time.Since(g.opened) <= t.until
}

func (g *Gate) latest(call uint64) uint64 { return max(g.tries[call], g.earlier[call]) }

// refusal has the gate's stamp as its text.
func (g *Gate) refusal() error {
	if g.name == 0 {
		g.name = rand.Uint64() | 1
		g.opened = time.Now()
		g.tries = map[uint64]uint64{}
	}
	return &Error{Late, fmt.Sprintf(stampForm, g.name, g.page, time.Since(g.opened))}
}

// Stamps has what a caller knows of each gate. It is ready for use when zero.
type Stamps struct {
	last sync.Map // the last stamp

	mu   sync.Mutex
	void map[any][]uint64 // the calls that were given up, until the gate has heard so
}

type stamp struct {
	gate, page uint64
	clock      time.Duration // the gate's
	received   time.Time
}

// InOrder returns send, for calls of which no copy gets past the gate once one has been answered, or the deadline has
// passed, or it has been given up and a later call has got there. Before then a call may still be served more than once.
// gate is any comparable name for it.
func (s *Stamps) InOrder(gate any, send Send) Send {
	return func(ctx context.Context, method string, request []byte) (_ []byte, err error) {
		t := ticket{call: rand.Uint64(), until: math.MaxInt64, void: s.voidAt(gate)}
		defer func() {
			if err == nil {
				s.forget(gate, t.void)
			} else if ctx.Err() != nil {
				s.giveUp(gate, t.call)
			}
		}()
		for {
			known, _ := s.last.Load(gate)
			last, stamped := known.(stamp)
			t.gate = last.gate
			t.page = last.page
			t.try++
			if deadline, has := ctx.Deadline(); has && stamped {
				t.until = last.clock + min(deadline.Sub(last.received), math.MaxInt64-last.clock)
			}
			answer, err := send(context.WithValue(ctx, ticketKey{}, t), method, request)
			refusal, answered := errors.AsType[*Error](err)
			if !answered || refusal.Code != Late {
				return answer, err
			}
			next := stamp{received: time.Now()}
			if _, err := fmt.Sscanf(refusal.Text, stampForm, &next.gate, &next.page, &next.clock); err != nil {
				return nil, fmt.Errorf("another node's stamp cannot be read: %w", err)
			}
			s.last.Store(gate, next)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
	}
}

func isRefusal(err error) bool {
	refusal, answered := errors.AsType[*Error](err)
	return answered && refusal.Code == Late
}

// grace returns how long the other copies of a try have for their answers to begin, once one has been refused. The gate may
// have refused it because another was answered, and on a slow link the refusal can overtake that answer at every try.
func grace(ctx context.Context) time.Duration {
	t, _ := ticketOf(ctx)
	return time.Duration(max(t.try, hastyTries)-hastyTries) * StallTimeout
}

func (s *Stamps) voidAt(gate any) []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.void[gate])
}

func (s *Stamps) giveUp(gate any, call uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.void == nil {
		s.void = map[any][]uint64{}
	}
	calls := append(s.void[gate], call)
	s.void[gate] = calls[max(0, len(calls)-maxVoid):]
}

// forget drops calls that the gate has been told are void.
func (s *Stamps) forget(gate any, told []uint64) {
	if len(told) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.void[gate] = slices.DeleteFunc(s.void[gate], func(call uint64) bool { return slices.Contains(told, call) })
}
