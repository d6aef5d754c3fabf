// Package convert is the commands of wick-convert, which docs/upgrades.md explains. They serve a newsroom and any other service alike.
//
// They promise to leave the original as it is, to put nothing in place until it is whole, and to print all that
// they could not put right. So they can be killed at any moment, and run again.
//
//	convert.go  one cell's conversion, and a node's spool
//	backup.go   a backup, in each of its forms
//	node.go     the node's file, and a newsroom's archive
package convert

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"example.org/wick/internal/service/rewrite"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/migrate"
)

// Commands is the command line, for package kong.
type Commands struct {
	Spool  spoolCmd  `cmd:"" help:"Convert a stopped node's spool. Run this on every node of every cell, in any order."`
	Backup backupCmd `cmd:"" help:"Write a converted copy of a backup."`
}

// convert brings one cell, which has been read into memory, to the present level.
func (n *node) convert(ctx context.Context, image *replica.Image, spool *rewrite.Memory) error {
	w := &rewrite.Rewrite{Spool: spool, From: image.Level, Era: image.Era, Now: time.Now(), Revocations: n.revocations}
	var steps []rewrite.Step
	if n.desk != nil {
		archive, err := n.archive(w.From)
		if err != nil {
			return err
		}
		if err := n.findMemos(); err != nil {
			return err
		}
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
	cfg, err := n.spoolOf(n.intake.Cell)
	if err != nil {
		return err
	}
	cfg.Log = slog.New(slog.DiscardHandler)
	spool := rewrite.NewMemory()
	image, err := replica.ReadDiskImage(cfg, spool.Put)
	switch {
	case errors.Is(err, replica.ErrConverted):
		fmt.Printf("The spool in %s is of level %d already.\n", cfg.Dir, replica.SpoolFormat.Newest)
		return nil
	case errors.Is(err, replica.ErrNoCluster):
		return fmt.Errorf("%s has no spool: check that its disk is mounted, and that the node's dir is right. A node that has lost its disk needs no conversion", cfg.Dir)
	case err != nil:
		return err
	}
	defer image.Close()
	if err := n.convert(ctx, image, spool); err != nil {
		return fmt.Errorf("%s is left as it was: %w", cfg.Dir, err)
	}
	if err := image.ReplaceDisk(spool.All()); err != nil {
		return err
	}
	fmt.Printf("Converted the spool in %s from level %d to %d. Start the nodes once all are converted.\n", cfg.Dir, image.Level, replica.SpoolFormat.Newest)
	fmt.Printf("The original is in %s. Once you know that nothing is missing, add .erase to that name.\n", image.Original)
	return nil
}
