package editor

import (
	"context"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/filing"
)

// renewalsEvery is how often a program with no sign-in looks whether its list is due.
const renewalsEvery = 15 * time.Second

// keepRenewing keeps the list in date while nobody is signed in. With a sign-in, keepKeys does.
func (p *Program) keepRenewing(ctx context.Context) {
	var last error
	for ; ctx.Err() == nil; when.Sleep(ctx, renewalsEvery) {
		if p.logins.latest.Load() != nil {
			continue
		}
		err := p.renewSignedOut(ctx)
		if err != nil && last == nil && ctx.Err() == nil {
			p.cfg.Log.Warn("the key list could not be renewed: sign in", "err", err)
		}
		last = err
	}
}

// renewSignedOut signs nothing while an earlier list waits, or if the teams need new keys, which only a sign-in can store.
func (p *Program) renewSignedOut(ctx context.Context) error {
	k := p.keyring.Load()
	s := p.folder.secrets()
	if k.checkSealed() != nil || !s.enrols() || s.usurped() || s.unlisted() || s.Own.Recovery != k.Recovery {
		return nil
	}
	if s.Own.Serial == k.published {
		if err := p.tendList(ctx, filing.KeyStore{}); err != nil {
			return err
		}
	}
	own := p.folder.secrets().Own
	if own.Serial <= k.published {
		return nil
	}
	return p.desks.RenewList(ctx, own.Signed)
}
