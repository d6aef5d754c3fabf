package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/archivelog"
)

// A way is one desk's to an archive. While it is cut, no request is answered.
type way struct {
	archivelog.Archive
	cut *atomic.Bool
}

func (w way) pass(ctx context.Context) error {
	if w.cut.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (w way) Put(ctx context.Context, name string, body []byte) error {
	if err := w.pass(ctx); err != nil {
		return err
	}
	return w.Archive.Put(ctx, name, body)
}

func (w way) Get(ctx context.Context, name string) ([]byte, error) {
	if err := w.pass(ctx); err != nil {
		return nil, err
	}
	return w.Archive.Get(ctx, name)
}

func (w way) List(ctx context.Context, folder, after string) ([]string, error) {
	if err := w.pass(ctx); err != nil {
		return nil, err
	}
	return w.Archive.List(ctx, folder, after)
}

func TestADeskIsLeftOutThoughTheLeaderAloneIsCutOffFromTheArchives(t *testing.T) {
	t.Parallel()
	for _, oldDisk := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("oldDisk=", oldDisk), func(t *testing.T) {
			c := newCellUnderFaults(t, 3)
			cut := map[*desk]*atomic.Bool{}
			for _, d := range c.desks {
				cut[d] = new(atomic.Bool)
				d.cfg.Archives = []archivelog.Archive{way{c.archives[0], cut[d]}, way{c.archives[1], cut[d]}}
			}
			c.age()
			leader, follower, lost := c.leaderFirst()
			cut[leader].Store(true)
			if oldDisk {
				lost.link.Cut.Store(true) // it runs on, so that only the list keeps it from vouching
			} else {
				c.crash(lost)
			}
			c.expectServingIn(2*time.Second, leader)
			if !oldDisk {
				c.expectServing(leader, follower)
				return
			}
			// These two lack the leader's last write.
			c.crash(leader, follower)
			c.putBack(follower)
			lost.link.Cut.Store(false)
			c.start(follower)
			c.expectWaiting("may have gone on without")
		})
	}
}
