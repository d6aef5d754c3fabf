package store

// Every group also writes how many its tenure has saved. Unlike the fence, that count outlasts the tenure. So whoever
// was once told of a commit can ask whether the spool still has it: see package watermark. A revision would not do, since
// a spool that has gone back gives the same revisions to other commits.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/service/store/replica"
)

// countSpace has each tenure's count, by its word.
const countSpace = replica.TableSpace + "n/"

// wentBackKey is set for good once the spool is known to lack a commit, since relays forget. No backup carries it.
const wentBackKey = replica.TableSpace + "went-back"

// ErrWentBack means that the spool has lost commits that it once had.
var ErrWentBack = errors.New("the spool has gone back in time")

// A Progress names a commit.
type Progress = watermark.Progress

// Progress returns this node's latest commit for a shard, if it has made any. It has moved on by the time that Commit calls back.
func (s *Store) Progress() (p Progress, ok bool) {
	latest := s.progress.Load()
	if latest == nil {
		return p, false
	}
	return *latest, true
}

// Compare reports whether the spool is known to have every one of some commits, which were saved in this era before the call.
// It waits for a majority. If the spool surely lacks one, this and every later call at any node fails with ErrWentBack.
func (s *Store) Compare(ctx context.Context, saved []Progress) (hasAll bool, err error) {
	table, err := s.latestTable(ctx)
	if err != nil {
		return false, err
	}
	if wentBack(table) {
		return false, ErrWentBack
	}
	counts := countsIn(table)
	if !slices.ContainsFunc(saved, counts.lacks) {
		return !slices.ContainsFunc(saved, func(p Progress) bool { return !counts.has(p) }), nil
	}
	err = s.replica.Persist(ctx, func(ctx context.Context) error { return s.replica.Write(ctx, putOp([]byte(wentBackKey), nil)) })
	return false, errors.Join(ErrWentBack, err)
}

// latestTable waits for no majority once this copy has wentBackKey, since the other nodes may have stopped for that.
func (s *Store) latestTable(ctx context.Context) (table []Entry, err error) {
	err = s.replica.Persist(ctx, func(ctx context.Context) error {
		_, stale := s.replica.AsOfNow(ctx)
		var unread error
		table, _, unread = s.replica.Table()
		if wentBack(table) {
			return nil
		}
		return cmp.Or(stale, unread)
	})
	return table, err
}

func wentBack(table []Entry) bool {
	return slices.ContainsFunc(table, func(e Entry) bool { return e.Key == wentBackKey })
}

// forgetOldCounts deletes those that no relay has room to remember. It also returns the revision that it has read.
func (s *Store) forgetOldCounts() (ops []replica.Op, revision int64) {
	table, revision, _ := s.replica.Table() // the next tenure tries again
	for _, e := range countsIn(table).old() {
		ops = append(ops, ifUnchanged([]byte(e.Key), e.Revision, deleteOp([]byte(e.Key))))
	}
	return ops, revision
}

// counts are the entries of countSpace, the latest first.
type counts []Entry

func countsIn(table []Entry) counts {
	c := slices.DeleteFunc(slices.Clone(table), func(e Entry) bool { return !strings.HasPrefix(e.Key, countSpace) })
	slices.SortFunc(c, func(a, b Entry) int { return cmp.Compare(b.Revision, a.Revision) })
	return c
}

func (c counts) old() []Entry { return c[min(len(c), hoplimits.Watermarks):] }

func (c counts) of(tenure string) (commits uint64, found bool) {
	i := slices.IndexFunc(c, func(e Entry) bool { return strings.TrimPrefix(e.Key, countSpace) == tenure && len(e.Value) == 8 })
	if i < 0 {
		return 0, false
	}
	return binary.BigEndian.Uint64(c[i].Value), true
}

func (c counts) has(p Progress) bool {
	commits, _ := c.of(p.Tenure)
	return commits >= p.Commits
}

// lacks is not the opposite of has, since a relay may hand back a mark of any age, whose count has been forgotten.
// But only a count that is older than all those kept can have been.
func (c counts) lacks(p Progress) bool {
	commits, found := c.of(p.Tenure)
	if found {
		return commits < p.Commits
	}
	return len(c) < hoplimits.Watermarks || p.Since >= c[hoplimits.Watermarks-1].Revision
}

// next returns what this tenure's progress will be once a group is saved, or nil if that has nothing for a shard.
func (t *tenure) next(group []commit) *Progress {
	if !slices.ContainsFunc(group, func(c commit) bool { return c.shard != nil && len(c.ops) > 0 }) {
		return nil
	}
	return &Progress{Tenure: t.word(), Commits: uint64(t.version), Since: t.since}
}

func (t *tenure) word() string { return wordOf(t.name) }

func wordOf(tenure string) string { return tenure[strings.LastIndexByte(tenure, '/')+1:] }

func countOp(p *Progress) replica.Op {
	return putOp([]byte(countSpace+p.Tenure), binary.BigEndian.AppendUint64(nil, p.Commits))
}
