package source

// A file from the editors is offered, fetched into the folder once the source says yes, and leaves that only when they save it.

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/bundle"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

// What a source is told before fetching a file, and before saving one.
var (
	FetchRisk = words.New("Fetching keeps it inside Lanternpost, encrypted. Whoever runs your network can see a download and its size, and a large one can help a newsroom to confirm a guess at your internet address.")
	// FasterRisk goes with the choice of fast pacing, for a [File] that is Slow.
	FasterRisk = words.New("Fetching faster can fill your connection, which lets a newsroom that has a guess at your internet address confirm it. Your own documents then go faster too.")
	// FilesWithheld goes with [Withholding] and [Withheld]. The newsroom has erased its key to such a file's offer.
	FilesWithheld = words.New("With no history, a file that the editors have offered does not come back with your codename, even if you have not fetched it. If you lack one, ask them to send it again.")
	SaveRisk      = words.New("A file on your device can give you away. Once it is saved, your codename does not protect it, and erasing the conversation does not remove it. It may be marked as yours, and opening it may tell someone where you are. Open it only offline, on a device that your employer does not control.")
)

// fetchSpeed is the default's, in bytes a second. The gateways pass less on the way down than up: see journal/downloads.md.
const fetchSpeed = 42 << 10

func (c *Client) timeToFetch(size int64) (wick.Pacing, time.Duration) {
	switch o := c.current(); {
	case o != nil && o.settings.Constant:
		return wick.Constant, timeAt(constantSpeed, size)
	case o != nil && o.fast:
		return wick.Fast, timeAt(fastSpeed, size)
	}
	return wick.Stepped, timeAt(fetchSpeed, size)
}

// FetchFile is the source's yes to the file of an [Item]. Show [FetchRisk] first.
func (c *Client) FetchFile(ctx context.Context, key string) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	if err := c.checkRoomFor(ctx, o, timeline.PositionOf(key)); err != nil {
		return err
	}
	return o.conversation.Accept(ctx, timeline.PositionOf(key))
}

// checkRoomFor fails at once if a file would not fit. A browser frees room too late for that to be tried.
func (c *Client) checkRoomFor(ctx context.Context, o *opened, position int) error {
	history, err := o.conversation.History(ctx)
	i := slices.IndexFunc(history, func(e lanternpost.Entry) bool { return e.Position == position && e.Kind == lanternpost.FromEditor })
	if i < 0 || history[i].Document == nil || history[i].Document.Accepted || inBrowser {
		return err
	}
	size := history[i].Document.Size
	release, err := c.reserve(ctx, o, size, []int64{size})
	if err == nil {
		release()
	}
	return err
}

// DiscardFile stops fetching it, and deletes what the folder has of it.
func (c *Client) DiscardFile(ctx context.Context, key string) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	return o.conversation.Discard(ctx, timeline.PositionOf(key))
}

// OpenFile returns the name and the bytes of one that is fetched, for the source to save. Show [SaveRisk] first.
func (c *Client) OpenFile(ctx context.Context, key string) (name string, size int64, content io.ReadCloser, err error) {
	o := c.unlocked()
	if o == nil {
		return "", 0, nil, ErrLocked
	}
	d, content, err := o.conversation.OpenFile(ctx, timeline.PositionOf(key))
	return bundle.Portable(d.Name), d.Size, content, err
}

// SaveFile writes one into a folder, for its owner alone, and returns its path. It replaces no file, and after an error leaves none.
func (c *Client) SaveFile(ctx context.Context, key, folder string) (path string, err error) {
	name, _, content, err := c.OpenFile(ctx, key)
	if err != nil {
		return "", err
	}
	defer content.Close()
	path = filepath.Join(folder, name)
	if err := saveWhole(path, content); err != nil {
		return "", err
	}
	return path, nil
}

// saveWhole gives a file its name last, so that a kill leaves only one that is called unfinished.
// It renames, since the disk may be one that has no links.
func saveWhole(path string, content io.Reader) error {
	f, err := os.CreateTemp(filepath.Dir(path), "unfinished-")
	if err != nil {
		return err
	}
	_, err = io.Copy(f, content)
	err = errors.Join(err, f.Sync())
	if _, absent := os.Lstat(path); absent == nil {
		err = words.New("{file} is there already, and was left as it is. Save this one in another folder.", path)
	}
	return durable.Replace(path, f, err)
}
