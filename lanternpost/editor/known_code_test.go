package editor

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestACodeIsTheSameInAnyDigits(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1098", "is taken for another code") {
		return
	}
	for _, typed := range []string{"۱۲ab-۹۰cd", "١٢ab-٩٠cd"} {
		if !sameCode(typed, "12ab-90cd") {
			t.Errorf("%q is taken for another code", typed)
		}
	}
}
