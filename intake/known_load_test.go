package intake_test

import (
	"context"
	"crypto/rand"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

// The owner could answer a tenth of these calls within their deadline.
func TestCallsThatCannotBeAnsweredInTimeAreRefusedAtOnce(t *testing.T) {
	if known.Bug(t, "3663", "calls are waiting") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		const calls = 5000
		const deadline = 5 * time.Second
		s := testservice.Start(t, testnet.Options{}, intake.Config{})
		doChore.Serve(s.Nodes[0], func(*wick.Tx, chore) (struct{}, error) { return struct{}{}, nil })
		id := must.Get(s.Dial(s.Source()))(t).ID()
		ctx, cancel := context.WithTimeout(t.Context(), deadline)
		defer cancel()
		var ended atomic.Int32
		var askers sync.WaitGroup
		defer askers.Wait()
		for range calls {
			askers.Go(func() {
				doChore.Ask(ctx, s.Nodes[0], id, 0)
				ended.Add(1)
			})
		}
		time.Sleep(deadline / 2)
		if waiting := calls - ended.Load(); waiting > calls/2 {
			t.Errorf("%d calls are waiting", waiting)
		}
	})
}

// A narrowArchive takes its puts in turn, at 3 Mbit/s.
type narrowArchive struct {
	*storetest.Archive
	link *when.Mutex
}

func (a narrowArchive) Put(ctx context.Context, name string, body []byte) error {
	a.link.Lock()
	when.Sleep(ctx, time.Duration(len(body))*8*time.Second/3e6)
	a.link.Unlock()
	return a.Archive.Put(ctx, name, body)
}

func TestUploadsWaitForTheArchivesLog(t *testing.T) {
	if known.Bug(t, "3642", "the log is late") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		archive := narrowArchive{&storetest.Archive{Name: "narrow"}, new(when.Mutex)}
		s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{Archives: []intake.Archive{archive}})
		late := func() bool { return strings.Contains(strings.Join(s.Nodes[0].Troubles(), ""), archive.String()) }
		sessions := dialAll(t, s, sources(s, 3)...)
		time.Sleep(5 * time.Second)
		if late() {
			t.Fatal("with no upload:", s.Nodes[0].Troubles())
		}
		for _, session := range sessions {
			upload := must.Get(session.OpenStream(t.Context(), wick.Bulk))(t)
			go io.CopyN(upload, rand.Reader, 2<<20)
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			if late() {
				t.Fatal("the log is late:", s.Nodes[0].Troubles())
			}
		}
	})
}
