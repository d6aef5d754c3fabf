// Package gateway runs a gateway.
package gateway

import (
	"context"
	"errors"

	"example.org/wick/internal/node"
)

// Run runs a gateway until ctx ends.
func Run(ctx context.Context, cfg node.Config, hooks node.Hooks) error { return errors.ErrUnsupported }
