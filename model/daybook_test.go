package model

import (
	"regexp"
	"strings"
	"testing"
)

func TestADaybookReadsAsItsKeysWouldHave(t *testing.T) {
	t.Parallel()
	checkWhole(t, "daybook.pml")
}

func TestEachRuleOfTheDaybookIsNeeded(t *testing.T) {
	t.Parallel()
	const misread = "read==truth"
	const lingers = "open"
	for name, want := range map[string]string{
		"BUG_POSTED_NOTES_COUNT":               misread,
		"BUG_PAGES_IN_THE_ORDER_OF_THEIR_KEYS": misread,
		"BUG_THE_MARKS_OWN_EPOCH_IS_SWEPT":     misread,
		"BUG_ANY_NOTE_IS_KEYLESS":              misread,
		"BUG_NO_NOTE_IS_TAKEN_BACK":            misread,
		"BUG_AN_HEIR_KEEPS_THE_EPOCH":          misread,
		"BUG_A_PACKED_VALUE_KEEPS_ITS_KEY":     misread,
		"BUG_A_SHEET_IS_LEFT":                  misread,
		"BUG_AN_EMPTY_BOOK_IS_NOT_POSTED":      lingers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := check(t, "daybook.pml", "-O0", "-D"+name)
			if !strings.Contains(regexp.MustCompile(`assertion violated .*`).FindString(out), want) {
				t.Fatalf("want a violation with %q:\n%s", want, out)
			}
		})
	}
}
