package forward

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func listen(t *testing.T) *net.TCPListener {
	return must.Get(Listen(t.Context(), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
}

func connected(t *testing.T) (ours, theirs *net.TCPConn) {
	ln := listen(t)
	defer ln.Close()
	theirs = must.Get(net.Dial("tcp", ln.Addr().String()))(t).(*net.TCPConn)
	ours = must.Get(ln.AcceptTCP())(t)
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
	go splice(ctx, served, ours, testservice.Patience)
	answer := bytes.Repeat([]byte("answer"), 1000)
	must.Get(server.Write(answer))(t)
	server.Close()

	var refusal error
	for refusal == nil {
		_, refusal = client.Write([]byte("."))
		refusal = errors.Join(refusal, client.WaitSaved(ctx))
	}
	if !errors.Is(refusal, wick.ErrReset) || client.Session().Err() != nil {
		t.Errorf("its words are refused with %v, in a session that gives %v", refusal, client.Session().Err())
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
		f := &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network}))(t)}
		stream := must.Get(f.session.OpenStream(t.Context(), wick.Bulk))(t)
		size := 100
		patience := testservice.Patience
		if !finished {
			size = 10 << 20
			patience = time.Millisecond
		}
		must.Get(stream.Write(make([]byte, size)))(t)
		must.Succeed(t, stream.CloseWrite())
		if err := f.End(patience); (err == nil) != finished {
			t.Errorf("with %d bytes to send, the end gave %v", size, err)
		}
	}
}

func TestAnEndAfterTheServiceCutAConnectionFails(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f := &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network}))(t)}
	ours, client := connected(t)
	client.Close()
	go func() {
		if served, err := s.Nodes[0].Accept(); err == nil {
			served.(*wick.Stream).Reset()
		}
	}()
	f.queued.Add(1)
	f.carry(ours)
	if f.End(testservice.Patience) == nil {
		t.Error("it succeeded")
	}
}

// carrying connects a client through a new session to the service, and returns the service's end.
func carrying(t *testing.T, s *testservice.Service, pacing wick.Pacing) (f *Forwarder, client *net.TCPConn, served *wick.Stream) {
	f = &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: pacing}))(t), class: wick.Bulk}
	ours, client := connected(t)
	f.queued.Add(1)
	f.carriers.Go(func() { f.carry(ours) })
	return f, client, must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
}

// sendAndClose returns once the whole upload is in the forwarder's memory, and its stream is closed.
func sendAndClose(t *testing.T, f *Forwarder, client *net.TCPConn, upload []byte) {
	must.Get(client.Write(upload))(t)
	client.Close()
	testnet.Eventually(t, "the upload to be taken", func() bool {
		streams := f.session.Status().Streams
		return len(streams) == 0 || streams[0].WriteClosed
	})
}

// answerNothing returns once the connection has ended both ways.
func answerNothing(t *testing.T, f *Forwarder, served *wick.Stream) {
	must.Succeed(t, served.CloseWrite())
	must.Succeed(t, f.awaitAnswers(testservice.Patience))
}

func TestAnEndSucceedsOnlyIfTheAnswerIsWhole(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	for _, whole := range []bool{true, false} {
		f, client, served := carrying(t, s, wick.Fast)
		f.overtime = testservice.Patience
		must.Get(client.Write([]byte("a question")))(t)
		must.Succeed(t, client.CloseWrite())
		must.Get(io.ReadAll(served))(t)
		must.Get(served.Write([]byte("the first half")))(t)
		must.Succeed(t, f.awaitDelivery(testservice.Patience))
		patience := time.Second
		if whole {
			patience = testservice.Patience
			go served.CloseWrite()
		}
		if err := f.End(patience); (err == nil) != whole {
			t.Errorf("with a whole answer %v, the end gave %v", whole, err)
		}
	}
}

// The server has nothing to say, so the client's connection ends cleanly long before its upload has crossed.
func TestAnEndFailsIfARestartCutAnUploadWhoseConnectionHadEnded(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Stepped)
	must.Succeed(t, served.CloseWrite())
	must.Get(io.ReadAll(client))(t)
	s.Stop(0)
	sendAndClose(t, f, client, make([]byte, 1<<20))
	s.Start()
	if f.End(testservice.Patience) == nil {
		t.Error("it succeeded")
	}
}

