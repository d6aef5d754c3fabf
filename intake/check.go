package intake

import (
	"slices"
	"time"

	"example.org/wick/internal/service/limits"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

// DiskReserve is the room that a node keeps free on its disk. Sources are slowed at twice as much.
const DiskReserve = limits.DiskReserve

// CheckStart fails if [Listen] would refuse the node's network file, addresses, spool or lack of an archive. Otherwise
// it says what the spool is. It changes nothing, and the node may be running. See [CheckKey] for the rest.
// Give it any other addresses on which the program will listen.
func CheckStart(cfg Config, addresses ...string) (string, error) {
	if err := cfg.checkArchived(); err != nil {
		return "", err
	}
	if _, err := directory.LoadNetwork(cfg.Network); err != nil {
		return "", err
	}
	if cfg.Cluster != "" {
		addresses = append(slices.Clip(addresses), peer.ListenAddress(cfg.Cluster))
	}
	if err := cfg.common().CheckAddresses(addresses...); err != nil {
		return "", err
	}
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return "", err
	}
	empty, err := replica.CheckDisk(cfg.storeUnder(keys))
	switch {
	case err != nil:
		return "", err
	case empty && len(cfg.Peers) == 0:
		return "it has no spool, and starts only after `wick cluster create` or a restore", nil
	case empty:
		return "it has no spool, and will copy its peers' unless one is created or restored", nil
	}
	return "this release and this key can open its spool", nil
}

// RequireCellList fails if sources could reach the service on the node's keys, and those have no list of its cells.
// It is for a service that must be sure of having asked every cell.
func RequireCellList(cfg Config) error { return keyfile.RequireList(cfg.Key, time.Now()) }
