package main

// The judge of conversations' IDs, and of what sources are told after a restore.

import (
	"math"
	"slices"
)

// noteID follows the ID that a source's latest device shows.
func (f *file) noteID(e *Event) {
	if e.View == nil || e.View.ID == "" || e.View.ID == f.id {
		return
	}
	if slices.ContainsFunc(f.events, func(o *Event) bool { return o.View != nil && o.View.ID != "" && o.Device > e.Device && o.T <= e.T }) {
		return
	}
	f.id = e.View.ID
	f.named = append(f.named, e)
}

// idAt returns the ID that the source had last been told by a time.
func (f *file) idAt(t float64) (id string) {
	for _, told := range f.named {
		if told.T <= t {
			id = told.View.ID
		}
	}
	return id
}

// renamed reports whether a conversation may have a new ID: one that an earlier release began loses its old ID with its codename.
func (f *file) renamed(by float64) bool {
	return f.began("void", by) && len(f.named) > 0 && f.named[len(f.named)-1].View.Earlier
}

// cancelledByVoiding reports whether a voiding may have deleted a document by a time. It spares one that has arrived whole.
func (f *file) cancelledByVoiding(tok string, by float64) bool {
	if kind, _ := kindOf(tok); kind != 'd' || !f.began("void", by) {
		return false
	}
	if f.wiped(by) || f.renamed(by) { // a backup may have only its beginning, and the earlier release went by the receipt
		return !f.hadReceipt(tok, f.byOp["void"][0].T0)
	}
	whole := func(entry Entry) bool { return entry.Tok == tok && entry.State == "verified" }
	return !f.hadReceipt(tok, by) && !slices.ContainsFunc(f.byOp["read"], func(e *Event) bool {
		return e.T < by && e.Thread != nil && slices.ContainsFunc(e.Thread.Entries, whole)
	})
}

func (f *file) hadReceipt(tok string, by float64) bool {
	return slices.ContainsFunc(f.facts, func(a fact) bool { return a.tok == tok && a.pos < 0 && a.known < by })
}

// names holds a codename to one conversation, and a deleted conversation's ID to its end.
func (c *court) names(f *file) {
	for i, told := range f.named {
		if i > 0 {
			before := f.named[i-1]
			c.hold(f.mayHaveLost(before, told.T), "P91 a codename led to another conversation, and nothing had taken the first", told, before.View.ID, told.View.ID)
		}
		for _, other := range c.files {
			shared := other != f && slices.ContainsFunc(other.named, func(o *Event) bool { return o.View.ID == told.View.ID })
			c.hold(!shared, "P91 two sources were given one ID", told, other.name)
		}
		if told.View.ID != f.id && c.inspected {
			c.hold(c.threads[told.View.ID] == nil, "P91 a codename has two conversations at the end", told, told.View.ID, f.id)
		}
	}
	for _, d := range f.byOp["delete"] {
		if len(f.named) > 0 && f.named[0].View.Earlier && !c.faulted("upgrade", 0, d.T0-late) {
			continue // the earlier release began again under the same ID
		}
		for _, e := range f.events {
			if d.good() && e.Kind == "editor" && e.Op != "search" && e.Conv == d.Conv && e.T0 > d.T && !f.restored(d.T0, e.T) {
				c.hold(!e.good(), "P55 the ID of a deleted conversation was served", e, "deleted at", d.T)
			}
		}
	}
}

// mayHaveLost reports whether the conversation that a screen showed may have gone by a time.
func (f *file) mayHaveLost(told *Event, by float64) bool {
	opened := 0.0 // the conversation may have begun then, and so have gone before the screen showed it
	for _, e := range f.events {
		if e.Kind == "source" && e.T < told.T-late {
			opened = max(opened, e.T0)
		}
	}
	return f.excused(fact{from: opened, known: told.T}, by) || f.began("delete", by) && f.restored(told.T, by)
}

// strays checks that no source's words are in a conversation that is not its own.
func (c *court) strays() {
	for id, t := range c.threads {
		for _, entry := range t.Entries {
			if _, src := kindOf(entry.Tok); c.files[src] != nil {
				c.hold(c.files[src].id == id || c.files[src].renamed(math.Inf(1)), "P91 an entry is in another conversation than its source's", &Event{Src: src}, id, entry)
			}
		}
	}
}

// notices judges what a source was told of its conversation as a whole.
func (c *court) notices(f *file) {
	var last, asked *Event
	for _, e := range f.events {
		restored := slices.ContainsFunc(c.restores, func(w wipe) bool { return w.from < e.T })
		switch {
		case e.Kind == "source" && slices.Contains([]string{"reconnect", "return", "unlock"}, e.Op):
			asked = e
		case e.Op == "last":
			last = e
		case e.Thread != nil:
			c.hold(e.Thread.Restored == nil || restored, "P92 an editor was told of a restore, and there was none", e)
		case e.View != nil:
			c.hold(!e.View.Restored || restored, "P92 a source was told of a restore, and there was none", e)
			if e.View.Gone && asked != nil && !f.began("void", e.T) {
				c.hold(f.wiped(e.T), "P43 a codename that has a conversation was called unknown", e)
			}
		}
	}
	if last == nil || last.View.Over || !c.inspected || f.began("delete", last.T) || f.began("void", last.T) {
		return
	}
	for _, item := range last.View.Items {
		stranded := item.Mine && !item.Doc && item.State != saved && item.State != waiting && item.Resend == ""
		c.hold(!stranded, "P25 a message has not arrived, and cannot be sent again", last, item)
	}
	for _, w := range f.wipes {
		kept := c.threads[f.id]
		if !w.restore || kept == nil || f.idAt(w.from) != f.id {
			continue
		}
		lost := slices.IndexFunc(f.facts, func(a fact) bool {
			kind, _ := kindOf(a.tok)
			return kind != 0 && kind != 'n' && a.known < w.from && !slices.ContainsFunc(kept.Entries, func(e Entry) bool { return e.Tok == a.tok || e.Deleted })
		})
		if lost >= 0 {
			c.hold(last.View.Restored, "P92 a restore lost something that was confirmed, and the source's screen does not tell of it", last, f.facts[lost])
			c.hold(kept.Restored != nil, "P92 a restore lost something that was confirmed, and editors are not told of it", last, f.facts[lost])
		}
	}
}
