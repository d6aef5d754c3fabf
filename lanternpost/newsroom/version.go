package newsroom

import (
	"context"
	"errors"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// ParseVersion reads what a [Version]'s String gave.
func ParseVersion(text string) (Version, error) { return filing.ParseVersion(text) }

type versionKey struct{}

// Shown returns a context in which requests are about one version of a conversation, unless that is zero. A [Change]
// and a deletion then give [ErrChanged] if they could undo what an editor has done since.
func Shown(ctx context.Context, v Version) context.Context {
	return context.WithValue(ctx, versionKey{}, v)
}

func shownIn(ctx context.Context) Version {
	v, _ := ctx.Value(versionKey{}).(Version)
	return v
}

// AsItStands runs do for a request that may name no version. It gives that the present one, so that it cannot be served
// after it was given up and another has been made. If an editor gets in first it begins again, until ctx ends.
func (n *Newsroom) AsItStands(ctx context.Context, id tipline.ID, do func(context.Context) error) error {
	if shownIn(ctx) != (Version{}) {
		return do(ctx)
	}
	for ctx.Err() == nil {
		v, err := n.Look(ctx, id)
		if err != nil {
			return err
		}
		if err := do(Shown(ctx, v.Version())); !errors.Is(err, ErrChanged) {
			return err
		}
	}
	return ctx.Err()
}
