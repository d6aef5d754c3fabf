package intake

// A cell that is cut off from the archives goes on confirming while it hears most authorities. They then list it as working.
// So a recovery reads the view too, which shows a lone node, and a cell that is cut off from the recovery's machine.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/gateways"
	"example.org/wick/sphinx"
)

const (
	gatewayPatience = 2 * time.Second
	// delistPatience outlasts the authorities' wait when many nodes fall quiet at once, given that the log has stood still for seconds.
	delistPatience = 10 * time.Second
)

// checkUnlisted fails if the view goes on listing a node that serves the cell. With no view to be had, nothing speaks against a recovery.
func (c Config) checkUnlisted(ctx context.Context, service api.Address) error {
	network, err := directory.LoadNetwork(c.Network)
	if err != nil {
		return nil // a spool can be made before its node has that file
	}
	for began := time.Now(); c.isListed(ctx, network, service); when.Sleep(ctx, time.Second) {
		if time.Since(began) > delistPatience {
			return fmt.Errorf("%w: the authorities last listed it as working, so it may only be cut off from the archives", ErrAlive)
		}
	}
	return ctx.Err()
}

func (c Config) isListed(ctx context.Context, network *directory.Network, service api.Address) bool {
	ctx, cancel := context.WithTimeout(ctx, gatewayPatience)
	defer cancel()
	follower := directory.NewFollower(network)
	gateways.Fetch(ctx, c.DialContext, follower) // a gateway that is refused gives no view
	if !follower.Current(time.Now()) || follower.View() == nil {
		return false
	}
	v := follower.View()
	hasSpool := func(ref sphinx.Ref) bool { return v.Entry(ref.Node).Report.Era != 0 }
	return slices.ContainsFunc(v.Cell(service, uint8(c.Cell)).Working, hasSpool)
}
