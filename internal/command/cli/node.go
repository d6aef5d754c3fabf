package cli

import (
	"fmt"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/link"
)

// MakeIdentity saves a new identity in file, and prints its public key.
func MakeIdentity(file string) error {
	id := link.NewIdentity()
	if err := node.SaveIdentity(file, id); err != nil {
		return err
	}
	fmt.Println(id.Key())
	return nil
}
