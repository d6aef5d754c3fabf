package store

// Every group also writes how many its tenure has saved. Unlike the fence, that count outlasts the tenure. So whoever
// was once told of a commit can ask whether the spool still has it: see package watermark. A revision would not do, since
// a spool that has gone back gives the same revisions to other commits.

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/service/store/replica"
)

// countSpace has each tenure's count, by its word.
const countSpace = replica.TableSpace + "n/"

// A Progress names a commit, and so all that came before it.
type Progress struct {
	Tenure  string // the word of its name
	Commits uint64
}

// Progress returns this node's latest commit for a shard, if it has made any. It has moved on by the time that Commit calls back.
func (s *Store) Progress() (p Progress, ok bool) {
	latest := s.progress.Load()
	if latest == nil {
		return p, false
	}
	return *latest, true
}

// Counts returns how many commits the spool has of each of the latest tenures.
func (s *Store) Counts(ctx context.Context) (map[string]uint64, error) {
	if _, err := s.replica.AsOfNow(ctx); err != nil {
		return nil, err
	}
	entries, err := s.countEntries()
	counts := map[string]uint64{}
	for _, e := range entries {
		if len(e.Value) == 8 {
			counts[e.Key[len(countSpace):]] = binary.BigEndian.Uint64(e.Value)
		}
	}
	return counts, err
}

func (s *Store) countEntries() ([]Entry, error) {
	table, _, err := s.replica.Table()
	return slices.DeleteFunc(table, func(e Entry) bool { return !strings.HasPrefix(e.Key, countSpace) }), err
}

// forgetOldCounts deletes those that no relay has room to remember.
func (s *Store) forgetOldCounts() (ops []replica.Op) {
	entries, _ := s.countEntries() // the next tenure tries again
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Revision, a.Revision) })
	for _, e := range entries[min(len(entries), hoplimits.Watermarks):] {
		ops = append(ops, ifUnchanged([]byte(e.Key), e.Revision, deleteOp([]byte(e.Key))))
	}
	return ops
}

// next returns what this tenure's progress will be once a group is saved, or nil if that has nothing for a shard.
func (t *tenure) next(group []commit) *Progress {
	if !slices.ContainsFunc(group, func(c commit) bool { return c.shard != nil && len(c.ops) > 0 }) {
		return nil
	}
	return &Progress{t.word(), uint64(t.version)}
}

func (t *tenure) word() string { return t.name[strings.LastIndexByte(t.name, '/')+1:] }

func (p *Progress) op() replica.Op {
	return putOp([]byte(countSpace+p.Tenure), binary.BigEndian.AppendUint64(nil, p.Commits))
}
