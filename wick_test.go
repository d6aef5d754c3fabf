package wick_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func wantErr(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func echo(ln net.Listener) {
	for {
		conn, err := ln.Accept()
		if err != nil {
			return
		}
		go func() {
			io.Copy(conn, conn)
			conn.Close()
		}()
	}
}

func TestEchoThroughLoss(t *testing.T) {
	virtual.Test(t, testEchoThroughLoss)
}

func testEchoThroughLoss(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Loss: 0.1}, intake.Config{})
	go echo(s.Nodes[0])
	session := must.Get(s.Dial(s.Source()))(t)

	for _, class := range []wick.Class{wick.Interactive, wick.Bulk} {
		stream := must.Get(session.OpenStream(ctx, class))(t)
		want := random(20_000)
		must.Get(stream.Write(want))(t)
		must.Succeed(t, stream.CloseWrite())
		must.Succeed(t, stream.WaitSaved(ctx))
		if got := must.Get(io.ReadAll(stream))(t); !bytes.Equal(got, want) {
			t.Fatalf("got %d other bytes back", len(got))
		}
	}
	must.Succeed(t, session.End(ctx))
	wantErr(t, "after End", session.Err(), wick.ErrEnded)
	_, err := session.OpenStream(ctx, wick.Interactive)
	wantErr(t, "opening after End", err, wick.ErrEnded)
}

// BenchmarkDownload sends 5 MB from a service through real nodes, with the holds and the loss of the main scenarios.
func BenchmarkDownload(b *testing.B) {
	b.Run("default", func(b *testing.B) { download(b, wick.Stepped) })
	b.Run("fast", func(b *testing.B) { download(b, wick.Fast) })
}

func download(b *testing.B, pacing wick.Pacing) {
	s := testservice.Start(b, testnet.Options{Relays: 5, Hold: 450 * time.Millisecond, Loss: 0.1}, intake.Config{})
	cfg := s.Source()
	cfg.Pacing = pacing
	session := must.Get(s.Dial(cfg))(b)
	stream := must.Get(session.OpenStream(b.Context(), wick.Bulk))(b)
	must.Get(stream.Write([]byte("?")))(b)
	served := must.Get(s.Nodes[0].Accept())(b)
	content := random(5_000_000)
	for b.Loop() {
		go served.Write(content)
		must.Get(io.CopyN(io.Discard, stream, int64(len(content))))(b)
	}
	b.ReportMetric(float64(b.N*len(content))/1024/b.Elapsed().Seconds(), "KiB/s")
}

func TestKilledEndsKeepTheirPlace(t *testing.T) {
	virtual.Test(t, testKilledEndsKeepTheirPlace)
}

func testKilledEndsKeepTheirPlace(t *testing.T) {
	const total = 40_000
	s := testservice.Start(t, testnet.Options{Loss: 0.05}, intake.Config{Handle: testservice.Echo})
	cfg := s.Source()
	var echoed atomic.Int64
	cfg.Handle = testservice.Exchange(total, 8000, func(n int) { echoed.Store(int64(n)) })

	for life := 0; echoed.Load() < total; life++ {
		before := echoed.Load()
		session := must.Get(s.Dial(cfg))(t)
		testnet.Eventually(t, "more of the echo", func() bool { return echoed.Load() > before || session.Err() != nil })
		must.Succeed(t, session.Err())
		if life%2 == 1 {
			s.Stop(0)
			s.Start()
		}
		session.Close()
		wantErr(t, "after Close", session.Err(), wick.ErrClosed)
	}
	must.Succeed(t, testservice.CheckExchange(must.Get(wick.ReadRecords(cfg.Dir, cfg.Key))(t), total))
}

func TestFolder(t *testing.T) {
	virtual.Test(t, testFolder)
}

