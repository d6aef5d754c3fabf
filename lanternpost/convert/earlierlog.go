package convert

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
)

const (
	// firstLogged is the first level that keeps a log in the archives.
	firstLogged = 7
	// growsWithin is several beats, and the time to store one.
	growsWithin = 5 * time.Second
)

// checkNoLog fails if the archives have a log that an abandoned upgrade has left. The converted spool would lack its writes, and so never serve.
// A log that grows is that of the cell's other nodes, which have gone ahead, and which this one will join.
func (n *node) checkNoLog(ctx context.Context, level int) error {
	if level >= firstLogged {
		return nil
	}
	if n.desk == nil {
		return checkNoLogIn(ctx, n.intake)
	}
	store, _, err := n.desk.Existing()
	if err != nil || store == nil {
		return err
	}
	cfg := n.intake
	for _, log := range store.Logs() { // one at a time, so that one which is down hides nothing
		cfg.Archives = []intake.Archive{log}
		if err := checkNoLogIn(ctx, cfg); err != nil {
			return fmt.Errorf("%s: %w", log, err)
		}
	}
	return nil
}

// checkNoLogIn lets a conversion go on beside an archive that is down, since that keeps the original, and the node looks again before it serves.
func checkNoLogIn(ctx context.Context, cfg intake.Config) error {
	head, err := intake.LogHead(ctx, cfg)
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