// Every byte has been read, so the restart cuts only the upload's end.
func TestAnEndFailsIfARestartCutOnlyTheEndOfAnUpload(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	must.Get(client.Write([]byte("!")))(t)
	must.Get(served.Read(make([]byte, 1)))(t)
	must.Succeed(t, served.CloseWrite())
	must.Get(io.ReadAll(client))(t)
	s.Stop(0)
	sendAndClose(t, f, client, nil)
	s.Start()
	if f.End(testservice.Patience) == nil {
		t.Error("it succeeded")
	}
}

func TestAnEndThatRunsOutOfTimeWithBytesUnreadFails(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	sendAndClose(t, f, client, []byte("an order"))
	answerNothing(t, f, served)
	must.Succeed(t, f.awaitDelivery(testservice.Patience))
	if f.End(time.Millisecond) == nil {
		t.Error("it succeeded")
	}
}

func TestAnEndThatLacksOnlyTheServicesWordWaitsLonger(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	f.overtime = testservice.Patience
	sendAndClose(t, f, client, []byte("an order"))
	answerNothing(t, f, served)
	must.Succeed(t, f.awaitDelivery(testservice.Patience))
	ended := make(chan error, 1)
	go func() { ended <- f.End(0) }()
	testnet.Eventually(t, "the end to begin", func() bool { return f.session.Status().State == wick.Ending })
	must.Get(io.ReadAll(served))(t)
	must.Succeed(t, <-ended)
}

// The server says far more than is ever ignored, after the session is over and before it reads the upload.
func TestWhatIsSavedIsDeliveredAfterTheSessionHasEnded(t *testing.T) {
	t.Parallel()
	upload := bytes.Repeat([]byte("0123456789abcdef"), 1<<14)
	s := testservice.Start(t, testnet.Options{}, intake.Config{ResumeStreams: true}) // so that End does not wait for the reading
	f, client, served := carrying(t, s, wick.Fast)
	sendAndClose(t, f, client, upload)
	must.Succeed(t, f.awaitDelivery(testservice.Patience))
	must.Succeed(t, f.endWithin(testservice.Patience))

	ours, server := connected(t)
	must.Succeed(t, ours.SetWriteBuffer(4<<10))
	go Splice(t.Context(), served, ours)
	must.Get(server.Write(make([]byte, 16<<20)))(t)
	if got, err := io.ReadAll(server); !bytes.Equal(got, upload) {
		t.Errorf("the server got %d bytes of %d, and then %v", len(got), len(upload), err)
	}
}

// The server has closed in good order, as one that is killed between two reads does, so nothing is reset.
func TestAnEndFailsIfTheServerClosedBeforeAnUploadCame(t *testing.T) {
	t.Parallel()
	sizes := []int{100 << 10}
	if runtime.GOOS == "linux" {
		sizes = append(sizes, 10) // a write that succeeds all the same
	}
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	for _, size := range sizes {
		f, client, served := carrying(t, s, wick.Fast)
		ours, server := connected(t)
		server.Close()
		go Splice(t.Context(), served, ours)
		must.Get(io.ReadAll(client))(t)
		sendAndClose(t, f, client, make([]byte, size))
		if err := f.End(testservice.Patience); !errors.Is(err, wick.ErrFailed) {
			t.Errorf("with %d bytes dropped, the end gave %v", size, err)
		}
	}
}

// queueing returns once the rest of an upload is in the queue of serve's socket, whose server does not read.
func queueing(t *testing.T, s *testservice.Service, upload []byte) (f *Forwarder, served *wick.Stream, server *net.TCPConn, spliced chan error) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a socket's queue")
	}
	f, client, served := carrying(t, s, wick.Fast)
	sendAndClose(t, f, client, upload)
	must.Succeed(t, f.awaitDelivery(testservice.Patience))
	ours, server := connected(t)
	must.Succeed(t, server.SetReadBuffer(32<<10))
	must.Succeed(t, ours.SetWriteBuffer(len(upload)))
	spliced = make(chan error, 1)
	go func() { spliced <- Splice(t.Context(), served, ours) }()
	testnet.Eventually(t, "the socket to queue it", func() bool { return (&socket{tcp: ours}).queued() > 0 })
	return f, served, server, spliced
}

