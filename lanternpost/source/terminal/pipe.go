package terminal

import (
	"context"
	"time"

	"example.org/wick/lanternpost/source"
)

// catchUp is for a pipe, whose commands come before it can have seen how things stand. It waits until the replies
// that were waiting are shown, or the session turns out to be over, or patience runs out. It returns the view then.
func (t *terminal) catchUp(ctx context.Context, s *shown) (*source.View, error) {
	for began := time.Now(); ; {
		fetched := t.fetched || t.client.Fetched()
		view, err := t.client.Glance(ctx, s.entries)
		if err != nil {
			return nil, err
		}
		t.update(s, view)
		if fetched || view.Connection.Tone == source.Bad || time.Since(began) > t.patience {
			return view, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Second / 4):
		}
	}
}

// obeyPipe is obey for a script. That cannot know whether its session has ended, so it may always give /reconnect.
func (t *terminal) obeyPipe(ctx context.Context, s *shown, view *source.View, typed string) (err error) {
	if typed == "/reconnect" || typed == "/resend" || typed == "/void" {
		view, err = t.catchUp(ctx, s)
	}
	if err != nil || typed == "/reconnect" && view.Connection.Tone != source.Bad {
		return err
	}
	return t.obey(ctx, s, view, typed)
}
