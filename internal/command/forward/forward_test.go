package forward

import (
	"bytes"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func connected(t *testing.T) (ours, theirs *net.TCPConn) {
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer ln.Close()
	theirs = must.Get(net.Dial("tcp", ln.Addr().String()))(t).(*net.TCPConn)
	ours = ResetUnlessFinished(must.Get(ln.Accept())(t))
	t.Cleanup(func() {
		ours.Close()
		theirs.Close()
	})
	return ours, theirs
}

// The kernel closes a killed process's sockets just as Close does.
func TestASocketThatIsClosedUnderUsIsReset(t *testing.T) {
	ours, theirs := connected(t)
	ours.Close()
	if _, err := io.ReadAll(theirs); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read ended with %v", err)
	}
}

func TestAResetThatAWriteWasToldIsNoCleanEnd(t *testing.T) {
	for _, reset := range []bool{true, false} {
		ours, theirs := connected(t)
		s := &socket{tcp: ours}
		must.Get(io.WriteString(theirs, "all that was said"))(t)
		if reset {
			theirs.SetLinger(lingerReset)
		}
		theirs.Close()
		for err := error(nil); err == nil; {
			_, err = s.Write([]byte("."))
		}
		if said, err := io.ReadAll(s); string(said) != "all that was said" || (err != nil) != reset || s.deaf() == reset {
			t.Errorf("with reset %v, reading gave %q and %v", reset, said, err)
		}
	}
}

func TestAHalfCloseLeavesAWaitingWriteWhole(t *testing.T) {
	ours, theirs := connected(t)
	s := &socket{tcp: ours}
	const size = 32 << 20 // more than the kernel buffers
	go func() {
		s.Write(make([]byte, size))
		s.CloseWrite()
	}()
	must.Get(theirs.Read(make([]byte, 1)))(t)
	theirs.CloseWrite()
	must.Get(io.ReadAll(s))(t)
	if n := must.Get(io.Copy(io.Discard, theirs))(t); n != size-1 {
		t.Errorf("%d bytes followed the first", n)
	}
}

// The server has said all and closed, and the client, which has read nothing yet, goes on talking.
func TestASideThatStopsListeningIsStillHeard(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	client := must.Get(must.Get(s.Dial(s.Source()))(t).OpenStream(ctx, wick.Interactive))(t)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	ours, server := connected(t)
	go Splice(ctx, served, ours)
	answer := bytes.Repeat([]byte("answer"), 1000)
	must.Get(server.Write(answer))(t)
	server.Close()

	for range 4 {
		must.Get(client.Write([]byte(".")))(t)
		must.Succeed(t, client.WaitSaved(ctx))
	}
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, answer) {
		t.Errorf("got %d bytes of %d, and %v", len(got), len(answer), err)
	}
}

func TestOnlyAnEndWithNothingLeftSucceeds(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	go func() { // as serve would: bytes that it had only saved, a crash could still take
		if conn, err := s.Nodes[0].Accept(); err == nil {
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	for _, finished := range []bool{true, false} {
		f := &forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network}))(t)}
		stream := must.Get(f.session.OpenStream(t.Context(), wick.Bulk))(t)
		size := 100
		patience := testservice.Patience
		if !finished {
			size = 10 << 20
			patience = time.Millisecond
		}
		must.Get(stream.Write(make([]byte, size)))(t)
		must.Succeed(t, stream.CloseWrite())
		if err := f.end(patience); (err == nil) != finished {
			t.Errorf("with %d bytes to send, the end gave %v", size, err)
		}
	}
}

func TestAnEndAfterTheServiceCutAConnectionFails(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f := &forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network}))(t)}
	ours, client := connected(t)
	client.Close()
	go func() {
		if served, err := s.Nodes[0].Accept(); err == nil {
			served.(*wick.Stream).Reset()
		}
	}()
	f.queued.Add(1)
	f.carry(ours)
	if f.end(testservice.Patience) == nil {
		t.Error("it succeeded")
	}
}
