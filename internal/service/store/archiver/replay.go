package archiver

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	// fetchAhead parts are fetched and decrypted while one is applied.
	fetchAhead = 16
	// A part is asked for fetchTries times of an archive that fails, before the recovery gives up.
	fetchTries = 3
	// mostMerged is how much of the segments' changes is kept in memory, in the hope that later ones replace them.
	mostMerged = 256 << 20
)

var errUnreadable = errors.New("every archive has lost or damaged the part")

// fetched is a part's contents.
type fetched struct {
	history archivelog.History
	changes []archivelog.Change
	err     error
}

// replay applies parts in order. It stops at one that is unreadable, and leaves it to the rules to find another way.
func (r *recovery) replay(ctx context.Context, parts []archivelog.Object) error {
	if len(parts) == 0 {
		return nil
	}
	r.total = r.done + len(parts)
	r.advance(0)
	fetching, cancel := context.WithCancel(ctx)
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	defer cancel()
	var queue []chan fetched
	for i, o := range parts {
		for _, ahead := range parts[len(queue):min(i+fetchAhead, len(parts))] {
			result := make(chan fetched, 1)
			queue = append(queue, result)
			fetchers.Go(func() { result <- r.fetch(fetching, ahead) })
		}
		f := <-queue[i]
		if errors.Is(f.err, errUnreadable) {
			r.unreadable = append(r.unreadable, o)
			return nil
		}
		if err := r.apply(ctx, o, f); err != nil {
			return err
		}
		r.advance(1)
	}
	return r.spool.flush()
}

func (r *recovery) apply(ctx context.Context, o archivelog.Object, f fetched) error {
	if f.err != nil {
		return f.err
	}
	if err := r.rules.Apply(o, f.history); err != nil {
		return err
	}
	if !o.Snapshot() {
		for i, c := range f.changes { // or one small value would keep its whole part in memory
			both := append(append(make([]byte, 0, len(c.Key)+len(c.Value)), c.Key...), c.Value...)
			f.changes[i].Key = both[:len(c.Key)]
			f.changes[i].Value = both[len(c.Key):]
		}
		r.spool.changes.add(o.Beat.Number, f.changes)
		if r.spool.changes.size > mostMerged {
			return r.spool.flush()
		}
		return nil
	}
	if o.Part == 0 {
		r.spool.abandon()
		r.spool = newDraft(ctx, r.cfg, r.Restore)
	}
	for _, c := range f.changes {
		if err := r.spool.Add(c); err != nil {
			return r.spool.explain(err)
		}
	}
	return nil
}

// fetch takes a part from any archive. It is unreadable only on the word of each: a timeout is no reason (rule 16).
func (r *recovery) fetch(ctx context.Context, o archivelog.Object) fetched {
	for try := 1; ; try++ {
		var failure error
		for _, a := range r.archives {
			part, err := a.get(ctx, o)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				failure = err
			}
			if err == nil && r.keys.Verify(part) == nil {
				var f fetched
				f.history, f.changes, f.err = r.keys.Open(r.Secret, part)
				return f
			}
		}
		if failure == nil {
			return fetched{err: errUnreadable}
		}
		if try == fetchTries || !sleep(ctx, time.Second) {
			return fetched{err: failure}
		}
	}
}
