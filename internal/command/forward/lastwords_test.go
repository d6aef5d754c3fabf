package forward

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// tunnel joins a client and a server through wick-connect and serve.
func tunnel(t *testing.T, s *testservice.Service) (f *Forwarder, client, server *net.TCPConn) {
	f, client, served := carrying(t, s, wick.Fast)
	ours, server := connected(t)
	go Splice(t.Context(), served, ours)
	for _, conn := range []*net.TCPConn{client, server} {
		conn.SetDeadline(time.Now().Add(testservice.Patience))
	}
	return f, client, server
}

func TestWhatIsSaidBeforeAResetArrivesBeforeIt(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{Loss: 0.1}, intake.Config{})
	for _, size := range []int{19, 30_000} {
		for _, speaker := range []string{"client", "server"} {
			f, listening, speaking := tunnel(t, s)
			if speaker == "client" {
				listening, speaking = speaking, listening
			}
			must.Get(listening.Write([]byte("unread")))(t)
			must.Get(speaking.Read(make([]byte, 1)))(t)
			words := bytes.Repeat([]byte("!"), size)
			must.Get(speaking.Write(words))(t)
			speaking.Close()
			if got, err := io.ReadAll(listening); !bytes.Equal(got, words) || !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("of the %s's %d bytes came %d, and then %v", speaker, size, len(got), err)
			}
			if f.End(testservice.Patience) == nil {
				t.Errorf("the %s reset the connection, and the end succeeded", speaker)
			}
		}
	}
}

// However little it says, and though it says no more.
func TestAClientWhoseBytesWereDroppedIsReset(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a socket's queue")
	}
	_, client, server := tunnel(t, testservice.Start(t, testnet.Options{}, intake.Config{}))
	must.Succeed(t, server.Close())
	must.Get(io.ReadAll(client))(t)
	must.Get(client.Write([]byte("an order")))(t)
	testnet.Eventually(t, "the reset", (&socket{tcp: client}).gone)
}

// Its whole answer is in its socket, and it says a little for each part that it reads, as with HTTP/2 or SSH.
func TestAClientThatTalksAsItReadsHasTimeToFinish(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	must.Get(client.Write([]byte(".")))(t)
	testnet.Eventually(t, "its first word", func() bool { return served.Session().Status().Streams[0].Received == 1 })
	const parts = 3
	must.Get(served.Write(make([]byte, parts)))(t)
	must.Succeed(t, served.Close())
	for range parts {
		must.Get(client.Read(make([]byte, 1)))(t)
		time.Sleep(time.Second)
		must.Get(client.Write([]byte(".")))(t)
	}
	must.Get(io.ReadAll(client))(t)
	client.Close()
	if f.End(testservice.Patience) == nil {
		t.Error("its words were dropped, and the end succeeded")
	}
}

// More than serve passes on at once waits behind what is in its socket's queue.
func TestOnlyWhatTheServersSocketTookIsAcknowledged(t *testing.T) {
	t.Parallel()
	f, served, server, spliced := queueing(t, testservice.Start(t, testnet.Options{}, intake.Config{}), make([]byte, 600<<10))
	time.Sleep(time.Second) // for whatever would be released too soon
	released := served.Session().Status().Streams[0].Released
	must.Succeed(t, must.Get(f.session.Stream(served.ID()))(t).Reset())
	<-spliced
	if got, _ := io.Copy(io.Discard, server); got < released {
		t.Errorf("%d bytes count as read, and the server's socket took %d", released, got)
	}
}
