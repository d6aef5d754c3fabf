package intake

import (
	"context"
	"errors"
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

var (
	// ErrArchiveDown means that some archive has not confirmed the cell's writes. They stand, but a recovery may lack them.
	ErrArchiveDown = errors.New("an archive does not have the latest writes")
	// ErrSuperseded means that a recovery has put another cluster in the place of this node's. The node stops, and will not start again.
	ErrSuperseded = errors.New("a later restore has claimed this cell's archive")
)

// Archived waits until every archive has all that the cell had saved before the call, and shows that no recovery has
// replaced the cell. That takes about a second. It fails with [ErrArchiveDown] at once if an archive is known not to work, and
// otherwise within some seconds. Without [Config.Archives] it returns nil at once.
func (n *Node) Archived(ctx context.Context) error {
	if len(n.cfg.Archives) > 0 {
		return ErrArchiveDown
	}
	return nil
}
