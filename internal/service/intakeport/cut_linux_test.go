package intakeport_test

import (
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/service/intakeport"
)

// A firewall is a listener that can have the kernel drop all that comes for it and its connections.
type firewall struct {
	*net.TCPListener
	t       *testing.T
	mu      sync.Mutex
	sockets []int
}

func (f *firewall) Accept() (net.Conn, error) {
	c, err := f.AcceptTCP()
	if err != nil {
		return nil, err
	}
	f.keep(c)
	return c, nil
}

// keep takes a descriptor of its own, since the node closes the one that it is given.
func (f *firewall) keep(c syscall.Conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	raw, err := c.SyscallConn()
	if err != nil {
		return
	}
	raw.Control(func(fd uintptr) {
		own, _ := unix.Dup(int(fd))
		f.sockets = append(f.sockets, own)
		f.t.Cleanup(func() { unix.Close(own) })
	})
}

func (f *firewall) cut() {
	f.keep(f.TCPListener)
	f.mu.Lock()
	defer f.mu.Unlock()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	for _, fd := range f.sockets {
		must.Succeed(f.t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}
}

func TestASilentCutFromTheLastLayerShowsSoon(t *testing.T) {
	nd := testnet.Start(t, testnet.Options{Intakes: 1}).Tiers[directory.IntakeTier][0]
	wall := &firewall{t: t}
	listen := func(network, address string) (net.Listener, error) {
		ln, err := net.Listen(network, address)
		wall.TCPListener, _ = ln.(*net.TCPListener)
		return wall, err
	}
	n := must.Get(node.Open(nd.Config, node.Hooks{Listen: listen}))(t)
	cfg := agent.Config{Report: nd.Report, Charter: testnet.Root.Charter(0, 0, nil)}
	server := must.Get(intakeport.NewServer(n, cfg, func([]byte) {}))(t)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { server.Run(t.Context()) })
	testnet.Eventually(t, "the last layer's links", func() bool { return server.Reached() == 2 })

	wall.cut()
	cutAt := time.Now()
	testnet.Eventually(t, "the cut to show", server.Unreached)
	if took := time.Since(cutAt); took > 45*time.Second {
		t.Errorf("it showed after %v", took)
	}
}
