package archiver

import (
	"context"
	"slices"

	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

// CheckHead fails if an archive is silent, or has a beat that a cluster's disk lacks. It takes every record that the disk's log has,
// since after a power cut that may not know which were committed.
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
	listings, unanswered := listAll(ctx, archives) // one that fails is empty
	for _, l := range listings {
		if !slices.ContainsFunc(histories, func(h archivelog.History) bool { return h.Check(l) == nil }) {
			return histories[len(histories)-1].Check(l)
		}
	}
	return unanswered
}
