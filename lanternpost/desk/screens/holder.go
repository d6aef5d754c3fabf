package screens

import (
	"crypto/rand"
	"strconv"
	"strings"
)

const (
	tagLength = 12
	// countMark ends the count with which a tag begins. It is not among the random letters and digits that follow.
	countMark = "0"
)

// NewTag returns what follows [TagMark] in the ID of a name's next holder, after so many removals of that name.
func NewTag(removals int) string {
	return (strconv.Itoa(removals) + countMark + rand.Text())[:tagLength]
}

// HeldBefore reports that one ID of a name is known to have had it before another.
func HeldBefore(id, other string) bool { return placeOf(id) < placeOf(other) }

// placeOf puts a name's first holder first, and then all whose tags are from before those had a count.
func placeOf(id string) int {
	_, tag, tagged := strings.Cut(id, TagMark)
	if !tagged {
		return -1
	}
	removals, _ := strconv.Atoi(tag[:max(strings.LastIndex(tag, countMark), 0)])
	return removals
}
