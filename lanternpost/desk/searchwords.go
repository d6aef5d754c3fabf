package desk

// An editor may search for what they have read in a restricted conversation, and miss it. So the words of a search
// are only for those who may see every restricted conversation that its editor may: both when it was made, and now.

import (
	"context"
	"slices"
)

// confidants returns the editors who are in every audience that an editor is in, or nil if that editor is in none.
func confidants(editor string, audiences map[audience]int) (editors []string) {
	for a := range audiences {
		named := a.summary().Editors
		switch {
		case !slices.Contains(named, editor):
		case editors == nil:
			editors = named
		default:
			editors = slices.DeleteFunc(editors, func(other string) bool { return !slices.Contains(named, other) })
		}
	}
	return editors
}

// confidantsNow returns [confidants] for any editor. While a cell is silent, editors have none but themselves.
func (d *Desk) confidantsNow(ctx context.Context) func(editor string) []string {
	audiences, silent := d.audiences(ctx)
	return func(editor string) []string {
		if len(silent) > 0 {
			return []string{editor}
		}
		return confidants(editor, audiences)
	}
}

// withholdWords takes out of searches the words that are not for the visit's editor, and out of all who they are for.
func (d *Desk) withholdWords(v *visit, events []event) {
	reader := v.editor.ID()
	among := func(editors []string) bool { return editors == nil || slices.Contains(editors, reader) }
	var now func(string) []string
	for i := range events {
		e := &events[i]
		if e.Action == actionSearch && e.Editor != reader {
			if now == nil {
				now = d.confidantsNow(v.ctx)
			}
			if !among(e.WordsFor) || !among(now(e.Editor)) {
				e.Detail = ""
			}
		}
		e.WordsFor = nil
	}
}