func TestAnUploadIsNotReadWhileItIsInTheQueueOfASocket(t *testing.T) {
	t.Parallel()
	upload := bytes.Repeat([]byte("0123456789abcdef"), 14<<10)
	f, _, server, _ := queueing(t, testservice.Start(t, testnet.Options{}, intake.Config{}), upload)
	if f.End(2*time.Second) == nil {
		t.Fatal("the end succeeded, though the death of serve would have taken the rest")
	}
	if got, err := io.ReadAll(server); !bytes.Equal(got, upload) {
		t.Errorf("the server got %d bytes of %d, and then %v", len(got), len(upload), err)
	}
	must.Succeed(t, f.session.End(testservice.Context(t)))
}

func TestAResetEndsTheWaitForAServerThatDoesNotRead(t *testing.T) {
	t.Parallel()
	f, served, _, spliced := queueing(t, testservice.Start(t, testnet.Options{}, intake.Config{}), make([]byte, 224<<10))
	must.Succeed(t, must.Get(f.session.Stream(served.ID()))(t).Reset())
	testnet.Eventually(t, "the connection to be cut", func() bool { return len(spliced) > 0 })
}

// Each way of ending an answer: by its length, by a close, and with a body that the server has no use for.
func TestAnEndAfterOrdinaryRequestsSucceeds(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	answer := bytes.Repeat([]byte("answer"), 10_000)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/close" {
			w.Header().Set("Connection", "close")
		}
		w.Write(answer)
	}))
	defer web.Close()
	go func() {
		for served, err := s.Nodes[0].Accept(); err == nil; served, err = s.Nodes[0].Accept() {
			if server, err := net.Dial("tcp", web.Listener.Addr().String()); err == nil {
				tcp := server.(*net.TCPConn)
				tcp.SetLinger(lingerReset)
				go Splice(t.Context(), served.(*wick.Stream), tcp)
			}
		}
	}()
	f := &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t), class: wick.Bulk}
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer ln.Close()
	go f.accept(ln)

	client := http.Client{Transport: new(http.Transport)}
	for _, r := range []struct{ path, body string }{{"/close", ""}, {"/", "unwanted"}, {"/", ""}} {
		response := must.Get(client.Post("http://"+ln.Addr().String()+r.path, "text/plain", strings.NewReader(r.body)))(t)
		if got, err := io.ReadAll(response.Body); !bytes.Equal(got, answer) {
			t.Errorf("%v: got %d bytes, and then %v", r, len(got), err)
		}
	}
	client.CloseIdleConnections()
	must.Succeed(t, f.End(testservice.Patience))
}

func TestBytesAreNotReleasedUntilTheSocketHasThem(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	sendAndClose(t, f, client, []byte("an order"))
	back := &way{to: streamSide{served}}
	ours, _ := connected(t)
	ours.Close()
	if (&way{to: &socket{tcp: ours}}).pass(back) == nil || served.Session().Status().Streams[0].Released > 0 {
		t.Error("bytes that could not be written count as read")
	}
}

func TestConnectionsThatWereMadeBeforeAnInterruptAreCarried(t *testing.T) {
	t.Parallel()
	const orders = 20
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	var arrived atomic.Int64
	go func() {
		for served, err := s.Nodes[0].Accept(); err == nil; served, err = s.Nodes[0].Accept() {
			if got, _ := io.ReadAll(served); string(got) == "an order" {
				arrived.Add(1)
			}
			served.Close()
		}
	}()
	f := &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t)}
	ln := listen(t)
	for range orders {
		client := must.Get(net.Dial("tcp", ln.Addr().String()))(t)
		must.Get(io.WriteString(client, "an order"))(t)
		client.Close()
	}
	stop := f.Accept(ln)
	stop()
	if err := f.End(testservice.Patience); err != nil || arrived.Load() != orders {
		t.Errorf("%d of %d arrived, and the end gave %v", arrived.Load(), orders, err)
	}
}

