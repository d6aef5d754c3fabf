package wick_test

import (
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"

	"example.org/wick"
	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
)

// A bare end has the real driver and the real streams, joined straight to another with no blocks,
// pacing or disk. It lets the API be tested at thousands of round trips a second.
type bare struct {
	driver  *driver.Session
	streams *stream.Mux
	peer    *bare
	cause   session.Cause
	receipt bool
	packets [][]byte
	mark    stream.Mark

	broken  atomic.Bool // no save succeeds
	tight   atomic.Bool // room is short
	mu      sync.Mutex
	records map[string][]byte
}

const bareRoom = 16 << 10

func pair(t *testing.T, handle wick.Handler) (source, service *bare) {
	var ends [2]*bare
	for side := range ends {
		b := &bare{streams: stream.New(stream.Side(side), bareRoom), records: map[string][]byte{}}
		var h func(*driver.Tx) error
		if stream.Side(side) == stream.Intake && handle != nil {
			h = func(tx *driver.Tx) error { return handle((*wick.Tx)(tx)) }
		}
		b.driver = driver.New(b, b.streams, b, h)
		ends[side] = b
		t.Cleanup(func() { <-b.driver.Stop(wick.ErrClosed) })
	}
	ends[0].peer = ends[1]
	ends[1].peer = ends[0]
	return ends[0], ends[1]
}

func (b *bare) session() *wick.Session { return (*wick.Session)(b.driver) }

func (*bare) ID() session.ID         { return session.ID{} }
func (b *bare) Cause() session.Cause { return b.cause }
func (*bare) Closing() bool          { return false }
func (*bare) Agreed() bool           { return false }
func (*bare) Heard() time.Time       { return time.Time{} }
func (*bare) Stock() int             { return 0 }
func (b *bare) Close()               { b.cause = session.Closed }
func (b *bare) Abort()               { b.cause = session.Aborted }
func (*bare) Stopped(error)          {}
func (b *bare) Begin(time.Time)      { b.mark.Saved() }

func (b *bare) Condition(time.Time) driver.Condition { return driver.Condition{} }
func (b *bare) BulkRoom() int64                      { return 1 << 40 }
func (b *bare) SpoolFull() bool                      { return b.tight.Load() }

func (*bare) Packets(_ stream.Importance, need int) (float64, float64) {
	return float64(need), float64(need)
}

func (*bare) PieceSpan() float64 { return stream.MaxNeed }

func (*bare) RepairSpan() float64 { return stream.MaxNeed }

func (*bare) Retry(_, last time.Time) time.Time { return last.Add(time.Second) }

func (*bare) Box() driver.Box { return driver.Box{} }

func (b *bare) Record(at driver.Place) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.records[at.Key], nil
}

func (b *bare) Keys(_ driver.Box, prefix, after string) iter.Seq2[string, error] {
	b.mu.Lock()
	defer b.mu.Unlock()
	keys := slices.Sorted(maps.Keys(b.records))
	return func(yield func(string, error) bool) {
		for _, key := range keys {
			if strings.HasPrefix(key, prefix) && key > after && !yield(key, nil) {
				return
			}
		}
	}
}

func (b *bare) Flush(now time.Time) (*session.Batch, time.Time) {
	b.receipt = b.receipt || b.streams.Widened()
	for owed := b.streams.Plan(now, b); b.receipt || owed != (stream.Backlog{}); owed = b.streams.Backlog() {
		frames, load := b.streams.Fill(now, stream.Order{Room: bareRoom, Worth: 1, Bulk: true})
		packet := append([]byte{0}, frames...)
		if load.Ask {
			packet[0] = 1
		}
		b.packets = append(b.packets, packet)
		b.receipt = false
	}
	batch := new(session.Batch)
	if b.streams.Dirty() || b.mark != nil {
		batch.Changes = []session.Change{{Key: "state"}}
		_, b.mark = b.streams.Flush(nil)
	}
	return batch, b.streams.Retry(b)
}

func (b *bare) Save(_ *session.Batch, records []driver.Record, _ bool) error {
	if b.broken.Load() {
		return wick.ErrNotSaved
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range records {
		b.records[c.Key] = c.Value
		if c.Value == nil {
			delete(b.records, c.Key)
		}
	}
	for _, packet := range b.packets {
		b.peer.driver.Post(func(time.Time) {
			var frames stream.Frames
			frames.Parse(wire.NewReader(packet[1:]))
			news, _ := b.peer.streams.Receive(&frames, true)
			b.peer.receipt = b.peer.receipt || packet[0] == 1 || news.Changed
		}, nil)
	}
	b.packets = nil
	if b.mark != nil {
		b.driver.Kick() // so that Begin makes the bytes readable
	}
	return nil
}

func TestStreamIsAConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		source, service := pair(t, nil)
		opened, err := source.session().OpenStream(t.Context(), wick.Interactive)
		if err != nil {
			return nil, nil, nil, err
		}
		accepted, err := service.session().AcceptStream(t.Context())
		return opened, accepted, func() { opened.Close(); accepted.Close() }, err
	})
}

func TestUpdateIsAllOrNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, service := pair(t, nil)
		step := func(outcome error, value []byte) error {
			return source.session().Update(t.Context(), func(tx *wick.Tx) error {
				first := must.Get(tx.Open(wick.Interactive))(t)
				second := must.Get(tx.Open(wick.Interactive))(t)
				must.Get(tx.Write(second, []byte("ab")))(t)
				if end := must.Get(tx.Write(second, []byte("c")))(t); end != 3 || first == second {
					t.Errorf("streams %d and %d, end %d", first, second, end)
				}
				_, err := tx.Write(second, make([]byte, limits.InteractiveWindow))
				wantErr(t, "beyond the window", err, wick.ErrNoRoom)
				must.Succeed(t, tx.CloseWrite(second))
				tx.Put("t/a", value)
				tx.Put("t/b", nil)
				tx.Put("t/c", nil)
				tx.Delete("t/c")
				if keys := tx.Keys("t/"); !slices.Equal(keys, []string{"t/a", "t/b"}) || tx.Get("t/b") == nil {
					t.Errorf("the step does not see itself: %q", keys)
				}
				return outcome
			})
		}
		wantErr(t, "a step that gives up", step(io.ErrNoProgress, nil), io.ErrNoProgress)
		if step(nil, make([]byte, wick.MaxRecord+1)) == nil {
			t.Error("an oversized record was put")
		}
		synctest.Wait()
		if len(source.records) > 0 || len(source.session().Status().Streams) > 0 {
			t.Fatal("a step that failed has left something behind")
		}

		must.Succeed(t, step(nil, []byte("x")))
		must.Get(service.session().AcceptStream(t.Context()))(t)
		second := must.Get(service.session().AcceptStream(t.Context()))(t)
		if got := must.Get(io.ReadAll(second))(t); string(got) != "abc" || len(source.records) != 2 {
			t.Errorf("read %q, with records %q", got, source.records)
		}
		synctest.Wait()
		if d := source.session().Status().Delivery(second.ID(), 3); d != wick.DeliverySaved {
			t.Errorf("delivery is %v", d)
		}
	})
}

func TestLookingIsNotAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _ := pair(t, nil)
		changes := func(fn func(*wick.Tx)) bool {
			changed := source.session().Changed()
			must.Succeed(t, source.session().Update(t.Context(), func(tx *wick.Tx) error { fn(tx); return nil }))
			synctest.Wait()
			select {
			case <-changed:
				return true
			default:
				return false
			}
		}
		if !changes(func(tx *wick.Tx) { tx.Put("t/a", []byte("a")) }) {
			t.Error("a new record is not news")
		}
		if changes(func(tx *wick.Tx) { tx.Get("t/a") }) {
			t.Error("reading a record is news, so a loop that looks and waits would spin")
		}
	})
}

func TestFailedSaveAcknowledgesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, service := pair(t, func(tx *wick.Tx) error {
			tx.OnSaved(func() { t.Error("told of a save that failed") })
			return nil
		})
		service.broken.Store(true)
		st := must.Get(source.session().OpenStream(t.Context(), wick.Interactive))(t)
		must.Get(st.Write([]byte("a")))(t)
		if err := st.WaitSaved(testservice.Context(t)); err == nil {
			t.Error("acknowledged")
		}
		if d := source.session().Status().Delivery(st.ID(), 1); d != wick.DeliverySent {
			t.Errorf("delivery is %v", d)
		}
		wantErr(t, "the receiver", service.session().Err(), wick.ErrNotSaved)
	})
}

// The next owner of the session would go on with it, after the application had been told of its end.
func TestEndFailsIfItIsNotSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, service := pair(t, nil)
		service.broken.Store(true)
		wantErr(t, "End", service.session().End(testservice.Context(t)), wick.ErrNotSaved)
	})
}

// Other sessions take the room and give it back, so this one sees no packet and no step of its own.
func TestAQuietSessionNoticesThatRoomIsBack(t *testing.T) {
	for _, shortage := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			_, service := pair(t, nil)
			st := must.Get(service.session().OpenStream(t.Context(), wick.Bulk))(t)
			time.Sleep(time.Minute)
			must.Succeed(t, st.SetWriteDeadline(time.Now().Add(time.Hour)))
			service.tight.Store(true)
			go func() {
				synctest.Wait()
				time.Sleep(shortage)
				service.tight.Store(false)
			}()
			must.Get(st.Write([]byte("a")))(t)
		})
	}
}

func TestHandlerIsRetriedAndThenLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := 0
		failures := 0
		source, service := pair(t, func(tx *wick.Tx) error {
			calls++
			for _, st := range tx.Status().Streams {
				if got := tx.Peek(st.ID); len(got) > 0 {
					tx.Put("got", append(slices.Clone(tx.Get("got")), got...))
					must.Succeed(t, tx.Release(st.ID, len(got)))
					if failures < 2 {
						failures++
						return errors.New("not now")
					}
				}
			}
			return nil
		})
		must.Get(must.Get(source.session().OpenStream(t.Context(), wick.Bulk))(t).Write([]byte("once")))(t)
		time.Sleep(time.Minute)
		synctest.Wait()
		var settled int
		service.driver.Try(func(*driver.Tx) error { settled = calls; return nil })
		time.Sleep(time.Hour)
		synctest.Wait()
		if got := service.records["got"]; string(got) != "once" || calls != settled {
			t.Errorf("got %q, and %d calls with no news", got, calls-settled)
		}
	})
}

func TestResetAndAbort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, service := pair(t, nil)
		opened := must.Get(source.session().OpenStream(t.Context(), wick.Interactive))(t)
		accepted := must.Get(service.session().AcceptStream(t.Context()))(t)
		must.Succeed(t, opened.Reset())
		_, err := accepted.Read(make([]byte, 1))
		wantErr(t, "reading", err, wick.ErrReset)

		opened = must.Get(source.session().OpenStream(t.Context(), wick.Interactive))(t)
		go source.session().Update(t.Context(), func(tx *wick.Tx) error {
			tx.Abort("enough")
			return nil
		})
		_, err = opened.Read(make([]byte, 1))
		wantErr(t, "reading", err, wick.ErrFailed)
		if status := source.session().Status(); status.State != wick.Failed || status.Reason != "enough" {
			t.Errorf("status %+v", status)
		}
	})
}

func TestATxThatIsOverPanics(t *testing.T) {
	source, _ := pair(t, nil)
	var kept *wick.Tx
	must.Succeed(t, source.session().Update(t.Context(), func(tx *wick.Tx) error {
		kept = tx
		return nil
	}))
	defer func() {
		if recover() == nil {
			t.Error("a record was taken, and dropped")
		}
	}()
	kept.Put("key", nil)
}

func TestOnlyWritesThatWouldOutlastACrashWaitForTheDisk(t *testing.T) {
	for _, orphans := range []driver.Orphans{driver.ResetOrphans, driver.OfferOrphans} {
		source, service := pair(t, nil)
		service.driver.SetOrphans(orphans)
		must.Get(source.session().OpenStream(t.Context(), wick.Interactive))(t)
		served := must.Get(service.session().AcceptStream(t.Context()))(t)
		service.mu.Lock() // which holds up every save
		served.SetDeadline(time.Now().Add(time.Second))
		_, err := served.Write([]byte("a line"))
		service.mu.Unlock()
		if waited := err != nil; waited != (orphans == driver.OfferOrphans) {
			t.Errorf("with orphans %d, Write gave %v", orphans, err)
		}
	}
}

// The reader had closed its half, so the one report that refuses the rest also finishes the stream.
func TestBytesThatWereRefusedNeverCountAsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, service := pair(t, nil)
		reader := must.Get(source.session().OpenStream(t.Context(), wick.Interactive))(t)
		must.Succeed(t, reader.CloseWrite())
		write := func(size int) {
			synctest.Wait()
			must.Succeed(t, service.session().Update(t.Context(), func(tx *wick.Tx) error {
				_, err := tx.Write(reader.ID(), make([]byte, size))
				return err
			}))
			synctest.Wait()
		}
		write(limits.InteractiveWindow)
		write(10) // for which the reader has no room
		must.Succeed(t, service.session().Update(t.Context(), func(tx *wick.Tx) error { return tx.CloseWrite(reader.ID()) }))
		must.Succeed(t, reader.Close())
		synctest.Wait()

		status := service.session().Status()
		first := status.Delivery(reader.ID(), limits.InteractiveWindow)
		rest := status.Delivery(reader.ID(), limits.InteractiveWindow+10)
		if len(status.Streams) > 0 || first != wick.DeliverySaved || rest != wick.DeliveryFailed {
			t.Errorf("the first bytes are %v and the rest %v, with streams %v", first, rest, status.Streams)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		wantErr(t, "the end", service.session().End(ctx), wick.ErrFailed)
	})
}
