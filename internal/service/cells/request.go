package cells

import (
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/peer"
)

// What an operator's commands, and other cells, ask of a cell's nodes.
const (
	// MethodList is served even while the node waits to start.
	MethodList peer.Method[peer.None, List] = "wick.list/1"
	// MethodEra returns the ID of the node's cluster.
	MethodEra peer.Method[peer.None, uint64] = "wick.era/1"
	// MethodAdmit has the cell take on an admission.
	MethodAdmit peer.Method[directory.Admission, peer.None] = "wick.admit/1"
	MethodState peer.Method[peer.None, State]               = "wick.state/1"
)

// A State is what a cell itself says, and the view may not show yet.
type State struct {
	Admission directory.Admission
	Sessions  int
	Readers   int // estimated, from those of the node that answers
}
