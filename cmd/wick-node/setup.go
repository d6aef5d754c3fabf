package main

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"example.org/wick/internal/base/certfile"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/network/web"
)

type keygenCmd struct {
	File string `arg:"" help:"Where to keep the secret key."`
}

func (c *keygenCmd) Run() error { return node.MakeIdentity(c.File) }

type checkCmd struct {
	Role   string `arg:"" enum:"relay,gateway,authority" help:"One of ${enum}."`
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
	if cfg.Web != nil && c.Role != "gateway" {
		return fmt.Errorf("only a gateway speaks WebSocket: remove [web] from %s", c.Config)
	}
	if err := errors.Join(cfg.CheckAddresses(), checkWeb(cfg.Web, network.Web[id.Key()])); err != nil {
		return err
	}
	_, err = netfile.Seat(network, id.Key())
	switch {
	case c.Role == "authority" && err != nil:
		return fmt.Errorf("%s %w", cfg.Network, err)
	case c.Role != "authority" && err == nil:
		return fmt.Errorf("%s has this identity as an authority's; make the %s its own with `keygen`", cfg.Network, c.Role)
	}
	fmt.Printf("%s is fine: %s %v, listening on %s\n", c.Config, c.Role, id.Key(), cfg.Listen)
	return nil
}

// checkWeb fails unless browsers would accept a gateway's certificate at its address, which the network file may not have yet.
func checkWeb(table *node.Web, address string) error {
	if table == nil || table.Certificate == "" {
		return nil
	}
	files, err := table.OpenCertificate(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	host := ""
	if u, err := web.ParseAddress(address); err == nil {
		host = u.Hostname()
	}
	if err := files.CheckPublic(host); err != nil {
		return fmt.Errorf("browsers would refuse %s: %w", table.Certificate, err)
	}
	if advice := certfile.Advice(files.Chain(), time.Now()); advice != "" {
		fmt.Println(table.Certificate, advice)
	}
	return nil
}

func (c *checkCmd) load() (cfg node.Config, err error) {
	if c.Role != "authority" {
		err = node.Load(c.Config, &cfg)
		return cfg, err
	}
	whole, err := node.LoadAuthority(c.Config)
	if err == nil {
		_, err = netfile.LoadRoster(whole.Roster)
	}
	return whole.Config, err
}
