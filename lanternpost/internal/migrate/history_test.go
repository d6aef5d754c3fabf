package migrate

import (
	"iter"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

// moments returns a cell as it was after each commit of the story that changed a conversation.
func moments(t *testing.T, w *fixture.World, cell int) (all [][]store.Entry) {
	must.Succeed(t, replica.Replay(storeOf(t, w, cell), []string{"r/", "e/conversation"}, func(entries iter.Seq[store.Entry]) {
		all = append(all, slices.Collect(entries))
	}))
	return all
}

// The earlier release may have been stopped at any commit: in the middle of a return, a voiding, a fold or a deletion.
// Converted then, each codename has one conversation, and never less of it than a moment before.
func TestEveryMomentOfTheStoryConverts(t *testing.T) {
	t.Parallel()
	atEachLevel(t, func(t *testing.T, level int, w *fixture.World) {
		count := 0
		seen := map[string]bool{}
		for cell := range fixture.Cells {
			last := map[lanternpost.ID]conversation.Head{}
			for _, entries := range moments(t, w, cell) {
				count++
				m := cellOf(level, entries)
				must.Succeed(t, convert(m))
				heads := map[lanternpost.ID]conversation.Head{}
				for id, b := range boxesIn(t, m) {
					b.checkSound(t, id)
					name := b.Head.Lookup
					if b.Head.Void {
						must.Succeed(t, name.UnmarshalText([]byte(w.Sources["void-before"].ID)))
					}
					if _, twice := heads[name]; twice || b.Head.Apart && !b.Head.Void {
						t.Fatalf("at moment %d there is a second conversation: %+v", count, b.Head)
					}
					if b.Head.Stage == conversation.Live {
						heads[name] = b.Head
						seen[name.String()] = true
					}
				}
				for name, was := range last {
					is, there := heads[name]
					less := is.Entries < was.Entries || is.Out.Saved < was.Out.Saved || is.Returns < was.Returns || was.Void && !is.Void || was.NoHistory && !is.NoHistory
					if less && (there || name.String() != w.Sources["deleted"].ID) {
						t.Fatalf("at moment %d a conversation goes from\n%+v\nto\n%+v", count, was, is)
					}
				}
				last = heads
			}
		}
		for name, source := range w.Sources {
			if !seen[source.ID] && name != "void" {
				t.Errorf("no moment has the conversation of %s", name)
			}
		}
		t.Log(count, "moments")
	})
}
