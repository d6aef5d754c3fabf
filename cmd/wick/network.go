package main

import (
	"context"
	"os"
	"time"

	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/command/sizing"
	"example.org/wick/internal/network/link"
)

type networkCmd struct {
	Init     networkInit     `cmd:"" help:"Write every machine's files. Run it again after any change: it keeps every key."`
	Join     networkJoin     `cmd:"" help:"The same, for your machines in someone else's network. It writes the stanza to send them."`
	Status   networkStatus   `cmd:"" help:"Name every node, with its state and the reason. Fails unless all work."`
	Expiries networkExpiries `cmd:"" help:"List every certificate and key list, with the day on which it ends. Fails if one is due."`
	Plan     networkPlan     `cmd:"" help:"Say what cores, memory and bandwidth each role needs. It needs no network."`
	Replace  networkReplace  `cmd:"" help:"Give one authority's seat to another host or key, as the list now has it."`
	Approve  networkApprove  `cmd:"" help:"Sign a replacement that the network's administrator has sent you."`
}

type hostsArg struct {
	Hosts string `arg:"" optional:"" default:"hosts.toml" help:"The list of hosts. All other files are beside it."`
}

type networkInit struct {
	hostsArg
	Root string `placeholder:"FILE" help:"The newsroom's root key, to certify new desks and renew the others."`
}

func (c *networkInit) Run() error { return deploy.Init(c.Hosts, c.Root, os.Stdout) }

type networkJoin struct{ networkInit }

func (c *networkJoin) Run() error { return deploy.Join(c.Hosts, c.Root, os.Stdout) }

type networkStatus struct {
	Network string        `arg:"" optional:"" default:"network.toml" help:"The network file."`
	Wait    time.Duration `placeholder:"2m" help:"If some do not work, keep asking for this long."`
}

func (c *networkStatus) Run(ctx context.Context) error {
	return deploy.Status(ctx, c.Network, c.Wait, os.Stdout)
}

type networkExpiries struct {
	Network string `arg:"" optional:"" default:"network.toml" help:"The network file."`
	Days    uint16 `help:"Also fail if one ends within so many days, as before a long absence."`
}

func (c *networkExpiries) Run(ctx context.Context) error {
	return deploy.Expiries(ctx, c.Network, time.Duration(c.Days)*24*time.Hour, os.Stdout)
}

type networkPlan struct{ sizing.Shape }

func (c *networkPlan) Run() error { return c.Report(os.Stdout) }

type networkReplace struct{ networkInit }

func (c *networkReplace) Run() error { return deploy.Replace(c.Hosts, c.Root, os.Stdout) }

type networkApprove struct {
	Proposal string `arg:"" help:"The replacement.toml that you were sent. Your approval is added to it."`
	hostsArg
	Successor link.Key `placeholder:"IDENTITY" help:"The new authority's identity, as its own operator has told you it."`
}

func (c *networkApprove) Run() error {
	return deploy.Approve(c.Hosts, c.Proposal, c.Successor, os.Stdout)
}
