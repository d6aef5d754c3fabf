package desk

import (
	"context"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

// A remoteFolder's log is as at a provider, 50 ms away.
type remoteFolder struct {
	newsroom.Folder
	puts *atomic.Int64
}

type remoteLog struct {
	intake.Archive
	puts *atomic.Int64
}

func (f remoteFolder) Logs() []intake.Archive {
	return []intake.Archive{remoteLog{f.Folder.Logs()[0], f.puts}}
}

func (remoteLog) Local() bool { return false }

func (l remoteLog) Put(ctx context.Context, name string, body []byte) error {
	l.puts.Add(1)
	time.Sleep(50 * time.Millisecond)
	return l.Archive.Put(ctx, name, body)
}

func (l remoteLog) List(ctx context.Context, folder, after string) ([]string, error) {
	time.Sleep(50 * time.Millisecond)
	return l.Archive.List(ctx, folder, after)
}

func TestWhatALoneDeskWithABucketTakes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		folder := remoteFolder{newsroom.Folder(t.TempDir()), new(atomic.Int64)}
		c := openCellsOn(t, 1, 1, folder)
		ada := c.program("ada", true)
		took := map[string]time.Duration{}
		const rounds = 10
		began, puts := time.Now(), folder.puts.Load()
		for i := range rounds {
			page, api := c.tip(c.Begin(), "the harbour")
			timed := func(name string, do func()) {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(2*time.Second + time.Duration(i)*time.Second/rounds)))
				began := time.Now()
				do()
				took[name] += time.Since(began) / rounds
			}
			timed("inbox", func() { ada.want(200, "GET", "/api/conversations", nil) })
			timed("page with news", func() { ada.want(200, "GET", page, url.Values{}) })
			timed("page again", func() { ada.want(200, "GET", page, url.Values{}) })
			timed("reply", func() { ada.want(200, "POST", api+"/messages", map[string]any{"id": "a", "text": "go on"}) })
			timed("label", func() { ada.want(204, "PATCH", api, map[string]any{"label": "red"}) })
		}
		t.Errorf("%v; %.1f puts a second", took, float64(folder.puts.Load()-puts)/time.Since(began).Seconds())
	})
}
