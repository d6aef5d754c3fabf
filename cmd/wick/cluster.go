package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"

	"example.org/wick/intake"
	"example.org/wick/internal/store"
)

func init() {
	command("cluster", "Operators", "Look after a service's intake nodes.", &clusterCmd{})
}

type clusterCmd struct {
	Create  clusterCreate  `cmd:"" help:"Lay out this node's spool for a new cluster. Run it once on each node."`
	Status  clusterStatus  `cmd:"" help:"Show every node, and what it waits for. Fails unless all are serving."`
	Add     clusterAdd     `cmd:"" help:"Let a new node join."`
	Remove  clusterRemove  `cmd:"" help:"Take a node out."`
	Replace clusterReplace `cmd:"" help:"Take a node out, and let one at another address join."`
	Backup  clusterBackup  `cmd:"" help:"Write an encrypted copy of a running cluster's spool."`
	Restore clusterRestore `cmd:"" help:"Start a new cluster from a backup, on this node."`
	Salvage clusterSalvage `cmd:"" help:"Make a backup from this stopped node's disk, when the others are gone for good."`
}

// intakeFile is the first argument of every cluster command.
type intakeFile struct {
	Config string `arg:"" help:"An intake node's TOML file."`
}

func (f intakeFile) load() (store.Config, error) {
	cfg, err := intake.LoadConfig(f.Config)
	if err != nil {
		return store.Config{}, err
	}
	spool, err := cfg.Store()
	spool.KeyFile = cfg.Key
	return spool, err
}

func (f intakeFile) withAdmin(use func(*store.Admin) error) error {
	cfg, err := f.load()
	if err != nil {
		return err
	}
	admin, err := store.NewAdmin(cfg)
	if err != nil {
		return err
	}
	defer admin.Close()
	return use(admin)
}

type clusterCreate struct{ intakeFile }

func (c *clusterCreate) Run() error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	if err := store.Create(cfg); err != nil {
		return err
	}
	fmt.Println("Created the spool in", cfg.Dir)
	if len(cfg.Peers) > 0 {
		fmt.Println("Do the same on each peer, then start them all.")
	}
	return nil
}

type clusterStatus struct{ intakeFile }

func (c *clusterStatus) Run(ctx context.Context) error {
	return c.withAdmin(func(admin *store.Admin) error {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NODE\tSHARDS\tLOG\tSPOOL\tSTATE")
		var unwell error
		nodes := admin.Status(ctx)
		for _, n := range nodes {
			if !printNode(table, n) {
				unwell = errors.New("not every node is serving: see docs/runbook.md")
			}
		}
		err := table.Flush()
		for _, n := range nodes {
			if n.SetAside > 0 {
				fmt.Printf("The node at %s keeps earlier data in %d set-aside folders. Erase them once you know that nothing is missing.\n", n.Address, n.SetAside)
			}
		}
		return errors.Join(err, unwell)
	})
}

func printNode(table io.Writer, n store.NodeStatus) (well bool) {
	switch {
	case n.Removed:
		fmt.Fprintf(table, "%s\t-\t-\t-\tremoved: stop it, or add it again\n", n.Address)
		return true
	case !n.Up && n.Invited:
		fmt.Fprintf(table, "%s\t-\t-\t-\tinvited: start it or remove it, or the others will wait for it after a power cut\n", n.Address)
		return true
	case !n.Up:
		fmt.Fprintf(table, "%s\t-\t-\t-\tno answer\n", n.Address)
		return false
	case n.Waiting != "":
		fmt.Fprintf(table, "%s\t-\t%d\t-\twaiting for %s\n", n.Address, n.Commit, n.Waiting)
		return false
	case n.Withdrawn != "":
		fmt.Fprintf(table, "%s\t%d\t%d\t%d of %d MiB\tgave up its shards, since %s\n", n.Address, n.Shards, n.Commit, n.Used>>20, n.Cap>>20, n.Withdrawn)
		return false
	}
	state := "serving"
	if n.Leader {
		state += ", leader"
	}
	fmt.Fprintf(table, "%s\t%d\t%d\t%d of %d MiB\t%s\n", n.Address, n.Shards, n.Commit, n.Used>>20, n.Cap>>20, state)
	return true
}

