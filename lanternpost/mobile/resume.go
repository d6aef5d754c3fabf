package mobile

// A return to an empty folder is tried in a subfolder, and moves up once the newsroom has welcomed it.
// So no mistyped codename ever holds the folder, however its try ends.

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

const tryPrefix = "try-"

func (r *Reader) resume(secret lanternpost.Secret, dir string) (*lanternpost.Conversation, error) {
	if vacant(dir) {
		try := tryFor(secret, dir)
		if err := r.awaitWelcome(secret, try); err != nil {
			return nil, err
		}
		if err := moveUp(try); err != nil {
			return nil, err
		}
	}
	opened, err := r.open(secret, dir)
	if err == nil {
		eraseTries(dir) // if that fails, the next time does as well
	}
	return opened, err
}

// vacant reports that a folder has no conversation, under any secret.
func vacant(dir string) bool {
	_, err := lanternpost.Irreplaceable(dir, lanternpost.Secret{})
	return errors.Is(err, fs.ErrNotExist)
}

func (r *Reader) open(secret lanternpost.Secret, dir string) (*lanternpost.Conversation, error) {
	return r.reader.Open(r.life, lanternpost.Config{Wick: wick.Config{Dir: dir}, Secret: secret, Return: true})
}

// awaitWelcome leaves nothing of a try that fails, unless it has the only copy of a reply.
func (r *Reader) awaitWelcome(secret lanternpost.Secret, try string) error {
	opened, err := r.open(secret, try)
	if err != nil {
		durable.RemoveEmpty(try)
		return err
	}
	err = opened.Reconnect(r.life) // if an earlier run has left it, and its session is over
	if err == nil {
		err = opened.WaitReady(r.life)
	}
	closed := opened.Close()
	if err == nil {
		return closed
	}
	if unknown, denied := errors.AsType[*lanternpost.UnknownError](err); denied {
		err = fmt.Errorf("%w\n%s", err, timeline.WhyUnknown(words.English, unknown))
	}
	if keep, unread := lanternpost.Irreplaceable(try, secret); !keep && unread == nil {
		err = errors.Join(err, lanternpost.Erase(try))
	}
	return err
}

// tryFor returns the subfolder that an earlier try with a secret has left, or else a new name.
func tryFor(secret lanternpost.Secret, dir string) string {
	for _, try := range tries(dir) {
		if _, err := lanternpost.Irreplaceable(try, secret); err == nil {
			return try
		}
	}
	return filepath.Join(dir, tryPrefix+rand.Text())
}

func tries(dir string) (paths []string) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if name, ours := strings.CutPrefix(file.Name(), tryPrefix); ours && len(name) == len(rand.Text()) {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths
}

// moveUp is one rename, since a try has only its session.
func moveUp(try string) error {
	dir := filepath.Dir(try)
	files, err := os.ReadDir(try)
	if err == nil && vacant(dir) { // it may have the empty subfolder of a conversation
		err = lanternpost.Erase(dir)
	}
	for _, file := range files {
		if err == nil {
			err = durable.Rename(filepath.Join(try, file.Name()), filepath.Join(dir, file.Name()))
		}
	}
	return err
}

func eraseTries(dir string) (err error) {
	for _, try := range tries(dir) {
		err = errors.Join(err, lanternpost.Erase(try))
	}
	return err
}
