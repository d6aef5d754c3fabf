package agent

// A cell that is cut off from an archive confirms writes for as long as it hears most authorities without a break.
// So a restore needs proof of a break. This file has both sides of that rule, with no clock or I/O.

import (
	"slices"
	"time"

	"example.org/wick/internal/network/limits"
)

const (
	// QuietFor is how long an authority must have had no link with a cell. It outlasts the cell's last reading of that
	// authority, and the three seconds that one node may lend another on the strength of it.
	QuietFor = readingLasts + 4*time.Second
	// ranOnAfter is how long a cell may be heard after its log's end, and that log still count as whole. It covers
	// a slow archive, and a last node that has yet to notice that it is alone.
	ranOnAfter = 10 * time.Second
)

// A Hearing follows a node's unbroken stretch of hearing most authorities.
type Hearing struct {
	Majority int
	heard    [limits.Authorities]time.Time // by seat
	said     [limits.Authorities]time.Time // each one's own time, in its last heartbeat
	returned [limits.Authorities]time.Time // when that last showed a silence
	since    time.Time
}

// isRecent goes by the time of day too, since the monotonic clock stands still while a machine is suspended.
func isRecent(at, now time.Time) bool {
	return reading{at: at}.freshAt(now) && reading{at: timeOfDay(at)}.freshAt(timeOfDay(now))
}

// Compare takes the time in a heartbeat, before [Hearing.Hear]. If no clock of a paused machine has moved, only that shows the break.
func (h *Hearing) Compare(now time.Time, seat int, said time.Time) {
	missed := said.Sub(h.said[seat]) >= readingLasts && isRecent(h.heard[seat], now)
	h.said[seat] = said
	if !missed {
		return
	}
	h.returned[seat] = now
	unbroken := 0
	for other, at := range h.heard {
		if isRecent(at, now) && !isRecent(h.returned[other], now) {
			unbroken++
		}
	}
	if unbroken < h.Majority {
		h.since = now
	}
}

// Hear notes an authority's heartbeat.
func (h *Hearing) Hear(now time.Time, seat int) {
	if h.Since(now).IsZero() {
		h.since = now
	}
	h.heard[seat] = now
}

// Since returns when the present stretch began, or zero if most authorities are not heard.
func (h *Hearing) Since(now time.Time) time.Time {
	fresh := 0
	for _, at := range h.heard {
		if isRecent(at, now) {
			fresh++
		}
	}
	if fresh < h.Majority {
		return time.Time{}
	}
	return h.since
}

// An Answer is what one authority knows of a cell.
type Answer struct {
	// Quiet is for how long it has been running with no link to a node of the cell. It is zero while it has one.
	Quiet time.Duration
	// LastBeat is when a node of the cell last sent it a heartbeat, by its own clock, or zero if it knows of none.
	LastBeat time.Time
}

// Witnesses returns how many of a network's authorities must be quiet to prove a break: enough to be in every
// majority, and one more, in case one lies.
func Witnesses(authorities int) int {
	majority := authorities/2 + 1
	return min(authorities-majority+2, authorities)
}

// RanOn returns when the cell was last heard, if most authorities say that this was well after the end of its log, and otherwise zero.
func RanOn(answers []Answer, majority int, end time.Time) time.Time {
	var later []time.Time
	for _, a := range answers {
		if a.LastBeat.Sub(end) > ranOnAfter {
			later = append(later, a.LastBeat)
		}
	}
	if len(later) < majority {
		return time.Time{}
	}
	slices.SortFunc(later, time.Time.Compare)
	return later[len(later)-majority]
}

// EndedAt reports that most authorities last heard the cell at about the end of its log. One that has restarted cannot say.
func EndedAt(answers []Answer, majority int, end time.Time) bool {
	agreed := 0
	for _, a := range answers {
		if a.LastBeat.Sub(end).Abs() <= ranOnAfter {
			agreed++
		}
	}
	return agreed >= majority
}
