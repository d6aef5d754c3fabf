package main

import (
	"fmt"

	"example.org/wick/intake"
	"example.org/wick/internal/cli"
	"example.org/wick/internal/node"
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
	certified, err := intake.CheckKey(cfg)
	if err != nil {
		return err
	}
	common := node.Config{Identity: cfg.Identity, Network: cfg.Network, Listen: cfg.Listen}
	if err := cli.CheckNode(c.Role, c.Config, common); err != nil {
		return err
	}
	fmt.Println(certified)
	return nil
}
