package main

import (
	"fmt"
	"os"

	"example.org/wick/intake"
	"example.org/wick/internal/hop/node"
)

type keygenCmd struct {
	File string `arg:"" help:"Where to keep the secret key."`
	// Chooses the kind of key, so there is no gain to measure. Off because every node needs a key, and a service only one root. Use it
	// once, for a new service. See journal/root-key.md.
	Service bool `help:"Make a service's root key instead, and print its address. Give it to the intake nodes, or see 'wick key certify'."`
}

func (c *keygenCmd) Run() error {
	if c.Service {
		address, err := intake.NewKey(c.File)
		if err == nil {
			fmt.Println(address)
			fmt.Fprintf(os.Stderr, "That is the address for sources. The roster takes it as: service = \"%x\"\n", address[:])
			fmt.Fprintf(os.Stderr, "Keep a spare of %s in another place: without it the address ends.\n", c.File)
		}
		return err
	}
	return node.MakeIdentity(c.File)
}
