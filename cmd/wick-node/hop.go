package main

import (
	"context"
	"os"
	"runtime"

	"example.org/wick/internal/gateway"
	"example.org/wick/internal/node"
	"example.org/wick/internal/relay"
)

type relayCmd struct {
	Config string `arg:"" help:"The relay's TOML file."`
}

func (c *relayCmd) Run(ctx context.Context) error {
	var cfg node.Config
	if err := node.Load(c.Config, &cfg); err != nil {
		return err
	}
	// One goroutine does a relay's work, and spare threads would only spin. A
	// gateway keeps its own, for its sources' handshakes.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	return relay.Run(ctx, cfg, node.Hooks{})
}

type gatewayCmd struct {
	Config string `arg:"" help:"The gateway's TOML file."`
}

func (c *gatewayCmd) Run(ctx context.Context) error {
	var cfg node.Config
	if err := node.Load(c.Config, &cfg); err != nil {
		return err
	}
	return gateway.Run(ctx, cfg, node.Hooks{})
}
