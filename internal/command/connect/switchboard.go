package connect

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/command/forward"
	"example.org/wick/internal/command/limits"
)

var (
	errCrowded = fmt.Errorf("%d other services have connections open", limits.MostServices)
	errEnding  = errors.New("wick-connect is ending")
)

// A switchboard is the SOCKS5 proxy. It gives each service a session of its own, for as long as that is used.
// Only a session that has opened takes a place, so addresses at which nobody answers cost the others nothing.
type switchboard struct {
	dial    func(context.Context, wick.Address, wick.Config) (*forward.Forwarder, error)
	turns   chan struct{} // holds a value for each opening under way
	cfg     wick.Config
	idle    time.Duration
	most    int
	running sync.WaitGroup // each service's run

	mu       sync.Mutex
	services map[wick.Address]*service
	ending   bool
	failures []error              // of the sessions that are over
	told     map[string]time.Time // when each reason for a refusal was last printed
}

// A service is one session of a switchboard's.
type service struct {
	opened chan struct{} // closed once f or err is set
	f      *forward.Forwarder
	err    error
	retire context.CancelFunc

	// Guarded by the switchboard's lock.
	placed   bool
	users    int
	lastUsed time.Time
}

func newSwitchboard(c *Connect, cfg wick.Config) *switchboard {
	return &switchboard{
		dial: c.dial, turns: make(chan struct{}, limits.MostServices),
		cfg: cfg, idle: limits.IdleSession, most: limits.MostServices,
		services: map[wick.Address]*service{}, told: map[string]time.Time{},
	}
}

// run returns nil only if the end of every session that it has had did.
func (b *switchboard) run(ctx context.Context, ln net.Listener) error {
	go forward.AcceptEach(ln, func(conn net.Conn) { go b.serve(conn.(*net.TCPConn)) })
	for ctx.Err() == nil {
		select {
		case <-time.After(b.idle / 10):
		case <-ctx.Done():
		}
		b.retireIdle(false)
	}
	b.retireIdle(true)
	ln.Close()
	b.running.Wait()
	return errors.Join(b.failures...)
}

func (b *switchboard) retireIdle(ending bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ending = ending
	for address, s := range b.services {
		if ending || s.users == 0 && time.Since(s.lastUsed) >= b.idle {
			b.retire(address)
		}
	}
}

// retire has a session end, and take no more connections. It needs the lock.
func (b *switchboard) retire(address wick.Address) {
	b.services[address].retire()
	delete(b.services, address)
}

func (b *switchboard) serve(conn *net.TCPConn) {
	defer conn.Close()
	conn.SetLinger(-1) // a reset could overtake a refusal
	conn.SetDeadline(time.Now().Add(limits.Greeting))
	asked, err := readRequest(conn)
	if err != nil {
		b.tell(err)
		return
	}
	conn.SetDeadline(time.Time{})
	s, err := b.use(asked.address)
	if err != nil {
		b.tell(err)
		failed.send(conn)
		return
	}
	defer b.release(s)
	<-s.opened
	if err := b.admit(s); err != nil {
		b.tell(err)
		unreachable.send(conn)
		return
	}
	conn.SetLinger(0)
	s.f.CarryExpected(conn, granted.reply(), asked.port)
}

// tell prints why a client is refused, unless it has just done so.
func (b *switchboard) tell(why error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if why != errUnfinished && time.Since(b.told[why.Error()]) > time.Minute {
		b.told[why.Error()] = time.Now()
		fmt.Fprintln(os.Stderr, "A client is refused, since", why)
	}
}

// use returns a service, whose session may still be opening. It is not retired for idleness until it is released.
func (b *switchboard) use(address wick.Address) (*service, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ending {
		return nil, errEnding
	}
	s := b.services[address]
	if s == nil {
		if b.full() && b.idlest() == nil {
			return nil, errCrowded
		}
		ctx, retire := context.WithCancel(context.Background())
		s = &service{opened: make(chan struct{}), retire: retire}
		b.services[address] = s
		b.running.Go(func() { b.keep(ctx, address, s) })
	}
	s.users++
	return s, nil
}

func (b *switchboard) release(s *service) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.users--
	s.lastUsed = time.Now()
}

// full needs the lock.
func (b *switchboard) full() bool {
	placed := 0
	for _, s := range b.services {
		if s.placed {
			placed++
		}
	}
	return placed >= b.most
}

// idlest returns the service that has been unused for longest, or nil. It needs the lock.
func (b *switchboard) idlest() (idlest *wick.Address) {
	for address, s := range b.services {
		if s.users == 0 && (idlest == nil || s.lastUsed.Before(b.services[*idlest].lastUsed)) {
			idlest = &address
		}
	}
	return idlest
}

// place finds room for a session that has opened, or closes it.
func (b *switchboard) place(s *service) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.full() {
		idlest := b.idlest()
		if idlest == nil {
			b.running.Go(func() { s.f.Session().Close() })
			return errCrowded
		}
		b.retire(*idlest)
	}
	s.placed = true
	return nil
}

// admit counts a connection among those that the session's end must answer for, unless that end has begun.
func (b *switchboard) admit(s *service) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.ending:
		return errEnding
	case s.err != nil:
		return s.err
	}
	s.f.Expect()
	return nil
}

// keep opens a service's session, and ends it when ctx does. Once it is over, the next client opens another.
func (b *switchboard) keep(ctx context.Context, address wick.Address, s *service) {
	forget := func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.services[address] == s {
			b.retire(address)
		}
	}
	s.f, s.err = b.open(ctx, address)
	if s.err == nil {
		s.err = b.place(s)
	}
	if s.err != nil {
		forget()
		close(s.opened)
		return
	}
	close(s.opened)
	defer s.f.Session().Close()
	s.f.Watch(ctx)
	forget()
	err := s.f.Session().Err()
	if err == nil {
		err = s.f.End(limits.Goodbye)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		err = fmt.Errorf("%s: %w", address, err)
		b.failures = append(b.failures, err)
	}
	if err != nil && !b.ending {
		fmt.Fprintln(os.Stderr, "A session is over, and the next connection opens another.", err)
	}
}

// open gives up at once on an address that the network does not know.
func (b *switchboard) open(ctx context.Context, address wick.Address) (*forward.Forwarder, error) {
	ctx, cancel := context.WithTimeout(ctx, limits.Opening)
	defer cancel()
	select {
	case b.turns <- struct{}{}:
		defer func() { <-b.turns }()
	case <-ctx.Done():
		return nil, fmt.Errorf("too many other sessions are being opened: %w", ctx.Err())
	}
	cfg := b.cfg
	cfg.OnTrouble = func(trouble error) {
		if trouble == wick.ErrUnknownService && ctx.Err() == nil {
			cancel()
		} else {
			printTrouble(trouble)
		}
	}
	return b.dial(ctx, address, cfg)
}
