package archiver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/stall"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

// A request may stand still for requestPatience, and the time that its bytes take at leastRate. They may all be in a
// socket's buffer, and an archive of a service's own reports no progress.
const (
	requestPatience = 10 * time.Second
	leastRate       = 128 << 10 // bytes a second
	// A part that is fetched may be a full one.
	fetchedSize = 4 << 20
	// surveyPatience is for a listing of the whole log. A store may walk many delete markers before its first page.
	surveyPatience = 40 * time.Second
)

func patienceFor(size int) time.Duration {
	return requestPatience + time.Duration(size/leastRate)*time.Second
}

// An archive is the cell's folder in one, which gives up on a request that stalls.
type archive struct {
	archivelog.Archive
	keys    archivelog.Keys
	metrics *metrics
	folder  *atomic.Int64 // [archivelog.FolderID], as of the last listing
}

func archivesOf(cfg replica.Config, m *metrics) (archives []archive, _ error) {
	if len(cfg.Archives) == 0 {
		return nil, nil
	}
	keys, err := cfg.LogKeys()
	for _, a := range cfg.Archives {
		archives = append(archives, archive{a, keys, m, new(atomic.Int64)})
	}
	return archives, err
}

func (a archive) request(ctx context.Context, verb string, patience time.Duration, do func(context.Context) error) error {
	a.metrics.requests.WithLabelValues(verb).Inc()
	if err := stall.Do(ctx, patience, do); err != nil {
		return fmt.Errorf("could not %s the log in %v: %w", verb, a, err)
	}
	return nil
}

func (a archive) put(ctx context.Context, name string, body []byte) error {
	a.metrics.bytes.WithLabelValues("put").Add(float64(len(body)))
	return a.request(ctx, "put", patienceFor(len(body)), func(ctx context.Context) error { return a.Put(ctx, a.keys.Folder()+name, body) })
}

func (a archive) get(ctx context.Context, o archivelog.Object) (p archivelog.Part, err error) {
	p.Object = o
	err = a.request(ctx, "get", patienceFor(fetchedSize), func(ctx context.Context) (err error) {
		p.Body, err = a.Get(ctx, a.keys.Folder()+a.keys.Name(o))
		return err
	})
	a.metrics.bytes.WithLabelValues("get").Add(float64(len(p.Body)))
	return p, err
}

func (a archive) delete(ctx context.Context, o archivelog.Object) error {
	return a.request(ctx, "delete", requestPatience, func(ctx context.Context) error { return a.Delete(ctx, a.keys.Folder()+a.keys.Name(o)) })
}

// list returns what sorts later than after, which is empty for the whole log. It is for those who cannot try again.
func (a archive) list(ctx context.Context, after string) (archivelog.Listing, error) {
	return a.listWithin(ctx, after, 2*surveyPatience)
}

// listEnd returns what sorts from a beat on, under the present keys.
func (a archive) listEnd(ctx context.Context, era archivelog.Era, beat uint64) (archivelog.Listing, error) {
	from := archivelog.Object{Era: era, Keys: a.keys.Revocations(), Beat: archivelog.Beat{Number: beat}}
	return a.listWithin(ctx, from.Prefix(), requestPatience)
}

func (a archive) listWithin(ctx context.Context, after string, patience time.Duration) (archivelog.Listing, error) {
	var names []string
	err := a.request(ctx, "list", patience, func(ctx context.Context) (err error) {
		names, err = a.List(ctx, a.keys.Folder(), a.keys.Folder()+after)
		if err != nil {
			return err
		}
		id, err := archivelog.FolderID(ctx, a.Archive)
		if err == nil && id != 0 {
			a.folder.Store(id)
		}
		return err
	})
	if err != nil {
		return archivelog.Listing{}, err
	}
	own := make([]string, len(names))
	for i, name := range names {
		own[i] = strings.TrimPrefix(name, a.keys.Folder())
	}
	return a.keys.Listing(own), nil
}

// listAll lists the whole log in each archive, side by side.
func listAll(ctx context.Context, archives []archive) ([]archivelog.Listing, error) {
	listings := make([]archivelog.Listing, len(archives))
	errs := make([]error, len(archives))
	var listing sync.WaitGroup
	for i, a := range archives {
		listing.Go(func() { listings[i], errs[i] = a.list(ctx, "") })
	}
	listing.Wait()
	return listings, errors.Join(errs...)
}
