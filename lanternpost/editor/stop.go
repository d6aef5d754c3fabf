package editor

// Only a desk can say that a sign-in still counts. So a stop that no desk has vouched for is not made, but waits, and
// the sending, which needs a desk too, waits behind it.

import (
	"context"
	"net/http"
	"time"

	"example.org/wick/lanternpost/desk/screens"
)

// stopWait is how long a desk may keep an editor from stopping what this computer is sending.
const stopWait = 2 * time.Second

var errStopWaits = screens.Refusal(http.StatusServiceUnavailable, "No desk answers. No further copy goes until one has checked your sign-in, and then the sending stops. Keep this program running until then.")

type waitingStop struct{ reply, token string }

// Stopper implements [screens.Private].
func (p *Program) Stopper(ctx context.Context, reply string) (screens.Person, error) {
	token := screens.CallerOf(ctx).Token
	if _, vouched := p.logins.vouched.Load(token); !vouched {
		return p.Who(ctx)
	}
	ctx, cancel := context.WithCancel(ctx) // a deadline would count against a desk on a slow link
	defer cancel()
	defer time.AfterFunc(stopWait, cancel).Stop()
	editor, err := p.Who(ctx)
	if err == nil || p.isFinal(err) || err == screens.ErrSignedOut {
		return editor, err
	}
	s := p.folder.secrets()
	if i := s.bulkReply(reply); i < 0 || !s.BulkReplies[i].running() {
		return editor, err
	}
	p.logins.stops.Store(waitingStop{reply, token}, true)
	p.bulkDue.raise()
	return editor, errStopWaits
}

func (p *Program) stopWaits(reply string) bool {
	for stop := range p.logins.stops.Range {
		if stop.(waitingStop).reply == reply {
			return true
		}
	}
	return false
}

// settleStops makes those whose sign-in a desk vouches for, and drops those whose sign-in it refuses. It fails only if the disk does.
func (p *Program) settleStops(ctx context.Context) error {
	for key := range p.logins.stops.Range {
		stop := key.(waitingStop)
		limited, cancel := context.WithTimeout(screens.WithCaller(ctx, screens.Caller{Token: stop.token}), screens.Patience)
		_, err := p.desks.Who(limited)
		cancel()
		if err == nil {
			if err := p.CloseBulkReply(stop.reply); err != nil {
				return err
			}
		}
		if err == nil || err == screens.ErrSignedOut {
			p.logins.stops.Delete(stop)
		}
	}
	return nil
}
