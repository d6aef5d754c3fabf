package newsroom

// A line is the sessions that have proved one conversation's secret, oldest first. One that has no head any
// more is taken out by whoever finds it so.
//
// Lines share entries, so that there are at most 65,536 however many conversations there are. Which entry a
// line is in follows from a secret salt, or a stranger could choose codenames that crowd one.

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
)

const (
	linePrefix = "conversation/"
	saltKey    = "conversation-salt"
	// An entry is a list of places: a conversation's ID, and then a session's.
	placeSize = len(lanternpost.ID{}) + len(wick.SessionID{})
)

var errTaken = errors.New("the conversation already has a line")

type line struct {
	id       lanternpost.ID
	sessions []wick.SessionID
	entry    intake.Entry // as it was read, without this line's places
}

func lineKey(salt []byte, id lanternpost.ID) string {
	sum := sha256.Sum256(slices.Concat(salt, id[:]))
	return fmt.Sprintf("%s%x", linePrefix, sum[:2])
}

// salt returns the cell's salt, which the first node to want it draws.
func (n *Newsroom) salt(ctx context.Context) ([]byte, error) {
	for n.lineSalt.Load() == nil {
		e, err := n.node.Get(ctx, saltKey)
		if err == nil && e.Value != nil {
			n.lineSalt.Store(&e.Value)
		} else if err == nil {
			err = n.node.Swap(ctx, intake.Entry{Key: saltKey, Value: []byte(rand.Text())})
		}
		if err != nil && !raced(err) {
			return nil, err
		}
	}
	return *n.lineSalt.Load(), nil
}

// raced reports that an entry must be read again, to learn how a swap has left it.
func raced(err error) bool {
	return errors.Is(err, intake.ErrConflict) || errors.Is(err, intake.ErrUnknown)
}

func (n *Newsroom) line(ctx context.Context, id lanternpost.ID) (line, error) {
	salt, err := n.salt(ctx)
	if err != nil {
		return line{}, err
	}
	key := lineKey(salt, id)
	e, err := n.node.Get(ctx, key)
	l := line{id: id, entry: intake.Entry{Key: key, Version: e.Version}}
	for place := range slices.Chunk(e.Value, placeSize) {
		if session, ours := bytes.CutPrefix(place, id[:]); ours {
			l.sessions = append(l.sessions, wick.SessionID(session))
		} else {
			l.entry.Value = append(l.entry.Value, place...)
		}
	}
	return l, err
}

// setLine gives [intake.ErrConflict] if the line, or another in its entry, has changed since it was read.
func (n *Newsroom) setLine(ctx context.Context, l line) error {
	for _, session := range l.sessions {
		l.entry.Value = slices.Concat(l.entry.Value, l.id[:], session[:])
	}
	return n.node.Swap(ctx, l.entry)
}

// startLine makes a line of one session, or gives errTaken.
func (n *Newsroom) startLine(ctx context.Context, id lanternpost.ID, session wick.SessionID) error {
	for {
		l, err := n.line(ctx, id)
		if err != nil {
			return err
		}
		if len(l.sessions) > 0 {
			return errTaken
		}
		l.sessions = []wick.SessionID{session}
		if err := n.setLine(ctx, l); !errors.Is(err, intake.ErrConflict) {
			return err
		}
	}
}

// mendedLine is line, but makes one again that is empty though a live session has the conversation, as after a salvage.
func (n *Newsroom) mendedLine(ctx context.Context, id lanternpost.ID) (line, error) {
	l, err := n.line(ctx, id)
	card := n.catalogue.Card(id)
	if err != nil || len(l.sessions) > 0 || card == nil {
		return l, err
	}
	h, err := n.savedHead(ctx, card.Session)
	if err != nil || h.Stage != live || h.ID != id {
		return l, err
	}
	if err := n.startLine(ctx, id, card.Session); err != nil && err != errTaken {
		return l, err
	}
	return n.line(ctx, id)
}

// leave takes a session out of a line.
func (n *Newsroom) leave(ctx context.Context, id lanternpost.ID, session wick.SessionID) error {
	for {
		l, err := n.line(ctx, id)
		i := slices.Index(l.sessions, session)
		if err != nil || i < 0 {
			return err
		}
		l.sessions = slices.Delete(l.sessions, i, i+1)
		err = n.setLine(ctx, l)
		if !raced(err) {
			return err
		}
	}
}
