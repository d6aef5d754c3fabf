// Package spoolconfig lets Wick's own commands reach an intake node's store without running the node.
package spoolconfig

import (
	"errors"
	"os"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/service/cells"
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

// OfCell returns the key and the addresses by which any cell of a node's service is reached.
func OfCell(cfg intake.Config, cell cells.Cell) (store.Config, error) {
	if api.Cell(cell.Number) == cfg.Cell {
		return Of(cfg)
	}
	addresses := cell.Addresses()
	if len(addresses) == 0 {
		return store.Config{}, errors.New("none of its nodes has been heard with a cluster address: start them, with cluster set")
	}
	return Of(intake.Config{Key: cfg.Key, Cell: api.Cell(cell.Number), Cluster: addresses[0], Peers: addresses[1:]})
}
