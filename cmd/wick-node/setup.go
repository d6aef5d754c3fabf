package main

import (
	"example.org/wick/internal/authority"
	"example.org/wick/internal/cli"
	"example.org/wick/internal/directory"
	"example.org/wick/internal/node"
)

type keygenCmd struct {
	File string `arg:"" help:"Where to keep the secret key."`
}

func (c *keygenCmd) Run() error { return cli.MakeIdentity(c.File) }

type checkCmd struct {
	Role   string `arg:"" enum:"relay,gateway,authority" help:"One of ${enum}."`
	Config string `arg:"" help:"The node's TOML file."`
}

func (c *checkCmd) Run() error {
	if c.Role == "authority" {
		return c.checkAuthority()
	}
	var cfg node.Config
	if err := node.Load(c.Config, &cfg); err != nil {
		return err
	}
	return cli.CheckNode(c.Role, c.Config, cfg)
}

func (c *checkCmd) checkAuthority() error {
	cfg, err := authority.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	if _, err := directory.LoadRoster(cfg.Roster); err != nil {
		return err
	}
	return cli.CheckNode(c.Role, c.Config, cfg.Config)
}
