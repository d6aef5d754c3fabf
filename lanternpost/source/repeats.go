package source

// A withheld history numbers nothing, and brings the replies that the newsroom has not seen saved. After a restore
// those may have come long ago, in any session. So each reply that is kept is named by how it came:
//
//   - One that came by itself was written while its session had the conversation. So any backup
//     that has the reply has that session, and the newsroom's mark for that says where the reply stands.
//   - One that came in a history has the newsroom's own time, if its session has no mark.

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

func isReply(e lanternpost.Entry) bool { return e.Kind == lanternpost.FromEditor }

func replies(history []lanternpost.Entry) []lanternpost.Entry {
	return slices.DeleteFunc(slices.Clone(history), func(e lanternpost.Entry) bool { return !isReply(e) })
}

// A record is one session's history.
type record struct {
	entries []lanternpost.Entry
	tally   lanternpost.Tally
}

func (o *opened) record(ctx context.Context) (r record, err error) {
	r.entries, err = o.conversation.History(ctx)
	if err == nil {
		r.tally, err = o.conversation.Tally(ctx)
	}
	return r, err
}

// An arrival is how a reply came. It is kept as the reply's ID.
type arrival struct {
	session wick.SessionID
	era     uint32
	place   int // among its session's replies, as a [format.Mark] counts: below zero in the history
}

const arrivalForm = "%32x_%d_%d"

// arrivalOf fails for a reply that an earlier release has kept.
func arrivalOf(e lanternpost.Entry) (a arrival, ok bool) {
	var session []byte
	_, err := fmt.Sscanf(e.ID, arrivalForm, &session, &a.era, &a.place)
	copy(a.session[:], session)
	return a, err == nil
}

// named returns r, with an ID on each reply that has none.
func (r record) named() record {
	r.entries = slices.Clone(r.entries)
	place := r.tally.Live
	for i, e := range slices.Backward(r.entries) {
		if !isReply(e) || e.ID != "" {
			continue
		}
		place--
		r.entries[i].ID = fmt.Sprintf(arrivalForm, r.tally.Session[:], r.tally.Era, place)
		if r.tally.Session == (wick.SessionID{}) { // an earlier release did not count
			r.entries[i].ID = rand.Text()
		}
	}
	return r
}

// A matching has, for each of a return's replies that this computer had already, the ID that it had here.
type matching map[int]string

// unmatched returns those of the return's replies that are new.
func (m matching) unmatched(again []lanternpost.Entry) (fresh []lanternpost.Entry) {
	for i, e := range again {
		if _, had := m[i]; !had {
			fresh = append(fresh, e)
		}
	}
	return fresh
}

// repeats matches the replies of a withheld history with r's, which must be named. They are in order, but for so many at the start.
func (r record) repeats(next record, unordered int) matching {
	had := replies(r.entries)
	again := replies(next.entries)
	m := matching{}
	firsts := marked(had, next.tally, len(again))
	var timed []lanternpost.Entry
	restored := map[string]bool{}
	passed := beforeTheHistory(had, firsts)
	for at, old := range had {
		a, named := arrivalOf(old)
		first, known := firsts[a.session]
		switch i := a.place - first; {
		case named && known && i >= 0 && i < len(again) && sameWords(old, again[i]):
			m[i] = old.ID
		case named && !known && a.place < 0:
			timed = append(timed, old)
			restored[old.ID] = a.era != next.tally.Era && (at < unordered || at >= passed)
		}
	}
	m.add(timed, again, func(old, e lanternpost.Entry) bool {
		return old.Time.Equal(e.Time) || sameBlurredDay(old, e) && restored[old.ID]
	})
	n, known := next.tally.Repeats(r.tally, min(len(had), len(again)))
	spoken := next.tally.Heard != [format.MaxMarks]uint64{} && r.tally.Session != wick.SessionID{}
	hasGap := known && n > 0 && next.tally.Era == r.tally.Era
	if len(m) == 0 && (!spoken || hasGap) {
		return guessRepeats(had, again)
	}
	return m
}

// beforeTheHistory returns how many of some replies are followed by one that a history begins at or after. The newsroom
// has seen those saved, though it may have no mark left for their sessions.
func beforeTheHistory(had []lanternpost.Entry, firsts map[wick.SessionID]int) int {
	for at, e := range slices.Backward(had) {
		a, _ := arrivalOf(e)
		if first, known := firsts[a.session]; known && a.place <= first {
			return at
		}
	}
	return 0
}

