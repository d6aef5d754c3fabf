package desk

// Every cell has a copy of the staff: the accounts, the logins, the notes of invitations, and how the reminders stand. Copies
// of one entry merge to the same result in any order, however late and however often. A removal and
// a sign-out are values that outrank what they void, so no old copy can bring that back.
//
// A cell judges by its own copy, so its editors work whatever has become of the other cells. A change
// goes at once to those that answer. The rest fetch it as soon as they can, in a round that each node
// makes every second.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
)

const (
	accountPrefix    = "account/"
	reminderPrefix   = "reminder/"
	loginPrefix      = "login/"
	invitationPrefix = "invitation/"
)

// staff is some of those entries' values, by key.
type staff map[string][]byte

var (
	staffMethod = intake.Method[[]byte, staff]("desk.staff")
	mergeMethod = intake.Method[staff, fanout.None]("desk.merge")
)

// expires reports that an entry is a [login], or can be read as one.
func expires(key string) bool {
	return strings.HasPrefix(key, loginPrefix) || strings.HasPrefix(key, invitationPrefix)
}

// staffHere returns this cell's copy, without what has expired.
func (d *Desk) staffHere(ctx context.Context) (staff, error) {
	ctx, err := d.node.AsOfNow(ctx)
	if err != nil {
		return nil, err
	}
	all := staff{}
	for _, prefix := range []string{accountPrefix, reminderPrefix, loginPrefix, invitationPrefix} {
		for e, err := range d.node.Entries(ctx, prefix, "") {
			if err != nil {
				return nil, err
			}
			if !expires(prefix) || d.now().Before(decoded[login](e.Value).Expires) {
				all[e.Key] = e.Value
			}
		}
	}
	return all, nil
}

func (s staff) digest() []byte {
	hash := sha256.New()
	for _, key := range slices.Sorted(maps.Keys(s)) {
		fmt.Fprintf(hash, "%s %s\n", key, s[key])
	}
	return hash.Sum(nil)
}

// staffUnless returns this cell's copy, or nothing if the asker's has the same digest.
func (d *Desk) staffUnless(ctx context.Context, digest []byte) (staff, error) {
	here, err := d.staffHere(ctx)
	if err != nil || bytes.Equal(here.digest(), digest) {
		return nil, err
	}
	return here, nil
}

// A round is one fetching of the other cells' copies.
type round struct {
	began  time.Time
	silent fanout.Silence
}

// keepFetchingStaff makes rounds until ctx ends. One that fails is simply not noted.
func (d *Desk) keepFetchingStaff(ctx context.Context) error {
	return every(ctx, roundEvery, func() {
		began := time.Now()
		if silent, err := d.fetchStaff(ctx, d.cells, fanout.Patience); err == nil {
			d.round.Store(&round{began, silent})
		}
	})
}

func (d *Desk) fetchStaff(ctx context.Context, cells *fanout.Cells, limit time.Duration) (fanout.Silence, error) {
	if !d.cells.Several() {
		return nil, nil
	}
	here, err := d.staffHere(ctx)
	if err != nil {
		return nil, err
	}
	copies, silent := fanout.Gather(ctx, cells, cells.Others(), staffMethod, here.digest(), limit)
	news := staff{}
	for _, theirs := range copies {
		for key, value := range theirs {
			merged := mergeValues(key, here[key], value)
			if !bytes.Equal(merged, here[key]) {
				here[key] = merged
				news[key] = merged
			}
		}
	}
	_, err = d.merge(ctx, news)
	return silent, err
}

var errRevoked = screens.Refusal(http.StatusUnauthorized, "This desk's keys are revoked, and so is every sign-in and invitation that it knows. Use another desk, and tell your operator.")

