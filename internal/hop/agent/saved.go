package agent

// With no majority, only a node that holds the authorities' Books can turn their opinions to a new epoch, and only
// an authority hands those out. So a node keeps them on its disk for as long as an outage lasts, or a round of
// restarts would end the View. Nothing in the file is believed: it has to prove itself, as if it came from a stranger.

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
)

// recallAfter is how long a node that starts waits to be told the View, before it does with what it has saved.
// The others also have the notices, without which it would publish keys that are gone.
const recallAfter = 5 * time.Second

// books are by seat, and nil where there is none.
type books = [limits.Authorities]*Book

// A savedBook has each part as it travels.
type savedBook struct {
	Update      []byte
	Descriptors [][]byte
}

// encodeBooks returns nil if none could be turned to a new epoch, as at a relay.
func encodeBooks(held books) []byte {
	var saved []savedBook
	for _, b := range held {
		if b == nil || len(b.Descriptors) == 0 {
			continue
		}
		s := savedBook{Update: update.Encode(b.Bulletin(), directory.Bulletin{})}
		for _, d := range b.Descriptors {
			s.Descriptors = append(s.Descriptors, d.Marshal())
		}
		saved = append(saved, s)
	}
	if saved == nil {
		return nil
	}
	text, _ := json.Marshal(saved) // bytes always encode
	return text
}

// decodeBooks checks the opinions. [Book.at] checks the descriptors against them.
func decodeBooks(n *directory.Network, text []byte) (held books, err error) {
	var saved []savedBook
	if err := json.Unmarshal(text, &saved); err != nil {
		return books{}, err
	}
	for _, s := range saved {
		told, err := update.ParseOpinions(n, s.Update)
		seat := slices.IndexFunc(told.Opinions[:], func(o *directory.Opinion) bool { return o != nil })
		if err != nil || seat < 0 {
			return books{}, errors.Join(update.ErrMalformed, err)
		}
		held[seat] = &Book{Opinion: told.Opinions[seat], Descriptors: make(map[link.Key]*directory.Descriptor), Replacements: told.Replacements}
		for _, body := range s.Descriptors {
			d, err := update.ParseDescriptor(body)
			if err != nil {
				return books{}, err
			}
			held[seat].Descriptors[d.Identity] = d
		}
	}
	return held, nil
}

// recall takes saved Books for the seats from which the keeper has none.
func (k *keeper) recall(saved books) {
	for seat, b := range saved {
		if k.books[seat] == nil {
			k.books[seat] = b
		}
	}
}

// A bookFile keeps the Books of an outage on the disk.
type bookFile struct {
	readAt   time.Time
	recalled books      // from the last run, until a majority is heard
	asked    *books     // what the file is to hold, or nil if that has yet to be decided
	wanted   chan books // for keep
}

func (a *Agent) readBooks() {
	a.file.readAt = time.Now()
	text, err := os.ReadFile(a.cfg.BookFile)
	if err == nil {
		a.file.recalled, err = decodeBooks(a.cfg.Network, text)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.cfg.Log.Warn("cannot read the directory that this node kept, and will do without it", "error", err)
	}
}

// followOutage uses the last run's Books if the authorities are still away, and has the file hold the present ones until they are back.
func (a *Agent) followOutage(now time.Time) {
	f := &a.file
	var want books
	switch {
	case a.keeper.view == nil && now.Sub(f.readAt) < recallAfter:
		return
	case a.keeper.outage:
		a.keeper.recall(f.recalled)
		want = a.keeper.books
	case !a.keeper.clock.HearsMajority(now): // it is too soon to tell
		return
	}
	f.recalled = books{}
	if f.asked != nil && *f.asked == want {
		return
	}
	select {
	case f.wanted <- want:
		f.asked = &want
	default: // the disk is busy, and there will be another turn
	}
}

// keepBooks writes the file, on a goroutine of its own, since a slow disk must not hold up the directory.
func (a *Agent) keepBooks(ctx context.Context) {
	for warned := false; ctx.Err() == nil; {
		select {
		case held := <-a.file.wanted:
			err := a.writeBooks(held)
			if err != nil && !warned {
				a.cfg.Log.Warn("cannot keep the directory, so restarts while the authorities are away could stop the network; let this node write in its network file's folder", "error", err)
			}
			warned = err != nil
		case <-ctx.Done():
		}
	}
}

func (a *Agent) writeBooks(held books) error {
	if held == (books{}) {
		durable.Remove(a.cfg.BookFile) // if one is left, any later opinion overrules it
		return nil
	}
	if text := encodeBooks(held); text != nil {
		return durable.WriteFile(a.cfg.BookFile, text, 0o644)
	}
	return nil
}
