package main

// A restore that has lost the archives too cannot know who has since voided a codename. So it sends a return none of the replies
// that waited at the backup, and tells editors to write them again. They do, so that the run goes on to see those arrive.
// That is limit 2 of the fault model. The judge does not take the desk's word that it applies.

import (
	"slices"
	"strings"
)

const writtenAgain = "written again"

// A replyState is what a desk says of an entry. Only a reply has a Delivery.
type replyState struct{ Kind, Author, Text, Delivery string }

// passedOver reports that the first of some entries is an unconfirmed reply, and that a later note of the desk's own says to write it again.
func passedOver(entries []replyState) bool {
	return entries[0].Delivery == "unknown" && slices.ContainsFunc(entries, func(e replyState) bool {
		return e.Kind == "note" && e.Author == "Lanternpost" && strings.Contains(e.Text, "write them again")
	})
}

// hasAgain has editors write a reply in place of another, once, and reports whether a screen of the source's has shown it.
func (p *person) hasAgain(tok string) bool {
	if p.again[tok] == "" && p.editors != nil {
		if e := p.editors.reply(p.w.desks); e.good() {
			p.again[tok] = e.Toks[0]
			mark(writtenAgain, tok)
		}
	}
	_, shown := p.shown.Load(p.again[tok])
	return p.again[tok] != "" && shown
}

// mayPassOver reports that the reply of a mark was written before every disk and archive was lost, and that its source then returned to no history.
func (c *court) mayPassOver(mark *Event) bool {
	_, name := kindOf(mark.Err)
	f := c.files[name]
	return f != nil && f.offers[mark.Err] != nil && slices.ContainsFunc(f.wipes, func(w wipe) bool {
		returned := func(e *Event) bool { return e.Kind == "view" && e.T > w.from && e.View.NoHistory }
		return w.archiveToo && f.offers[mark.Err].T0 < w.from && slices.ContainsFunc(f.events, returned)
	})
}
