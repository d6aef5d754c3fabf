package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

// sourcesVariable, if it is set, names another place for the sources' folders. Off their disk, the desks' p99 in a full-size
// surge falls from about 0.5 s to 0.12. It is off because a machine may have only memory to offer, which spares a source
// its real syncs. Set it to measure the desks by themselves. See journal/where-the-time-goes.md.
const sourcesVariable = "WICK_LAB_SOURCES"

func (h *host) disk(p Process) string {
	if p.Role() == scenario.Source {
		return filepath.Join(h.sourcesData(), p.Name)
	}
	return filepath.Join(h.Data, p.Name)
}

func (h *host) sourcesData() string {
	if dir := os.Getenv(sourcesVariable); dir != "" {
		return filepath.Join(dir, filepath.Base(h.Data))
	}
	return h.Data
}

// format creates the intake's spools, unless an earlier life of this host has.
func (h *host) format() error {
	mark := filepath.Join(h.Data, "formatted")
	if _, err := os.Stat(mark); err == nil {
		fmt.Fprintln(h.Console, "rejoining the run")
		h.recordOutage()
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.RemoveAll(h.Data), os.MkdirAll(h.Data, 0o700)); err != nil {
		return err
	}
	for p := range h.children {
		var err error
		if p.Role() == scenario.Intake && h.day != nil {
			err = os.Rename(filepath.Join(h.day.dir, p.Name), h.disk(p))
		} else if p.Role() == scenario.Intake {
			err = intake.Create(h.layout.intakeConfig(p, h.disk(p)))
		}
		if err != nil {
			return err
		}
	}
	for _, path := range []string{mark, filepath.Dir(h.Data)} {
		if err := errors.Join(os.MkdirAll(path, 0o700), durable.SyncDir(path)); err != nil {
			return err
		}
	}
	return durable.SyncDir(h.Data)
}

// recordOutage writes the time for which this host was down into the record, as
// a kill of all that it runs. Every process writes at least once a second.
func (h *host) recordOutage() {
	var cut time.Time
	var names []string
	sources := h.layout.sourceProcesses()
	for _, p := range h.layout.Processes {
		if h.children[p] == nil {
			continue
		}
		if last := record.LastWritten(partsOf(h.Records, h.Start), p.Name); last.After(cut) {
			cut = last
		}
		first := slices.Index(sources, p)
		if first < 0 {
			names = append(names, p.Name)
			continue
		}
		plan := h.layout.district(p.District).Draw(nil)
		for number := first; plan.Session(number) != nil; number += len(sources) {
			names = append(names, scenario.SessionName(number))
		}
	}
	if !cut.IsZero() {
		// A file's time is that of the kernel's last tick, and so can be earlier than its last line,
		// which would then pass for a line of the next life.
		const twoTicks = 20 * time.Millisecond
		cut = cut.Add(min(twoTicks, time.Since(cut)/2)) // and before the undoing
		h.writer.Write(
			record.Event{Ev: record.Fault, T: cut.UnixMicro(), Do: scenario.Kill, Nodes: names},
			record.Event{Ev: record.Undo, Do: scenario.Kill, Nodes: names},
		)
	}
}

// keepOldDisk copies a node's disk in time for its first rollback, if it has one. It returns what kills the node, and puts that copy back.
func (h *host) keepOldDisk(ctx context.Context, p Process, strikes []scenario.Strike) (rollBack func(*scenario.Strike) error) {
	old := h.disk(p) + ".old"
	var copying sync.WaitGroup
	if first := slices.IndexFunc(strikes, func(s scenario.Strike) bool { return s.Do == scenario.Rollback }); first >= 0 {
		zero := h.layout.zero(h.Start)
		at := zero.Add(-copyLead)
		tooLate := zero
		if s := strikes[first]; s.Snapshot > 0 {
			at = zero.Add(s.At - s.Snapshot)
			tooLate = zero.Add(s.At)
		}
		copying.Go(func() {
			if time.Now().Before(tooLate) && sleepUntil(ctx, at) {
				h.children[p].Pause()
				h.check(copyDisk(old, h.disk(p)))
				h.children[p].Resume()
			}
		})
	}
	return func(s *scenario.Strike) error {
		copying.Wait()
		h.children[p].Kill()
		if err := copyDisk(h.disk(p), old); err != nil || s.Snapshot == 0 {
			return err
		}
		return os.RemoveAll(filepath.Join(h.disk(p), "member", "last-served")) // which would show that the files are copies
	}
}

// copyDisk replaces one folder with a copy of another, which need not exist.
func copyDisk(to, from string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(from, 0o700), os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	// Or a real power cut would turn an old disk into one of empty files.
	return filepath.WalkDir(to, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return durable.SyncFile(path)
	})
}
