package authority

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
)

// A charterFile is what an authority holds of one service's charter. It only ever moves to a later
// one, whoever brings that. So a thief who holds a node can neither keep a revocation out, nor undo it.
type charterFile struct {
	latest    *charter.Charter
	published *charter.Charter
	changes   *rate.Limiter // each wakes every source
	delegated bool
}

// takeCharter keeps a verified charter, if it is news and is wanted.
func (c *core) takeCharter(offered *charter.Charter) {
	if !c.wants(offered) {
		return
	}
	f := c.charters[offered.Address]
	if f == nil {
		f = &charterFile{changes: rate.NewLimiter(rate.Every(churnPause), reportBurst)}
		c.charters[offered.Address] = f
	}
	if charter.Compare(offered, f.latest) > 0 {
		f.latest = offered
		f.delegated = !c.serves(offered.Address)
	}
}

// takeCharters takes those that authorities have signed, which is how one that has restarted gets them back.
func (c *core) takeCharters(b directory.Bulletin) {
	var delegated []*charter.Charter
	for _, o := range b.Opinions {
		if o == nil {
			continue
		}
		for _, offered := range o.Charters {
			if c.serves(offered.Address) {
				c.takeCharter(offered)
			} else {
				delegated = append(delegated, offered)
			}
		}
	}
	for _, offered := range delegated { // after the charters that name them
		c.takeCharter(offered)
	}
}

// wants reports that a charter is that of a service on the roster, or of such a service's delegate.
func (c *core) wants(offered *charter.Charter) bool {
	for service, f := range c.charters {
		if f.latest.Delegates(offered) && c.serves(service) {
			return true
		}
	}
	return c.serves(offered.Address)
}

func (c *core) serves(service [32]byte) bool {
	return slices.ContainsFunc(c.subjects, func(s *subject) bool { return s.Tier == directory.IntakeTier && s.Service == service })
}

// publishCharters returns the charters to sign now. A change that comes too soon waits for a few seconds.
func (c *core) publishCharters(now time.Time) []*charter.Charter {
	published := make(directory.Charters)
	for address, f := range c.charters {
		if !c.wants(f.latest) {
			if f.delegated { // or a service could fill the memory with delegates
				delete(c.charters, address)
			}
			continue
		}
		if f.latest != f.published && f.changes.TokensAt(now) >= 1 {
			f.changes.AllowN(now, 1)
			f.published = f.latest
		}
		published.Keep(f.published)
	}
	return published.List()
}
