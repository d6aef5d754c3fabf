package convert

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/archive"
)

const (
	// firstLogged is the first level that keeps a log in the archives.
	firstLogged = 7
	// growsWithin is several beats, and the time to store one.
	growsWithin = 5 * time.Second
	// answersWithin is how long an archive has to show that it is up.
	answersWithin = 4 * time.Second
)

// checkNoLog fails if the archives have a log that an abandoned upgrade has left. The converted spool would lack its writes, and so never serve.
// A log that grows is that of the cell's other nodes, which have gone ahead, and which this one will join.
func (n *node) checkNoLog(ctx context.Context, level int) error {
	if level >= firstLogged {
		return nil
	}
	if n.desk == nil {
		return checkNoLogIn(ctx, ctx, n.intake)
	}
	store, _, err := n.desk.Existing()
	if err != nil || store == nil {
		return err
	}
	var searching errgroup.Group
	for _, one := range archive.Copies(store) { // each by itself, so that one which is down hides nothing
		searching.Go(func() error { return n.checkNoLogOf(ctx, one) })
	}
	return searching.Wait()
}

// checkNoLogOf soon gives up on an archive that says nothing, since the cell is stopped meanwhile. One that answers may take its time.
func (n *node) checkNoLogOf(ctx context.Context, one archive.Archive) error {
	search, giveUp := context.WithCancel(ctx)
	defer giveUp()
	archive.NameSilent(search, one, answersWithin, func(archive.Archive) {
		fmt.Printf("%s has not answered in %v.\n", one, answersWithin)
		giveUp()
	})
	cfg := n.intake
	cfg.Archives = one.Logs()
	if err := checkNoLogIn(ctx, search, cfg); err != nil {
		return fmt.Errorf("%s: %w", one, err)
	}
	return nil
}

// checkNoLogIn lets a conversion go on beside an archive that is down, since that keeps the original, and the node looks again before it serves.
// Only its first look ends with first.
func checkNoLogIn(ctx, first context.Context, cfg intake.Config) error {
	head, err := intake.LogHead(first, cfg)
	if errors.Is(err, intake.ErrNoLog) {
		return nil
	}
	if err != nil {
		fmt.Printf("An archive was not searched for the log of an earlier upgrade: %v\n", err)
		return ctx.Err()
	}
	when.Sleep(ctx, growsWithin)
	later, err := intake.LogHead(ctx, cfg)
	if err != nil || later.After(head) {
		return err
	}
	return fmt.Errorf("it has a log of this cell, which ends at %s, so the cell has been upgraded before. If you went back from that, move log/%d/ out of every archive, "+
		"and run this again. If this node only missed the upgrade, start the others first", head.UTC().Format(time.RFC3339), cfg.Cell)
}
