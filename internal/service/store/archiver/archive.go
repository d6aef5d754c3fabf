package archiver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

// A request is given requestPatience, and the time that its bytes take at leastRate. One that hangs holds its lane up for that long.
const (
	requestPatience = 10 * time.Second
	leastRate       = 128 << 10 // bytes a second
	// A part that is fetched may be a full one, and a whole listing is of some thousands of names.
	fetchedSize = 4 << 20
)

// An archive is the cell's folder in one, with a limit on the time of each request.
type archive struct {
	archivelog.Archive
	keys    archivelog.Keys
	metrics *metrics
}

func archivesOf(cfg replica.Config, m *metrics) (archives []archive, _ error) {
	if len(cfg.Archives) == 0 {
		return nil, nil
	}
	keys, err := cfg.LogKeys()
	for _, a := range cfg.Archives {
		archives = append(archives, archive{a, keys, m})
	}
	return archives, err
}

func (a archive) request(ctx context.Context, verb string, size int, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestPatience+time.Duration(size/leastRate)*time.Second)
	defer cancel()
	a.metrics.requests.WithLabelValues(verb).Inc()
	if err := do(ctx); err != nil {
		return fmt.Errorf("could not %s the log in %v: %w", verb, a, err)
	}
	return nil
}

func (a archive) put(ctx context.Context, name string, body []byte) error {
	a.metrics.bytes.WithLabelValues("put").Add(float64(len(body)))
	return a.request(ctx, "put", len(body), func(ctx context.Context) error { return a.Put(ctx, a.keys.Folder()+name, body) })
}

func (a archive) get(ctx context.Context, o archivelog.Object) (p archivelog.Part, err error) {
	p.Object = o
	err = a.request(ctx, "get", fetchedSize, func(ctx context.Context) (err error) {
		p.Body, err = a.Get(ctx, a.keys.Folder()+a.keys.Name(o))
		return err
	})
	a.metrics.bytes.WithLabelValues("get").Add(float64(len(p.Body)))
	return p, err
}

func (a archive) delete(ctx context.Context, o archivelog.Object) error {
	return a.request(ctx, "delete", 0, func(ctx context.Context) error { return a.Delete(ctx, a.keys.Folder()+a.keys.Name(o)) })
}

// list returns what sorts later than after, which is empty for the whole log.
func (a archive) list(ctx context.Context, after string) (archivelog.Listing, error) {
	size := 0
	if after == "" {
		size = fetchedSize
	}
	var names []string
	err := a.request(ctx, "list", size, func(ctx context.Context) (err error) {
		names, err = a.List(ctx, a.keys.Folder(), a.keys.Folder()+after)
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
