package attack

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

var steadyAttack = Attack{
	Name: "steady", Title: "the service acts on half of its sessions, and a watcher counts the bytes on sources' links",
	Stage: "real nodes and sources in one process, on loopback sockets", Run: runSteady,
}

// steadyMargin is a few frames, which the edges of the count can cut off.
const steadyMargin = 0.2

func runSteady(ctx context.Context, s Setting) ([]Finding, error) {
	trials := []trial{
		{pacing: wick.Constant}, {pacing: wick.Stepped},
		{pacing: wick.Constant, aborts: true}, {pacing: wick.Constant, aborts: true, hangsUp: true},
	}
	var plays []func(testnet.T)
	contrasts := make([]float64, len(trials))
	for i, tr := range trials {
		plays = append(plays, func(t testnet.T) { contrasts[i] = tr.run(ctx, t, s) })
	}
	err := s.stages(plays...)
	return []Finding{
		Finding{What: "firing a burst: constant pacing", Unit: "contrast", Success: contrasts[0]}.within(steadyMargin, "constant pacing", contrasts[1]),
		Finding{What: "ending the session: constant pacing", Unit: "contrast", Success: contrasts[2]}.within(steadyMargin, "cover after the end", contrasts[3]),
	}, err
}

// A trial is one thing that a service can do to a session.
type trial struct {
	pacing  wick.Pacing
	aborts  bool // the service ends the session; otherwise it fires a burst
	hangsUp bool // the source lets go of its session as soon as it is over
}

func (tr trial) act(tx *wick.Tx, _ []byte) ([]byte, error) {
	if tr.aborts {
		tx.Abort("to see whose link falls silent")
		return nil, nil
	}
	id, err := tx.Open(wick.Interactive)
	if err == nil {
		_, err = tx.Write(id, make([]byte, 100<<10))
	}
	return nil, err
}

// felt reports whether the act has reached the source.
func (tr trial) felt(session *wick.Session) bool {
	if tr.aborts {
		return session.Err() != nil
	}
	return len(session.Status().Streams) > 0
}

// run returns the contrast between the links of the sessions acted on and the others, in the
// direction in which it is greater: 0 for the same bytes, 1 if only one half has any.
func (tr trial) run(ctx context.Context, t testnet.T, s Setting) (contrast float64) {
	service := testservice.Start(t, testnet.Options{}, intake.Config{
		Handle: func(*wick.Tx) error { return nil },
		Answer: tr.act,
	})
	var taps [2]tap
	configs := make([]wick.Config, s.size(4, 24))
	for i := range configs {
		configs[i] = service.Source()
		configs[i].Pacing = tr.pacing
		configs[i].DialContext = taps[i%2].dial
	}
	sessions := dialAll(t, service, configs)
	for i := 0; i < len(sessions); i += 2 {
		if _, err := service.Nodes[0].Call(ctx, sessions[i].ID(), nil); err != nil {
			t.Fatal(err)
		}
		if tr.hangsUp {
			testnet.Eventually(t, "the session's end", func() bool { return tr.felt(sessions[i]) })
			sessions[i].Close()
		}
	}
	for i := range taps {
		taps[i].bytes[0].Store(0)
		taps[i].bytes[1].Store(0)
	}
	select {
	case <-time.After(time.Duration(s.size(5, 20)) * time.Second):
	case <-ctx.Done():
		t.Fatal(ctx.Err())
	}
	for direction := range 2 {
		a := float64(taps[0].bytes[direction].Load())
		b := float64(taps[1].bytes[direction].Load())
		if a+b == 0 {
			t.Fatal("the taps counted nothing")
		}
		contrast = max(contrast, math.Abs(a-b)/max(a, b))
	}
	for i := 0; i < len(sessions); i += 2 {
		if !tr.felt(sessions[i]) {
			t.Fatal("what the service did had not reached a source when the count ended")
		}
	}
	return contrast
}

func dialAll(t testnet.T, service *testservice.Service, configs []wick.Config) []*wick.Session {
	sessions := make([]*wick.Session, len(configs))
	errs := make([]error, len(configs))
	var dials sync.WaitGroup
	for i, cfg := range configs {
		dials.Go(func() { sessions[i], errs[i] = service.Dial(cfg) })
	}
	dials.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	return sessions
}

// A tap counts the bytes on some sources' links, up and down. It is a proxy, because a link writes
// straight to its socket.
type tap struct {
	bytes [2]atomic.Int64
	delay time.Duration // each way
}

func (p *tap) dial(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	listener, err := net.Listen(network, "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	source, err := dialer.DialContext(ctx, network, listener.Addr().String())
	if err != nil {
		return nil, err
	}
	near, err := listener.Accept()
	if err != nil {
		return nil, errors.Join(err, source.Close())
	}
	far, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, errors.Join(err, source.Close(), near.Close())
	}
	go p.pass(far, near, &p.bytes[0])
	go p.pass(near, far, &p.bytes[1])
	return source, nil
}

// pass carries one way of a link. Any error is the end of it.
func (p *tap) pass(to, from net.Conn, count *atomic.Int64) {
	type chunk struct {
		due   time.Time
		bytes []byte
	}
	chunks := make(chan chunk, 4096)
	go func() {
		defer to.Close()
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			to.Write(c.bytes)
		}
	}()
	defer close(chunks)
	buffer := make([]byte, 1<<16)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		count.Add(int64(n))
		chunks <- chunk{time.Now().Add(p.delay), slices.Clone(buffer[:n])}
	}
}
