// Package rewrite converts a whole cell, for a service that cannot use what an earlier release stored. It works on the
// spool's keys, while no node has a shard.
//
// It promises that a conversion may be cut short at any commit, and go on at any node, and changes each session once.
//
//	rewrite.go  steps, and how they survive a crash
//	stored.go   one session, as a conversion finds it
//	keys.go     where sessions, records and shared entries are
//	memory.go   converting a backup, only to read it
package rewrite

import (
	"context"
	"time"

	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

// A Conversion is one service's.
type Conversion struct {
	// Level is the first that the service can use as it is.
	Level int
	// Run must give all that it changes to [Rewrite.Step]. After a crash or an error it is called again.
	Run func(*Rewrite) error
}

type conversionKey struct{}

// With returns a context that gives a conversion to an intake node which is started with it, or to the reader of a backup.
// It travels so because their Config is public, and it is not.
func With(ctx context.Context, c Conversion) context.Context {
	return context.WithValue(ctx, conversionKey{}, c)
}

// Of returns what With put in ctx. Otherwise it only ends the sessions of a backup that is too old for them to go on.
func Of(ctx context.Context) Conversion {
	if c, ok := ctx.Value(conversionKey{}).(Conversion); ok {
		return c
	}
	return Conversion{Level: replica.SpoolFormat.Oldest, Run: func(w *Rewrite) error {
		return w.Step("end sessions", func() error { return w.EachSession(func(*Stored) error { return nil }) })
	}}
}

// A Spool is a cell's keys: a running cluster's, or a backup's in memory.
type Spool interface {
	// Page returns at most limit entries that start with prefix and sort later than after. It sees every commit that has returned.
	Page(prefix, after string, limit int) ([]store.Entry, error)
	// Commit makes all the changes or none, and none unless the first one's key is at a revision.
	Commit(revision int64, changes []store.Change) error
}

// A Cell is what a conversion is given.
type Cell struct {
	Spool Spool
	// Now is the network's time, and Revocations how often the service has revoked its keys.
	Now         time.Time
	Revocations int
	// Era is the cluster's, if there is one.
	Era uint64
	// PackTables are those that a session may have in a vault.
	PackTables []string
	// Batch is about how many bytes a commit has. Zero means a full group's.
	Batch int
}

// Convert goes on from where the note at [replica.ConvertKey] says, and at last deletes that. It gives
// [store.ErrConflict] if another node has taken over.
func (c Conversion) Convert(cell Cell) error {
	w, err := resume(cell)
	if err == nil && w.From() < c.Level {
		err = c.Run(w)
	}
	if err != nil {
		return err
	}
	return cell.Spool.Commit(w.revision, []store.Change{{Key: replica.ConvertKey, Delete: true}})
}
