package intake

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/network/directory"
)

// authorities answer a recovery, since it is by their word that a cell which is cut off from an archive goes on confirming.
type authorities struct {
	inquirer agent.Inquirer
	unknown  error // why the network's file could not be read
}

func (c Config) authorities(service [32]byte, waiting func()) *authorities {
	network, err := directory.LoadNetwork(c.Network)
	return &authorities{agent.Inquirer{Dial: c.DialContext, Network: network, Service: service, Cell: uint8(c.Cell), Waiting: waiting}, err}
}

func (a *authorities) AwaitQuiet(ctx context.Context) error {
	if a.unknown != nil {
		return fmt.Errorf("the authorities cannot be asked whether the cell still runs: %w", a.unknown)
	}
	err := a.inquirer.AwaitQuiet(ctx)
	switch {
	case err == nil || ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, agent.ErrUnanswered):
		return fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	return fmt.Errorf("%w: %w", ErrAlive, err)
}

func (a *authorities) RanOn(end time.Time) time.Time {
	if a.unknown != nil {
		return time.Time{}
	}
	return a.inquirer.RanOn(end)
}

func (a *authorities) EndedAt(end time.Time) bool { return a.unknown == nil && a.inquirer.EndedAt(end) }
