package source

// A new session acknowledges replies before its subfolder is the conversation's. If the history is withheld
// they never come again. So a try that was given up stays for as long as it has the only copy of one: it
// shows with the conversation, and the reconnection that succeeds takes it over. That needs no room on the disk.

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// A try is such a subfolder.
type try struct {
	folder string
	record // with only its replies
}

// tryPrefix begins the names of the tries to replace a subfolder, so that they are never taken for its
// predecessor, which a crash can leave too. An empty name is that of no subfolder.
func tryPrefix(replaced string) string {
	const length = 12
	return folderPrefix + replaced[max(len(replaced)-length, 0):]
}

// nameTry returns a new name, which sorts after those of so many earlier tries.
func nameTry(replaced string, earlier int) string {
	return tryPrefix(replaced) + string(rune('A'+min(earlier, 25))) + rand.Text()
}

// tries returns those that were to replace the subfolder of s, oldest first.
func (c *Client) tries(s settings) (tries []try, err error) {
	entries, err := os.ReadDir(c.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if isOurs(e.Name(), tryPrefix(s.Folder)) {
			t, unread := c.readTry(e.Name(), s.Secret)
			err = errors.Join(err, unread)
			tries = append(tries, t)
		}
	}
	return slices.DeleteFunc(tries, func(t try) bool { return len(t.entries) == 0 }), err
}

// readTry fails only if another reading might not.
func (c *Client) readTry(folder string, secret lanternpost.Secret) (t try, err error) {
	t.folder = folder
	t.entries, t.tally, err = lanternpost.Irreplaceable(filepath.Join(c.dir, folder), secret)
	if errors.Is(err, wick.ErrWrongKey) || errors.Is(err, wick.ErrDamaged) {
		return t, nil
	}
	return t, err
}

// abandon erases the subfolder of s, which has not become the conversation's, unless it is a try that must stay.
// None does if the source has erased the conversation meanwhile.
func (c *Client) abandon(s settings, erased bool) {
	dir := filepath.Join(c.dir, s.Folder)
	t, err := c.readTry(s.Folder, s.Secret)
	if !erased && (len(t.entries) > 0 || err != nil) {
		lanternpost.EraseOutbox(dir) // the session before it still has those documents
		return
	}
	lanternpost.Erase(dir)
}

// with returns r, and after it the replies that only some tries have. earlier is what came before r.
func (r record) with(earlier []lanternpost.Entry, tries []try) record {
	r = r.named()
	for _, t := range tries {
		again := t.named().entries
		had := record{slices.Concat(earlier, r.entries), r.tally}
		r = record{slices.Concat(r.entries, had.repeats(t.record, 0).unmatched(again)), t.tally}
	}
	return r
}

// taken returns the replies that o's tries have, and its history lacks.
func (o *opened) taken(ctx context.Context, history []lanternpost.Entry) []lanternpost.Entry {
	if len(o.givenUp) == 0 {
		return nil
	}
	tally, _ := o.conversation.Tally(ctx) // without it, repeated replies are told by their words
	return record{history, tally}.with(o.settings.Earlier, o.givenUp).entries[len(history):]
}
