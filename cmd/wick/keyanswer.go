package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
)

type keyAnswer struct {
	Span    time.Duration `default:"2h" help:"The most of the log to open. A restore reads from the last snapshot, which is made every 20 minutes."`
	Root    string        `arg:"" help:"The root's file. It never leaves this machine."`
	Command []string      `arg:"" passthrough:"partial" help:"A restore that has --root=-, such as: ssh root@desk1 lanternpost-desk restore --root=- /etc/wick/desk.toml"`
}

func (c *keyAnswer) Run(ctx context.Context) error {
	root, err := keyfile.LoadRoot(c.Root)
	if err != nil {
		return err
	}
	rehearses := slices.ContainsFunc(c.Command, func(word string) bool { return strings.Contains(word, "--rehearse") })
	keeper := archiver.Keeper{Seed: root.Seed(), Span: c.Span, MayClaim: !rehearses}
	command := exec.CommandContext(ctx, c.Command[0], c.Command[1:]...)
	command.Stderr = os.Stderr
	input, inErr := command.StdinPipe()
	output, outErr := command.StdoutPipe()
	if err := cmp.Or(inErr, outErr, command.Start()); err != nil {
		return err
	}
	refusal := keeper.Serve(output, input, os.Stdout)
	input.Close()
	output.Close()
	err = command.Wait()
	if !keeper.From.IsZero() {
		fmt.Printf("The root has opened cell %d's log from %s to %s.\n", keeper.Cell, keeper.From.UTC().Format(time.RFC3339), keeper.Until.UTC().Format(time.RFC3339))
	}
	if keeper.Claimed != (archivelog.Era{}) {
		fmt.Printf("The root has signed claim %d for cell %d.\n", keeper.Claimed.Number, keeper.Cell)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", c.Command[0], err)
	}
	return cmp.Or(refusal, err)
}
