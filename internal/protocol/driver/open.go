package driver

import (
	"context"
	"errors"
	"slices"

	"example.org/wick/internal/protocol/stream"
)

var errIntakePort = errors.New("only a source's streams have ports")

// An opener waits in a queue to open a stream.
type opener struct {
	port uint16
	turn chan struct{} // closed once it is first
}

// Open opens a stream for the application, as soon as there is a place. Those who wait are served in the order of asking,
// but port by port once a change of port has had to wait.
func (s *Session) Open(ctx context.Context, bulk bool, port uint16) (id stream.ID, _ error) {
	queue := &s.opening[class(bulk)]
	me := &opener{port, make(chan struct{})}
	first := s.joinQueue(queue, me)
	defer s.leaveQueue(queue, me)
	if !first { // ctx bounds only a wait
		select {
		case <-me.turn:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}

	outOfPorts := false
	open := func(tx *Tx) (err error) {
		if port != 0 && s.streams.Side() != stream.Source {
			return errIntakePort
		}
		id, err = tx.Open(bulk)
		if err != nil {
			return err
		}
		if port != 0 && !s.streams.TakesPort() {
			outOfPorts = true
			return ErrNoRoom
		}
		tx.ops = append(tx.ops, func() { s.streams.Stream(id).SetPort(port) })
		tx.Hand(id)
		return nil
	}
	for {
		changed := s.News()
		if _, err := s.Try(open); !errors.Is(err, ErrNoRoom) {
			if outOfPorts {
				s.groupByPort(queue)
			}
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

func (s *Session) joinQueue(queue *[]*opener, o *opener) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*queue = append(*queue, o)
	return len(*queue) == 1
}

func (s *Session) leaveQueue(queue *[]*opener, o *opener) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.Index(*queue, o)
	*queue = slices.Delete(*queue, at, at+1)
	if len(*queue) == 0 {
		*queue = nil
	} else if at == 0 {
		close((*queue)[0].turn)
	}
}

// groupByPort puts each opener behind the first who asked for the same port. Only a few changes of port
// go in a round trip, but any number of streams. No port moves ahead of another, so nobody waits for ever.
func (s *Session) groupByPort(queue *[]*opener) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := map[uint16]int{}
	for i, o := range slices.Backward(*queue) {
		first[o.port] = i
	}
	slices.SortStableFunc(*queue, func(a, b *opener) int { return first[a.port] - first[b.port] })
}
