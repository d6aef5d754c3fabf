package desk

// This file decides which check of a login a request goes by, and when another begins. identify.go says why.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/lanternpost/desk/screens"
)

// Once a request has waited slowCheck for a check, one is made as often as that, for keepRenewingFor.
const (
	slowCheck       = trustFor / 5
	keepRenewingFor = 20 * time.Second
)

// A check asks the cluster whether a login is good. Until done is closed, only began may be read.
type check struct {
	began   time.Time // before the cluster was asked
	done    chan struct{}
	err     error
	editor  account // only who it is, and the role
	expires time.Time
}

// checks are a desk's.
type checks struct {
	ask    func(ctx context.Context, key string, c *check) error
	logins sync.Map // the *knownLogin of each that is in use, by its key
}

// A knownLogin has been good. Its requests share their checks, and one that is under way covers a request just as one
// that is done would. So a busy cluster is asked a few times a second, however many requests wait.
type knownLogin struct {
	mu       sync.Mutex
	checks   []*check // the oldest first
	renewing atomic.Bool
}

func (c *check) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

func (c *check) good() bool   { return c.ended() && c.err == nil }
func (c *check) failed() bool { return c.ended() && c.err != nil }

func (c *check) age() time.Duration { return elapsed(c.began) }

// current returns a good check that began less than trustFor before the call, or later. Only
// a login that has been good is remembered, so strangers take no memory.
func (cs *checks) current(ctx context.Context, key string) (*check, error) {
	asked := time.Now()
	stored, known := cs.logins.Load(key)
	var c *check
	if known {
		c = cs.shared(key, stored.(*knownLogin), renewAfter)
		select {
		case <-c.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if c == nil || c.err != nil { // a refusal must be the request's own
		c = newCheck()
		cs.run(ctx, key, c)
		if c.err != nil {
			return nil, c.err
		}
		stored, _ = cs.logins.LoadOrStore(key, &knownLogin{checks: []*check{c}})
	}
	if time.Since(asked) >= slowCheck {
		go cs.keepRenewing(key, stored.(*knownLogin))
	}
	return c, nil
}

// shared returns a check that is young enough to trust: a good one, or else the one that should end first.
// It begins another unless the latest is younger than every.
func (cs *checks) shared(key string, l *knownLogin, every time.Duration) *check {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checks = slices.DeleteFunc(l.checks, func(c *check) bool { return c.age() >= trustFor })
	if n := len(l.checks); n == 0 || l.checks[n-1].age() >= every {
		c := newCheck()
		l.checks = append(l.checks, c)
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), screens.Patience)
			defer cancel()
			cs.run(ctx, key, c)
		}()
	}
	return l.checks[max(slices.IndexFunc(l.checks, (*check).good), 0)]
}

// keepRenewing spares an editor's next requests a check that is slow, as it is on slow disks and in a busy cell.
func (cs *checks) keepRenewing(key string, l *knownLogin) {
	already := l.renewing.Swap(true)
	if already {
		return
	}
	defer l.renewing.Store(false)
	for until := time.Now().Add(keepRenewingFor); time.Now().Before(until); time.Sleep(slowCheck) {
		if cs.shared(key, l, slowCheck).failed() {
			return
		}
	}
}

func newCheck() *check { return &check{began: time.Now(), done: make(chan struct{})} }

func (cs *checks) run(ctx context.Context, key string, c *check) {
	c.err = cs.ask(ctx, key, c)
	close(c.done)
}
