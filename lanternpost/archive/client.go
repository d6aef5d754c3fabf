package archive

// This file is how a node uses its archive, whichever kind that is.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/intake"
	"example.org/wick/internal/base/stall"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// requestTimeout gives up on a part, to try again, when the archive hangs.
	requestTimeout = time.Minute
	// fetchTimeout is shorter, since an editor is waiting, and can be shown the rest.
	fetchTimeout = 5 * time.Second
)

var (
	// ErrFailed means that the archive did not do what it was asked.
	ErrFailed = errors.New("the archive failed")
	// ErrLost means that the archive works, and that something in it is missing or damaged.
	ErrLost = errors.New("is missing from the archive, or damaged")
	// ErrUnreadable means that an archive fails on one part, and so may still have it.
	ErrUnreadable = errors.New("could not be read")
)

// A Client is one node's use of its newsroom's archive.
type Client struct {
	store Archive
	node  *intake.Node
	cells *fanout.Cells
	dir   string // the spool's
	log   *slog.Logger

	archivedBy atomic.Pointer[time.Time] // when the latest wait for the log began that has succeeded
	health     health
	alarm      alarm
	losses     rate.Sometimes
}

// NewClient returns that of the node whose spool is in dir. The archive should come from [Guard].
func NewClient(a Archive, node *intake.Node, cells *fanout.Cells, dir string, log *slog.Logger) *Client {
	return &Client{store: a, node: node, cells: cells, dir: dir, log: log, losses: rate.Sometimes{Interval: time.Second}}
}

// use is attempt, for an archive that is known by its mark.
func (c *Client) use(ctx context.Context, fn func(context.Context, Archive) error) error {
	return c.attempt(ctx, func(ctx context.Context, a Archive) error {
		if !c.health.right.Load() {
			if _, err := c.checkMark(ctx); err != nil {
				return err
			}
		}
		return fn(ctx, a)
	})
}

// attempt runs fn on the archive, and gives up if that hangs.
func (c *Client) attempt(ctx context.Context, fn func(context.Context, Archive) error) error {
	err := stall.Do(ctx, requestTimeout, func(ctx context.Context) error { return fn(ctx, c.store) })
	if err != nil {
		c.health.errors.Add(1)
		return fmt.Errorf("%w: %w", ErrFailed, err)
	}
	return nil
}

// Put stores a part, and returns nil once every copy of the right archive has given it back.
func (c *Client) Put(ctx context.Context, name string, number int, sealed []byte) error {
	return c.PutLike(ctx, name, number, sealed, bytes.Equal)
}

// PutLike is Put, for a part that may be read back in another form.
func (c *Client) PutLike(ctx context.Context, name string, number int, sealed []byte, same func(back, sealed []byte) bool) error {
	err := c.use(ctx, func(ctx context.Context, a Archive) error {
		err := checkRoom(a, len(sealed))
		if err == nil && !c.alarm.view().read { // an archive that has been dropped must not go on passing for filled
			err = c.readFindings(ctx, nil)
		}
		if err == nil {
			err = putAndCompare(ctx, a, name, number, sealed, same)
		}
		if err == nil { // a folder's disk may have been unmounted
			_, err = c.checkMark(ctx)
		}
		return err
	})
	if !errors.Is(ctx.Err(), context.Canceled) { // as when the session has moved
		c.health.putFailed.Store(err != nil)
	}
	return err
}

func putAndReadBack(ctx context.Context, a Archive, name string, number int, sealed []byte) error {
	return putAndCompare(ctx, a, name, number, sealed, bytes.Equal)
}

func putAndCompare(ctx context.Context, a Archive, name string, number int, sealed []byte, same func(back, sealed []byte) bool) error {
	return inEach(a, func(a Archive) error {
		if err := a.Put(ctx, name, number, sealed); err != nil {
			return err
		}
		back, err := a.Get(ctx, name, number)
		if errors.Is(err, ErrLost) || err == nil && !same(back, sealed) {
			return errForgetful
		}
		return err
	})
}

// Get returns a part, or [ErrLost] or [ErrFailed].
func (c *Client) Get(ctx context.Context, name string, number int) (sealed []byte, err error) {
	return c.GetOpened(ctx, name, number, func(sealed []byte) ([]byte, error) { return sealed, nil })
}

