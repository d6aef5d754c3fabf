package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/service/keyfile"
)

// maxDays keeps a certificate short-lived, whatever is typed.
const maxDays = 366

type keyCmd struct {
	Certify keyCertify `cmd:"" help:"Certify the intake nodes, or renew their certificates, and write the file for them."`
	Revoke  keyRevoke  `cmd:"" help:"After a theft: void all that the nodes hold, and write a new file for them."`
	Cells   keyCells   `cmd:"" help:"Add a cell to the service's list, or retire one."`
	Answer  keyAnswer  `cmd:"" help:"Run a restore on another machine, and answer for the root, which stays here."`
	Show    keyShow    `cmd:"" help:"Say what a key file holds, without its secrets."`
}

type keyCertify struct {
	Root   string            `arg:"" help:"The root's file, which 'wick keygen --service' wrote."`
	Out    string            `arg:"" help:"Where to write the nodes' file."`
	Add    []intake.Identity `placeholder:"IDENTITY" help:"A node to certify from now on."`
	Remove []intake.Identity `placeholder:"IDENTITY" help:"A node to certify no longer."`
	Days   int               `default:"90" help:"How long the certificates last."`
}

func (c *keyCertify) sign(order intake.Order) error {
	if c.Days < 1 || c.Days > maxDays {
		return fmt.Errorf("set --days to a number from 1 to %d", maxDays)
	}
	order.Add = c.Add
	order.Remove = c.Remove
	order.Lifetime = time.Duration(c.Days) * 24 * time.Hour
	if err := intake.Certify(c.Root, c.Out, order); err != nil {
		return err
	}
	return showKeys(c.Out)
}

func (c *keyCertify) Run() error {
	if err := c.sign(intake.Order{}); err != nil {
		return err
	}
	fmt.Println("If that date is not what you expect, set this machine's clock and run this again.")
	fmt.Printf("Copy %s to every intake node, and restart them one at a time. Keep %s off them.\n", c.Out, c.Root)
	return nil
}

type keyRevoke struct {
	keyCertify
	// Revokes with no node to replace; the gain was not measured. Off because a thief who holds a node's identity would be certified
	// again. Use it only if no identity got out. See journal/root-key.md.
	KeepAll bool `help:"Remove no node, because only the key file got out, and no node's identity."`
	// Nil means that the network is asked.
	Above *uint32 `placeholder:"N" help:"The count of revocations that 'wick key show' gives on a node. It is needed if the network cannot be asked."`
}

func (c *keyRevoke) Run(ctx context.Context) error {
	if len(c.Remove) == 0 && !c.KeepAll {
		return errors.New("name each node that was stolen with --remove, or the thief would be certified again; if none was, say --keep-all")
	}
	published, err := c.checkLatest(ctx)
	if err != nil {
		return err
	}
	order := intake.Order{Revoke: true}
	if published != nil {
		order.Published = []byte(published.Signed)
	}
	if err := c.sign(order); err != nil {
		return err
	}
	if published == nil {
		fmt.Println("NOT CONFIRMED: the network could not be asked whether these files were the latest. Run `wick key show` on a node's present key file. " +
			"If that has as many revocations as this one, a later card or more cells, copy it to " + c.Out + ", and revoke again.")
	}
	fmt.Printf("Stop every intake node, copy %s to each, and start them. The first to start publishes the revocation.\n", c.Out)
	fmt.Println("STILL TO CHANGE, since no revocation can: the nodes' TLS key, the bucket's access key, the mail server's password and the webhook's address.")
	fmt.Println(`The rest is in docs/deploy.md, under "After a theft".`)
	return nil
}

// checkLatest fails if the network knows of a revocation that neither file does. They would count to that one again,
// and derive the secrets that have now been stolen. A revocation must not wait for the network, so the operator may give the count instead.
// It returns the published charter, or nil if the network cannot be asked.
func (c *keyRevoke) checkLatest(ctx context.Context) (*charter.Charter, error) {
	root, err := keyfile.Load(c.Root)
	if err != nil {
		return nil, err
	}
	known := root.Charter.Revocations
	if nodes, err := keyfile.Load(c.Out); err == nil { // signing reports one that is damaged
		known = max(known, nodes.Charter.Revocations)
	}
	latest, err := deploy.PublishedCharter(ctx, filepath.Join(filepath.Dir(c.Out), netplan.NetworkFile), root)
	if ctx.Err() != nil {
		return nil, fmt.Errorf("nothing was revoked: %w", ctx.Err())
	}
	if err != nil && c.Above == nil {
		return nil, fmt.Errorf("nothing was revoked, since the network cannot be asked whether these files are the latest: %w. "+
			"Run `wick key show` on the key file of a node that was not stolen, and give its count of revocations with --above", err)
	}
	var published uint32
	if latest != nil {
		published = latest.Revocations
	}
	if c.Above != nil {
		published = max(published, *c.Above)
	}
	if published > known {
		return nil, fmt.Errorf("%s and %s are old copies, from before revocation %d, and would revoke nothing. Use the latest of either, "+
			"or copy the key file of a node that was not stolen to %[2]s. If you have none of those, see docs/keys.md", c.Root, c.Out, published)
	}
	return latest, nil
}

type keyShow struct {
	File string `arg:"" help:"The root's file or the nodes'."`
}

func (c *keyShow) Run() error { return showKeys(c.File) }

func showKeys(path string) error {
	keys, err := keyfile.Load(path)
	if err != nil {
		return err
	}
	if keys.HoldsRoot() {
		fmt.Printf("%s holds the root key. A node that is given it certifies itself, and its theft cannot be undone.\n", path)
	} else {
		fmt.Printf("%s is for the intake nodes, and does not hold the root key.\n", path)
	}
	fmt.Printf("address      %s\n", api.Address(keys.Charter.Address))
	fmt.Printf("revocations  %d\n", keys.Charter.Revocations)
	showCells(keys.Charter.Cells)
	if keys.Charter.CardSerial > 0 {
		signed := time.Unix(int64(keys.Charter.CardSerial), 0).UTC()
		fmt.Printf("card         of %d bytes, signed %s UTC\n", len(keys.Charter.Card), signed.Format(time.DateTime))
	}
	for _, identity := range keys.Nodes() {
		_, certificate, err := keys.ForNodes().Certificate(identity)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		fmt.Printf("node         %v, until %s\n", identity, certificate.Until.UTC().Format(time.DateOnly))
	}
	return nil
}

func showCells(list charter.Cells) {
	if !list.IsList() {
		fmt.Println("cells        not listed: name them all with `wick key cells`")
		return
	}
	fmt.Printf("cells        %v serving, %v retired\n", list.Numbers(charter.Serving), list.Numbers(charter.Retired))
}
