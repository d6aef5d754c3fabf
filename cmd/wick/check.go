package main

import (
	"example.org/wick/intake"
	"example.org/wick/internal/cli"
)

func init() {
	command("check", "Operators", "Check an intake node's file, and the files that it names.", &checkCmd{})
}

type checkCmd struct {
	Role   string `arg:"" enum:"intake" help:"Always intake: wick-node checks the other roles."`
	Config string `arg:"" help:"The node's TOML file."`
}

func (c *checkCmd) Run() error {
	cfg, err := intake.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	if _, err := intake.KeyAddress(cfg.Key); err != nil {
		return err
	}
	return cli.CheckNode(c.Role, c.Config, cfg.Config)
}
