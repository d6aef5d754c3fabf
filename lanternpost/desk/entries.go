package desk

// All that the desk keeps is in the cluster's shared entries, as JSON.

import (
	"context"
	"encoding/json"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"example.org/wick/intake"
)

const (
	unlimited = math.MaxInt
	// batchBytes ends a limited batch of entries early.
	batchBytes = 1 << 20
	// workers share each of the store's commits, and leave it room for everyone else.
	workers = 128
)

func encoded(v any) []byte {
	value, _ := json.Marshal(v) // plain structs always encode
	return value
}

// decoded returns the zero value for an entry that is damaged.
func decoded[T any](value []byte) (v T) {
	json.Unmarshal(value, &v)
	return v
}

// load returns an entry and its value, which is zero if it does not exist.
func load[T any](ctx context.Context, d *Desk, key string) (v T, e intake.Entry, err error) {
	e, err = d.node.Get(ctx, key)
	e.Key = key
	if err == nil && e.Value != nil {
		err = json.Unmarshal(e.Value, &v)
	}
	return v, e, err
}

// entries returns those under a prefix that come after a key, up to a number of them or [batchBytes].
func (d *Desk) entries(ctx context.Context, prefix, after string, most int) (all []intake.Entry, err error) {
	size := 0
	for e, err := range d.node.Entries(ctx, prefix, after) {
		if err != nil {
			return nil, err
		}
		all = append(all, e)
		size += len(e.Value)
		if len(all) == most || most != unlimited && size >= batchBytes {
			break
		}
	}
	return all, nil
}

// swap is the node's, for a write that is not needed if an entry has changed since it was read.
func (d *Desk) swap(ctx context.Context, e intake.Entry, deleted ...intake.Entry) error {
	if err := d.node.Swap(ctx, e, deleted...); !errors.Is(err, intake.ErrConflict) {
		return err
	}
	return nil
}

// forget deletes an entry, unless it has changed since it was read.
func (d *Desk) forget(ctx context.Context, e intake.Entry) error {
	e.Value = nil
	return d.swap(ctx, e)
}

// forEach calls fn for many items side by side, and stops at the first that fails.
func forEach[T any](ctx context.Context, items []T, fn func(context.Context, T) error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(workers)
	for _, item := range items {
		g.Go(func() error { return fn(ctx, item) })
	}
	return g.Wait()
}