// GetOpened is Get, and returns what open makes of the part. A copy that open fails on counts as damaged.
func (c *Client) GetOpened(ctx context.Context, name string, number int, open func(sealed []byte) ([]byte, error)) (plain []byte, err error) {
	get := func(ctx context.Context, a Archive) ([]byte, error) {
		sealed, err := a.Get(ctx, name, number)
		if err == nil {
			plain, err := open(sealed)
			if err == nil {
				return plain, nil
			}
		}
		if err == nil || errors.Is(err, ErrLost) {
			c.alarm.report(Part{Name: name, Number: number})
			return nil, ErrLost
		}
		return nil, err
	}
	err = c.attempt(ctx, func(ctx context.Context, a Archive) (err error) { // a part that is there needs no mark to vouch for it
		plain, err = fromAny(ctx, a, get)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrLost) { // perhaps with all the rest, as when a disk is not mounted
			_, wrong := c.checkMark(ctx)
			return cmp.Or(wrong, err)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrLost) {
		return nil, c.lost(name, number)
	}
	return plain, err
}

// lost names a part that cannot be read.
func (c *Client) lost(name string, number int) error {
	err := fmt.Errorf("%s/%d %w", name, number, ErrLost)
	c.health.lost.Add(1)
	c.losses.Do(func() { c.log.Error("part of the archive is lost: copy it back from a backup", "err", err) })
	return err
}

// Archived returns once the log has all that the cell had saved by some time, or gives [ErrFailed].
func (c *Client) Archived(ctx context.Context, by time.Time) error {
	if last := c.archivedBy.Load(); last != nil && last.After(by) {
		return nil
	}
	began := time.Now()
	if err := c.node.Archived(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrFailed, err)
	}
	c.archivedBy.Store(&began) // if that replaces a later one, somebody only waits again
	return nil
}

// Remove takes all that has a name out of the archive, once the log has the commit that dropped it.
func (c *Client) Remove(ctx context.Context, name string) error {
	return c.RemoveDropped(ctx, name, time.Now())
}

// RemoveDropped is Remove, for a name that had been dropped by some time. Many then share one wait.
func (c *Client) RemoveDropped(ctx context.Context, name string, by time.Time) error {
	if err := c.Archived(ctx, by); err != nil {
		return err
	}
	return c.use(ctx, func(ctx context.Context, a Archive) error {
		if _, err := c.checkMark(ctx); err != nil {
			return err
		}
		if err := a.Delete(ctx, name); err != nil {
			return err
		}
		_, err := c.checkMark(ctx) // or the parts are elsewhere, and still to be removed
		return err
	})
}

// A Key seals what [Client.Keep] is given. Forgetting it erases that, wherever copies may linger.
type Key [32]byte

// Name returns the name of that in the archive, which does not give the key away.
func (k Key) Name() string { return conversation.Key(k).Name() }

// PutSealed is Put, for a part that it first seals.
func (c *Client) PutSealed(ctx context.Context, name string, key Key, number int, plain []byte) error {
	sealer := (*format.DocumentKey)(&key)
	return c.PutLike(ctx, name, number, sealer.Seal(number, plain), AnySealing(key, number, plain))
}

// AnySealing takes another node's sealing of a part for this one's own: a former owner and the new one may put it at once.
func AnySealing(key Key, number int, plain []byte) func(back, sealed []byte) bool {
	return func(back, sealed []byte) bool {
		if bytes.Equal(back, sealed) {
			return true
		}
		opened, err := (*format.DocumentKey)(&key).Open(number, back)
		return err == nil && bytes.Equal(opened, plain)
	}
}

// GetSealed returns what PutSealed was given. It waits only as long as an editor would.
func (c *Client) GetSealed(ctx context.Context, name string, key Key, number int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return c.GetOpened(ctx, name, number, func(sealed []byte) ([]byte, error) { return (*format.DocumentKey)(&key).Open(number, sealed) })
}

// Keep puts a segment of the caller's own in the archive, of at most a megabyte or two, and reads it back.
func (c *Client) Keep(ctx context.Context, plain []byte) (Key, error) {
	key := Key(format.NewDocumentKey())
	return key, c.PutSealed(ctx, key.Name(), key, 0, plain)
}

// Fetch returns what Keep was given, or [ErrLost] or [ErrFailed].
func (c *Client) Fetch(ctx context.Context, key Key) ([]byte, error) {
	return c.GetSealed(ctx, key.Name(), key, 0)
}

// KeptPrefix begins the shared entries that lead to what Keep was given. Each is JSON, with a field Key.
const KeptPrefix = "audit-bundle/"

// KeptBy returns the key that such an entry has, or none: see [Needed].
func KeptBy(e intake.Entry) Key {
	var kept struct{ Key Key }
	if strings.HasPrefix(e.Key, KeptPrefix) {
		json.Unmarshal(e.Value, &kept) // one that cannot be read leads nowhere
	}
	return kept.Key
}
