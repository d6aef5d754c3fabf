package source

// Two copies of the program may have one folder. Only one at a time may open, begin or replace its conversation,
// or one would sweep away what the other has just made. Erasing waits for nobody.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost/words"
)

var errInUse error = words.New("Another copy of Lanternpost is using this folder. Close it, then try again.")

// claimPatience is how long a copy waits for another, which may itself be waiting for the network.
const claimPatience = 10 * time.Second

// claim keeps other copies out until it is released. With create, it makes the folder. One that is empty by then is removed.
func (c *Client) claim(ctx context.Context, create bool) (release func(), err error) {
	for began := time.Now(); time.Since(began) < claimPatience; {
		made := create && c.makeFolder()
		letGo, err := tryClaim(c.dir)
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case err == nil:
			return func() { leave(letGo, c.removeIfEmpty) }, nil
		case missing && !made: // there is nothing to keep anyone from
			return func() {}, nil
		case !missing && err != errInUse:
			return nil, err
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, errInUse
}

// leave is the only way in which the folder is removed. A claim goes with its folder, so only its holder may do that, and last.
func leave(letGo, remove func()) {
	remove()
	letGo()
	if runtime.GOOS == "windows" { // there the claim is a file in it
		remove()
	}
}

// makeFolder reports whether the folder was there, if only for a moment. Whatever writes there next tells of an error.
func (c *Client) makeFolder() bool {
	for range 3 { // another copy may be removing it
		if durable.MkdirAll(c.dir, 0o700) == nil {
			return true
		}
	}
	return false
}

func (c *Client) removeIfEmpty() { durable.RemoveEmpty(c.dir) }

// commit saves o's settings, unless the conversation has been erased. Erasing takes the subfolders first and
// the settings last, so either it finds these, or their subfolder has gone by now.
func (c *Client) commit(o *opened) error {
	if err := o.settings.save(c.dir, o.key); err != nil {
		return err
	}
	_, err := os.Stat(filepath.Join(c.dir, o.settings.Folder))
	if errors.Is(err, fs.ErrNotExist) && !inBrowser {
		return errors.Join(ErrLocked, removeSettings(filepath.Join(c.dir, settingsFile), true))
	}
	return nil
}
