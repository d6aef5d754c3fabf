package backupfile

import (
	"context"
	"errors"
	"io"
	"path/filepath"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

// Rehearse restores each cell of a backup in a scratch folder, with no network, and removes it again.
// It leaves no spool, since a node that was started on one would pass for the live cell's.
func Rehearse(ctx context.Context, cfg intake.Config, path, scratch string) error {
	cfg.Dir = filepath.Join(scratch, "spool")
	return eachCell(cfg, path, func(_ wick.Cell, spool store.Config, backup io.Reader) error {
		return errors.Join(replica.Restore(ctx, spool, backup), durable.RemoveAll(cfg.Dir))
	})
}
