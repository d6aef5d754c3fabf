package forward

import (
	"io"
	"net"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func TestAClientThatLeavesBeforeTheProxysReplyIsNotCarried(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f := NewForwarder(must.Get(s.Dial(s.Source()))(t), wick.Bulk, 0)
	carry := func(port uint16, said string, leave func(*net.TCPConn) error) *net.TCPConn {
		ours, client := connected(t)
		must.Get(io.WriteString(client, said))(t)
		must.Succeed(t, leave(client))
		f.Expect()
		go f.CarryExpected(ours, []byte("granted"), port)
		return client
	}
	carry(1, "", (*net.TCPConn).Close)
	carry(2, "the first half", (*net.TCPConn).Close)
	carry(3, "the first half", func(c *net.TCPConn) error {
		c.SetLinger(lingerReset)
		return c.Close()
	})
	testnet.Eventually(t, "those to have had their turn", func() bool { return f.queued.Load() == 0 })
	listening := carry(4, "whole", (*net.TCPConn).CloseWrite)

	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	if said, err := io.ReadAll(served); served.Port() != 4 || string(said) != "whole" || err != nil {
		t.Fatalf("port %d has %q, and then %v", served.Port(), said, err)
	}
	must.Succeed(t, served.Close())
	if heard, err := io.ReadAll(listening); string(heard) != "granted" || err != nil || f.cut.Load() != 2 {
		t.Errorf("the client that stayed has heard %q and %v, and %d count as cut", heard, err, f.cut.Load())
	}
}
