package screens

import (
	"context"
	"errors"
	"time"

	"example.org/wick/lanternpost/source"
)

// An attempt waits for the network by itself, since that can outlast any request. One runs at a time.
type attempt struct {
	Purpose purpose
	began   time.Time
	cancel  context.CancelFunc
	done    chan struct{}
}

type purpose string

const (
	connecting purpose = "connecting" // a new session
	telling    purpose = "telling"    // the newsroom of a choice
)

// maxWait ends a wait for news before a browser would give up on it.
const maxWait = 50 * time.Second

// attempt starts try, unless an attempt is running. If it succeeds, succeeded changes the state.
func (s *Screens) attempt(why purpose, try func(context.Context) error, succeeded func(*state)) {
	s.change(func(st *state) {
		if st.Attempt != nil {
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		a := &attempt{Purpose: why, began: time.Now(), cancel: cancel, done: make(chan struct{})}
		st.Attempt = a
		st.Problem = nil
		go func() {
			defer close(a.done)
			defer cancel()
			err := try(ctx)
			s.change(func(st *state) {
				if st.Attempt != a {
					return // all was forgotten meanwhile
				}
				st.Attempt = nil
				switch {
				case err == nil:
					succeeded(st)
				case errors.Is(err, source.ErrUnconfirmed): // the conversation is open all the same
					succeeded(st)
					st.Problem = err
				case ctx.Err() == nil:
					st.Problem = err
				case why == telling: // the source must not take the choice for made
					st.Problem = source.ErrUnconfirmed
				}
			})
		}()
	})
}

// giveUp ends any attempt, and waits until it is over.
func (s *Screens) giveUp() {
	if a := s.now().Attempt; a != nil {
		a.cancel()
		<-a.done
	}
}

func (s *Screens) stop(context.Context, Form) (string, error) {
	s.giveUp()
	return "", nil
}

// obstacle says what is holding up an attempt, if there is one and anything is.
func (s *Screens) obstacle(a *attempt) source.Connection {
	if a == nil {
		return source.Connection{}
	}
	return s.client.Obstacle(time.Since(a.began))
}

// Wait returns when a screen that has a data-wait attribute should be shown afresh. shown is
// that attribute's value: the title of the obstacle that the screen tells of.
func (s *Screens) Wait(ctx context.Context, shown string) {
	a := s.now().Attempt
	if a == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for s.obstacle(a).Title == shown {
		select {
		case <-a.done:
			return
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
}

func (s *Screens) acceptSlowLink(context.Context, Form) (string, error) {
	s.client.AcceptSlowLink()
	return "", nil
}
