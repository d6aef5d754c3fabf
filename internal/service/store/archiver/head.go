package archiver

import (
	"cmp"
	"context"
	"slices"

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
	latest := slices.MaxFunc(histories, func(h, g archivelog.History) int {
		return cmp.Or(cmp.Compare(h.Era.Number, g.Era.Number), cmp.Compare(h.Last, g.Last))
	})
	archives = slices.DeleteFunc(archives, func(a archive) bool { return a.endsWithin(ctx, latest) })
	listings, unanswered := listAll(ctx, archives) // one that fails is empty
	for _, l := range listings {
		if !slices.ContainsFunc(histories, func(h archivelog.History) bool { return h.Check(l) == nil }) {
			return histories[len(histories)-1].Check(l)
		}
	}
	return unanswered
}

// lastBeats is how many of a disk's own are looked at first. A whole listing may be slow, and must not hold up a sound cell's start.
const lastBeats = 60

// endsWithin reports whether the archive's log ends at one of a history's last beats, with no later claim.
func (a archive) endsWithin(ctx context.Context, h archivelog.History) bool {
	listing, err := a.listEnd(ctx, h.Era, max(h.Last, lastBeats)-lastBeats+1)
	writer := archivelog.NewWriter(a.keys.Revocations())
	return err == nil && writer.Resume(h, listing) == nil && writer.Head() != 0
}
