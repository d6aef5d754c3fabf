package archiver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

// An Origin says where a cluster's spool came from.
type Origin struct {
	Time      time.Time `json:",omitzero"` // of the last beat that was recovered
	Current   bool      `json:",omitzero"` // the recovery showed that no confirmed act is missing
	From      uint64    `json:",omitzero"` // the cluster that it was recovered from
	Earlier   []uint64  `json:",omitzero"` // those that From descends from by current recoveries, the latest first
	Rehearsal bool      `json:",omitzero"`
}

// maxEarlier keeps each beat small.
const maxEarlier = 8

// lineage returns the Earlier of a cluster that is recovered from one of this origin.
func (o Origin) lineage() []uint64 {
	if !o.Current || o.From == 0 {
		return nil
	}
	return append([]uint64{o.From}, o.Earlier[:min(len(o.Earlier), maxEarlier-1)]...)
}

// A record is what each beat commits.
type record struct {
	// Cluster is zero only in the record with which a recovery begins a spool. Another cluster's came with a backup, and is void.
	Cluster uint64
	Origin  Origin `json:",omitzero"`
	Claim   string `json:",omitzero"` // its name

	History  archivelog.History
	Time     time.Time
	Run      uint64
	Members  []string `json:",omitzero"` // their addresses, for a recovery to ask
	Archives []string `json:",omitzero"` // their names, for a recovery to miss
	Folders  []int64  `json:",omitzero"` // the [archivelog.FolderID] of those that are folders, for a recovery to tell them from copies
	Ticks    int      // how many of the run's beats came on the second, and not early

	// Kept is the revision of the beat from which the next leader should keep changes. It is zero until an archive confirms.
	Kept    int64   `json:",omitzero"`
	Refusal refusal `json:",omitzero"`
}

// A refusal is why a spool may never serve again.
type refusal struct {
	Superseded bool
	Archive    string // that showed it
}

func refusalOf(err error, in archive) refusal {
	return refusal{errors.Is(err, archivelog.ErrSuperseded), "in " + in.String()}
}

func (r refusal) err() error {
	switch {
	case r == refusal{}:
		return nil
	case r.Superseded:
		return fmt.Errorf("%w (%s)", archivelog.ErrSuperseded, r.Archive)
	}
	return fmt.Errorf("%w (%s)", archivelog.ErrBehind, r.Archive)
}

func (r record) encode() []byte {
	text, _ := json.Marshal(r) // it always encodes
	return text
}

// parseRecord gives the zero record for no text.
func parseRecord(text []byte) (r record, err error) {
	if len(text) > 0 {
		err = json.Unmarshal(text, &r)
	}
	return r, err
}

// read returns this cluster's record as this node's copy has it, and its revision. It fails if that has a refusal.
func (a *Archiver) read() (record, int64, error) {
	e, err := a.replica.Beat(0)
	if err != nil {
		return record{}, 0, err
	}
	rec, err := parseRecord(e.Value)
	if e.Value == nil || rec.Cluster != 0 && rec.Cluster != a.replica.Era() {
		rec = record{Cluster: a.replica.Era()}
	}
	return rec, e.Revision, errors.Join(err, rec.Refusal.err())
}

// amend reads the record through a majority, and replaces it if change reports that it has changed it.
func (a *Archiver) amend(ctx context.Context, change func(*record) bool) (rec record, _ error) {
	var refused error
	err := a.replica.Persist(ctx, func(ctx context.Context) error {
		_, stale := a.replica.AsOfNow(ctx)
		var revision int64
		var err error
		rec, revision, err = a.read()
		if isRefusal(err) { // even with no majority, since the others may have stopped for that
			refused = err
			return nil
		}
		err = errors.Join(stale, err)
		if err == nil && change(&rec) {
			_, err = a.replica.CommitBeat(ctx, rec.encode(), revision)
		}
		return err
	})
	return rec, errors.Join(refused, err)
}

// adopt makes a recovery's record this cluster's own, so that no backup of the cluster can pass for that recovery.
func (a *Archiver) adopt(ctx context.Context) (record, error) {
	return a.amend(ctx, func(rec *record) bool {
		orphan := rec.Cluster == 0
		rec.Cluster = a.replica.Era()
		return orphan
	})
}
