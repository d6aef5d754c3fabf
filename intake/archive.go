package intake

import (
	"context"
	"errors"
	"fmt"

	"example.org/wick/internal/service/store/folder"

	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
)

// An Archive is a store of objects, such as a bucket or a folder, in which a cell keeps a log of its writes: see [Config.Archives].
// Names are paths, such as "log/0/…", and a cell's are all in one folder. Objects are encrypted, and have at most 17 MiB.
// It needs no conditional write. Its methods are called from several goroutines, and must return when ctx ends.
type Archive interface {
	// Put stores an object whole or not at all. It returns nil only once the object would survive a power cut.
	Put(ctx context.Context, name string, body []byte) error
	// Get fails with [io/fs.ErrNotExist] only if the archive works and has no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns, in order, the whole names of the objects in a folder that sort later than after. The folder ends in a slash.
	// The list has every object that was stored before the call began and is still there. A folder that was never used is empty.
	List(ctx context.Context, folder, after string) ([]string, error)
	// Delete removes an object, if there is one.
	Delete(ctx context.Context, name string) error
	// Local reports that nobody but the operator sees when objects are stored. If that holds of every archive,
	// a lone node's writes do not wait for the next second.
	Local() bool
	// String names the archive for its operator, with no secret.
	String() string
}

// ArchiveFolderID names the folder of a [FolderArchive] until its machine reboots, and is otherwise zero. [Recover] tells a copy by it.
// An archive that wraps another passes it on, in a method FolderID(context.Context) (int64, error).
func ArchiveFolderID(ctx context.Context, a Archive) (int64, error) {
	return archivelog.FolderID(ctx, a)
}

var (
	// ErrArchiveDown means that some archive has not confirmed the cell's writes. They stand, but a recovery may lack them.
	ErrArchiveDown = archiver.ErrDown
	// ErrSuperseded means that a recovery has put another cluster in the place of this node's. The node stops, and will not start again.
	ErrSuperseded = archivelog.ErrSuperseded
)

// Archived waits until every archive has all that the cell had saved before the call, and shows that no recovery has
// replaced the cell. That takes about a second. It fails with [ErrArchiveDown] at once if an archive has failed for
// 3 s, and otherwise within 15 s. In a cell of several with no [Config.Archives] it returns nil at once.
func (n *Node) Archived(ctx context.Context) error {
	return n.explainRefusal(n.store.Log().Archived(ctx))
}

// heedArchives stops the node once an archive shows that its spool is not the cell's latest.
func (n *Node) heedArchives() {
	select {
	case <-n.store.Log().Done():
		if err := n.store.Log().Refusal(); err != nil {
			n.stop(n.explainRefusal(err))
		}
	case <-n.ctx.Done():
	}
}

// explainRefusal adds what the operator should do, and leaves other errors as they are.
func (n *Node) explainRefusal(err error) error {
	switch {
	case errors.Is(err, archivelog.ErrSuperseded):
		return fmt.Errorf("%w, so %s will not serve again. To join the restored cell, move that folder away, keep it, and start the node. "+
			"If the restore was a mistake, salvage the latest of the earlier disks, and restore that", err, n.cfg.Dir)
	case errors.Is(err, archivelog.ErrBehind) && n.cfg.keepsOwnLog():
		return fmt.Errorf("%w (%s): %w, so it will not serve. %s", ErrWentBack, n.cfg.Dir, err, salvageAdvice)
	case errors.Is(err, archivelog.ErrBehind):
		return fmt.Errorf("%w (%s): %w, as when all the cell's disks are put back to a copy or made anew, so it will not serve. "+
			"Stop every node of the cell. If you have the later disks, put them all back. If not, salvage the latest disk, move the folders away, keep them, and restore what you salvaged", ErrWentBack, n.cfg.Dir, err)
	}
	return err
}

// FolderArchive returns an archive in a local directory, as [Config.ArchiveDirs] has.
func FolderArchive(dir string) Archive { return folder.Log(dir) }
