package main

// The backup of one cell is the store's own format. That of several is a zip file, with one such
// backup for each cell and a list of their nodes, so that a restore can find them again.

import (
	"archive/zip"
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/store/replica"
)

const (
	// incompleteSuffix keeps a backup that lacks a cell from replacing one that has it.
	incompleteSuffix = ".incomplete"
	zipMagic         = "PK"
	cellMagic        = "wick spool backup "
)

func cellEntry(cell cells.Cell) string { return fmt.Sprintf(cells.BackupName, cell.Number) }

type clusterBackup struct {
	intakeFile
	File string `arg:"" help:"Where to write the backup."`
}

func (c *clusterBackup) Run(ctx context.Context) error {
	s, err := c.findService(ctx)
	if err != nil {
		return err
	}
	s.unconfirmed = s.confirmCells(ctx)
	return s.backUp(ctx, c.File)
}

func (s *service) backUp(ctx context.Context, path string) error {
	makeWay := func(path, next string) error { return backupfile.MakeWay(s.cfg, path, next) }
	return writeBackup(path, makeWay, func(w io.Writer) error {
		err := s.copyCells(ctx, w)
		if err == nil && s.unconfirmed != nil {
			return fmt.Errorf("%w if there are others, and %w", backupfile.ErrIncomplete, s.unconfirmed)
		}
		return err
	})
}

func (s *service) copyCells(ctx context.Context, w io.Writer) error {
	if len(s.cells) > 1 {
		return s.backUpAll(ctx, w)
	}
	return s.withAdmin(s.cells[0], func(admin *replica.Admin) error { return admin.Backup(ctx, w) })
}

// writeBackup leaves at path either a whole backup or what was there before. makeWay is given
// the name that the new one is to take, and its own, once that is written, and may keep it from taking the earlier one's place.
func writeBackup(path string, makeWay func(path, next string) error, write func(io.Writer) error) error {
	if err := errors.Join(mayReplace(path), mayReplace(path+incompleteSuffix)); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), backupfile.PartialPrefix)
	if err != nil {
		return err
	}
	var lacking error
	err = write(f)
	if err == nil {
		err = makeWay(path, f.Name())
	}
	if errors.Is(err, backupfile.ErrIncomplete) {
		lacking = fmt.Errorf("%s is left as it was, since %w", path, err)
		path += incompleteSuffix
		err = makeWay(path, f.Name())
	}
	if errors.Is(err, backupfile.ErrIncomplete) {
		err = backupfile.Keep(path, "it has a cell that the new one lacks")
	}
	if err := durable.Replace(path, f, err); err != nil {
		return errors.Join(err, lacking)
	}
	fmt.Printf("Wrote %s. It can be read only with the service's key.\n", path)
	return lacking
}

// mayReplace fails if there is anything at path but an earlier backup, or an empty file.
func mayReplace(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() || info.Size() > 0 && !isBackup(path) {
		return fmt.Errorf("%s exists, and is not a backup: choose another name", path)
	}
	return nil
}

func isBackup(path string) bool {
	if archive, _, err := openArchive(path); err == nil {
		archive.Close()
		return true
	}
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	start := make([]byte, len(cellMagic))
	io.ReadFull(f, start) // a short file leaves zeroes
	return string(start) == cellMagic
}

// backUpAll copies the cells in turn. One that is down does not keep the others from being saved.
// What it has written by then does no harm, since only the cells in the list count.
func (s *service) backUpAll(ctx context.Context, w io.Writer) error {
	var saved cells.List
	var missing error
	archive := zip.NewWriter(w)
	for _, cell := range s.cells.Lasting() {
		if cell.Emptied {
			continue
		}
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: cellEntry(cell), Method: zip.Store}) // it is encrypted, and would not shrink
		if err != nil {
			return err
		}
		if err := s.withAdmin(cell, func(admin *replica.Admin) error { return admin.Backup(ctx, entry) }); err != nil {
			if cell.Lost() {
				err = cells.ErrLost
			}
			missing = errors.Join(missing, fmt.Errorf("cell %d: %w", cell.Number, err))
			continue
		}
		fmt.Printf("Cell %d: copied.\n", cell.Number)
		saved = append(saved, cell)
	}
	if len(saved) == 0 {
		return missing
	}
	list, err := archive.Create(cells.ListName)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(list).Encode(saved), archive.Close()); err != nil || missing == nil {
		return err
	}
	return errors.Join(backupfile.ErrIncomplete, missing)
}

