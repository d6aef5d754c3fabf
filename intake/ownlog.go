package intake

// A lone node's spool has no other copy, so one bad bit would lose it. Unless the node is given archives, it keeps a log
// among its own data. That is moved, copied and removed with the rest, and so is never the log of another spool.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/folder"
	"example.org/wick/internal/service/store/replica"
)

const salvageAdvice = "Run `wick cluster salvage INTAKE_FILE spool.backup`, move that folder away, and restore the file"

func (c Config) ownLog() folder.Log { return folder.Log(filepath.Join(c.Dir, "member", "archive")) }

func (c Config) keepsOwnLog() bool {
	hasPeer := slices.ContainsFunc(c.Peers, func(peer string) bool { return peer != c.Cluster })
	return !hasPeer && len(c.Archives)+len(c.ArchiveDirs) == 0
}

// useOwnLog has the spool write that log, or else removes it, since nothing would prune what has been deleted.
func (c Config) useOwnLog(spool *store.Config) {
	if !c.keepsOwnLog() {
		durable.RemoveAll(string(c.ownLog())) // the store says what is wrong with the disk, and the next start tries again
		return
	}
	spool.Archives = []archivelog.Archive{c.ownLog()}
}

// Salvage writes a backup from the disk of a node that is stopped, and changes nothing there. If the spool is damaged, or lacks
// writes, it reads a lone node's own log, which takes the root: see [Recovery.Root]. Whatever that disk has lost for good
// is first put in words for lost, which may refuse with an error.
func Salvage(ctx context.Context, cfg Config, root string, w io.Writer, lost func(what string) error) error {
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return err
	}
	spool := cfg.storeUnder(keys)
	spool.KeyFile = cfg.Key
	spool.Archives = []archivelog.Archive{cfg.ownLog()}
	if _, err := os.Stat(string(cfg.ownLog())); err != nil {
		return replica.Salvage(ctx, spool, w, lost)
	}
	from := salvaged(ctx, spool)
	_, fault := archiver.Recover(ctx, spool, archiver.Order{Copy: from, Restore: copyTo(io.Discard)})
	from.Close()
	if fault == nil || errors.Is(fault, replica.ErrInUse) {
		return replica.Salvage(ctx, spool, w, lost)
	}
	secret, err := logSecret(cmp.Or(root, cfg.Key), spool)
	if err != nil {
		return fmt.Errorf("the spool is damaged or lacks writes, and the node's log must stand in for it: add --root, since %w", err)
	}
	order := archiver.Order{Secret: secret, AsBackup: true, Restore: copyTo(io.Discard)}
	if _, err := archiver.Recover(ctx, spool, order); err != nil { // a trial, since w cannot be taken back
		if err := lost(fmt.Sprintf("its own log cannot be read (%v), so the last writes may be lost", err)); err != nil {
			return err
		}
		return replica.Salvage(ctx, spool, w, lost)
	}
	begun := false
	order.Restore = func(ctx context.Context, stream io.Reader) error {
		if begun { // it has met damage, and would go on from an earlier snapshot
			return archivelog.ErrMissing
		}
		begun = true
		return copyTo(w)(ctx, stream)
	}
	_, err = archiver.Recover(ctx, spool, order)
	return err
}

// salvaged streams a backup from a stopped node's spool, if that has lost nothing that it can tell of.
func salvaged(ctx context.Context, spool store.Config) io.ReadCloser {
	from, to := io.Pipe()
	go func() {
		to.CloseWithError(replica.Salvage(ctx, spool, to, func(what string) error { return errors.New(what) }))
	}()
	return from
}

func copyTo(w io.Writer) func(context.Context, io.Reader) error {
	return func(_ context.Context, stream io.Reader) error {
		_, err := io.Copy(w, stream)
		return err
	}
}
