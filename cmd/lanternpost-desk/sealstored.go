package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"example.org/wick/lanternpost/newsroom"
)

type sealStoredCmd struct {
	configArg
	// Confirms what the command's refusal describes; there is no gain to measure. Off because that cannot be undone. Use it once
	// every editor is enrolled. See journal/sealed-newsroom.md.
	Yes bool `help:"Do it. Without this, it only says what that means."`
}

func (c sealStoredCmd) Run(ctx context.Context) error {
	if !c.Yes {
		return errors.New("nothing was done. This cannot be undone: a source who returns on another device will not be shown the earlier history, and " +
			"an editor who is not yet enrolled will need a colleague to share it. To go ahead, add --yes")
	}
	operator, err := reachDesk(c.Config)
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Sealing. This can take minutes; it is safe to stop it, and to run it again.")
	stored, err := operator.SealStored(ctx)
	if err != nil {
		return err
	}
	return printStored(os.Stdout, stored)
}

func printStored(out io.Writer, stored newsroom.Stored) error {
	fmt.Fprintf(out, "Conversations sealed: %d.\n", stored.Sealed)
	if stored.Waiting > 0 {
		fmt.Fprintf(out, "Sealed but for a reply or a history that waits for its source, or the name of a document that is arriving: %d. Run this again later.\n", stored.Waiting)
	}
	for _, id := range stored.SafeOnly {
		fmt.Fprintf(out, "Only the recovery key opens %v, since it is restricted to editors who are not enrolled.\n", id)
	}
	for id, why := range stored.Failed {
		fmt.Fprintf(out, "%v is NOT sealed: %s.\n", id, why)
	}
	if len(stored.Failed) > 0 {
		return errors.New("some conversations are not sealed: keep every backup, mend what is named, and run this again")
	}
	if stored.LostBundles > 0 {
		return fmt.Errorf("the folder or bucket lacks %d parts of the audit log, which may have the words of searches: bring them back with `restore --archive-only`, and run this again", stored.LostBundles)
	}
	if stored.Waiting > 0 {
		return errors.New("some text is still in the clear, and a new backup would have it: keep the earlier backups until this has succeeded")
	}
	fmt.Fprintln(out, "Make a backup in a new folder. Once that has succeeded, destroy every earlier one: nothing can seal those.")
	return nil
}
