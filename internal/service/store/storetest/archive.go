package storetest

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// An Archive keeps objects in memory, and fails as a test says.
type Archive struct {
	Name    string
	IsLocal bool
	// Down fails each request, and Hung answers none. Delay is how long each takes: half on its way there, and half back.
	Down, Hung atomic.Bool
	Delay      atomic.Int64
	// Late has each put fail, and arrive that long afterwards.
	Late atomic.Int64
	// These count what was asked for.
	Puts, Gets, Lists, Deletes, BytesPut atomic.Int64

	mu      sync.Mutex
	objects map[string][]byte
}

var errDown = errors.New("the archive is down")

// Objects returns a copy of what the archive holds.
func (a *Archive) Objects() map[string][]byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.objects)
}

// Change lets a test replace, add or remove objects. It may not write into one.
func (a *Archive) Change(change func(objects map[string][]byte)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.objects == nil {
		a.objects = map[string][]byte{}
	}
	change(a.objects)
}

func (a *Archive) request(ctx context.Context, count *atomic.Int64, do func(map[string][]byte)) error {
	count.Add(1)
	if a.Hung.Load() {
		<-ctx.Done()
	}
	if err := a.travel(ctx); err != nil {
		return err
	}
	a.Change(do)
	return a.travel(ctx)
}

func (a *Archive) travel(ctx context.Context) error {
	select {
	case <-time.After(time.Duration(a.Delay.Load() / 2)):
	case <-ctx.Done():
	}
	if a.Down.Load() {
		return errDown
	}
	return ctx.Err()
}

// Put implements the interface.
func (a *Archive) Put(ctx context.Context, name string, body []byte) error {
	a.BytesPut.Add(int64(len(body)))
	put := func(objects map[string][]byte) { objects[name] = body }
	if late := time.Duration(a.Late.Load()); late > 0 {
		time.AfterFunc(late, func() { a.Change(put) })
		return errDown
	}
	return a.request(ctx, &a.Puts, put)
}

// Get implements the interface.
func (a *Archive) Get(ctx context.Context, name string) (body []byte, err error) {
	found := false
	err = a.request(ctx, &a.Gets, func(objects map[string][]byte) { body, found = objects[name] })
	if err == nil && !found {
		err = fs.ErrNotExist
	}
	return body, err
}

// List implements the interface.
func (a *Archive) List(ctx context.Context, folder, after string) (names []string, err error) {
	err = a.request(ctx, &a.Lists, func(objects map[string][]byte) {
		for name := range objects {
			if name > after && strings.HasPrefix(name, folder) {
				names = append(names, name)
			}
		}
	})
	slices.Sort(names)
	return names, err
}

// Delete implements the interface.
func (a *Archive) Delete(ctx context.Context, name string) error {
	return a.request(ctx, &a.Deletes, func(objects map[string][]byte) { delete(objects, name) })
}

// Local implements the interface.
func (a *Archive) Local() bool { return a.IsLocal }

func (a *Archive) String() string { return "archive " + a.Name }
