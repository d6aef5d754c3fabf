package cli

import (
	"fmt"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/link"
	"example.org/wick/internal/node"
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

// CheckNode checks the files that every kind of node names, and says so if they are fine.
func CheckNode(role, file string, cfg node.Config) error {
	id, err := node.LoadIdentity(cfg.Identity)
	if err != nil {
		return err
	}
	network, err := directory.LoadNetwork(cfg.Network)
	if err != nil {
		return err
	}
	if cfg.Web != nil && role != "gateway" {
		return fmt.Errorf("only a gateway speaks WebSocket: remove [web] from %s", file)
	}
	if cfg.Web != nil {
		if _, err := cfg.Web.LoadCertificate(); err != nil {
			return err
		}
	}
	_, err = network.Seat(id.Key())
	switch {
	case role == "authority" && err != nil:
		return fmt.Errorf("%s %w", cfg.Network, err)
	case role != "authority" && err == nil:
		return fmt.Errorf("%s has this identity as an authority's; make the %s its own with `keygen`", cfg.Network, role)
	}
	fmt.Printf("%s is fine: %s %v, listening on %s\n", file, role, id.Key(), cfg.Listen)
	return nil
}
