package main

import (
	"context"
	"errors"
	"fmt"

	"example.org/wick/internal/base/durable"
)

type removeCmd struct {
	Name string `arg:"" help:"The editor."`
	File string `arg:"" type:"path" help:"The file to write."`
}

func (r removeCmd) Run(ctx context.Context, c *commands) error {
	folder, err := c.unlock(ctx)
	if err != nil {
		return err
	}
	defer folder.Close()
	program, err := runCmd{}.open(folder)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	ended := make(chan error)
	go func() { ended <- program.Run(running) }()
	list, err := program.RemoveWithoutDesks(ctx, r.Name)
	stop()
	err = errors.Join(err, <-ended, program.Close())
	if err == nil {
		err = durable.Create(r.File, list, 0o644)
	}
	if err == nil {
		fmt.Printf("The removal is not in force yet. Have an authority's operator copy %s into the folder charters, beside their network file.\n", r.File)
		fmt.Println("From then until you sign in again, nobody can answer, and new tips are sealed to the safe alone.")
	}
	return err
}