func testFolder(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	cfg := s.Source()
	first := must.Get(s.Dial(cfg))(t)
	stream := must.Get(first.OpenStream(ctx, wick.Interactive))(t)
	must.Get(stream.Write([]byte("?")))(t)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	if served.Session().ID() != first.ID() {
		t.Error("the two ends have different names for the session")
	}

	wrong := cfg
	wrong.Key[1]++
	_, err := s.Dial(wrong)
	wantErr(t, "another key", err, wick.ErrWrongKey)
	if _, err := wick.Dial(ctx, wick.Address{9}, cfg); err == nil {
		t.Error("resumed with another service")
	}

	// That opened the folder, so the first opener can save nothing, and must acknowledge nothing.
	must.Get(served.Write([]byte("!")))(t)
	_, err = stream.Read(make([]byte, 1))
	wantErr(t, "reading with no disk", err, wick.ErrNotSaved)
	if status := served.Session().Status(); status.Delivery(served.ID(), 1) == wick.DeliverySaved {
		t.Error("acknowledged what was not saved")
	}

	offline := cfg
	offline.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	must.Get(s.Dial(offline))(t).Close()

	stream = must.Get(must.Get(s.Dial(cfg))(t).Stream(stream.ID()))(t)
	got := make([]byte, 2)
	if n := must.Get(stream.Read(got))(t); string(got[:n]) != "!" {
		t.Errorf("read %q", got[:n])
	}
	must.Succeed(t, served.WaitSaved(ctx))
	stream.Session().Close()

	must.Succeed(t, os.WriteFile(filepath.Join(cfg.Dir, "session"), []byte("rubbish"), 0o600))
	_, err = s.Dial(cfg)
	wantErr(t, "a damaged folder", err, wick.ErrDamaged)

	must.Succeed(t, wick.Erase(cfg.Dir))
	_, err = wick.ReadRecords(cfg.Dir, cfg.Key)
	wantErr(t, "after Erase", err, fs.ErrNotExist)
}

// A source that erased its folder on seeing Ended would leave the service waiting for ever.
func TestASourceIsEndingUntilTheServiceKnows(t *testing.T) {
	virtual.Test(t, testASourceIsEndingUntilTheServiceKnows)
}

func testASourceIsEndingUntilTheServiceKnows(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	cfg := s.Source()
	must.Get(s.Dial(cfg))(t).Close()

	offline := cfg
	offline.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	session := must.Get(s.Dial(offline))(t)
	ended := make(chan error)
	go func() { ended <- session.End(ctx) }()
	testnet.Eventually(t, "the source's own end", func() bool { return session.Err() != nil })
	must.Succeed(t, session.Update(ctx, func(tx *wick.Tx) error { tx.Put("saved", []byte{1}); return nil }))
	session.Close()
	wantErr(t, "End, with no word from the service", <-ended, wick.ErrClosed)

	session = must.Get(s.Dial(offline))(t)
	if state := session.Status().State; state != wick.Ending {
		t.Errorf("it is %v, and the service has not been told", state)
	}
	session.Close()
	session = must.Get(s.Dial(cfg))(t)
	testnet.Eventually(t, "the service's agreement", func() bool { return session.Status().State == wick.Ended })
}

func TestConstantPacing(t *testing.T) {
	virtual.Test(t, testConstantPacing)
}

func testConstantPacing(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: testservice.Echo})
	cfg := s.Source()
	var echoed, cover atomic.Int64
	cfg.Pacing = wick.Constant
	cfg.Handle = testservice.Exchange(10, 10, func(n int) { echoed.Store(int64(n)) })
	cfg.Trace = &wick.Trace{Sent: func(_ wick.SessionID, isCover bool) {
		if isCover {
			cover.Add(1)
		}
	}}
	must.Get(s.Dial(cfg))(t)
	testnet.Eventually(t, "the echo, and cover", func() bool { return echoed.Load() == 10 && cover.Load() > 0 })
}

// A service can bring that about, by filling a disk that was nearly full.
func TestAConstantSourceThatCannotSaveDoesNotHangUp(t *testing.T) {
	virtual.Test(t, testAConstantSourceThatCannotSaveDoesNotHangUp)
}

