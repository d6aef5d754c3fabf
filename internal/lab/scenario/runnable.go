package scenario

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/network/pace"
	"example.org/wick/sphinx"
)

const (
	// cellSize is the number of intake nodes in each cell, where there are several.
	cellSize = 3
	// maxCells is how many the byte in a session's ID can name.
	maxCells = 256
)

// Cells is the number of clusters that the intake nodes form, or zero if they can form none.
func (n *Network) Cells() int {
	switch {
	case n.Intake == 1 || n.Intake == 5:
		return 1
	case n.Intake%cellSize == 0:
		return n.Intake / cellSize
	}
	return 0
}

// CellNodes names the intake nodes of each cell. A number that no scenario may have, such as the
// four of a network that is only up, makes one cell.
func (n *Network) CellNodes() [][]string {
	return slices.Collect(slices.Chunk(n.Nodes(Intake), n.Intake/max(1, n.Cells())))
}

// Pacing returns what the network file must say for QuietSlot. Only a slot longer than the default is a matter of dozing.
func (n *Network) Pacing() (rates pace.Rates, quietSlot time.Duration) {
	if n.QuietSlot == 0 || n.QuietSlot > pace.MinQuietSlot {
		return nil, n.QuietSlot
	}
	rates = slices.Clone(pace.Default)
	rates[pace.Quiet] = 1 / n.QuietSlot.Seconds()
	return rates, 0
}

// Check reports whether real nodes would start on this network, and if not, which key of [network]
// is to blame. It shows the nodes' own parsers a file with one more of the settings at each step,
// so the lab keeps no copy of their limits.
func (n *Network) Check() (key string, err error) {
	file := directory.Network{Hold: n.MixDelay, KeyLifetime: time.Hour, Authorities: standIns(0, 1), Gateways: standIns(1, 1)}
	if err := checkNetworkFile(file); err != nil {
		return "mix_delay", err
	}
	file.KeyLifetime = n.KeyLifetime
	if err := checkNetworkFile(file); err != nil {
		return "key_lifetime", err
	}
	file.Rates, file.QuietSlot = n.Pacing()
	if err := checkNetworkFile(file); err != nil {
		return "quiet_slot", err
	}
	file.Authorities = standIns(2, n.Authorities)
	if err := checkNetworkFile(file); err != nil {
		return "authorities", err
	}

	// The roster lists every node but the authorities.
	nodes := n.Relays[0] + n.Relays[1] + n.Relays[2]
	if err := checkRoster(nodes); err != nil {
		return "relays", err
	}
	nodes += n.Gateways
	if err := checkRoster(nodes); err != nil {
		return "gateways", err
	}
	if err := checkRoster(nodes + n.Intake); err != nil {
		return "intake", err
	}
	if n.Cells() > maxCells {
		return "intake", fmt.Errorf("a service has at most %d cells", maxCells)
	}
	return "", nil
}

// standIns makes count peers, numbered from first, that differ in their identities.
func standIns(first, count int) []directory.Peer {
	peers := make([]directory.Peer, count)
	for i := range peers {
		identity := link.Key{1}
		binary.BigEndian.PutUint32(identity[1:], uint32(first+i))
		peers[i] = directory.Peer{Address: "192.0.2.1:4700", Identity: identity}
	}
	return peers
}

func checkNetworkFile(file directory.Network) error {
	text, err := netfile.MarshalNetwork(&file)
	if err != nil {
		return err
	}
	if _, err := directory.ParseNetwork(text); err != nil {
		return fmt.Errorf("the nodes would refuse their network file: %w", err)
	}
	return nil
}

func checkRoster(nodes int) error {
	var roster netfile.Roster
	for i, peer := range standIns(0, nodes) {
		roster.Nodes = append(roster.Nodes, directory.Node{ID: sphinx.NodeID(i + 1), Address: peer.Address, Identity: peer.Identity})
	}
	text, err := roster.Marshal()
	if err != nil {
		return err
	}
	if _, err := netfile.ParseRoster(text); err != nil {
		return fmt.Errorf("the authorities would refuse a roster of %d nodes: %w", nodes, err)
	}
	return nil
}
