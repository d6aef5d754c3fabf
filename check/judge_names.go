package main

import "slices"

// bySource returns the lines with each conversation under its source's name, whichever end wrote them. An ID must
// belong to one source. A source must keep its ID, unless an editor had deleted that conversation, or the newsroom may have lost it.
func (v *verdict) bySource(lines []line, mayBeginAgain bool) []line {
	owners := map[string]string{}
	ids := map[string]string{}    // each source's latest
	unwelcomed := 0               // strangers, each of whom may have left one empty conversation
	deleted := map[string]int64{} // when, by ID
	for _, l := range lines {
		if l.Kind == erased {
			deleted[l.Text] = l.At
		}
	}
	for _, l := range lines {
		if l.Kind == knocked {
			unwelcomed++
		}
		if l.Kind != named {
			continue
		}
		name := l.Conversation
		if owner, taken := owners[l.Text]; taken && owner != name {
			v.breaks(truthful, "the ID %s was given to both %s and %s", l.Text, owner, name)
		}
		id, has := ids[name]
		wasDeleted := deleted[id] != 0 && deleted[id] < l.At
		if has && id != l.Text && !wasDeleted && !mayBeginAgain {
			v.breaks(tipsKept, "%s: the codename has led to both %s and %s", name, id, l.Text)
		}
		owners[l.Text] = name
		ids[name] = l.Text
		if transient(roleOf(name)) {
			unwelcomed--
		}
	}
	abandoned := map[string]bool{}
	lines = slices.Clone(lines)
	for i := range lines {
		l := &lines[i]
		name, known := owners[l.Conversation]
		switch {
		case l.Kind == named:
			l.Conversation = ""
		case l.Who.End != serviceEnd:
		case known && l.Kind == listed && ids[name] != l.Conversation:
			v.breaks(truthful, "%s: the desk has %s, and the source is in %s", name, l.Conversation, ids[name])
		case known:
			l.Conversation = name
		case l.Kind == listed && len(l.Entries) == 0 && (abandoned[l.Conversation] || len(abandoned) < unwelcomed):
			abandoned[l.Conversation] = true
			l.Conversation = ""
		}
	}
	return lines
}

// transient reports whether sources of a role are deleted or lose their seats, and are owed nothing.
func transient(r role) bool { return r == flooder || r == passer }