type clusterRestore struct {
	intakeFile
	File string `arg:"" optional:"" help:"A backup. Without one, this node's cell is restored from the log in its archive_dirs."`
	fromArchives
}

func (c *clusterRestore) Run(ctx context.Context) error {
	cfg, err := intake.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	if len(cfg.ArchiveDirs) > 0 {
		return c.recover(ctx, cfg)
	}
	if c.File == "" {
		return fmt.Errorf("%s has no archive_dirs, so name a backup. For a newsroom, use lanternpost-desk restore", c.Config)
	}
	f, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer f.Close()
	magic := make([]byte, len(zipMagic))
	f.ReadAt(magic, 0) // a file that is too short is reported below
	if string(magic) == zipMagic {
		err = c.restoreAll(ctx, cfg)
	} else {
		err = c.restoreHere(ctx, f)
	}
	if err != nil {
		return err
	}
	fmt.Println("No node serves until every peer has a copy.")
	fmt.Println("Sessions that have moved on since the backup will fail, and say so.")
	return nil
}

// restoreHere restores one cell's backup on this machine's disk.
func (c *clusterRestore) restoreHere(ctx context.Context, backup io.Reader) error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	buffered := bufio.NewReader(backup)
	if err := replica.CheckBackupFormat(buffered); err != nil { // before anyone is told to move a folder for it
		return err
	}
	if err := replica.CheckPeersEmpty(ctx, cfg); err != nil {
		return err
	}
	if err := replica.Restore(ctx, cfg, buffered); err != nil {
		return err
	}
	fmt.Println("Restored. Start this node, and any peers with their folders moved away. Keep those folders.")
	return nil
}

// restoreAll restores every cell of the backup that has lost all its data, and leaves the others alone.
func (c *clusterRestore) restoreAll(ctx context.Context, cfg intake.Config) error {
	archive, list, err := openArchive(c.File)
	if err != nil {
		return fmt.Errorf("%s is cut short or damaged: %w", c.File, err)
	}
	defer archive.Close()
	s := &service{cfg: cfg, cells: list}
	var failures error
	restored := 0
	for _, cell := range list {
		err := c.restoreCell(ctx, s, cell, archive)
		switch {
		case err == nil:
			fmt.Printf("Cell %d: restored.\n", cell.Number)
			restored++
		case errors.Is(err, replica.ErrHasData):
			fmt.Printf("Cell %d: left alone, since %v.\n", cell.Number, err)
		default:
			failures = errors.Join(failures, fmt.Errorf("cell %d is not restored: %w", cell.Number, err))
		}
	}
	if restored == 0 && failures == nil {
		return errors.New("no cell was restored: to take one back to the backup, stop its nodes, move their folders away, and start them")
	}
	return failures
}

func openArchive(path string) (*zip.ReadCloser, cells.List, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return nil, nil, err
	}
	list, err := cells.ListIn(&archive.Reader)
	if err != nil {
		archive.Close()
		return nil, nil, err
	}
	return archive, list, nil
}

// restoreCell sends a cell's part to its nodes. If none runs and the cell is this machine's, it restores it here.
func (c *clusterRestore) restoreCell(ctx context.Context, s *service, cell cells.Cell, archive *zip.ReadCloser) error {
	part, err := archive.Open(cellEntry(cell))
	if err != nil {
		return err
	}
	defer part.Close()
	err = s.withAdmin(cell, func(admin *replica.Admin) error { return admin.Restore(ctx, part) })
	switch {
	case !errors.Is(err, replica.ErrNobodyAnswers):
		return err
	case s.isOwn(cell):
		return c.restoreHere(ctx, part)
	}
	return fmt.Errorf("%w: if it has lost its disks, run this on one of its nodes, or if it has several, start them all with empty folders. "+
		"Pass over this if it has been retired, or restored on machines with other names: the backup has only its old addresses", err)
}
