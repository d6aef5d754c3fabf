package newsroom

// An ID follows from a codename, and so may pass to another conversation. And a request may be served long after its
// editor has given it up, and has made another through any desk. No node can tell either by itself. So a request
// names what its editor was shown, and the conversation's owner holds it to that in the step that serves it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// versionLevel is the spool's level from which heads have a Mark, and say when they were Changed.
const versionLevel = 4

// A Version names one conversation, as it was filed at one time. What either side writes does not change it, nor does reading.
type Version struct {
	Mark    int64
	Changed int64 // in nanoseconds, or zero
}

// Version returns the conversation's. One that has no Mark goes by when it began.
func (s *Summary) Version() Version {
	v := Version{Mark: cmp.Or(s.Mark, s.Opened.UnixNano())}
	if !s.Changed.IsZero() {
		v.Changed = s.Changed.UnixNano()
	}
	return v
}

func (v Version) String() string { return fmt.Sprintf("%x-%x", v.Mark, v.Changed) }

// ParseVersion reads what String gave.
func ParseVersion(text string) (v Version, err error) {
	fmt.Sscanf(text, "%x-%x", &v.Mark, &v.Changed) // what it cannot read then differs
	if v.Mark == 0 || v.String() != text {
		return Version{}, errors.New("that is no version of a conversation")
	}
	return v, nil
}

type versionKey struct{}

// Shown returns a context in which requests are about one version of a conversation, unless that is zero. They give
// [ErrChanged] if another conversation has its ID. So do a [Change] and its deletion, if it has been filed anew since.
func Shown(ctx context.Context, v Version) context.Context {
	return context.WithValue(ctx, versionKey{}, v)
}

// AsItStands runs do for a request that may name no version. It gives that the present one, so that it cannot be served
// after it was given up and another has been made. If an editor gets in first it begins again, until ctx ends.
func (n *Newsroom) AsItStands(ctx context.Context, id lanternpost.ID, do func(context.Context) error) error {
	if shownIn(ctx) != (Version{}) {
		return do(ctx)
	}
	last, err := n.broughtBack(ctx, id)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		v, err := n.Look(ctx, id)
		switch {
		case err != nil:
			return err
		case last.isOfAnother(&v.Summary):
			return ErrChanged
		}
		last = v.Version()
		if err := do(Shown(ctx, last)); !errors.Is(err, ErrChanged) {
			return err
		}
	}
	return ctx.Err()
}

// broughtBack returns the version that this cell lists under an ID while it may be holding conversations back, or else zero.
// A request for that one waits, and must not be served by another that turns out to have the better right to the ID.
func (n *Newsroom) broughtBack(ctx context.Context, id lanternpost.ID) (Version, error) {
	card := n.catalogue.Card(id)
	if card == nil || n.heldBefore.Load() == 0 || n.isOnlyCell() {
		return Version{}, nil
	}
	s, err := n.Summary(ctx, card)
	if s == nil {
		return Version{}, err
	}
	return s.Version(), nil
}

// CheckShown gives [ErrChanged] if ctx names a version of another conversation than has the ID now. Until an upgrade
// is finished the owner may know no versions, and so cannot be left to see that.
func (n *Newsroom) CheckShown(ctx context.Context, id lanternpost.ID) error {
	return n.checkShown(ctx, id, n.level())
}

func (n *Newsroom) checkShown(ctx context.Context, id lanternpost.ID, level int) error {
	shown := shownIn(ctx)
	if level >= versionLevel || shown == (Version{}) {
		return nil
	}
	v, err := n.Look(Shown(ctx, Version{}), id)
	if err == nil && shown.isOfAnother(&v.Summary) {
		return ErrChanged
	}
	return err
}

// ifShown makes an attempt only on a session of the conversation that was shown, for an owner that may know no versions.
// A session never carries another conversation, so that can be asked first.
func (n *Newsroom) ifShown(ctx context.Context, id lanternpost.ID, level func() int, try attempt) attempt {
	if shownIn(ctx) == (Version{}) || level() >= versionLevel {
		return try
	}
	return func(session wick.SessionID) error {
		seen, err := callLook.ask(ctx, n, session, about(Shown(ctx, Version{}), id, none{}))
		switch {
		case err != nil:
			return err
		case shownIn(ctx).isOfAnother(&seen.Head.Summary):
			return ErrChanged
		}
		return try(session)
	}
}

func shownIn(ctx context.Context) Version {
	v, _ := ctx.Value(versionKey{}).(Version)
	return v
}

func (v Version) isOfAnother(s *Summary) bool { return v.Mark != 0 && v.Mark != s.Version().Mark }
func (v Version) isStale(s *Summary) bool     { return v.Mark != 0 && v != s.Version() }

func (n *Newsroom) level() int {
	<-n.started
	return n.node.Level()
}

// newMark returns the Mark of a conversation that begins.
func (n *Newsroom) newMark() int64 {
	if n.level() < versionLevel {
		return 0
	}
	return 1 + rand.Int64N(math.MaxInt64)
}

// outdate gives the conversation a version that it has never had.
func (s *step) outdate() {
	if s.n.level() < versionLevel && s.Changed.IsZero() {
		return
	}
	now := s.stamp()
	if !now.After(s.Changed) {
		now = s.Changed.Add(time.Nanosecond)
	}
	s.Changed = now
}

// onlyReads reports that the change is no more than an editor's having looked.
func (c Change) onlyReads() bool { return c == Change{Read: c.Read} && (c.Read == nil || *c.Read != 0) }

// isMadeIn reports that the conversation is as the change would leave it, so that a repeat needs no fresh version.
func (c Change) isMadeIn(s *Summary, editor string) bool {
	switch {
	case c.Editors != nil && !slices.Equal(listOf(*c.Editors), s.Editors),
		c.Assignee != nil && *c.Assignee != s.Assignee,
		c.Spam != nil && *c.Spam != s.Spam,
		c.Label != "" && !slices.Contains(s.Labels, c.Label),
		slices.Contains(s.Labels, c.Unlabel):
		return false
	}
	return c.Read == nil || (*c.Read == 0) == (s.Unread(editor) > 0)
}
