package cells

import (
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/peer"
)

// ConfirmPatience is how long a node waits for the authorities before it fails [MethodConfirmedList].
const ConfirmPatience = 8 * time.Second

// What an operator's commands, and other cells, ask of a cell's nodes.
const (
	// MethodList is served even while the node waits to start.
	MethodList peer.Method[peer.None, List] = "wick.list/1"
	// MethodConfirmedList is MethodList, answered only once the node has heard most of the authorities since it was asked.
	MethodConfirmedList peer.Method[peer.None, List] = "wick.confirmed-list/1"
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
