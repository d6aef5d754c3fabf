package editor

import (
	"testing"
)

func TestACodeIsTheSameInAnyDigits(t *testing.T) {
	t.Parallel()
	for _, typed := range []string{"۱۲ab-۹۰cd", "١٢ab-٩٠cd"} {
		if !sameCode(typed, "12ab-90cd") {
			t.Errorf("%q is taken for another code", typed)
		}
	}
}
