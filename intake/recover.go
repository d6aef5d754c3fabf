package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
)

// The refusals of [Recover]. They change nothing, unless their text says so.
var (
	// ErrNoLog means that no archive has a log of the cell.
	ErrNoLog = archivelog.ErrEmpty
	// ErrAlive means that the log is still growing, a node of the cell answers, or the authorities hear one or cannot be asked: see [Recovery.Force].
	ErrAlive = archivelog.ErrAlive
	// ErrUnproven is the ErrAlive for a cell that shows no sign of life, and no proof of having stopped: see [Recovery.Stopped].
	ErrUnproven = archivelog.ErrUnproven
	// ErrRanOn means that the authorities heard the cell well after [Recovery.Died]. Without that, the recovery is stale.
	ErrRanOn = archivelog.ErrRanOn
	// ErrOldCopy means that the log has writes which [Recovery.Copy] lacks: see [Recovery.GoBack].
	ErrOldCopy = archivelog.ErrBehind
)

// A Recovery says how to rebuild a cell.
type Recovery struct {
	// Root is the path of the root's file, which alone opens the log. Empty means [Config.Key], if that is the root's.
	// With "-" the root stays elsewhere, and is asked through standard input and output: run the program by `wick key answer`.
	Root string
	// Died is when the cell stopped, if that is known. No log shows that its own end is missing, so the result is stale without it.
	Died time.Time
	// Rehearse only reads the archives. The spool that it makes never writes to one, and its [Node.Archived] always fails.
	Rehearse bool
	// Stopped is the operator's word that the cell's nodes are off, and will stay off. It stands in for authorities that do not
	// answer, and for the claim in an archive of the cell's that is left out, or in a folder whose machine has rebooted or is another.
	Stopped bool
	// Force takes over even from a cell that still runs.
	Force bool
	// Copy, if set, is one cell's backup, which supplies the spool in place of the log.
	Copy io.Reader
	// GoBack accepts a Copy that lacks writes which the log has.
	GoBack bool
	// Amend, in place of Copy, goes back to a copy with the log's help. It is given the log's spool as a stream, perhaps
	// more than once. Once the earlier cluster is stopped, the function that it last returned writes the copy to restore.
	Amend func(log io.Reader) (write func(copy io.Writer, logIsWhole bool) error, err error)
	// Whole vouches that Copy lacks nothing, so that the result is not stale. It is refused if an archive has a log of the cell.
	Whole bool
	// Remote sends the spool to the cell's nodes, which must all be running with empty folders. Otherwise it is made in [Config.Dir].
	Remote bool
	// Progress, if set, is told how much of the work is done. The total may grow.
	Progress func(done, total int)
	// Waiting, if set, is called if the recovery has to wait for the authorities to give the cell up. That takes about a minute.
	Waiting func()
}

// Recovered says where a cluster's spool came from.
type Recovered struct {
	// Time is that of the last second that was recovered, or zero if that is unknown.
	Time time.Time
	// Stale means that writes for which [Node.Archived] had returned nil may be missing.
	Stale bool
	// From is the [Node.Era] of the cluster whose log it was, or zero.
	From uint64
	// Earlier has the last few eras before From, for as far back as none of the recoveries between was stale.
	Earlier []uint64
	// Rehearsal repeats [Recovery.Rehearse].
	Rehearsal bool
}

// Recover rebuilds the cell of a node from cfg's archives, as a new cluster. It reads the whole log before it changes anything,
// and then stops the earlier cluster for good. If it is interrupted, run it again. Peers join when started with empty folders.
func Recover(ctx context.Context, cfg Config, r Recovery) (Recovered, error) {
	order := archiver.Order{Mode: r.mode(), Died: r.Died, Copy: r.Copy, GoBack: r.GoBack, Whole: r.Whole, Progress: r.Progress}
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return Recovered{}, err
	}
	spool := cfg.storeUnder(keys)
	spool.KeyFile = cfg.Key
	if r.Copy == nil && (r.Whole || len(spool.Archives) == 0) {
		return Recovered{}, errors.New("a recovery needs archives with a log, or else a copy")
	}
	if len(spool.Archives) > 0 && (r.Copy == nil || !r.Rehearse) {
		order.Secret, err = logSecret(cmp.Or(r.Root, cfg.Key), spool)
		if err != nil {
			return Recovered{}, err
		}
	}
	order.Stopped = r.Stopped
	order.Amend = r.Amend
	if r.Waiting != nil {
		order.Waiting = sync.OnceFunc(r.Waiting)
	}
	order.Authorities = cfg.authorities(spool.Service, order.Waiting)
	order.Restore = func(ctx context.Context, stream io.Reader) error { return r.restore(ctx, spool, stream) }
	origin, err := archiver.Recover(ctx, spool, order)
	return recovered(origin), err
}

// LogHead returns the time of the last second in the cell's log, by cfg's archives. It reads only names, and needs no root.
func LogHead(ctx context.Context, cfg Config) (time.Time, error) {
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return time.Time{}, err
	}
	return archiver.Head(ctx, cfg.storeUnder(keys))
}

func (r Recovery) mode() archivelog.Mode {
	switch {
	case r.Rehearse:
		return archivelog.Rehearse
	case r.Force:
		return archivelog.Force
	}
	return archivelog.Restore
}

func logSecret(path string, spool store.Config) (archivelog.Root, error) {
	if path == "-" {
		return archiver.RemoteRoot(spool.Service, spool.Cell, os.Stdin, os.Stdout), nil
	}
	root, err := keyfile.LoadRoot(path)
	if err != nil {
		return nil, fmt.Errorf("only the root opens the log and claims an archive: %w", err)
	}
	if root.Charter.Address != spool.Service {
		return nil, fmt.Errorf("%s is the root of another service: give this one's", path)
	}
	return archivelog.NewSecret(root.Seed(), spool.Cell), nil
}

func (r Recovery) restore(ctx context.Context, spool store.Config, stream io.Reader) error {
	if r.Remote {
		admin, err := replica.NewAdmin(spool)
		if err != nil {
			return err
		}
		defer admin.Close()
		return admin.Restore(ctx, stream)
	}
	if !r.Rehearse && !r.Force {
		if err := replica.CheckPeersEmpty(ctx, spool); err != nil {
			return err
		}
	}
	return replica.Restore(ctx, spool, stream)
}

func recovered(o archiver.Origin) Recovered {
	return Recovered{Time: o.Time, Stale: !o.Current, From: o.From, Earlier: slices.Clone(o.Earlier), Rehearsal: o.Rehearsal}
}

// Recovered repeats what [Recover] returned when it made this node's cluster. A cluster that was made in any other way is Stale.
func (n *Node) Recovered() Recovered { return recovered(n.store.Log().Origin()) }
