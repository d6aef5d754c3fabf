package rewrite

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

// Level is the present one.
const Level = peer.Level

// Converted says what became of a node's disk.
type Converted struct {
	// From is the level that it had. If that is [Level], nothing was done.
	From int
	// Original is the folder in which it has been set aside.
	Original string
}

// Disk gives a stopped node the disk that convert makes of its own. That should end by calling [Rewrite.Convert].
func Disk(node intake.Config, convert func(*Rewrite) error) (Converted, error) {
	w, cfg, err := begin(node)
	if err != nil {
		return Converted{}, err
	}
	image, err := replica.ReadDiskImage(cfg, w.Spool.Put)
	switch {
	case errors.Is(err, replica.ErrConverted):
		return Converted{From: Level}, nil
	case errors.Is(err, replica.ErrNoCluster):
		return Converted{}, fmt.Errorf("%s has no spool: check that its disk is mounted, and that the node's dir is right. A node that has lost its disk needs no conversion", cfg.Dir)
	case err != nil:
		return Converted{}, err
	}
	defer image.Close()
	w.From = image.Level
	w.Era = image.Era
	if err := convert(w); err != nil {
		return Converted{}, fmt.Errorf("%s is left as it was: %w", cfg.Dir, err)
	}
	err = image.ReplaceDisk(w.Spool.All())
	return Converted{image.Level, image.Original}, err
}

// begin returns an empty cell, and the settings of the node's store.
func begin(node intake.Config) (w *Rewrite, cfg replica.Config, err error) {
	keys, err := keyfile.Load(node.Key)
	if err != nil {
		return nil, cfg, err
	}
	cfg, err = spoolconfig.Of(node)
	cfg.Log = slog.New(slog.DiscardHandler)
	listed := len(keys.Charter.Cells.Numbers(charter.Serving))
	return &Rewrite{Spool: NewMemory(), Cells: 1, ListedCells: listed, Now: time.Now(), Revocations: int(keys.Charter.Revocations)}, cfg, err
}

// Backup writes a converted copy of the backup of one cell, or of the zip file of several. convert is called for each, as by [Disk].
func Backup(node intake.Config, path string, out io.Writer, convert func(*Rewrite) error) error {
	if several, err := zip.OpenReader(path); err == nil {
		defer several.Close()
		return convertCells(node, &several.Reader, zip.NewWriter(out), convert)
	}
	in, err := os.Open(path)
	if err != nil {
		return err
	}
	defer in.Close()
	return convertCell(node, in, out, convert)
}

func convertCell(node intake.Config, in io.Reader, out io.Writer, convert func(*Rewrite) error) error {
	w, cfg, err := begin(node)
	if err != nil {
		return err
	}
	image, err := replica.ReadBackupImage(cfg, in, w.Spool.Put)
	if err != nil {
		return err
	}
	w.From = image.Level
	if err := convert(w); err != nil {
		return err
	}
	return image.WriteBackup(out, w.Spool.All())
}

func convertCells(node intake.Config, in *zip.Reader, out *zip.Writer, convert func(*Rewrite) error) error {
	list, err := cells.ListIn(in)
	if err != nil {
		return fmt.Errorf("its list of cells is damaged: %w", err)
	}
	asOneOfThem := func(w *Rewrite) error {
		w.Cells = len(list)
		return convert(w)
	}
	for _, cell := range list {
		node.Cell = api.Cell(cell.Number)
		if err := convertPart(node, in, out, asOneOfThem); err != nil {
			return fmt.Errorf("cell %d: %w", cell.Number, err)
		}
	}
	for _, file := range in.File {
		if file.Name == cells.ListName {
			err = out.Copy(file)
		}
	}
	return errors.Join(err, out.Close())
}

func convertPart(node intake.Config, in *zip.Reader, out *zip.Writer, convert func(*Rewrite) error) error {
	name := fmt.Sprintf(cells.BackupName, uint8(node.Cell))
	part, err := in.Open(name)
	if err != nil {
		return err
	}
	defer part.Close()
	converted, err := out.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store}) // it is encrypted, and would not shrink
	if err != nil {
		return err
	}
	return convertCell(node, part, converted, convert)
}
