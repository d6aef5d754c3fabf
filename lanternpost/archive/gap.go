package archive

// Memos are only added, so an archive that has never been lost has them all. Whoever finds that it has been, and
// puts it to use again, first leaves a gap: an empty part with a random number, which is copied like any other.
// Each running cell keeps the numbers of the gaps that it has seen. So a restored cell knows that the archive has every
// memo since its backup just if the archive has no other gap.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.org/wick/lanternpost/internal/conversation"
)

const gapsName = "gaps" + conversation.MemoSuffix

func leaveGap(ctx context.Context, a Archive) error {
	return putAndReadBack(ctx, timed{a}, gapsName, rand.Int(), nil)
}

// markedAnew reports that the archive was emptied, and the operator has marked it by hand. A restore may have reserved it
// since. At level 2 no mark named anybody, and the note was one byte.
func (s standing) markedAnew() bool {
	return s.unclaimed() && len(s.note.Value) > 1
}

// unclaimed reports that neither the mark nor the tenancy names anybody.
func (s standing) unclaimed() bool { return s.mark.Address == "" && s.tenancy.Era <= someEra }

// Gaps returns the numbers of the archive's gaps, in order.
func (c *Client) Gaps(ctx context.Context) ([]int, error) {
	s, err := c.checkMark(ctx)
	if err == nil && s.markedAnew() { // its gap is still to be left
		err = c.Claim(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFailed, err)
	}
	numbers, err := c.numbers(ctx, gapsName)
	slices.Sort(numbers)
	return numbers, err
}
