package desk

// Every cell has a copy of the staff: the accounts, the logins, and the counts of attempts. Copies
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
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
)

const (
	accountPrefix  = "account/"
	attemptsPrefix = "attempts/"
	loginPrefix    = "login/"

	roundEvery = time.Second
	// staleAfter outlasts a round that waits for a hung cell. A node whose latest round is older has
	// been stopped or paused, and makes another before it lets anyone in.
	staleAfter = 5 * time.Second
)

// staff is some of those entries' values, by key.
type staff map[string][]byte

var (
	staffMethod = intake.Method[[]byte, staff]("desk.staff")
	mergeMethod = intake.Method[staff, fanout.None]("desk.merge")
)

// staffHere returns this cell's copy, without the logins that have expired.
func (d *Desk) staffHere(ctx context.Context) (staff, error) {
	ctx, err := d.node.AsOfNow(ctx)
	if err != nil {
		return nil, err
	}
	all := staff{}
	for _, prefix := range []string{accountPrefix, attemptsPrefix, loginPrefix} {
		for e, err := range d.node.Entries(ctx, prefix, "") {
			if err != nil {
				return nil, err
			}
			if prefix != loginPrefix || d.now().Before(decoded[login](e.Value).Expires) {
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
		if silent, err := d.fetchStaff(ctx); err == nil {
			d.round.Store(&round{began, silent})
		}
	})
}

func (d *Desk) fetchStaff(ctx context.Context) (fanout.Silence, error) {
	if !d.cells.Several() {
		return nil, nil
	}
	here, err := d.staffHere(ctx)
	if err != nil {
		return nil, err
	}
	copies, silent := fanout.Gather(ctx, d.cells, d.cells.Others(), staffMethod, here.digest(), fanout.Patience)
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
	return silent, d.merge(ctx, news)
}

// awaitRound returns once this node has made a round that began no longer ago than age, whichever cells answered it.
func (d *Desk) awaitRound(ctx context.Context, age time.Duration) error {
	if d.retired() {
		return errRetired
	}
	asked := time.Now()
	for d.cells.Several() && elapsed(d.round.Load().began) > age+elapsed(asked) {
		select {
		case <-time.After(roundEvery / 20):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// publish is store for an entry of the staff. It also returns the cells that have not taken it.
func (d *Desk) publish(ctx context.Context, e intake.Entry, v any) (fanout.Silence, error) {
	if err := d.store(ctx, e, v); err != nil {
		return nil, err
	}
	value, _ := json.Marshal(v) // plain structs always encode
	_, silent := fanout.Gather(ctx, d.cells, d.cells.Others(), mergeMethod, staff{e.Key: value}, fanout.Patience)
	return silent, nil
}

// publishOver is publish for a value that outranks whatever is there.
func (d *Desk) publishOver(ctx context.Context, key string, v any) error {
	value, _ := json.Marshal(v) // plain structs always encode
	fanout.Gather(ctx, d.cells, d.cells.Others(), mergeMethod, staff{key: value}, fanout.Patience)
	return d.mergeEntry(ctx, key, value)
}

// errUntold says that sign-ins which are void here may not yet be so everywhere.
func errUntold(silent fanout.Silence) error {
	return problem{http.StatusAccepted, "That is done, but " + silent.Names() + " did not answer. A desk there accepts the old sign-ins until it " +
		"reaches this one again. If that cannot wait, do the same on that desk, or have your operator stop it."}
}

func (d *Desk) mergeForOther(ctx context.Context, news staff) (fanout.None, error) {
	return fanout.None{}, d.merge(ctx, news)
}

// merge brings news into this cell's copy.
func (d *Desk) merge(ctx context.Context, news staff) error {
	return forEach(ctx, slices.Collect(maps.Keys(news)), func(ctx context.Context, key string) error {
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

// mergeValues returns whichever of two copies of an entry ranks higher. Equal ranks go by their bytes.
func mergeValues(key string, a, b []byte) []byte {
	var order int
	switch {
	case a == nil:
		return b
	case strings.HasPrefix(key, accountPrefix):
		order = decoded[account](a).rank(decoded[account](b))
	case strings.HasPrefix(key, attemptsPrefix):
		order = decoded[attempts](a).rank(decoded[attempts](b))
	default:
		order = compareBools(decoded[login](a).Ended, decoded[login](b).Ended)
	}
	if cmp.Or(order, bytes.Compare(a, b)) < 0 {
		return b
	}
	return a
}

// rank puts a later setting-up or removal first, and within one setting-up, the later code.
func (a account) rank(b account) int {
	return cmp.Or(a.Changed.Compare(b.Changed), compareBools(a.Removed, b.Removed), bytes.Compare(a.Salt, b.Salt), cmp.Compare(a.Step, b.Step))
}

func (a attempts) rank(b attempts) int {
	return cmp.Or(a.Cleared.Compare(b.Cleared), cmp.Compare(a.Count, b.Count))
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

// decoded returns the zero value for an entry that is damaged, which so ranks lowest.
func decoded[T any](value []byte) (v T) {
	json.Unmarshal(value, &v)
	return v
}
