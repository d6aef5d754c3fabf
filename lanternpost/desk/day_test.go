package desk

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/yesterday"
	"example.org/wick/lanternpost/newsroom"
)

// TestSketchADay gives each node the sketches that it would have made in the course of the day.
func TestSketchADay(t *testing.T) {
	job := yesterday.Given(t)
	files := make([]sketches, len(job.Files))
	for i, path := range job.Files {
		file := must.Get(os.Create(filepath.Join(must.Get(intake.LoadConfig(path))(t).Dir, sketchFile)))(t)
		must.Succeed(t, files[i].open(t.Context(), file, Key(job.DeskKey).forSketches(job.Era)))
		defer func() { must.Succeed(t, file.Sync()) }()
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for c := range yesterday.Conversation(job.Conversations) {
		g.Go(func() (err error) {
			words := make(sketch, sketchSize)
			for _, text := range c.Texts() {
				words.add(string(text))
			}
			card := &newsroom.Card{Entries: int32(c.Length())}
			_, card.Box = c.IDs()
			for i := 0; i < len(files) && err == nil; i++ {
				err = files[i].put(card, words)
			}
			return err
		})
	}
	must.Succeed(t, g.Wait())
}
