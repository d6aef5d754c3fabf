package archive

// A memo records what a restore must not undo.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// ReadMemo returns what WriteMemo was last given with a key. That is nothing if it never was, or the memo is damaged.
func (c *Client) ReadMemo(ctx context.Context, key Key) ([]byte, error) {
	sealed, _, err := c.FindMemo(ctx, conversation.Key(key).MemoName())
	plain, _ := (*format.DocumentKey)(&key).Open(0, sealed)
	return plain, err
}

// WriteMemo replaces a memo of the caller's own. It is not read back, since another node may be writing it too.
func (c *Client) WriteMemo(ctx context.Context, key Key, plain []byte) error {
	return c.use(ctx, func(ctx context.Context, a Archive) error {
		return a.Put(ctx, conversation.Key(key).MemoName(), 0, (*format.DocumentKey)(&key).Seal(0, plain))
	})
}

// AddToMemo gives a memo one more part, which [Key.Seal] has made. Its number follows from its bytes, so no two writers undo each other.
func (c *Client) AddToMemo(ctx context.Context, name string, sealed []byte) error {
	sum := sha256.Sum256(sealed)
	return c.use(ctx, func(ctx context.Context, a Archive) error {
		err := putAndReadBack(ctx, a, name, int(binary.BigEndian.Uint64(sum[:])>>1), sealed)
		if err == nil { // a folder's disk may have been unmounted
			_, err = c.checkMark(ctx)
		}
		return err
	})
}

// MendMemo puts a part that outranks all of a memo's others in the place of each that is empty or damaged.
// A guest does nothing, since the tenant may know of a later one.
func (c *Client) MendMemo(ctx context.Context, name string, sealed []byte) error {
	s, err := c.checkMark(ctx)
	if err != nil || s.guest {
		return err
	}
	parts, err := c.ReadAll(ctx, name, func(int) bool { return true })
	for number, part := range parts {
		if err == nil && len(part) == 0 {
			err = c.Put(ctx, name, number, sealed)
		}
	}
	return err
}

// Seal returns a part for the memo that has this key.
func (k Key) Seal(plain []byte) []byte { return (*format.DocumentKey)(&k).Seal(0, plain) }

// ReadMemoParts returns what every part of a memo holds, in no order. One that is damaged holds nothing.
func (c *Client) ReadMemoParts(ctx context.Context, key Key) (plain [][]byte, err error) {
	parts, err := c.ReadAll(ctx, conversation.Key(key).MemoName(), func(int) bool { return true })
	for _, sealed := range parts {
		text, _ := (*format.DocumentKey)(&key).Open(0, sealed)
		plain = append(plain, text)
	}
	return plain, err
}

// AddAsTenant is [Client.AddToMemo], once this cluster may remove from the archive.
func (c *Client) AddAsTenant(ctx context.Context, name string, sealed []byte) error {
	s, err := c.checkMark(ctx)
	if err == nil && s.guest {
		c.health.heldBack.Store(true)
		err = errNotTenant
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFailed, err)
	}
	return c.AddToMemo(ctx, name, sealed)
}

func (c *Client) FindMemo(ctx context.Context, name string) (sealed []byte, found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	err = c.use(ctx, func(ctx context.Context, a Archive) (err error) {
		sealed, err = a.Get(ctx, name, 0)
		if errors.Is(err, fs.ErrNotExist) { // perhaps with all the rest, as when a disk is not mounted
			_, err = c.checkMark(ctx)
			return err
		}
		found = err == nil || errors.Is(err, ErrLost)
		if found {
			return nil
		}
		return err
	})
	return sealed, found, err
}

// Memos returns the name of every memo. It lists the whole archive.
func (c *Client) Memos(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	for part, err := range (timed{c.store}).Parts(ctx) {
		if err != nil {
			return nil, err
		}
		if strings.HasSuffix(part.Name, conversation.MemoSuffix) {
			names[part.Name] = true
		}
	}
	_, err := c.checkMark(ctx)
	return names, err
}

// numbers lists a name's parts. It fails if the archive has no mark, since a disk that is not mounted has none.
func (c *Client) numbers(ctx context.Context, name string) (numbers []int, err error) {
	err = c.use(ctx, func(ctx context.Context, a Archive) (err error) {
		numbers, err = a.Numbers(ctx, name)
		if err == nil {
			_, err = c.checkMark(ctx)
		}
		return err
	})
	return numbers, err
}

// ReadAll returns, by number, those of a name's parts that are wanted. One that is damaged is empty.
func (c *Client) ReadAll(ctx context.Context, name string, wanted func(number int) bool) (map[int][]byte, error) {
	numbers, err := c.numbers(ctx, name)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	parts := map[int][]byte{}
	g, reading := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for _, number := range numbers {
		if !wanted(number) {
			continue
		}
		g.Go(func() error {
			part, err := c.Get(reading, name, number)
			if errors.Is(err, ErrLost) {
				err = nil
			}
			mu.Lock()
			defer mu.Unlock()
			parts[number] = part
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	_, err = c.checkMark(ctx) // or a disk that is not mounted would have none
	return parts, err
}
