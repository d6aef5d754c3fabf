package main

import (
	"fmt"

	"example.org/wick/intake"
	"example.org/wick/internal/authority"
	"example.org/wick/internal/directory"
	"example.org/wick/internal/node"
)

func init() {
	command("check", "Operators", "Check a node's file, and the files that it names.", &checkCmd{})
}

type checkCmd struct {
	Role   string `arg:"" enum:"relay,gateway,authority,intake" help:"One of ${enum}."`
	Config string `arg:"" help:"The node's TOML file."`
}

func (c *checkCmd) Run() error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	id, err := node.LoadIdentity(cfg.Identity)
	if err != nil {
		return err
	}
	network, err := directory.LoadNetwork(cfg.Network)
	if err != nil {
		return err
	}
	switch listed := network.Authority(id.Key()) >= 0; {
	case c.Role == "authority" && !listed:
		return fmt.Errorf("%s has no authority with the identity %v; add it there", cfg.Network, id.Key())
	case c.Role != "authority" && listed:
		return fmt.Errorf("%s has this identity as an authority's; make the %s its own with `wick keygen`", cfg.Network, c.Role)
	}
	fmt.Printf("%s is fine: %s %v, listening on %s\n", c.Config, c.Role, id.Key(), cfg.Listen)
	return nil
}

// load reads the file and checks the part that is the role's own.
func (c *checkCmd) load() (cfg node.Config, err error) {
	switch c.Role {
	case "authority":
		cfg, err := authority.LoadConfig(c.Config)
		if err == nil {
			_, err = directory.LoadRoster(cfg.Roster)
		}
		return cfg.Config, err
	case "intake":
		cfg, err := intake.LoadConfig(c.Config)
		if err == nil {
			_, err = intake.KeyAddress(cfg.Key)
		}
		return cfg.Config, err
	}
	err = node.Load(c.Config, &cfg)
	return cfg, err
}
