package search

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

func wantFound(t *testing.T, typed, text string) {
	t.Helper()
	if len(Strike(Parse(typed).Terms, text)) > 0 {
		t.Errorf("the search %s misses %q", typed, text)
	}
}

func TestAPhraseOrAPrefixFindsPartOfACompound(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1210", "misses") {
		return
	}
	wantFound(t, `"email du ministre"`, "l'e-mail du ministre")
	wantFound(t, "email*", "l'e-mail du ministre")
	wantFound(t, `"500000 euros"`, "in 2023 500,000 euros")
}

func TestASearchFindsGroupsOfFourAndWordsWithFootnotes(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K27", "misses") {
		return
	}
	wantFound(t, "DE89370400440532013000", "pay to DE89 3704 0044 0532 0130 00")
	wantFound(t, "US", "made in the US²")
}
