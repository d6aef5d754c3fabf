package desk

// Anyone who can reach the desk can guess at a sign-in, and no amount of guessing may keep an
// editor out. So no limit here is shared between a guesser and an editor at another address:
//
//   - A name with no account costs one read, and is counted nowhere.
//   - Each address has its own few guesses at each account.
//   - Passphrases from an address that the account has signed in from are stretched under a permit of their own.
//   - An account is locked only by someone who has one of its two factors.
//
// Every failure gets the same words after the same time, so none of this gives a name away.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/intake"
)

const (
	// One address may fail freeGuesses times at one account, and then once in guessEvery.
	freeGuesses = 10
	guessEvery  = 6 * time.Second
	// maxGuessers bounds the table of those. It takes a few megabytes.
	maxGuessers = 1 << 16
	// maxFamiliar is how many of its latest addresses an account remembers.
	maxFamiliar = 8
	// failureTakes is several times what stretching a passphrase does.
	failureTakes = 500 * time.Millisecond

	// With one factor right, a name has freeAttempts on the whole cluster. Then it waits, twice as long each time.
	freeAttempts = 5
	firstWait    = 30 * time.Second
	longestWait  = 15 * time.Minute
)

// origin returns the address that a visit is counted under. One subscriber may have a whole /48 of IPv6.
func (v *visit) origin() string {
	address, err := netip.ParseAddr(v.from())
	if err != nil || address.Unmap().Is4() {
		return v.from()
	}
	return netip.PrefixFrom(address.WithZone(""), 48).Masked().String()
}

// noteOrigin makes an address familiar to the account.
func (a *account) noteOrigin(origin string) {
	others := slices.DeleteFunc(a.Origins, func(o string) bool { return o == origin })
	a.Origins = append([]string{origin}, others[:min(len(others), maxFamiliar-1)]...)
}

// A guesser is one address at one account.
type guesser struct{ origin, name string }

// guessers are those who have lately failed to sign in on this node.
type guessers struct {
	mu     sync.Mutex
	limits map[guesser]*rate.Limiter
}

// allow counts a guess, and reports whether it is to be judged. A full table still takes in an
// address that is familiar, of which there are few.
func (g *guessers) allow(now time.Time, who guesser, familiar bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.limits[who] == nil {
		if len(g.limits) >= maxGuessers && !familiar {
			return false
		}
		g.limits[who] = rate.NewLimiter(rate.Every(guessEvery), freeGuesses)
	}
	return g.limits[who].AllowN(now, 1)
}

// forgive forgets one that has signed in.
func (g *guessers) forgive(who guesser) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.limits, who)
}

// prune forgets those that have all their guesses back.
func (g *guessers) prune(now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.limits, func(_ guesser, limit *rate.Limiter) bool { return limit.TokensAt(now) >= freeGuesses })
}

// attempts counts the tries at an account that had a factor right, since it last signed in.
type attempts struct {
	Count int
	Next  time.Time
	// Cleared is when it last signed in. It outranks other cells' older counts.
	Cleared time.Time `json:",omitzero"`
}

func (d *Desk) attemptsKey(name string) string {
	return fmt.Sprintf(attemptsPrefix+"%x", d.cfg.Key.sign("attempts", []byte(name))[:16])
}

// attempt counts such a try before it is honoured, so that guesses made in parallel, or on several
// nodes, all count. If the account is locked it counts nothing, and says so.
func (d *Desk) attempt(ctx context.Context, name string) (locked bool, err error) {
	for {
		var a attempts
		e, err := d.load(ctx, d.attemptsKey(name), &a)
		if err != nil {
			return false, err
		}
		now := d.now()
		if now.Before(a.Next) {
			return true, nil
		}
		a.Count++
		if a.Count >= freeAttempts {
			doublings := min(a.Count-freeAttempts, 10) // far more would overflow
			a.Next = now.Add(min(firstWait<<doublings, longestWait))
		}
		if _, err := d.publish(ctx, e, a); !errors.Is(err, intake.ErrConflict) {
			return false, err
		}
	}
}
