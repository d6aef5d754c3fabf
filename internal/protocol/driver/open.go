package driver

import (
	"context"
	"errors"

	"example.org/wick/internal/protocol/stream"
)

var errIntakePort = errors.New("only a source's streams have ports")

// Open opens a stream for the application, as soon as there is a place. Those who wait are served in the order of asking.
func (s *Session) Open(ctx context.Context, bulk bool, port uint16) (id stream.ID, _ error) {
	turn := s.turnToOpen(bulk)
	select {
	case turn <- struct{}{}:
	default: // ctx bounds only a wait
		select {
		case turn <- struct{}{}: // a channel takes its senders in order
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	defer func() { <-turn }()

	open := func(tx *Tx) (err error) {
		if port != 0 && s.streams.Side() != stream.Source {
			return errIntakePort
		}
		id, err = tx.Open(bulk)
		if err != nil {
			return err
		}
		if port != 0 && !s.streams.TakesPort() {
			return ErrNoRoom
		}
		tx.ops = append(tx.ops, func() { s.streams.Stream(id).SetPort(port) })
		tx.Hand(id)
		return nil
	}
	for {
		changed := s.News()
		if _, err := s.Try(open); !errors.Is(err, ErrNoRoom) {
			return id, err
		}
		s.Try(func(tx *Tx) error {
			tx.FinishLeftovers(bulk)
			return nil
		})
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// turnToOpen returns the channel in which whoever is first in line for a stream of that class keeps a token.
func (s *Session) turnToOpen(bulk bool) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	turn := &s.opening[class(bulk)]
	if *turn == nil {
		*turn = make(chan struct{}, 1)
	}
	return *turn
}
