// Package when compares deadlines, of which the zero time means never.
package when

import "time"

// Earliest returns the first of the deadlines, or zero if there is none.
func Earliest(deadlines ...time.Time) (first time.Time) {
	for _, t := range deadlines {
		if first.IsZero() || !t.IsZero() && t.Before(first) {
			first = t
		}
	}
	return first
}

// Due reports whether there is a deadline, and it has come.
func Due(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
