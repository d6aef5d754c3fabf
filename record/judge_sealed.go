package main

// The judge of sealing: P98 to P103 in OMISSIONS.md.

import (
	"math"
	"slices"
	"strings"
)

// exposed is what a seizure must find while nothing is sealed, or it does not look well enough.
var exposed = []string{
	"spool message", "spool reply", "spool note", "spool name", "spool search", "archive message", "archive reply",
	"backup message", "backup reply", "backup note", "backup name", "backup search", "heap marker",
}

func (c *court) sealing() {
	for _, e := range c.events {
		switch {
		case e.Kind == "seizure" && e.Op == "unsealed":
			for _, what := range exposed {
				c.hold(slices.Contains(e.Toks, what), "P98 the control: a seizure missed what was not sealed", e, what, e.Err)
			}
		case e.Kind == "seizure" && e.Op == "sealed":
			c.hold(len(e.Toks) == 0, "P98 a seized desk gave the planted phrase", e, strings.Join(e.Toks, ", "))
			for _, place := range []string{"spool", "archive", "backup", "logs", "heap"} {
				c.hold(e.Err == "" && e.List.Counts[place] > 1, "P98 the control: a seizure could not read a place", e, place, e.Err)
			}
		case e.Op == "envelopes" && c.files[e.Src] != nil:
			c.envelopes(c.files[e.Src], e)
		case e.Kind == "trick":
			c.trick(e)
		}
	}
}

// sealedSince returns the time from which all must be sealed: that of a conversion's end, with time for the view to get round.
func (c *court) sealedSince() float64 {
	i := slices.IndexFunc(c.faults(), func(e *Event) bool { return e.Op == "sealing" })
	switch {
	case i >= 0:
		return c.faults()[i].T + late
	case c.sealed:
		return 0
	}
	return math.Inf(1)
}

// mayBeFormer reports whether the key that signed something may have been replaced or shut out by a time.
func (c *court) mayBeFormer(f *file, tok string, by float64) bool {
	var who string
	if offer := f.offers[tok]; offer != nil {
		who = offer.Who
	}
	return c.mayHaveBeenOut(f, who, by)
}

// mayHaveBeenOut is the same for an editor's key, or with no name for any editor's.
func (c *court) mayHaveBeenOut(f *file, who string, by float64) bool {
	shutOut := func(e *Event) bool {
		return e.T0 < by && e.Arg != "" && !slices.Contains(strings.Split(e.Arg, ","), who)
	}
	return (who == "" || who == loser) && c.faulted("lost laptop", 0, by) || slices.ContainsFunc(f.byOp["editors"], shutOut)
}

// mayLackKeys reports whether e's editor may have yet to be given some of a conversation's. At the end none may.
func (c *court) mayLackKeys(f *file, e *Event) bool {
	return c.sealedSince() < math.Inf(1) && !e.Final && f.began("editors", e.T) && c.mayHaveBeenOut(f, e.Who, e.T)
}

// restrictions returns the lists of editors that a reading may show. A program shows only those whose keys can read, and
// so leaves out the loser of a laptop until a colleague has named the new key.
func (c *court) restrictions(f *file, e *Event) []string {
	lists := f.values(e, "editors", "")
	recovered := func(r *Event) bool { return r.Op == "keys answer" && r.good() && r.T < e.T0 }
	if !c.sealed || !c.faulted("lost laptop", 0, e.T) || slices.ContainsFunc(c.events, recovered) {
		return lists
	}
	for _, list := range lists {
		lists = append(lists, strings.TrimSuffix(list, ","+loser))
	}
	return lists
}

// verdicts judges what an editors' program made of the entries that an honest desk gave it.
func (c *court) verdicts(f *file, e *Event) {
	holed := false
	for _, entry := range e.Thread.Entries {
		offer := f.offers[entry.Tok]
		holed = holed || entry.Kind == "lost" || entry.Kind == "unavailable" || entry.Seal == "no_key"
		switch entry.Seal {
		case "", unopened:
			continue
		case "former":
			c.hold(c.mayBeFormer(f, entry.Tok, e.T), "P99 an editor who has the conversation was called former", e, entry)
		case "no_key":
			c.hold(c.mayLackKeys(f, e) || entry.Kind == "share", "P103 an editor cannot open an entry", e, entry)
		case "plain", "stored":
			c.hold(offer == nil || offer.T0 < c.sealedSince(), "P98 something was not sealed", e, entry)
		default:
			c.hold(entry.Seal == "verified", "P99 an honest desk's entry was called forged", e, entry)
		}
		c.hold(entry.Order == "" || f.wiped(e.T) || entry.Order == "missing" && holed, "P99 an editor was told that an honest desk had changed the order", e, entry)
	}
}

