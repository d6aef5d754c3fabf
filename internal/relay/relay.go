// Package relay runs a relay.
package relay

import (
	"context"
	"errors"

	"example.org/wick/internal/node"
)

// Run runs a relay until ctx ends.
func Run(ctx context.Context, cfg node.Config, hooks node.Hooks) error { return errors.ErrUnsupported }
