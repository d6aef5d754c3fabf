package forward

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

var killSeeds = flag.Uint64("seeds", 1, "how many seeds TestAKillAtAnyStepIsNeverCalledSuccess tries")

// A mortal is a forwarding program's socket. The program stands still at its nth step that passes something on, until it is killed.
type mortal struct {
	*net.TCPConn
	steps  atomic.Int64 // left
	halted func()
	killed <-chan struct{}
}

func (m *mortal) step() {
	if m.steps.Add(-1) == 0 {
		m.halted()
	}
	if m.steps.Load() <= 0 {
		<-m.killed
	}
}

func (m *mortal) Write(p []byte) (int, error) {
	if len(p) > 0 {
		m.step()
		defer m.step()
	}
	return m.TCPConn.Write(p)
}

// SetLinger begins the passing on of an end, since a kill then gives a clean one.
func (m *mortal) SetLinger(seconds int) error {
	if seconds == lingerFinish {
		m.step()
	}
	return m.TCPConn.SetLinger(seconds)
}

func (m *mortal) CloseWrite() error {
	defer m.step()
	return m.TCPConn.CloseWrite()
}

// A party is a client or a server. It says its words, closes its half, and listens to the end.
type party struct {
	words   []byte
	patient bool // it speaks only once it has heard the end

	heard []byte
	err   error
}

func (p *party) run(conn *net.TCPConn) {
	if p.patient {
		p.heard, p.err = io.ReadAll(conn)
	}
	conn.Write(p.words)
	conn.CloseWrite()
	if !p.patient {
		p.heard, p.err = io.ReadAll(conn)
	}
}

func (p *party) hasAllOf(other *party) bool { return p.err == nil && bytes.Equal(p.heard, other.words) }

// An exchange is one connection, in a session of its own.
type exchange struct {
	name           string
	client, server party
	f              *Forwarder
	connectKilled  bool
	serveHalted    atomic.Bool
	parties        sync.WaitGroup
}

// Every exchange runs up to its own step, at which serve or wick-connect stands still. Then those programs are killed.
func TestAKillAtAnyStepIsNeverCalledSuccess(t *testing.T) {
	t.Parallel()
	for seed := range *killSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { killAtEveryStep(t, rand.New(rand.NewPCG(seed, 72))) })
	}
}

func killAtEveryStep(t *testing.T, random *rand.Rand) {
	const steps = 4 // before and after a write, and the same for the end
	const never = 1 << 20
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	alive, kill := context.WithCancel(t.Context())
	defer kill()
	var exchanges []*exchange
	var settled sync.WaitGroup
	var doomed []*net.TCPConn
	words := func() []byte { return bytes.Repeat([]byte{byte(random.Uint())}, 1+random.IntN(2000)) }
	for order := range 3 {
		for step := range 2*steps + 1 {
			e := &exchange{name: fmt.Sprintf("order %d, step %d", order, step), connectKilled: step > steps}
			e.client = party{words: words(), patient: order == 1}
			e.server = party{words: words(), patient: order == 2}
			e.f = &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t), overtime: testservice.Patience}
			exchanges = append(exchanges, e)

			ours, client := connected(t)
			theirs, server := connected(t)
			near := &mortal{TCPConn: ours, halted: settled.Done, killed: alive.Done()}
			far := &mortal{TCPConn: theirs, killed: alive.Done(), halted: func() {
				e.serveHalted.Store(true)
				settled.Done()
			}}
			near.steps.Store(never)
			far.steps.Store(never)
			doomed = append(doomed, theirs)
			settled.Add(1)
			if e.connectKilled {
				near.steps.Store(int64(step - steps))
				doomed = append(doomed, ours)
			} else if step > 0 {
				far.steps.Store(int64(step))
			}
			e.f.queued.Add(1)
			e.f.carriers.Go(func() { e.f.carry(near) })
			served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
			e.parties.Go(func() { e.client.run(client) })
			e.parties.Go(func() { e.server.run(server) })
			go func() {
				splice(alive, served, far, testservice.Patience)
				if step == 0 {
					e.f.carriers.Wait()
					settled.Done()
				}
			}()
		}
	}
	settled.Wait()
	time.Sleep(time.Second) // the longer they stand, the more can be acknowledged too soon
	for _, e := range exchanges {
		if e.connectKilled {
			e.f.session.Close()
		}
	}
	s.Stop(0)
	for _, conn := range doomed {
		conn.Close()
	}
	kill()
	s.Start()

	var judges sync.WaitGroup
	for _, e := range exchanges {
		judges.Go(func() { e.judge(t) })
	}
	judges.Wait()
}

func (e *exchange) judge(t *testing.T) {
	e.parties.Wait()
	if e.client.err == nil && !e.client.hasAllOf(&e.server) || e.server.err == nil && !e.server.hasAllOf(&e.client) {
		t.Errorf("%s: a connection that was cut has ended cleanly", e.name)
	}
	if e.connectKilled {
		return
	}
	whole := e.client.hasAllOf(&e.server) && e.server.hasAllOf(&e.client)
	err := e.f.End(testservice.Patience)
	if err == nil && !whole {
		t.Errorf("%s: wick-connect succeeds, though the client read %v and the server %v", e.name, e.client.err, e.server.err)
	}
	if err != nil && !e.serveHalted.Load() {
		t.Errorf("%s: the exchange was over before the kill, and wick-connect says %v", e.name, err)
	}
}
