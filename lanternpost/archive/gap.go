package archive

// Memos are only added, so an archive that has never been lost has them all. Whoever finds that it has been, and
// puts it to use again, first leaves a gap: an empty part with a random number, which is copied like any other.
// Each running cell keeps the numbers of the gaps that it has seen. So a restored cell knows that the archive has every
// memo since its backup just if the archive has no other gap.

import (
	"context"
	"math/rand/v2"
	"slices"

	"example.org/wick/lanternpost/internal/conversation"
)

const gapsName = "gaps" + conversation.MemoSuffix

func leaveGap(ctx context.Context, a Archive) error {
	return putAndReadBack(ctx, timed{a}, gapsName, rand.Int(), nil)
}

// Gaps returns the numbers of the archive's gaps, in order.
func (c *Client) Gaps(ctx context.Context) ([]int, error) {
	numbers, err := c.numbers(ctx, gapsName)
	slices.Sort(numbers)
	return numbers, err
}
