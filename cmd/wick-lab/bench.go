package main

import (
	"context"
	"encoding/json"
	"os"
	"runtime"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/relay"
	"example.org/wick/internal/lab/bench"
)

type labBenchCmd struct{}

func (labBenchCmd) Run(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(1)
	result, err := bench.Run(ctx, program)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

// labRelayCmd is the relay that the benchmark starts. It runs what `wick-node relay` does.
type labRelayCmd struct {
	Config string `arg:""`
}

func (c *labRelayCmd) Run(ctx context.Context) error {
	var cfg node.Config
	if err := node.Load(c.Config, &cfg); err != nil {
		return err
	}
	return relay.Run(ctx, cfg, node.Hooks{})
}
