package connect

import (
	"context"
	"net"
	"testing"

	netproxy "golang.org/x/net/proxy"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func TestTheProxyRefusesAPortThatNobodyServes(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "3090", "the proxy says that it has succeeded") {
		return
	}
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	go func() {
		for conn, err := s.Nodes[0].Accept(); err == nil; conn, err = s.Nodes[0].Accept() {
			conn.(*wick.Stream).Reset() // as serve does
		}
	}()
	command := &Connect{Network: s.Net.NetworkFile, Dir: "none", Fast: true}
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	go newSwitchboard(command, must.Get(command.config())(t)).run(ctx, ln)
	client := must.Get(netproxy.SOCKS5("tcp", ln.Addr().String(), nil, nil))(t)
	if conn, err := client.Dial("tcp", s.Address.String()+":81"); err == nil {
		conn.Close()
		t.Error("the proxy says that it has succeeded")
	}
}
