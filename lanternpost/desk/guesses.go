package desk

// Anyone who can reach the desk can guess at a sign-in, and no amount of guessing may keep an
// editor out. So no limit here is shared between a guesser and an editor at another address:
//
//   - A name with no account costs one read, and is counted nowhere.
//   - Each address has its own few guesses: at each account that has signed in from it, and at all others together.
//   - So has each device that has signed in, wherever it is, and whoever shares its address.
//   - Passphrases from an address or a device that the account has signed in from are stretched under a permit of their own.
//   - An account is locked only by someone who has one of its two factors.
//
// Every failure gets the same words after the same time, so none of this gives a name away.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/base/porch"
	"example.org/wick/lanternpost/desk/screens"
)

// origin returns the address that a visit is counted under. One subscriber may have a whole /48 of IPv6.
func (v *visit) origin() string { return porch.Origin(v.caller.From) }

// noteSignIn uses up a code, ends the count of failures, and makes an address familiar.
func (a *account) noteSignIn(now time.Time, step int64, origin string) {
	a.LastLogin = now
	a.Step = step
	a.Failures = 0
	others := slices.DeleteFunc(a.Origins, func(o string) bool { return o == origin })
	a.Origins = append([]string{origin}, others[:min(len(others), maxFamiliar-1)]...)
}

// A guesser is one address or device, at one account that it is familiar to. With no name, it is the address at all the others.
type guesser struct{ origin, name string }

// guesserAt returns whom a try at the account is counted under.
func (a *account) guesserAt(origin, device string) guesser {
	nonce, _, _ := strings.Cut(device, ".")
	switch {
	case hmac.Equal([]byte(device), []byte(a.device(nonce))):
		return guesser{device, a.Name}
	case slices.Contains(a.Origins, origin):
		return guesser{origin, a.Name}
	}
	return guesser{origin: origin}
}

// device returns a [screens.Login.Device]. It is stored nowhere, and lasts as long as the authenticator's secret.
func (a *account) device(nonce string) string {
	mac := hmac.New(sha256.New, []byte(a.Secret))
	mac.Write([]byte("device " + nonce))
	return fmt.Sprintf("%s.%x", nonce, mac.Sum(nil)[:16])
}

// guessers are those who have lately failed to sign in on this node.
type guessers struct {
	mu     sync.Mutex
	limits map[guesser]*rate.Limiter
	// unaudited counts the failures that have no line in the audit log yet, by editor.
	unaudited map[string]int
}

func (g *guessers) addUnaudited(editor string, tries int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.unaudited[editor] += tries
}

// auditGuesses gives those failures one line for each editor.
func (d *Desk) auditGuesses(ctx context.Context) {
	d.guessers.mu.Lock()
	unaudited := maps.Clone(d.guessers.unaudited)
	clear(d.guessers.unaudited)
	d.guessers.mu.Unlock()
	for editor, tries := range unaudited {
		e := event{Editor: editor, Action: screens.ActionGuess, Detail: screens.Count(tries, "more time"), result: result{Outcome: screens.OutcomeFailed}}
		if d.audit(ctx, e) != nil {
			d.guessers.addUnaudited(editor, tries)
		}
	}
}

// allow counts a guess, and reports whether it is to be judged. A full table still takes in an
// address that is familiar, of which there are few.
func (g *guessers) allow(now time.Time, who guesser) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.limits[who] == nil {
		if len(g.limits) >= maxGuessers && who.name == "" {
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

// noteFailure counts a try that had one factor right.
func (a *account) noteFailure(now time.Time) {
	a.Failures++
	if a.Failures >= freeAttempts {
		doublings := min(a.Failures-freeAttempts, 10) // far more would overflow
		a.Locked = now.Add(min(firstWait<<doublings, longestWait))
	}
}
