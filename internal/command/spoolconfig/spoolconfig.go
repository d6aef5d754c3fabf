// Package spoolconfig lets Wick's own commands reach an intake node's store without running the node.
package spoolconfig

import (
	"os"

	"example.org/wick/intake"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store"
)

// Of returns the settings with which a node opens its store. It reads the key.
func Of(cfg intake.Config) (store.Config, error) {
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return store.Config{}, err
	}
	purpose := keyfile.StorePurpose(uint8(cfg.Cell))
	spool := store.Config{
		Dir: cfg.Dir, Key: keys.Derive(purpose), RevokedKeys: keys.Revoked(purpose), KeyFile: cfg.Key,
		Address: cfg.Cluster, Peers: cfg.Peers, Cap: cfg.SpoolMiB << 20,
	}
	if _, err := os.Stat(cfg.Dir); err == nil { // so this is the node's own machine
		spool.Dial = peer.DialFrom(cfg.Cluster)
	}
	return spool, nil
}
