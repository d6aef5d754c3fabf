package editor

// Only a desk can say that a sign-in still counts. While none answers, one that counted when last checked may stop a sending,
// since a copy cannot be called back. It is shown nothing.

import (
	"context"
	"net/http"
	"time"

	"example.org/wick/lanternpost/desk/screens"
)

// stopWait is how long a desk may keep an editor from stopping what this computer is sending.
const stopWait = 2 * time.Second

var errStoppedUnchecked = screens.Refusal(http.StatusServiceUnavailable, "The sending is stopped. No further copy goes. No desk answers, so the report cannot be shown yet.")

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
	// It is left open, so that the inbox shows the next valid sign-in who was missed.
	if err := p.editBulkReply(reply, (*bulkReply).stop); err != nil {
		return editor, local(err)
	}
	return editor, errStoppedUnchecked
}

// stop gives up the copies that wait.
func (b *bulkReply) stop() {
	for i, c := range b.Copies {
		if c.waits() {
			b.Copies[i].Why = whyStopped
		}
	}
}
