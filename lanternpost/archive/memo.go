package archive

// A memo records what a restore must not undo.

import (
	"context"
	"errors"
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

// ReadAll returns, by number, those of a name's parts that are wanted. One that is damaged is left out.
func (c *Client) ReadAll(ctx context.Context, name string, wanted func(number int) bool) (map[int][]byte, error) {
	numbers, err := timed{c.store}.Numbers(ctx, name)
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
				return nil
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
