package archiver

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

// CheckHead fails if an archive is silent, or has a claim or a beat that a cluster's disk lacks.
// It takes every record that the disk's log has, since after a power cut that may not know which were committed.
func CheckHead(ctx context.Context, cfg replica.Config, cluster uint64, records [][]byte) error {
	archives, err := archivesOf(cfg, new(newMetrics()))
	if err != nil {
		return err
	}
	histories := []archivelog.History{{}}
	for _, text := range records {
		rec, err := parseRecord(text)
		if err != nil || rec.Cluster != cluster && rec.Cluster != 0 {
			continue
		}
		if rec.Origin.Rehearsal || rec.Refusal.err() != nil { // no archive has a say in either
			return rec.Refusal.err()
		}
		histories = append(histories, rec.History)
	}
	latest := slices.MaxFunc(histories, compareHistories)
	archives = slices.DeleteFunc(archives, func(a archive) bool { return a.endsWithin(ctx, latest) })
	listings, unanswered := listAll(ctx, archives) // one that fails is empty
	for _, l := range listings {
		if !slices.ContainsFunc(histories, func(h archivelog.History) bool { return h.Check(l) == nil }) {
			return histories[len(histories)-1].Check(l)
		}
	}
	return unanswered
}

func compareHistories(h, g archivelog.History) int {
	return cmp.Or(cmp.Compare(h.Era.Number, g.Era.Number), cmp.Compare(h.Last, g.Last))
}

// CheckNoneDropped fails if the latest of a disk's records names an archive that cfg lacks, since that one may have later beats.
// A new name that shows the cell's log counts as an old archive that has moved.
func CheckNoneDropped(ctx context.Context, cfg replica.Config, cluster uint64, records [][]byte) error {
	var latest record
	for _, text := range records {
		rec, err := parseRecord(text)
		if err == nil && (rec.Cluster == cluster || rec.Cluster == 0) && compareHistories(rec.History, latest.History) >= 0 {
			latest = rec
		}
	}
	archives, err := archivesOf(cfg, new(newMetrics()))
	if err != nil {
		return err
	}
	dropped := slices.DeleteFunc(slices.Clone(latest.Archives), func(name string) bool {
		// A node's own log, among its data, knows no more than its disk.
		return slices.Contains(namesOf(archives), name) || strings.HasPrefix(name, filepath.Clean(cfg.Dir)+string(filepath.Separator))
	})
	missing := len(dropped)
	for _, a := range archives {
		if missing > 0 && !slices.Contains(latest.Archives, a.String()) && a.showsLog(ctx, latest.History) {
			missing--
		}
	}
	if missing > 0 && !justChecked(cfg, latest.History) {
		return fmt.Errorf("the cell last wrote to %s, which this node's file no longer names", strings.Join(dropped, " and "))
	}
	return nil
}

func (a archive) showsLog(ctx context.Context, h archivelog.History) bool {
	if a.endsWithin(ctx, h) {
		return true
	}
	listing, err := a.list(ctx, "")
	return err == nil && len(listing.Objects) > 0
}

// lastBeats is how many of a disk's own are looked at first. A whole listing may be slow, and must not hold up a sound cell's start.
const lastBeats = 60

// endsWithin reports whether the archive's log ends at one of a history's last beats, with no later claim.
func (a archive) endsWithin(ctx context.Context, h archivelog.History) bool {
	listing, err := a.listEnd(ctx, h.Era, max(h.Last, lastBeats)-lastBeats+1)
	writer := archivelog.NewWriter(a.keys.Revocations())
	return err == nil && writer.Resume(h, listing) == nil && writer.Head() != 0
}