func testAConstantSourceThatCannotSaveDoesNotHangUp(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: testservice.Echo})
	cfg := s.Source()
	cfg.Pacing = wick.Constant
	var writes atomic.Int64
	cfg.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := netio.Dial(ctx, network, address)
		return countedConn{c, &writes}, err
	}
	session := must.Get(s.Dial(cfg))(t)
	cfg.DialContext = nil
	must.Get(s.Dial(cfg))(t).Close() // which takes the folder over
	testnet.Eventually(t, "a save to fail", func() bool {
		session.Update(t.Context(), func(tx *wick.Tx) error {
			tx.Put("key", random(8))
			return nil
		})
		return errors.Is(session.Err(), wick.ErrNotSaved)
	})
	then := writes.Load()
	testnet.Eventually(t, "cover", func() bool { return writes.Load() > then+50 })
}

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestAddress(t *testing.T) {
	want := wick.Address(random(32))
	text := want.String()
	if got := must.Get(wick.ParseAddress(" " + strings.ToUpper(text) + "\n"))(t); got != want {
		t.Errorf("read %v as %v", want, got)
	}
	fixed := wick.Address{1}.String()
	for _, bad := range []string{"", fixed[1:], fixed[:60], fixed + "a", fixed[:20] + "b" + fixed[21:]} {
		if _, err := wick.ParseAddress(bad); err == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(wick.Address{1}.String())
	f.Add(wick.SessionID{1}.String())
	f.Fuzz(func(t *testing.T, s string) {
		if a, err := wick.ParseAddress(s); err == nil && must.Get(wick.ParseAddress(a.String()))(t) != a {
			t.Error("the address changed")
		}
		if id, err := wick.ParseSessionID(s); err == nil && !strings.EqualFold(id.String(), s) {
			t.Error("the ID changed")
		}
	})
}

func TestStreamsThatEarlierRunsLeftMakeRoom(t *testing.T) {
	virtual.Test(t, testStreamsThatEarlierRunsLeftMakeRoom)
}

func testStreamsThatEarlierRunsLeftMakeRoom(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	cfg := s.Source()
	session := must.Get(s.Dial(cfg))(t)
	var last *wick.Stream
	for range 32 {
		last = must.Get(session.OpenStream(ctx, wick.Interactive))(t)
		must.Get(last.Write([]byte("?")))(t)
	}
	session.Close()

	session = must.Get(s.Dial(cfg))(t)
	wanted := must.Get(session.Stream(last.ID()))(t)
	must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(wanted.Write([]byte("!")))(t)
	testservice.AwaitStored(t, wanted)
}

func TestMakingRoomDropsNoSavedBytesUnsaid(t *testing.T) {
	virtual.Test(t, testMakingRoomDropsNoSavedBytesUnsaid)
}

func testMakingRoomDropsNoSavedBytesUnsaid(t *testing.T) {
	for _, resumes := range []bool{true, false} {
		ctx := testservice.Context(t)
		s := testservice.Start(t, testnet.Options{}, intake.Config{ResumeStreams: resumes})
		cfg := s.Source()
		session := must.Get(s.Dial(cfg))(t)
		var left []*wick.Stream
		for range 32 {
			st := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
			must.Get(st.Write([]byte("a tip")))(t)
			left = append(left, st)
		}
		for _, st := range left {
			testservice.AwaitStored(t, st)
		}
		must.Succeed(t, session.Update(ctx, func(*wick.Tx) error { return nil }))
		session.Close()

		session = must.Get(s.Dial(cfg))(t)
		must.Get(session.OpenStream(ctx, wick.Interactive))(t)
		for range 32 {
			served := must.Get(s.Nodes[0].Accept())(t)
			if got, err := io.ReadAll(served); string(got) != "a tip" || !errors.Is(err, wick.ErrReset) {
				t.Fatalf("the service read %q, and then %v", got, err)
			}
			served.Close()
		}
		// A service that does not resume its streams might have lost them, and the source would not know.
		if err := session.End(ctx); (err == nil) != resumes {
			t.Errorf("with ResumeStreams %v, the end gave %v", resumes, err)
		}
	}
}
