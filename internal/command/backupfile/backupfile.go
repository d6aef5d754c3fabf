// Package backupfile sees that a backup of the spool never destroys an earlier one that holds more.
// Only a later backup of the very same clusters, at the same level, is known to have all that is still wanted.
package backupfile

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
)

// PartialPrefix begins the name of a backup that is still being written.
const PartialPrefix = ".partial-"

// ErrIncomplete means that a backup must not take an earlier one's place.
var ErrIncomplete = errors.New("the backup lacks some cells")

// MakeWay reads the backup at next through, and fails unless that may then be renamed to path. cfg is any node's.
func MakeWay(cfg intake.Config, path, next string) error {
	later, err := lineages(cfg, next)
	if err != nil {
		return fmt.Errorf("the new backup cannot be read back: %w", err)
	}
	earlier, err := lineages(cfg, path)
	known := cells.Load(cfg.Dir)
	same := true
	for _, number := range slices.Sorted(maps.Keys(earlier)) {
		cell, _ := known.Find(number)
		lineage, saved := later[number]
		if !saved && !cell.Emptied {
			return fmt.Errorf("%w: %s has cell %d, and may be its only copy. Restore that cell, or if it has been retired, move that file away, and keep it", ErrIncomplete, path, number)
		}
		same = same && saved && lineage.Continues(earlier[number])
	}
	if version.Foreign(err) {
		return Keep(path, "it is of another release's level")
	}
	if err != nil {
		return Keep(path, "it cannot be read with this node's key, or is damaged")
	}
	if !same {
		return Keep(path, "the new one is not known to follow from it: the spool may have been restored, put back from a copy of its disk, or made afresh, or a cell retired")
	}
	return nil
}

// Keep gives the backup at path, if there is one, a name that nothing will replace, and says so.
func Keep(path, why string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	for n := 1; err == nil; n++ {
		kept := fmt.Sprintf("%s.kept-%d", path, n)
		_, err = os.Lstat(kept)
		if errors.Is(err, fs.ErrNotExist) {
			fmt.Printf("The earlier backup is kept as %s, since %s. Delete it once you know that nothing is missing.\n", kept, why)
			return durable.Rename(path, kept)
		}
	}
	return err
}

// lineages returns where each of a backup's cells comes from. If it fails, it still names the cells that it can.
func lineages(cfg intake.Config, path string) (map[uint8]replica.Lineage, error) {
	found := map[uint8]replica.Lineage{}
	return found, eachCell(cfg, path, func(cell api.Cell, spool store.Config, backup io.Reader) (err error) {
		found[uint8(cell)], err = replica.ReadLineage(spool, backup)
		return err
	})
}

// eachCell calls use with each cell's part of a backup, even after one has failed.
func eachCell(cfg intake.Config, path string, use func(api.Cell, store.Config, io.Reader) error) error {
	read := func(backup io.ReadCloser, err error) error {
		if err != nil {
			return err
		}
		defer backup.Close()
		spool, err := spoolconfig.Of(cfg)
		if err != nil {
			return err
		}
		return use(cfg.Cell, spool, backup)
	}
	several, err := zip.OpenReader(path)
	if err != nil {
		return read(os.Open(path))
	}
	defer several.Close()
	for number, file := range cells.PartsOf(&several.Reader) {
		cfg.Cell = api.Cell(number)
		err = errors.Join(err, read(file.Open()))
	}
	return err
}

// Supersedes reports that the backup at later is known to follow from every cell of the one at earlier.
func Supersedes(cfg intake.Config, later, earlier string) bool {
	before, err := lineages(cfg, earlier)
	if err != nil || len(before) == 0 {
		return false
	}
	after, err := lineages(cfg, later)
	for number, lineage := range before {
		if !after[number].Continues(lineage) {
			return false
		}
	}
	return err == nil
}

// Cells returns the cells that a backup has. cfg is that of the node that is to restore it.
func Cells(cfg intake.Config, path string) (found []api.Cell) {
	several, err := zip.OpenReader(path)
	if err != nil {
		return []api.Cell{api.Cell(cfg.Cell)}
	}
	defer several.Close()
	for number := range cells.PartsOf(&several.Reader) {
		found = append(found, api.Cell(number))
	}
	return found
}

// Time is [archiver.TimeOfCopy], for the part of a backup that is of cfg's cell.
func Time(cfg intake.Config, path string) (time.Time, error) {
	spool, err := spoolconfig.Of(cfg)
	if err != nil {
		return time.Time{}, err
	}
	own, err := OpenCell(path, cfg.Cell)
	if err != nil {
		return time.Time{}, err
	}
	defer own.Close()
	return archiver.TimeOfCopy(spool, own)
}

// OpenCell opens one cell's part of a backup.
func OpenCell(path string, cell api.Cell) (io.ReadCloser, error) {
	several, err := zip.OpenReader(path)
	if err != nil {
		return os.Open(path)
	}
	for number, file := range cells.PartsOf(&several.Reader) {
		if api.Cell(number) != cell {
			continue
		}
		part, err := file.Open()
		if err != nil {
			return nil, errors.Join(err, several.Close())
		}
		return struct {
			io.Reader
			io.Closer
		}{part, several}, nil
	}
	return nil, errors.Join(fmt.Errorf("cell %d is not in %s", cell, path), several.Close())
}