type clusterAdd struct {
	intakeFile
	Address string `arg:"" help:"The new node's cluster address."`
}

func (c *clusterAdd) Run(ctx context.Context) error {
	return c.withAdmin(func(admin *store.Admin) error { return addNode(ctx, admin, c.Address) })
}

func addNode(ctx context.Context, admin *store.Admin, address string) error {
	if err := admin.Add(ctx, address); err != nil {
		return err
	}
	fmt.Println(address, "may join. Start it, without `wick cluster create`, and add it to the others' peers.")
	return nil
}

type clusterRemove struct {
	intakeFile
	Address string `arg:"" help:"The node's cluster address."`
}

func (c *clusterRemove) Run(ctx context.Context) error {
	return c.withAdmin(func(admin *store.Admin) error { return removeNode(ctx, admin, c.Address) })
}

func removeNode(ctx context.Context, admin *store.Admin, address string) error {
	if err := admin.Remove(ctx, address); err != nil {
		return err
	}
	fmt.Println(address, "is out. Once `wick cluster status` succeeds, erase its spool and its copy of the service's key.")
	return nil
}

type clusterReplace struct {
	intakeFile
	Old string `arg:"" help:"The cluster address of the node that goes."`
	New string `arg:"" help:"The cluster address of the node that comes."`
}

func (c *clusterReplace) Run(ctx context.Context) error {
	if c.Old == c.New {
		return errors.New("a node that keeps its address needs no command: start it, with whatever its folder holds")
	}
	return c.withAdmin(func(admin *store.Admin) error {
		// The invitation goes first: it has no vote, and a mistake in it costs nothing.
		if err := addNode(ctx, admin, c.New); err != nil {
			return err
		}
		return removeNode(ctx, admin, c.Old)
	})
}

type clusterBackup struct {
	intakeFile
	File string `arg:"" help:"Where to write the backup."`
}

func (c *clusterBackup) Run(ctx context.Context) error {
	return c.withAdmin(func(admin *store.Admin) error {
		return writeBackup(c.File, func(w io.Writer) error { return admin.Backup(ctx, w) })
	})
}

// writeBackup leaves at path either a whole backup or what was there before.
func writeBackup(path string, write func(io.Writer) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. It can be read only with the service's key.\n", path)
	return nil
}

type clusterRestore struct {
	intakeFile
	File string `arg:"" help:"The backup."`
}

func (c *clusterRestore) Run(ctx context.Context) error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	f, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := store.Restore(ctx, cfg, f); err != nil {
		return err
	}
	fmt.Println("Restored. Start this node, and any peers with their folders moved away. Keep those folders.")
	fmt.Println("No node serves until every peer has a copy.")
	fmt.Println("Sessions that have moved on since the backup will fail, and say so.")
	return nil
}

type clusterSalvage struct {
	intakeFile
	File       string `arg:"" help:"Where to write the backup."`
	AcceptLoss bool   `help:"Go ahead, although this disk may lack writes that were acknowledged, or has damaged records."`
}

func (c *clusterSalvage) Run(ctx context.Context) error {
	cfg, err := c.load()
	if err != nil {
		return err
	}
	if len(cfg.Peers) > 0 && !c.AcceptLoss {
		return errors.New("this disk may lack tips that sources were told are saved: bring the other nodes back if you can, and if you cannot, add --accept-loss")
	}
	damaged := func(key string) error {
		if !c.AcceptLoss {
			return fmt.Errorf("the record %q is damaged: add --accept-loss to salvage all the rest", key)
		}
		fmt.Printf("Left out the damaged record %q.\n", key)
		return nil
	}
	return writeBackup(c.File, func(w io.Writer) error { return store.Salvage(ctx, cfg, w, damaged) })
}
