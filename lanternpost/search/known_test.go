package search

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestAnAmountWithPlainSpacesIsFoundOnlyWhole(t *testing.T) {
	if known.Bug(t, "3312", "is found") {
		return
	}
	wantMissed(t, Parse("1200"), "1 200 000")
}

func TestAPlanIsNoPlane(t *testing.T) {
	if known.Bug(t, "K27", "is found") {
		return
	}
	wantMissed(t, Parse("plan"), "the planes have landed")
}
