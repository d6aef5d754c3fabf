package connect

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	netproxy "golang.org/x/net/proxy"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/forward"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func socksRequest(verb byte, name string) []byte {
	return append(append([]byte{5, 1, 0, 5, verb, 0, byName, byte(len(name))}, name...), 0, 80)
}

func TestOnlyAConnectionToAWickNameIsTaken(t *testing.T) {
	address := wick.Address{1}
	name := address.String()
	for _, c := range []struct {
		said []byte
		want string // in the error
	}{
		{socksRequest(1, name), ""},
		{socksRequest(1, strings.ToUpper(name)+"."), ""},
		{socksRequest(1, "server.example"), "no wick1 address"},
		{socksRequest(1, ""), "no wick1 address"},
		{socksRequest(1, name+".example"), "names no service"},
		{socksRequest(1, name[:60]), "cut short"},
		{socksRequest(2, name), "only outgoing TCP"},
		{socksRequest(1, name)[:20], "left before"},
		{nil, "left before"},
		{[]byte{5, 1, 0, 5, 1, 0, byIPv4, 127, 0, 0, 1, 0, 80}, "socks5h"},
		{[]byte{5, 1, 0, 5, 1, 0, 9}, "does not speak"},
		{[]byte{5, 1, 2}, "password"},
		{[]byte("GET / HTTP/1.1\r\n"), "does not speak"},
	} {
		var answered bytes.Buffer
		said := bytes.NewBuffer(c.said)
		if c.want == "" {
			said.WriteString("early")
		}
		got, err := readRequest(struct {
			io.Reader
			io.Writer
		}{said, &answered})
		if c.want == "" && (got != request{address, 80} || err != nil || said.String() != "early") {
			t.Errorf("%q gave %v and %v, and left %q", c.said, got, err, said)
		}
		if c.want != "" && (err == nil || !strings.Contains(err.Error(), c.want) || answered.Len() > 2 && answer(answered.Bytes()[3]) == granted) {
			t.Errorf("%q gave %v, and the answer %v", c.said, err, answered.Bytes())
		}
	}
}

func TestTheProxyListensOnLoopbackAlone(t *testing.T) {
	t.Parallel()
	s := testservice.New(t, testnet.Options{}, intake.Config{})
	for _, listen := range []string{":0", "0.0.0.0:0", "192.0.2.1:0"} {
		err := (&Connect{Network: s.Net.NetworkFile, Listen: listen, Dir: "none"}).Run(t.Context())
		if err == nil || !strings.Contains(err.Error(), "loopback") {
			t.Errorf("at %s it gave %v", listen, err)
		}
	}
}

func TestTheProxyIsNotItsOwnWayOut(t *testing.T) {
	err := (&Connect{Listen: "127.0.0.1:4780", Proxy: "socks5h://localhost:4780"}).Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "own port") {
		t.Errorf("it gave %v", err)
	}
}

func TestTheProxyKeepsASessionWhileItIsUsed(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	go func() {
		for conn, err := s.Nodes[0].Accept(); err == nil; conn, err = s.Nodes[0].Accept() {
			stream := conn.(*wick.Stream)
			fmt.Fprint(stream, stream.Port(), " ", stream.Session().ID())
			stream.CloseWrite()
			go io.Copy(io.Discard, stream)
		}
	}()
	command := &Connect{Network: s.Net.NetworkFile, Dir: t.TempDir(), Fast: true}
	b := newSwitchboard(command, must.Get(command.config())(t))
	b.most = 1
	second := wick.Address{2} // stands for another service
	b.dial = func(ctx context.Context, address wick.Address, cfg wick.Config) (*forward.Forwarder, error) {
		if address == second {
			address = s.Address
		}
		return command.dial(ctx, address, cfg)
	}
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	ctx, interrupt := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- b.run(ctx, ln) }()
	client := must.Get(netproxy.SOCKS5("tcp", ln.Addr().String(), nil, nil))(t)
	ask := func(port string) (conn net.Conn, session string) {
		conn = must.Get(client.Dial("tcp", s.Address.String()+":"+port))(t)
		heard, session, _ := strings.Cut(string(must.Get(io.ReadAll(conn))(t)), " ")
		if heard != port {
			t.Errorf("the service heard of port %s, for %s", heard, port)
		}
		return conn, session
	}
	unknown := wick.Address{1}.String() + ":80"

	web, first := ask("80")
	shell, same := ask("22")
	if _, err := client.Dial("tcp", unknown); err == nil || !strings.Contains(err.Error(), "general SOCKS server failure") || first != same {
		t.Errorf("two connections had the sessions %s and %s, and one to a service too many gave %v", first, same, err)
	}
	web.Close()
	shell.Close()
	testnet.Eventually(t, "an unknown service to be tried, and refused", func() bool {
		_, err := client.Dial("tcp", unknown)
		return err != nil && strings.Contains(err.Error(), "host unreachable")
	})
	web, same = ask("80")
	web.Close()
	if same != first {
		t.Error("an unknown service has taken the idle one's place")
	}
	testnet.Eventually(t, "another service to take the idle one's place", func() bool {
		conn, err := client.Dial("tcp", second.String()+":80")
		if err == nil {
			must.Get(io.ReadAll(conn))(t)
			conn.Close()
		}
		return err == nil
	})
	testnet.Eventually(t, "that one to be idle", func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.idlest() != nil
	})
	again, third := ask("80")
	again.Close()
	if third == first {
		t.Error("a session that was ended is used again")
	}
	interrupt()
	must.Succeed(t, <-ended)

	files := must.Get(filepath.Glob(filepath.Join(command.Dir, "*")))(t)
	files = slices.DeleteFunc(files, func(path string) bool {
		return filepath.Base(path) == "lock" && must.Get(os.Stat(path))(t).Size() == 0
	})
	if len(files) != 1 || bytes.Contains(must.Get(os.ReadFile(files[0]))(t), []byte("wick1")) {
		t.Errorf("it has left %v", files)
	}
}
