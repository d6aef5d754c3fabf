package migrate

import (
	"errors"
	"reflect"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/rewrite"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/internal/conversation"
)

var errKilled = errors.New("killed")

// A dying spool makes so many commits. The last is saved, and its node never hears so.
type dying struct {
	*rewrite.Memory
	left int
}

func (d *dying) Commit(revision int64, changes []store.Change) error {
	err := d.Memory.Commit(revision, changes)
	d.left--
	if d.left == 0 {
		return errKilled
	}
	return err
}

// outcome leaves out the key that a conversion draws, with which the times have been read. The key that names
// memos must come out the same each time, or a backup would not find them.
func outcome(t *testing.T, m *rewrite.Memory) map[rewrite.ID]*box {
	boxes := boxesIn(t, m)
	for id, b := range boxes {
		b.checkSound(t, id)
		b.Head.Clock = conversation.ClockKey{}
	}
	return boxes
}

func TestAKillAtAnyCommitLosesNothing(t *testing.T) {
	t.Parallel()
	atEachLevel(t, func(t *testing.T, level int, w *fixture.World) {
		for cell := range fixture.Cells {
			entries := backedUp(t, w, cell)
			run := func(spool rewrite.Spool) error {
				cell := cellOn(spool)
				cell.Batch = 200 // so each session takes a commit, and most are staged
				return convert(cell)
			}
			whole := &dying{Memory: spoolOf(level, entries)}
			must.Succeed(t, run(whole))
			want := outcome(t, whole.Memory)
			for commits := 1; commits <= -whole.left; commits++ {
				m := spoolOf(level, entries)
				run(&dying{m, commits}) // with another salt, the last few may not come
				if m.Get(replica.ConvertKey).Value != nil {
					must.Succeed(t, run(m))
				}
				if !reflect.DeepEqual(outcome(t, m), want) {
					t.Fatalf("a kill after %d of cell %d's %d commits has changed the outcome", commits, cell, -whole.left)
				}
			}
			t.Log(len(want), "conversations, and", -whole.left, "commits")
		}
	})
}
