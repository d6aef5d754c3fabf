//go:build slowbugs

package forward

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// A connection must come between the last that is taken and the listener's closing, so it tries many interrupts.
func TestAConnectionDuringAnInterruptIsRefusedOrCounted(t *testing.T) {
	t.Parallel()
	const interrupts = 500
	const orders = 20
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	node := s.Nodes[0]
	var sent, arrived atomic.Int64
	go func() {
		for served, err := node.Accept(); err == nil; served, err = node.Accept() {
			n, _ := io.Copy(io.Discard, served)
			arrived.Add(n)
			served.Close()
		}
	}()
	f := &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t)}
	for i := 0; i < interrupts && arrived.Load() == sent.Load(); i++ {
		ln := listen(t)
		stop := f.Accept(ln)
		var stopped atomic.Bool
		var clients sync.WaitGroup
		clients.Go(func() {
			for i := 0; i < orders && !stopped.Load(); i++ {
				client, err := net.Dial("tcp", ln.Addr().String())
				if err != nil {
					return
				}
				n, _ := io.WriteString(client, "!")
				sent.Add(int64(n))
				client.Close()
			}
		})
		stop()
		stopped.Store(true)
		clients.Wait()
		f.carriers.Wait()
	}
	if err := f.End(testservice.Patience); err == nil && arrived.Load() != sent.Load() {
		t.Errorf("%d orders of %d arrived, and the end succeeded", arrived.Load(), sent.Load())
	}
}
