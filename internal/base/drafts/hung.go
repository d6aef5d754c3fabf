package drafts

import (
	"context"

	"example.org/wick/internal/base/stall"
)

// An archive's disk may hang, as a network mount does, and its callers must then go on without it. Reads do not wait
// behind changes, since a disk that takes no writes often still gives them.

// Change makes a change under top, or gives up when ctx ends. Like a request to a bucket, it may yet be made then.
func Change(ctx context.Context, top string, change func() error) error {
	_, err := stall.Blocking(ctx, "a write to "+top, func() (struct{}, error) { return struct{}{}, change() })
	return err
}

// Read makes a reading under top, or gives up when ctx ends.
func Read[T any](ctx context.Context, top string, read func() (T, error)) (T, error) {
	return stall.Blocking(ctx, "a reading of "+top, read)
}
