package backupfile

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/store/replica"
)

// Refresh writes at next what the cells of the backup at path would hold after a restore of it: each that serves as
// it is now, and the others as they were. It is only for reading, and leaves other files beside next. cfg is any node's.
func Refresh(ctx context.Context, cfg intake.Config, path, next string) error {
	old, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	defer old.Close()
	list, err := cells.ListIn(&old.Reader)
	if err != nil {
		return err
	}
	var fresh sync.Map // the file of each cell that serves, by its name in the backup
	var asking sync.WaitGroup
	for _, cell := range list {
		asking.Go(func() {
			name := fmt.Sprintf(cells.BackupName, cell.Number)
			file := fmt.Sprint(next, "-", cell.Number)
			if backUpCell(ctx, cfg, cell, file) == nil {
				fresh.Store(name, file)
			}
		})
	}
	asking.Wait()
	out, err := os.Create(next)
	if err != nil {
		return err
	}
	w := zip.NewWriter(out)
	for _, entry := range old.File {
		if file, serves := fresh.Load(entry.Name); serves {
			err = errors.Join(err, addFile(w, entry.Name, file.(string)))
		} else {
			err = errors.Join(err, w.Copy(entry))
		}
	}
	return errors.Join(err, w.Close(), out.Close())
}

func backUpCell(ctx context.Context, cfg intake.Config, cell cells.Cell, path string) error {
	spool, err := spoolconfig.OfCell(cfg, cell)
	if err != nil {
		return err
	}
	admin, err := replica.NewAdmin(spool)
	if err != nil {
		return err
	}
	defer admin.Close()
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(admin.Backup(ctx, f), f.Close())
}

func addFile(w *zip.Writer, name, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	entry, err := w.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
	if err == nil {
		_, err = io.Copy(entry, f)
	}
	return err
}