func TestAnInterruptIsNoSuccessWhereHandshakesCannotBeStopped(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f := &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t)}
	ln := listen(t)
	defer ln.Close()
	must.Succeed(t, f.drain(ln, func(*net.TCPListener) bool { return false }))
	if err := f.End(testservice.Patience); err == nil || !strings.Contains(err.Error(), "unknown") {
		t.Errorf("the end gave %v", err)
	}
}

func TestAResetIsNoticedWhileBothWaysWaitForTheServer(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	sendAndClose(t, f, client, []byte("a question"))
	ours, server := connected(t)
	spliced := make(chan error, 1)
	go func() { spliced <- Splice(t.Context(), served, ours) }()
	must.Get(io.ReadAll(server))(t)
	must.Succeed(t, must.Get(f.session.Stream(served.ID()))(t).Reset())
	testnet.Eventually(t, "the connection to be cut", func() bool { return len(spliced) > 0 })
}

func TestARestartThatCutsAConnectionWhichHadEndedSparesTheSession(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	sendAndClose(t, f, client, []byte("an order"))
	must.Get(served.Read(make([]byte, 1)))(t)
	answerNothing(t, f, served)
	testservice.AwaitStored(t, must.Get(f.session.Stream(served.ID()))(t))
	s.Stop(0)
	s.Start()

	next := must.Get(f.session.OpenStream(t.Context(), wick.Bulk))(t)
	must.Get(next.Write([]byte("another")))(t)
	testservice.AwaitStored(t, next)
	must.Succeed(t, next.CloseWrite())
	must.Get(io.ReadAll(must.Get(s.Nodes[0].Accept())(t)))(t)
	testnet.Eventually(t, "the warning", func() bool {
		f.warnOfLoss()
		return f.warned
	})
	if err := f.End(testservice.Patience); !errors.Is(err, wick.ErrFailed) {
		t.Errorf("the end gave %v", err)
	}
}

// The client has left, and the server has said too much to it before reading its upload.
func TestARestartThatCutsTheUploadOfAClientWhichHadLeftSparesTheSession(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	sendAndClose(t, f, client, []byte("an order"))
	must.Get(served.Read(make([]byte, 1)))(t)
	for err := error(nil); err == nil && ctx.Err() == nil; {
		_, err = served.Write(make([]byte, 64<<10))
	}
	must.Succeed(t, served.Session().Update(ctx, func(*wick.Tx) error { return nil }))
	s.Stop(0)
	s.Start()

	node := s.Nodes[0]
	go func() {
		if served, err := node.Accept(); err == nil {
			served.Close()
		}
	}()
	next := must.Get(f.session.OpenStream(ctx, wick.Bulk))(t)
	must.Get(io.ReadAll(next))(t)
	testnet.Eventually(t, "the warning", func() bool {
		f.warnOfLoss()
		return f.warned
	})
	must.Succeed(t, next.Close())
	if err := f.End(testservice.Patience); !errors.Is(err, wick.ErrFailed) {
		t.Errorf("the end gave %v", err)
	}
}

// The client goes on talking after the end has begun, and then closes.
func TestAnUploadThatAnEndHasCutDoesNotEndCleanly(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	must.Get(client.Write([]byte("the first half")))(t)
	must.Get(served.Read(make([]byte, 1)))(t) // the rest keeps the end waiting
	f.endWithin(time.Millisecond)
	testnet.Eventually(t, "the end to begin", func() bool { return f.session.Status().State == wick.Ending })
	must.Get(client.Write([]byte("the second half")))(t)
	client.CloseWrite()
	testnet.Eventually(t, "the stream to end", func() bool {
		streams := served.Session().Status().Streams
		return len(streams) == 0 || streams[0].EOF || streams[0].Reset
	})
	if got, err := io.ReadAll(served); err == nil {
		t.Fatalf("the server read %q, and a clean end", got)
	}
	if _, err := io.ReadAll(client); err == nil {
		t.Error("the client read a clean end")
	}
}

