package main

import (
	"context"
	"os"
	"runtime"

	"example.org/wick/internal/gateway"
	"example.org/wick/internal/node"
	"example.org/wick/internal/relay"
)

func init() {
	command("relay", "Nodes", "Run a relay.", &hopCmd{run: relay.Run})
	command("gateway", "Nodes", "Run a gateway.", &hopCmd{run: gateway.Run})
}

type hopCmd struct {
	Config string `arg:"" help:"The node's TOML file."`

	run func(context.Context, node.Config, node.Hooks) error
}

func (c *hopCmd) Run(ctx context.Context) error {
	var cfg node.Config
	if err := node.Load(c.Config, &cfg); err != nil {
		return err
	}
	// One goroutine does a hop's work, and spare threads would only spin.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	return c.run(ctx, cfg, node.Hooks{})
}
