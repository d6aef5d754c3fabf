package main

// The shapes in which one archive at a time loses data. The judge excuses nothing for that but the alarm.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const archiveStruck = "one archive loses data"

// tellsOfAMend reports that /healthz fails only to say that one archive is mended from the other, as the manual has it do for some minutes.
func tellsOfAMend(e *Event) bool {
	if e.Op != "healthz" || e.Status != 503 {
		return false
	}
	for line := range strings.Lines(e.Err) {
		if !isOfAMend(line) {
			return false
		}
	}
	return e.Err != ""
}

func isOfAMend(trouble string) bool {
	return strings.Contains(trouble, " had lost ") || strings.Contains(trouble, "are being copied from the other")
}

// statusTellsOnlyOfAMend looks at the troubles with which desks serve, since `status --serving` passes over those.
func statusTellsOnlyOfAMend(said string) bool {
	for line := range strings.Lines(said) {
		_, troubles, troubled := strings.Cut(line, ", but ")
		if troubled && slices.ContainsFunc(strings.Split(troubles, "; and "), func(t string) bool { return !isOfAMend(t) }) {
			return false
		}
	}
	return true
}

// expectsAlarm excuses that answer once an archive has been struck.
func (c *court) expectsAlarm(e *Event) bool {
	return tellsOfAMend(e) && slices.ContainsFunc(c.events, func(f *Event) bool { return f.Op == archiveStruck && f.T < e.T })
}

// loseEitherArchive empties one archive, and then the other once the first is filled again. Last, it damages a third of one.
func (s *storm) loseEitherArchive(r *rand.Rand) {
	first := r.IntN(2)
	sleep(s.storm * 0.25)
	for _, name := range []string{bucketNames[first], bucketNames[1-first]} {
		dir := filepath.Join(s.bucket.dir, name)
		s.strikeArchive("emptied "+name, func() {
			must(os.Rename(dir, filepath.Join(s.dir, "lost-"+name)))
		})
		marked := func() bool {
			files := filesIn(dir)
			has := func(name string) bool {
				return slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix(file, name+"/0") })
			}
			// The first cell to finish writes the mark, and each cell its own signature.
			return has("mark") && !slices.ContainsFunc(s.desks, func(n *node) bool { return !has(fmt.Sprint("marked-by-", n.cell)) })
		}
		if !within(300, marked) {
			mark("stuck", "the archive "+name+" was not filled again")
			return
		}
		sleep(s.storm * 0.1)
	}
	dir := filepath.Join(s.bucket.dir, bucketNames[first])
	s.strikeArchive("damaged "+bucketNames[first], func() {
		for _, file := range filesIn(dir) {
			part, err := os.OpenFile(filepath.Join(dir, file), os.O_WRONLY, 0)
			if err == nil && r.IntN(3) == 0 {
				part.WriteAt([]byte("rot"), r.Int64N(20))
			}
			part.Close()
		}
	})
}

// strikeArchive waits until no other fault has the archives.
func (s *storm) strikeArchive(what string, strike func()) {
	s.archiving.Lock()
	defer s.archiving.Unlock()
	s.bucket.mu.Lock()
	defer s.bucket.mu.Unlock()
	strike()
	mark(archiveStruck, what)
}