func TestNoEndIsPassedOnOnceTheSessionIsOver(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f := &Forwarder{session: must.Get(s.Dial(wick.Config{Network: s.Network}))(t)}
	stream := must.Get(f.session.OpenStream(t.Context(), wick.Bulk))(t)
	must.Succeed(t, f.endWithin(testservice.Patience))
	ours, client := connected(t)
	must.Get(client.Write([]byte("too late")))(t)
	client.Close()
	(&way{to: streamSide{stream}}).pass(&way{to: &socket{tcp: ours}})
	if streams := f.session.Status().Streams; streams[0].WriteClosed {
		t.Error("the stream was closed in good order, after bytes were dropped")
	}
}

// The other side says a little now and then, and would learn from a write that fails.
func TestASideThatHasClosedIsLetGo(t *testing.T) {
	t.Parallel()
	const parting = 100 * time.Millisecond
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	for leaver := range 2 {
		session := must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t)
		streams := []*wick.Stream{must.Get(session.OpenStream(t.Context(), wick.Bulk))(t)}
		streams = append(streams, must.Get(s.Nodes[0].Accept())(t).(*wick.Stream))
		var ends []*net.TCPConn
		spliced := make(chan error, len(streams))
		for _, stream := range streams {
			ours, theirs := connected(t)
			ends = append(ends, theirs)
			go func() {
				_, err := splice(t.Context(), stream, ours, parting)
				spliced <- err
			}()
		}
		must.Get(io.WriteString(ends[leaver], "goodbye"))(t)
		ends[leaver].Close()
		testnet.Eventually(t, "a write to fail", func() bool {
			_, err := ends[1-leaver].Write([]byte("."))
			return err != nil
		})
		testnet.Eventually(t, "the stream's place to be free", func() bool {
			return len(spliced) == len(streams) && len(session.Status().Streams) == 0
		})
		if got, err := io.ReadAll(ends[1-leaver]); runtime.GOOS == "linux" && string(got) != "goodbye" {
			t.Errorf("its last words came as %q, and then %v", got, err)
		}
		must.Succeed(t, session.Err())
	}
}

func TestASideThatHasOnlyFinishedTalkingIsKept(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	ours, server := connected(t)
	go splice(t.Context(), served, ours, time.Millisecond)
	must.Succeed(t, server.CloseWrite())
	must.Get(io.ReadAll(client))(t)
	time.Sleep(200 * time.Millisecond)
	sendAndClose(t, f, client, []byte("an order"))
	if got, err := io.ReadAll(server); string(got) != "an order" || err != nil {
		t.Errorf("the server got %q, and then %v", got, err)
	}
}

// Nothing was under way when the service stopped reading, so only the forwarder knows of the loss.
func TestAConnectionThatSpeaksAfterTheServiceHasLeftIsCut(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(wick.Config{Network: s.Network}))(t)
	stream := must.Get(session.OpenStream(t.Context(), wick.Bulk))(t)
	must.Succeed(t, must.Get(s.Nodes[0].Accept())(t).Close())
	testnet.Eventually(t, "the refusal", streamSide{stream}.deaf)
	ours, client := connected(t)
	must.Get(io.WriteString(client, "an order"))(t)
	must.Succeed(t, client.CloseWrite())
	if Splice(t.Context(), stream, ours) == nil {
		t.Error("the connection does not count as cut")
	}
}

func TestAWholeExchangeIsNotCalledCutWhileTheServiceIsSilent(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	must.Succeed(t, served.CloseWrite())
	must.Get(io.ReadAll(client))(t)
	s.Net.SetLoss(1)
	sendAndClose(t, f, client, nil)
	must.Succeed(t, f.awaitAnswers(30*time.Second))
	s.Net.SetLoss(0)
	must.Get(io.ReadAll(served))(t)
	must.Succeed(t, f.End(testservice.Patience))
}

func TestAClientThatIdlesAfterItsWholeAnswerIsNotCalledCut(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	must.Get(client.Write([]byte("?")))(t)
	must.Get(served.Read(make([]byte, 1)))(t)
	must.Get(served.Write([]byte("!")))(t)
	must.Succeed(t, served.Close())
	must.Get(io.ReadAll(client))(t)
	f.carriers.Wait()
	must.Succeed(t, f.End(testservice.Patience))
}
