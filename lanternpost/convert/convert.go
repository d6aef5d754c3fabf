// Package convert is the commands of wick-convert, which docs/upgrades.md explains. They serve a newsroom and any other service alike.
//
// They promise to leave the original as it is, to put nothing in place until it is whole, and to print all that
// they could not put right. So they can be killed at any moment, and run again.
//
//	convert.go  one cell's conversion, and a node's spool
//	backup.go   a backup, in each of its forms
//	node.go     the node's file, and a newsroom's archive; earlierlog.go, what an abandoned upgrade has left there
package convert

import (
	"context"
	"errors"
	"fmt"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/migrate"
)

// Commands is the command line, for package kong.
type Commands struct {
	Spool  spoolCmd  `cmd:"" help:"Convert a stopped node's spool. Run this on every node of every cell, in any order."`
	Backup backupCmd `cmd:"" help:"Write a converted copy of a backup."`
}

// convert brings one cell, which has been read into memory, to the present level.
func (n *node) convert(ctx context.Context, w *rewrite.Rewrite) error {
	var steps []rewrite.Step
	if n.desk != nil {
		archive, err := n.archive(w.From)
		if err != nil {
			return err
		}
		if err := n.findMemos(); err != nil {
			return err
		}
		n.memos.Cells = w.Cells
		w.PackTables = conversation.PackTables
		steps = migrate.Steps(ctx, archive, n.memos)
	} else if migrate.IsNewsroom(w) {
		return errors.New("this is a newsroom's: give the desk's file, such as /etc/wick/desk.toml")
	}
	err := w.Convert(steps...)
	for _, finding := range w.Findings {
		if _, unsaid := fmt.Println(finding); unsaid != nil {
			return errors.Join(err, fmt.Errorf("printing what could not be put right: %w", unsaid))
		}
	}
	return errors.Join(err, ctx.Err())
}

type spoolCmd struct{ nodeArgs }

func (c *spoolCmd) Run(ctx context.Context) error {
	n, err := c.load()
	if err != nil {
		return err
	}
	done, err := rewrite.Disk(n.intake, func(w *rewrite.Rewrite) error {
		if err := n.checkNoLog(ctx, w.From); err != nil {
			return err
		}
		return n.convert(ctx, w)
	})
	if err != nil {
		return err
	}
	if done.From == rewrite.Level {
		fmt.Printf("The spool in %s is of level %d already.\n", n.intake.Dir, rewrite.Level)
		return nil
	}
	fmt.Printf("Converted the spool in %s from level %d to %d. Start the nodes once all are converted.\n", n.intake.Dir, done.From, rewrite.Level)
	fmt.Printf("The original is in %s. Once you know that nothing is missing, add .erase to that name.\n", done.Original)
	return nil
}
