package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/lanternpost/goback"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/tipline"
)

const (
	undoAll     = "all"
	undoAllHint = "If the log is damaged, add --undo all, which undoes every deletion and restriction, and withholds every history"
	doubtHint   = "To bring them back as the backup has them, add --undo and their IDs. Then delete, and restrict, again whatever had been"
	// mostNamed is how many conversations of one kind are listed. A flood may have left thousands.
	mostNamed = 100
)

// goBackOrRecover makes the spool. If the log has spared it the safe side of a stale restore, outcome says so.
func (c restoreCmd) goBackOrRecover(ctx context.Context, cfg config, store newsroom.Archive, r intake.Recovery) (got intake.Recovered, outcome string, err error) {
	if c.GoBack && !slices.Contains(c.Undo, undoAll) {
		head, err := intake.LogHead(ctx, cfg.node)
		if err == nil {
			return c.goBack(ctx, cfg, r, head)
		}
		if !errors.Is(err, intake.ErrNoLog) {
			return got, "", fmt.Errorf("%w\n%s", err, undoAllHint)
		}
	}
	got, err = c.recoverSpool(ctx, cfg, store, r)
	return got, "", err
}

func (c restoreCmd) goBack(ctx context.Context, cfg config, r intake.Recovery, head time.Time) (got intake.Recovered, outcome string, err error) {
	var report goback.Report
	if err := c.planGoingBack(ctx, cfg, &r, head, &report); err != nil {
		return got, "", err
	}
	fmt.Printf("Taking the spool in %s, as --go-back says, and reading the log for what was taken away since.\n", c.Folder)
	got, err = recoverShowing(ctx, cfg, r)
	if err != nil && !errors.Is(err, intake.ErrAlive) {
		err = fmt.Errorf("%w\n%s", err, undoAllHint)
	}
	if err != nil {
		return got, "", err
	}
	list("These conversations stay deleted", report.Deleted)
	list("These have a document that stays deleted", report.Shredded)
	list("These stay closed to those who were shut out since", report.Restricted)
	list(`The log and the backup do not agree on who may read these, so they are kept to an editor named "salvaged"`, report.Hidden)
	list("These are back, with no reader that the backup lacks, and their codenames bring back no history", report.Undeleted)
	if len(report.Deleted)+len(report.Shredded)+len(report.Restricted) > 0 {
		fmt.Println("To undo any of that, move the new spool away, and run this again with --undo and the IDs.")
	}
	if report.Whole {
		return got, "Sources' choices are kept. Every account is suspended: docs/restore.md says what to do.", nil
	}
	fmt.Println("Nothing shows that the log has all that happened since the backup.")
	if report.Unvouched {
		fmt.Printf("It ends at %s: --died is your word that the cell stopped then.\n", head.UTC().Format(time.RFC3339))
	}
	return got, "", nil
}

// planGoingBack sets r's Amend, and its Died if the operator has given that.
func (c restoreCmd) planGoingBack(ctx context.Context, cfg config, r *intake.Recovery, head time.Time, report *goback.Report) (err error) {
	plan := goback.Plan{Node: cfg.node, Root: r.Root, LogEnd: head, Stale: c.Stale, Undo: make([]tipline.ID, len(c.Undo))}
	for i, id := range c.Undo {
		if plan.Undo[i].UnmarshalText([]byte(id)) != nil {
			return fmt.Errorf("--undo takes conversations' IDs, as the audit log has them, or %s: %q is neither", undoAll, id)
		}
	}
	if !c.Died.IsZero() || c.stillRuns(head) {
		r.Died, err = c.confirmEnd(head)
		if err != nil {
			return err
		}
	}
	plan.Made, err = backupfile.Time(cfg.node, c.spool())
	if err != nil {
		return err
	}
	backup, err := backupfile.OpenCell(c.spool(), cfg.node.Cell)
	if err != nil {
		return err
	}
	defer backup.Close()
	r.Amend, err = plan.Amend(ctx, backup, report)
	var doubt *goback.DoubtError
	if errors.As(err, &doubt) {
		list("These, or documents in them, were either deleted or lost by an earlier restore", doubt.Conversations)
		return fmt.Errorf("%w\n%s", doubt, doubtHint)
	}
	if err != nil {
		return fmt.Errorf("%w\n%s", err, undoAllHint)
	}
	return nil
}

func list(what string, ids []tipline.ID) {
	if len(ids) == 0 {
		return
	}
	fmt.Printf("%s (%d):\n", what, len(ids))
	for _, id := range ids[:min(len(ids), mostNamed)] {
		fmt.Printf("  %v\n", id)
	}
}
