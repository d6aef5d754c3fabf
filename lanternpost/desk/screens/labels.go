package screens

// Labels that differ only in case, in spaces, or in how their letters are encoded, are one label. Each conversation keeps
// the spelling that it was given.

import (
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/filing"
)

// PlainLabel is a label as it looks. One that is pasted from a tip must not keep that tip's invisible marks.
func PlainLabel(typed string) string {
	return strings.Join(strings.Fields(unmarked(typed)), " ")
}

func labelKey(label string) string {
	return norm.NFKC.String(cases.Fold().String(norm.NFKC.String(PlainLabel(label))))
}

// Spelling returns a label as it is among some, and whether it is.
func Spelling(label string, labels []string) (string, bool) {
	if slices.Contains(labels, label) {
		return label, true
	}
	key := labelKey(label)
	if i := slices.IndexFunc(labels, func(other string) bool { return labelKey(other) == key }); i >= 0 {
		return labels[i], true
	}
	return label, false
}

func hasLabel(f filing.Filing, label string) bool {
	_, found := Spelling(label, slices.Collect(f.Labels.All()))
	return found
}

// LabelCounts counts conversations by label, under the first of each label's spellings in the alphabet.
type LabelCounts map[string]labelCount

type labelCount struct {
	spelling string
	count    int
}

// Add counts some conversations that have all these labels.
func (c LabelCounts) Add(count int, labels ...string) {
	var counted []string
	for _, label := range labels {
		key := labelKey(label)
		sum, known := c[key]
		if !known || label < sum.spelling {
			sum.spelling = label
		}
		if !slices.Contains(counted, key) {
			sum.count += count
		}
		c[key] = sum
		counted = append(counted, key)
	}
}

// BySpelling returns the counts as a [Page] has them.
func (c LabelCounts) BySpelling() map[string]int {
	counts := map[string]int{}
	for _, sum := range c {
		counts[sum.spelling] = sum.count
	}
	return counts
}
