package intake

import (
	"context"
	"errors"
	"io"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

// The refusals of [Recover]. They change nothing.
var (
	// ErrNoLog means that no archive has a log of the cell.
	ErrNoLog = archivelog.ErrEmpty
	// ErrAlive means that the log is still growing: see [Recovery.Force].
	ErrAlive = archivelog.ErrAlive
	// ErrOldCopy means that the log has writes which [Recovery.Copy] lacks: see [Recovery.GoBack].
	ErrOldCopy = archivelog.ErrBehind
)

// A Recovery says how to rebuild a cell.
type Recovery struct {
	// Root is the path of the root's file, which alone opens the log. Empty means [Config.Key], if that is the root's.
	Root string
	// Died is when the cell stopped, if that is known. No log shows that its own end is missing, so the result is stale without it.
	Died time.Time
	// Rehearse only reads the archives. The spool that it makes never writes to one, and its [Node.Archived] always fails.
	Rehearse bool
	// Force takes over even from a cell that still runs.
	Force bool
	// Copy, if set, is one cell's backup, which supplies the spool in place of the log.
	Copy io.Reader
	// GoBack accepts a Copy that lacks writes which the log has.
	GoBack bool
	// Remote sends the spool to the cell's nodes, which must all be running with empty folders. Otherwise it is made in [Config.Dir].
	Remote bool
	// Progress, if set, is told how much of the work is done. The total may grow.
	Progress func(done, total int)
}

// Recovered says where a cluster's spool came from.
type Recovered struct {
	// Time is that of the last second that was recovered, or zero if that is unknown.
	Time time.Time
	// Stale means that writes for which [Node.Archived] had returned nil may be missing.
	Stale bool
	// From is the [Node.Era] of the cluster whose log it was, or zero.
	From uint64
	// Rehearsal repeats [Recovery.Rehearse].
	Rehearsal bool
}

// Recover rebuilds the cell of a node from cfg's archives, as a new cluster. It reads the whole log before it changes anything,
// and then stops the earlier cluster for good. If it is interrupted, run it again. Peers join when started with empty folders.
func Recover(ctx context.Context, cfg Config, r Recovery) (Recovered, error) {
	return Recovered{}, errors.ErrUnsupported
}

// Recovered repeats what [Recover] returned when it made this node's cluster. A cluster that was made in any other way is Stale.
func (n *Node) Recovered() Recovered { return Recovered{Stale: true} }
