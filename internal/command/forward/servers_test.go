package forward

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func TestAServerOnAUnixSocketGivesReceipts(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	dir := must.Get(os.MkdirTemp("", ""))(t) // a socket's path must be short
	defer os.RemoveAll(dir)
	ln := must.Get(net.Listen("unix", dir+"/s"))(t)
	defer ln.Close()
	servers := must.Get(ParseServers(t.Context(), Settings{[]string{"unix:" + dir + "/s"}, true, true}))(t)
	f, client, served := carrying(t, s, wick.Fast)
	go Splice(t.Context(), served, must.Get(servers.Dial(t.Context(), 0))(t))
	server := must.Get(ln.Accept())(t)
	go func() {
		io.Copy(server, server)
		server.Close()
	}()
	words := bytes.Repeat([]byte("echo"), 10_000)
	must.Get(client.Write(words))(t)
	must.Succeed(t, client.CloseWrite())
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, words) {
		t.Errorf("got %d bytes, and then %v", len(got), err)
	}
	must.Succeed(t, f.End(testservice.Patience))
}

func TestStrangersReachALocalServerOnlyIfTheOperatorSaysSo(t *testing.T) {
	for _, server := range []string{"127.0.0.1:1", "127.9.9.9:1", "[::1]:1", "[::ffff:127.0.0.1]:1", "localhost:1", ":1", "0.0.0.0:1", "[::]:1", "unix:app.sock", "80=unix:a=b"} {
		_, err := ParseServers(t.Context(), Settings{To: []string{"9=192.0.2.1:80", server}})
		if err == nil || !strings.Contains(err.Error(), "--local-is-untrusted") {
			t.Errorf("%s gives %v", server, err)
		}
		must.Get(ParseServers(t.Context(), Settings{[]string{server}, true, true}))(t)
	}

	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer ln.Close()
	moved := &Servers{byPort: map[uint16]string{0: ln.Addr().String()}} // as a name that has come to mean this machine
	if _, err := moved.Dial(t.Context(), 0); err == nil {
		t.Error("it was dialled")
	}
}

func TestEachPortLeadsToItsOwnServer(t *testing.T) {
	for _, values := range [][]string{{""}, {"8080"}, {"unix:"}, {"0=a:1"}, {"65536=a:1"}, {"http=a:1"}, {"80="}, {"a:1", "b:1"}, {"80=a:1", "80=b:1"}} {
		if _, err := ParseServers(t.Context(), Settings{values, true, true}); err == nil {
			t.Errorf("%q is taken", values)
		}
	}
	t.Chdir(t.TempDir()) // a socket's path must be short
	tcp := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer tcp.Close()
	unix := must.Get(net.Listen("unix", "app.sock"))(t)
	defer unix.Close()
	values := []string{"22=" + tcp.Addr().String(), "80=unix:app.sock"}
	mapped := must.Get(ParseServers(t.Context(), Settings{values, true, true}))(t)
	if _, err := mapped.Dial(t.Context(), 0); !errors.Is(err, ErrNoServer) {
		t.Errorf("a port that is not mapped gives %v", err)
	}
	all := must.Get(ParseServers(t.Context(), Settings{append(values, tcp.Addr().String()), true, true}))(t)
	for port, want := range map[uint16]net.Listener{22: tcp, 80: unix, 443: tcp} {
		conn := must.Get(all.Dial(t.Context(), port))(t)
		if conn.RemoteAddr().String() != want.Addr().String() {
			t.Errorf("port %d leads to %s", port, conn.RemoteAddr())
		}
		conn.Close()
	}
}

func TestAUnixSocketNeedsAProtocolThatMarksItsEnds(t *testing.T) {
	_, err := ParseServers(t.Context(), Settings{To: []string{"80=unix:app.sock"}, LocalIsUntrusted: true})
	if err == nil || !strings.Contains(err.Error(), "--protocol-marks-ends") {
		t.Errorf("it gives %v", err)
	}
}

func TestADialThatIsGivenUpIsNoEmptyUpload(t *testing.T) {
	t.Parallel()
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer ln.Close()
	servers := must.Get(ParseServers(t.Context(), Settings{To: []string{ln.Addr().String()}, LocalIsUntrusted: true}))(t)
	go func() {
		for i := range 1000 { // some are given up just after their handshake
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Duration(i)*100*time.Nanosecond, cancel)
			if conn, err := servers.Dial(ctx, 0); err == nil {
				conn.Close()
			}
		}
		if last, err := servers.Dial(t.Context(), 0); err == nil {
			io.WriteString(last, "last")
			(&socket{tcp: last}).CloseWrite()
			last.Close()
		}
	}()
	for {
		conn := must.Get(ln.Accept())(t)
		said, err := io.ReadAll(conn)
		conn.Close()
		if len(said) > 0 {
			return
		}
		if err == nil {
			t.Fatal("the server has read a clean end")
		}
	}
}
