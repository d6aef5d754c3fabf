package migrate

import (
	"encoding/json"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

func TestAnEarlierBackupOpensALaterDecisionAndTheSpoolSoonDoesNot(t *testing.T) {
	t.Parallel()
	atEachLevel(t, func(t *testing.T, level int, w *fixture.World) {
		converted := func(days int) (rs conversation.Ratchets, salt []byte) {
			m := cellOf(level, backedUp(t, w, 0))
			m.Now = now.AddDate(0, 0, days)
			must.Succeed(t, convert(m))
			must.Succeed(t, json.Unmarshal(m.Entry(conversation.RatchetsKey), &rs))
			return rs, m.Entry(conversation.SaltKey)
		}
		live, salt := converted(0)
		d := conversation.Decision{Option: format.Void, Time: now.AddDate(0, 0, 1)}
		number, part := live.Seal(d, d.Time)
		restored, _ := converted(2)
		if got := restored.OpenAll(map[int][]byte{number: part}); level > 1 && !slices.Equal(got, []conversation.Decision{d}) {
			t.Errorf("the backup finds %v", got)
		}
		for _, seized := range []conversation.Ratchets{live.At(conversation.PeriodOf(d.Time) + 1), conversation.RatchetsFrom(salt), conversation.RatchetsFrom(nil)} {
			if _, ok := seized.Open(number, part); ok {
				t.Error("a spool that is seized later opens it")
			}
		}
	})
}

func TestAWithheldHistoryLeavesADecision(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level4)
	var decided []string
	for cell := range fixture.Cells {
		m := cellOf(4, backedUp(t, w, cell))
		must.Succeed(t, convert(m))
		for _, b := range boxesIn(t, m) {
			earlier := b.Head
			earlier.NoHistory = false
			for _, chore := range b.Chores {
				if d, _ := chore.Memo(); d != nil && d.Option == format.NoHistory && d.Binds(&earlier) {
					decided = append(decided, d.Lookup.String())
				}
			}
		}
	}
	if want := []string{w.Sources["withheld"].ID}; !slices.Equal(decided, want) {
		t.Errorf("there are decisions for %v, want %v", decided, want)
	}
}
