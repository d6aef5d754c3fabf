package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store/storetest"
)

const echo Method[[]byte, []byte] = "echo/1"

func echoing() *Mux {
	mux := new(Mux)
	echo.Serve(mux, func(_ context.Context, b []byte) ([]byte, error) { return b, nil })
	return mux
}

func TestEachCallOfAPipelineGetsItsOwnAnswer(t *testing.T) {
	const hang Method[None, None] = "hang/1"
	const crash Method[None, None] = "crash/1"
	mux := echoing()
	begun := make(chan None)
	ended := make(chan None)
	hang.Serve(mux, func(ctx context.Context, _ None) (None, error) {
		close(begun)
		<-ctx.Done()
		close(ended)
		return None{}, nil
	})
	crash.Serve(mux, func(context.Context, None) (None, error) { panic("planted") })
	send := ways(t, mux)["pipelined"]
	ctx, giveUp := context.WithCancel(t.Context())
	go hang.Ask(ctx, send, None{})
	<-begun
	if _, err := crash.Ask(t.Context(), send, None{}); Settled(err) {
		t.Errorf("a panic gave %v", err)
	}
	var calls sync.WaitGroup
	for i := range 300 {
		calls.Go(func() {
			question := bytes.Repeat([]byte{byte(i)}, MaxBody>>i+i)
			if answer, err := echo.Ask(t.Context(), send, question); !bytes.Equal(answer, question) {
				t.Errorf("call %d got %d bytes: %v", i, len(answer), err)
			}
		})
	}
	calls.Wait()
	giveUp()
	<-ended
}

func TestAPipelineFailsWithItsNodeAndOpensAgain(t *testing.T) {
	t.Parallel()
	client := must.Get(NewClient(make([]byte, 32), new(net.Dialer).DialContext))(t)
	defer client.Close()
	address := loopback.Address()
	silent := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
	for i, handler := range []http.Handler{echoing(), silent, echoing()} {
		l := must.Get(net.Listen("tcp", address))(t)
		server := NewServer(handler, slog.New(slog.DiscardHandler))
		go server.Serve(client.Secure(l))
		_, err := echo.Ask(t.Context(), client.Pipelined(address), nil)
		if _, answered := errors.AsType[*Error](err); answered || (err != nil) != (i == 1) {
			t.Errorf("node %d: %v", i, err)
		}
		server.Close()
		if _, err := echo.Ask(t.Context(), client.Pipelined(address), nil); Settled(err) {
			t.Errorf("a node that is gone answered: %v", err)
		}
	}
}

func TestACallMayTakeLongerThanAStall(t *testing.T) {
	t.Parallel()
	mux := new(Mux)
	echo.Serve(mux, func(_ context.Context, b []byte) ([]byte, error) {
		time.Sleep(StallTimeout + time.Second)
		return b, nil
	})
	must.Get(echo.Ask(t.Context(), ways(t, mux)["pipelined"], nil))(t)
}

func TestAnIdlePipelineIsClosedAndKeepsNoMessage(t *testing.T) {
	t.Parallel()
	client, address := serving(t, echoing())
	send := client.Pipelined(address)
	must.Get(echo.Ask(t.Context(), send, []byte("a message")))(t)
	queue := weak.Make(client.pipelineIn(lane{address: address}).calls)
	storetest.Eventually(t, "its buffers to be freed", func() bool {
		time.Sleep(time.Second)
		runtime.GC()
		return queue.Value() == nil
	})
	must.Get(echo.Ask(t.Context(), send, nil))(t)
}

func TestFreightKeepsItsOrderAndIsDroppedBehindANodeThatIsStuck(t *testing.T) {
	t.Parallel()
	const stuck Method[[]byte, None] = "stuck/1"
	const moving Method[[]byte, None] = "moving/1"
	mux := new(Mux)
	came := make(chan byte, 100)
	ServeBorrowed(mux, stuck, func([]byte) { <-t.Context().Done() })
	ServeBorrowed(mux, moving, func(b []byte) { came <- b[0] })
	client, address := serving(t, mux)
	send := client.Freight(address)
	var err error
	for sent := 0; err == nil && sent < 1<<8; sent++ {
		_, err = stuck.Ask(t.Context(), send, make([]byte, 1<<20))
	}
	if err != errFreightDropped {
		t.Errorf("freight piles up: %v", err)
	}
	for i := range byte(cap(came)) {
		must.Get(moving.Ask(t.Context(), send, []byte{i}))(t)
	}
	for i := range byte(cap(came)) {
		if got := <-came; got != i {
			t.Fatalf("%d came in place of %d", got, i)
		}
	}
}

func FuzzFrames(f *testing.F) {
	q := request{7, "echo/1", &ticket{math.MaxUint64, 2, -3, 4, 5, []uint64{6, math.MaxUint64}}, []byte("body")}
	if got, err := parseRequest(q.append(nil)); err != nil || !reflect.DeepEqual(got, q) {
		f.Fatalf("%+v, %v", got, err)
	}
	queue := newFrameQueue(f.Context())
	queue.add(q.append)
	queue.add((&response{7, Late, []byte("1 2 3")}).append)
	f.Add(queue.frames)
	f.Fuzz(func(t *testing.T, frames []byte) {
		readFrames(bytes.NewReader(frames), func(frame []byte) error {
			if q, err := parseRequest(frame); err == nil && !reflect.DeepEqual(must.Get(parseRequest(q.append(nil)))(t), q) {
				t.Errorf("%+v has changed", q)
			}
			if a, err := parseResponse(frame); err == nil && !reflect.DeepEqual(must.Get(parseResponse(a.append(nil)))(t), a) {
				t.Errorf("%+v has changed", a)
			}
			return nil
		})
	})
}

// With -cpu 1, that is the CPU of both ends for an editor's message.
func BenchmarkCall(b *testing.B) {
	for name, send := range ways(b, echoing()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for message := make([]byte, 550); b.Loop(); {
				must.Get(echo.Ask(b.Context(), send, message))(b)
			}
		})
	}
}
