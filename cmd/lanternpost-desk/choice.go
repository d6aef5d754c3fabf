package main

// A restore that is given both a log and a copy of the spool reads both, takes the later, and says which and why.
// If it cannot tell which is later, the operator chooses.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/backupfile"
)

const (
	toTakeLog  = "To take the log, name no folder. Once the desks serve, --archive-only brings any lost documents back"
	toTakeCopy = "To take the folder, and give up what only the log has, add --go-back"
)

// A comparison is what is known of the copy in the named folder, beside the log.
type comparison struct {
	head, made time.Time // when the log ends, and when the copy does, which is zero if it does not say
	salvaged   bool      // it is a disk, and no backup
	hasHead    bool      // that disk has all that the log has
	forked     bool      // it lacks some, and is not of the cluster that wrote the log's end
	stale      bool      // the operator says that the log may end too soon
}

// compare reads the copy through.
func (c restoreCmd) compare(ctx context.Context, cfg config, r intake.Recovery, head time.Time) (known comparison, err error) {
	known = comparison{head: head, salvaged: !exists(string(c.kept())), stale: c.Stale}
	known.made, err = backupfile.Time(cfg.node, c.spool())
	if err != nil {
		return known, fmt.Errorf("%s may be later than the log, and cannot be read: %w. %s", c.spool(), err, toTakeLog)
	}
	if !known.salvaged {
		return known, nil
	}
	_, err = rehearseIn(ctx, cfg, r, c.recoverCopy, nil)
	known.hasHead = err == nil
	if !errors.Is(err, intake.ErrOldCopy) {
		return known, err
	}
	known.forked, err = c.isForked(ctx, cfg, r)
	return known, err
}

// isForked reports that a restore lies between the copy and the log's end. Their times then say nothing of which has what.
func (c restoreCmd) isForked(ctx context.Context, cfg config, r intake.Recovery) (bool, error) {
	log, err := rehearseIn(ctx, cfg, r, recoverShowing, nil)
	if err != nil {
		return false, err
	}
	cfg.node.Archives = nil
	disk, err := rehearseIn(ctx, cfg, r, c.recoverCopy, nil)
	return disk.From != log.From, err
}

// choose reports whether the copy is to be taken in place of the log.
func (k comparison) choose() (takesCopy bool, why string, _ error) {
	head := k.head.UTC().Format(time.RFC3339)
	made := k.made.UTC().Format(time.RFC3339)
	later := k.made.Sub(k.head) > mostLag
	switch {
	case k.hasHead:
		return true, fmt.Sprintf("Taking the salvaged disk, which ends at %s, since it has all that the log has. That ends at %s.", made, head), nil
	case k.forked:
		return false, "", fmt.Errorf("the log, which ends at %s, is another cluster's than the salvaged disk, so each may have writes that the other lacks. %s. %s", head, toTakeCopy, toTakeLog)
	case k.made.IsZero() && k.stale:
		return false, "", fmt.Errorf("the log ends at %s, and the folder's spool may be later: it has no time, as after a conversion. %s. %s", head, toTakeCopy, toTakeLog)
	case k.made.IsZero():
		return false, fmt.Sprintf("Taking the log, if the cell stopped when that ends, at %s. The folder's spool has no time, as after a conversion.", head), nil
	case later && k.salvaged:
		return false, "", fmt.Errorf("the salvaged disk ends at %s, after the log's %s, but each has writes that the other lacks. %s. %s", made, head, toTakeCopy, toTakeLog)
	case later && !k.stale:
		return false, "", fmt.Errorf("the log ends at %s, but the backup shows that the cell still ran at %s, so every archive has been put back: find a later copy of one, "+
			"or add --stale, which takes the backup, suspends every account and withholds every history", head, made)
	case later:
		return true, fmt.Sprintf("Taking the backup, of %s, since the log ends earlier, at %s.", made, head), nil
	case k.salvaged:
		return false, fmt.Sprintf("Taking the log, which ends at %s, since it has writes that the salvaged disk lacks. That ends at %s.", head, made), nil
	}
	return false, fmt.Sprintf("Taking the log, which ends at %s, and not the backup, of %s.", head, made), nil
}
