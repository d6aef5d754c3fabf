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
	command("relay", "Nodes", "Run a relay.", &hopCmd{run: runRelay})
	command("gateway", "Nodes", "Run a gateway.", &hopCmd{run: gateway.Run})
}

type hopCmd struct {
	Config string `arg:"" help:"The node's TOML file."`

	run func(context.Context, node.Config, node.Hooks) error
}

func runRelay(ctx context.Context, cfg node.Config, hooks node.Hooks) error {
	// One goroutine does a relay's work, and spare threads would only spin. A
	// gateway keeps its own, for its sources' handshakes.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	return relay.Run(ctx, cfg, hooks)
}

func (c *hopCmd) Run(ctx context.Context) error {
	var cfg node.Config
	if err := node.Load(c.Config, &cfg); err != nil {
		return err
	}
	return c.run(ctx, cfg, node.Hooks{})
}
