package desk

// Every cell has a copy of the staff: the accounts, the logins, and the counts of attempts. Copies
// of one entry merge to the same result in any order, however late and however often. A removal and
// a sign-out are values that outrank what they void, so no old copy can bring that back.
// quorum.go says when the copies travel.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
)

const (
	accountPrefix  = "account/"
	attemptsPrefix = "attempts/"
	loginPrefix    = "login/"
)

// staff is some of those entries' values, by key.
type staff map[string][]byte

var (
	staffMethod = intake.Method[[]byte, staff]("desk.staff")
	mergeMethod = intake.Method[staff, fanout.None]("desk.merge")
)

// staffHere returns this cell's copy, without the logins that have expired.
func (d *Desk) staffHere(ctx context.Context) (staff, error) {
	all := staff{}
	var mu sync.Mutex
	err := forEach(ctx, []string{accountPrefix, attemptsPrefix, loginPrefix}, func(ctx context.Context, prefix string) error {
		for e, err := range d.node.Entries(ctx, prefix, "") {
			if err != nil {
				return err
			}
			if prefix != loginPrefix || d.now().Before(decoded[login](e.Value).Expires) {
				mu.Lock()
				all[e.Key] = e.Value
				mu.Unlock()
			}
		}
		return nil
	})
	return all, err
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
