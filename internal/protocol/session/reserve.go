package session

import (
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/supply"
)

// reserveShare is the part of a plain capacity that is spent a pair at a time, unless the source is watching.
const reserveShare = 3.0 / 16

// A reserve keeps one burst from taking the whole stock with it if it is lost. A source whose last snapshot showed a
// full stock is at rest, and sends only its rare probes. Any reply that arrives shows it the shortfall, so the
// last blocks are worth most if they leave at different times (promise 5).
type reserve struct {
	// watched says that the source will go on supplying until it is shown a full stock, so nothing need be kept.
	watched bool
	nextAt  time.Time // when another pair may go; zero if it may now
}

// lift is for a supply that the source wants confirmed, or a view that explains why replies were lost.
func (r *reserve) lift() { *r = reserve{watched: true} }

// shown takes the stock in a snapshot. The source overlooks a small shortfall.
func (r *reserve) shown(held, full int) {
	if float64(full-held) <= supply.Overlooked(full) {
		r.watched = false
	}
}

// follow notes that time has passed.
func (r *reserve) follow(now time.Time) {
	if when.Due(r.nextAt, now) {
		r.nextAt = time.Time{}
	}
}

// size returns how many blocks are in the reserve when the stock is full.
func (r *reserve) size(full int) int {
	if r.watched {
		return 0
	}
	return int(float64(min(full, limits.PlainCapacity)) * reserveShare)
}

// reached reports whether the next pair would take from the reserve.
func (r *reserve) reached(usable, full int) bool { return usable < r.size(full)+minCopies }

// keeps returns how many of the usable blocks are not to be spent now.
func (r *reserve) keeps(usable, full int) int {
	if r.nextAt.IsZero() && r.reached(usable, full) {
		return min(r.size(full), usable) - minCopies
	}
	return r.size(full)
}

// spent takes what a flight has left. If that is only the reserve, the next pair must wait.
func (r *reserve) spent(now time.Time, usable, full int, wait time.Duration) {
	if r.reached(usable, full) {
		r.nextAt = now.Add(wait)
	}
}
