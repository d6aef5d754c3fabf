package desk

// Labels that differ only in case, in spaces, or in how their letters are encoded, are one label. Each conversation keeps
// the spelling that it was given.

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/newsroom"
)

// plainLabel is a label as it looks. One that is pasted from a tip must not keep that tip's invisible marks.
func plainLabel(typed string) string {
	return strings.Join(strings.Fields(invisible.Remove(typed)), " ")
}

func labelKey(label string) string {
	return norm.NFKC.String(cases.Fold().String(norm.NFKC.String(plainLabel(label))))
}

// spelling returns a label as it is among some, and whether it is.
func spelling(label string, labels []string) (string, bool) {
	if slices.Contains(labels, label) {
		return label, true
	}
	key := labelKey(label)
	if i := slices.IndexFunc(labels, func(other string) bool { return labelKey(other) == key }); i >= 0 {
		return labels[i], true
	}
	return label, false
}

func hasLabel(f newsroom.Filing, label string) bool {
	_, found := spelling(label, slices.Collect(f.Labels.All()))
	return found
}

// labelCounts counts conversations by label, under the first of each label's spellings in the alphabet.
type labelCounts map[string]labelCount

type labelCount struct {
	spelling string
	count    int
}

// add counts some conversations that have all these labels.
func (c labelCounts) add(count int, labels ...string) {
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

func (c labelCounts) bySpelling() map[string]int {
	counts := map[string]int{}
	for _, sum := range c {
		counts[sum.spelling] = sum.count
	}
	return counts
}

// change is the newsroom's, with the change's labels spelt as the conversation has them.
func (d *Desk) change(ctx context.Context, id lanternpost.ID, c newsroom.Change) error {
	if c.Label != "" || c.Unlabel != "" {
		view, err := d.room.Look(ctx, id)
		if err != nil {
			return err
		}
		c.Label, _ = spelling(c.Label, view.Labels)
		c.Unlabel, _ = spelling(c.Unlabel, view.Labels)
	}
	return d.room.Change(ctx, id, c)
}