// awaitRound returns once this node has made a round that began no longer ago than age, whichever cells answered it.
// After a stale restore it suspends the accounts too.
func (d *Desk) awaitRound(ctx context.Context, age time.Duration) error {
	if d.retired() {
		return errRetired
	}
	if d.node.Revoked() {
		return errRevoked
	}
	asked := time.Now()
	for d.cells.Several() && elapsed(d.round.Load().began) > age+elapsed(asked) {
		select {
		case <-time.After(roundEvery / 20):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return d.suspendAccounts(ctx)
}

// publish replaces an entry of the staff with v, unless it has changed since it was loaded.
func (d *Desk) publish(ctx context.Context, e intake.Entry, v any) error {
	e.Value = encoded(v)
	if err := d.node.Swap(ctx, e); err != nil {
		return err
	}
	fanout.Gather(ctx, d.cells, d.cells.Others(), mergeMethod, staff{e.Key: e.Value}, fanout.Patience)
	return nil
}

// publishSignIn is publish for an account that has just taken a code. Another cell may have taken it, or the same invitation,
// at the same moment. Each has saved before it asks the others, so at least one sees both, and only the higher in rank stands.
func (d *Desk) publishSignIn(ctx context.Context, e intake.Entry, a account) (stands bool, err error) {
	if err := d.publish(ctx, e, a); err != nil || !d.cells.Several() {
		return err == nil, err
	}
	if _, err := d.fetchStaff(ctx, d.cells, fanout.Patience); err != nil {
		return false, err
	}
	latest, _, err := d.account(ctx, a.Name)
	return latest.LastLogin.Equal(a.LastLogin) && bytes.Equal(latest.Salt, a.Salt), err
}

// publishOver is publish for a value that outranks whatever is there.
func (d *Desk) publishOver(ctx context.Context, key string, v any) error {
	fanout.Gather(ctx, d.cells, d.cells.Others(), mergeMethod, staff{key: encoded(v)}, fanout.Patience)
	return d.mergeEntry(ctx, key, encoded(v))
}

// void is publishOver for a value that voids logins. It returns nil only once no node of any cell accepts them,
// and no restore could bring them back.
func (d *Desk) void(ctx context.Context, key string, v any) error {
	if err := d.mergeEntry(ctx, key, encoded(v)); err != nil {
		return err
	}
	_, silent := fanout.Gather(ctx, d.cells.Insisting(), d.cells.Others(), mergeMethod, staff{key: encoded(v)}, voidTime)
	archived := make(chan error, 1)
	go func() { archived <- d.room.Archived(ctx) }()
	outwaitChecks()
	unsaved := <-archived
	if len(silent) > 0 {
		return screens.Refusal(screens.StatusUntold, "That is done here, but "+silent.Names()+" did not answer. A desk there accepts the old sign-ins until it "+
			"reaches this one again, and then refuses them by itself. If that cannot wait, do the same on that desk, or have your operator stop it.")
	}
	if unsaved != nil {
		return errUnconfirmed
	}
	return nil
}

// merge brings news into this cell's copy.
func (d *Desk) merge(ctx context.Context, news staff) (fanout.None, error) {
	return fanout.None{}, forEach(ctx, slices.Collect(maps.Keys(news)), func(ctx context.Context, key string) error {
		return d.mergeEntry(ctx, key, news[key])
	})
}

func (d *Desk) mergeEntry(ctx context.Context, key string, value []byte) error {
	for {
		e, err := d.node.Get(ctx, key)
		if err != nil {
			return err
		}
		merged := mergeValues(key, e.Value, value)
		if bytes.Equal(merged, e.Value) {
			return nil
		}
		err = d.node.Swap(ctx, intake.Entry{Key: key, Value: merged, Version: e.Version})
		if !errors.Is(err, intake.ErrConflict) {
			return err
		}
	}
}

// mergeValues returns whichever of two copies of an entry ranks higher. Equal ranks go by their bytes, and one that is damaged ranks lowest.
func mergeValues(key string, a, b []byte) []byte {
	var order int
	switch {
	case a == nil:
		return b
	case strings.HasPrefix(key, accountPrefix):
		order = decoded[account](a).rank(decoded[account](b))
	case strings.HasPrefix(key, reminderPrefix):
		order = decoded[dispatch](a).rank(decoded[dispatch](b))
	default:
		order = compareBools(decoded[login](a).Ended, decoded[login](b).Ended)
	}
	if cmp.Or(order, bytes.Compare(a, b)) < 0 {
		a, b = b, a
	}
	if strings.HasPrefix(key, accountPrefix) {
		if both, differs := decoded[account](a).with(decoded[account](b)); differs {
			return encoded(both)
		}
	}
	return a
}

// with adds to an account what an earlier change did that it knew nothing of, in a cell that was cut off: new secrets,
// or another role. The result outranks both, and voids the logins of both.
func (a account) with(earlier account) (both account, differs bool) {
	if !a.held() || !earlier.held() || a.ID() != earlier.ID() || !earlier.Changed.Before(a.Changed) {
		return a, false
	}
	both = a
	role := a
	if earlier.enrolled().After(a.enrolled()) && !bytes.Equal(earlier.Salt, a.Salt) {
		both = earlier
		differs = true
	}
	if earlier.appointed().After(a.appointed()) && earlier.Admin != a.Admin {
		role = earlier
		differs = true
	}
	both.Enrolled = both.enrolled()
	both.Admin = role.Admin
	both.Appointed = role.appointed()
	both.Settled = max(a.Settled, earlier.Settled)
	both.Changed = a.Changed.Add(time.Nanosecond)
	return both, differs
}

// rank puts a removal above every setting-up that did not know of it, however late that was: an administrator
// could else outlive his removal in a cell that is cut off. Then comes the later change, the later settling,
// the later code, its later use, and the most failures since.
func (a account) rank(b account) int {
	return cmp.Or(cmp.Compare(a.Removals, b.Removals), a.Changed.Compare(b.Changed), compareBools(a.Removed, b.Removed),
		bytes.Compare(a.Salt, b.Salt), cmp.Compare(a.Settled, b.Settled),
		cmp.Compare(a.Step, b.Step), a.LastLogin.Compare(b.LastLogin), cmp.Compare(a.Failures, b.Failures))
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
