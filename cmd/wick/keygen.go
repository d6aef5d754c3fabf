package main

import (
	"fmt"

	"example.org/wick/internal/link"
	"example.org/wick/internal/node"
)

func init() {
	command("keygen", "Operators", "Make a node's identity, and print its public key.", &keygenCmd{})
}

type keygenCmd struct {
	File string `arg:"" help:"Where to keep the secret key."`
}

func (c *keygenCmd) Run() error {
	id := link.NewIdentity()
	if err := node.SaveIdentity(c.File, id); err != nil {
		return err
	}
	fmt.Println(id.Key())
	return nil
}