// marked returns, for each session of some replies that has a mark, the place at which a history of so many begins.
func marked(had []lanternpost.Entry, t lanternpost.Tally, count int) map[wick.SessionID]int {
	places := map[wick.SessionID][]int{}
	for _, e := range had {
		if a, named := arrivalOf(e); named {
			places[a.session] = append(places[a.session], a.place)
		}
	}
	firsts := map[wick.SessionID]int{}
	for session, own := range places {
		end := slices.Max(own) + 1
		if slices.Contains(t.Heard[:], format.SettledMark(session, t.Session)) {
			firsts[session] = end
		}
		for first := slices.Min(own) - count; first <= end; first++ {
			if slices.Contains(t.Heard[:], format.Mark(session, first)) {
				firsts[session] = first
			}
		}
	}
	return firsts
}

// add matches each reply that is still unmatched with the last of the same words that fits, and is not taken.
func (m matching) add(had, again []lanternpost.Entry, fits func(old, e lanternpost.Entry) bool) {
	byWords := map[string][]lanternpost.Entry{}
	for _, old := range slices.Backward(had) {
		byWords[string(old.Text)] = append(byWords[string(old.Text)], old)
	}
	for i, e := range slices.Backward(again) {
		if _, matched := m[i]; matched {
			continue
		}
		alike := byWords[string(e.Text)]
		at := slices.IndexFunc(alike, func(old lanternpost.Entry) bool { return fits(old, e) })
		if at >= 0 {
			m[i] = alike[at].ID
			byWords[string(e.Text)] = slices.Delete(alike, at, at+1)
		}
	}
}

func sameWords(a, b lanternpost.Entry) bool { return bytes.Equal(a.Text, b.Text) }

// sameBlurredDay reports that two replies are of one day, and that the newsroom had forgotten the time of one of them.
func sameBlurredDay(a, b lanternpost.Entry) bool {
	const day = 24 * time.Hour
	return (a.DayOnly || b.DayOnly) && a.Time.Truncate(day).Equal(b.Time.Truncate(day))
}

// clocksDiffer is how far this computer's clock may be behind the newsroom's, before a guess shows a reply twice.
const clocksDiffer = time.Minute

// guessRepeats is for when nothing was counted, or the history has a gap. It takes the most replies that both end one
// list and begin the other, by their words, and by their having been written before they arrived here.
func guessRepeats(had, again []lanternpost.Entry) matching {
	same := func(old, e lanternpost.Entry) bool {
		return sameWords(old, e) && e.Time.Before(old.Time.Add(clocksDiffer))
	}
	n := min(len(had), len(again))
	for !slices.EqualFunc(had[len(had)-n:], again[:n], same) {
		n--
	}
	m := matching{}
	for i, old := range had[len(had)-n:] {
		m[i] = old.ID
	}
	return m
}

// dropRepeats takes the replies that a return has brought again out of s, and returns last's entries without them.
// Those that came after one of them, and have not come again, are lost to the newsroom, and move to that list.
// The history is no longer withheld if a restore has undone that choice. It then has all of the backup's replies, and no marks.
func (s *settings) dropRepeats(last, next record, withheld bool) []lanternpost.Entry {
	last = last.named()
	had := record{slices.Concat(s.Lost, s.Earlier, last.entries), last.tally}
	m := matching{}
	if withheld {
		m = had.repeats(next, len(replies(s.Lost)))
	} else {
		oldestLast := replies(had.entries)
		slices.Reverse(oldestLast) // a backup has the earlier of two
		m.add(oldestLast, replies(next.entries), func(_, _ lanternpost.Entry) bool { return true })
	}
	repeated := map[string]bool{}
	for _, id := range m {
		repeated[id] = true
	}
	isRepeated := func(e lanternpost.Entry) bool { return isReply(e) && repeated[e.ID] }
	s.Lost = slices.DeleteFunc(slices.Clone(s.Lost), isRepeated)
	overtaken := false
	sift := func(entries []lanternpost.Entry) (kept []lanternpost.Entry) {
		for _, e := range entries {
			switch {
			case isRepeated(e):
				overtaken = true
			case isReply(e) && overtaken:
				s.Lost = append(s.Lost, e)
			default:
				kept = append(kept, e)
			}
		}
		return kept
	}
	s.Earlier = sift(s.Earlier)
	return sift(last.entries)
}
