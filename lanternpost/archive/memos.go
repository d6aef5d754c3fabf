package archive

// Releases that kept no log left memos in the archive. No desk reads or removes them. wick-convert reads them, to convert a backup.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// MemoSuffix ends the name of every memo.
const MemoSuffix = "-memo"

// Memos returns the numbers of each memo's parts, in order, and whether the archive has a mark. It may be nil.
func Memos(ctx context.Context, a Archive) (memos map[string][]int, marked bool, err error) {
	memos = map[string][]int{}
	if a == nil {
		return memos, false, nil
	}
	for part, err := range (timed{a}).Parts(ctx) {
		if err != nil {
			return nil, false, err
		}
		marked = marked || part.Name == markName
		if strings.HasSuffix(part.Name, MemoSuffix) {
			memos[part.Name] = append(memos[part.Name], part.Number)
		}
	}
	for _, numbers := range memos {
		slices.Sort(numbers)
	}
	return memos, marked, nil
}

// HeededFile is in a converted backup's folder, and has the [Digest] of the memos that wick-convert acted on.
const HeededFile = "memos-heeded"

// Digest tells one result of [Memos] from another.
func Digest(memos map[string][]int) []byte {
	return fmt.Appendf(nil, "%x", sha256.Sum256(fmt.Append(nil, memos)))
}