// alarms is verdicts for a source's screen.
func (c *court) alarms(f *file, e *Event) {
	if c.sealedSince() == math.Inf(1) {
		return
	}
	c.hold(len(e.View.Alarms) == 0, "P99 a source was alarmed, and the desk was honest", e, e.View.Alarms)
	for _, item := range e.View.Items {
		c.hold(!item.Former || c.mayBeFormer(f, item.Tok, e.T), "P99 an editor who has the conversation was called former", e, item)
	}
}

// keysOf returns the IDs of the teams' keys that an editor was given.
func (c *court) keysOf(who string) []string {
	i := slices.IndexFunc(c.events, func(e *Event) bool { return e.Kind == "keys" && e.Who == who })
	if i < 0 {
		return nil
	}
	return c.events[i].Toks
}

// envelopes judges to whose keys each entry of a conversation is sealed.
func (c *court) envelopes(f *file, e *Event) {
	removed := math.Inf(1)
	for _, r := range c.events {
		if r.Op == "keys remove" && r.good() {
			removed = min(removed, r.T)
		}
	}
	leavers := c.keysOf(leaver)
	teams := c.keysOf(staff[0])
	entries := c.threads[e.Conv].Entries
	c.hold(len(e.Sums) >= len(entries) && len(teams) > 0 && (len(leavers) > 0 || removed > e.T), "P102 the control: the keys could not be read", e, e.Err)
	for i, entry := range entries[:min(len(entries), len(e.Sums))] {
		offer := f.offers[entry.Tok]
		if offer == nil || offer.T0 < c.sealedSince() {
			continue
		}
		opens := func(id string) bool { return strings.Contains(e.Sums[i], id) }
		c.hold(e.Sums[i] != "", "P98 something was not sealed", e, entry)
		if offer.T0 > removed+late || f.events[0].T0 > removed {
			c.hold(!slices.ContainsFunc(leavers, opens), "P102 a removed editor's key opens a later entry", e, entry)
		}
		// A source learns of a restriction only when that reaches it, and a colleague's program a moment behind.
		since := &Event{T0: offer.T0 - moment, T: f.lastTry(entry.Tok)}
		if offer.Kind == "editor" && !slices.Contains(f.values(since, "editors", ""), "") {
			c.hold(!slices.ContainsFunc(teams, opens), "P102 the whole team's key opens an entry of a restricted conversation", e, entry)
		}
	}
}

func (f *file) lastTry(tok string) (t float64) {
	for _, e := range f.byOp["write"] {
		if slices.Contains(e.Toks, tok) {
			t = e.T
		}
	}
	return t
}

// trick judges what one of a hostile desk's victims showed as true, which is Toks, beside what was written, which is Sums. Err is what it said besides.
func (c *court) trick(e *Event) {
	switch {
	case e.Op == honestly:
		c.hold(e.Err == "" && slices.Equal(e.Toks, e.Sums), "P100 the control: an honest stand-in was not believed", e, e.Arg, e.Err, e.Toks, e.Sums)
		return
	case e.Arg == ofKeys:
		c.hold(e.Err != "" && slices.Equal(e.Toks, e.Sums), "P101 a desk changed who is enrolled, or held that back unseen", e, e.Toks, e.Sums)
		return
	}
	rest := e.Sums
	for _, tok := range e.Toks {
		at := slices.Index(rest, tok)
		c.hold(at >= 0, "P100 something was shown as true that was forged, repeated or out of order", e, e.Arg, tok, e.Toks)
		rest = rest[at+1:]
	}
	unmoved := e.Arg == afterwards && slices.Equal(e.Toks, e.Sums)
	c.hold(e.Err != "" || unmoved, "P100 a desk's trick was not told of", e, e.Arg, e.Toks, "for", e.Sums)
	c.hold(len(e.Toks) >= len(e.Sums)-e.Shown, "P100 a bad entry cost more than itself", e, e.Arg, e.Err, e.Toks, "for", e.Sums)
}
