package session

import (
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/supply"
)

const (
	// reserveShare is the part of a plain capacity that no burst may take from a source at rest.
	reserveShare = 3.0 / 16
	// lostAfter so many round trips with no answer, it is no longer bad luck that more copies could make up for.
	lostAfter = 3
)

// A reserve keeps a burst or an outage from taking the whole stock with it. A source whose last snapshot showed a
// full stock is at rest, and sends only its rare probes. Any reply that arrives shows it the shortfall, so the
// last blocks are worth most if they leave at different times (promise 5). The less is heard of the source, the more do.
type reserve struct {
	// watched says that the source will go on supplying until it is shown a full stock.
	watched bool
	// warned says that a view has shown the source a loss. It may have a grace period, or think its blocks unharmed.
	warned  bool
	hurried bool // the loops have started the rounds again, and the source has not supplied since
	contact contact
	nextAt  time.Time // when another pair may go; zero if it may now
}

// A contact is what the intake has lately heard of its source.
type contact uint8

const (
	inTouch    contact = iota // no answer is overdue
	outOfTouch                // a whole round has brought no word, so the next may be lost too
	lostTouch                 // so have several
)

// contact goes by more than probes, which a source sends whether or not replies reach it.
func (s *Intake) contact(now time.Time, net supply.Network) contact {
	round := s.expected(net) + slack
	switch {
	case !s.Confirmed() || s.lossy(): // only many copies can help
		return inTouch
	case s.sentIn == nil || s.silence(now) < round, s.heard.After(s.repliedAt): // a probe pays for one round
		return inTouch
	case s.silence(now) > lostAfter*round:
		return lostTouch
	}
	return outOfTouch
}

// silence returns how long replies have gone unanswered.
func (s *Intake) silence(now time.Time) time.Duration {
	return now.Sub(when.Latest(s.sentAt, s.spokeAt))
}

// lift is for a supply that the source wants confirmed.
func (r *reserve) lift() { *r = reserve{watched: true} }

// halve is for a view that has lost most paths.
func (r *reserve) halve() {
	r.warned = true
	r.nextAt = time.Time{}
}

// restart is for the end of an outage, which explains the silence so far.
func (r *reserve) restart() { *r = reserve{warned: true} }

// hurry lets a pair go at once.
func (r *reserve) hurry() {
	r.hurried = true
	r.nextAt = time.Time{}
}

// shown takes the stock in a snapshot. The source overlooks a small shortfall.
func (r *reserve) shown(held, full int) {
	if float64(full-held) <= supply.Overlooked(full) {
		r.watched = false
		r.warned = false
	}
}

// follow notes that time has passed.
func (r *reserve) follow(now time.Time, c contact) {
	r.contact = c
	if when.Due(r.nextAt, now) {
		r.nextAt = time.Time{}
	}
}

// size returns how many blocks are in the reserve when the stock is full.
func (r *reserve) size(full int) int {
	switch {
	case r.contact == lostTouch:
		return full
	case r.contact == outOfTouch:
		return full/floorShare + plainReserve(full)
	case r.watched:
		return 0
	case r.warned:
		return plainReserve(full) / 2
	}
	return plainReserve(full)
}

// floor returns how many blocks the trickle and bulk leave alone.
func (r *reserve) floor(full int) int {
	if r.atRest() {
		return full/floorShare + plainReserve(full)
	}
	return full / floorShare
}

// atRest reports that the source may think its stock full.
func (r *reserve) atRest() bool { return !r.watched && !r.warned }

func plainReserve(full int) int { return int(float64(min(full, limits.PlainCapacity)) * reserveShare) }

// reached reports whether the next pair would take from the reserve.
func (r *reserve) reached(usable, full int) bool { return usable < r.size(full)+minCopies }

// keeps returns how many of the usable blocks are not to be spent now, if that is what each is worth. After a view that
// the source will act on, a try takes as many as are worth a pair. The last few still go a pair at a time.
func (r *reserve) keeps(usable, full int, each float64) int {
	if !r.nextAt.IsZero() || !r.reached(usable, full) {
		return r.size(full)
	}
	held := min(r.size(full), usable)
	if !r.warned {
		return held - minCopies
	}
	last := min(held-minCopies, plainReserve(full)/2)
	return max(held-int(minCopies/each), last)
}

// spent takes what a flight has left. If that is only the reserve, the next pair must wait: at least for an
// answer, and the longer the silence has been and the fewer blocks are left, the longer.
func (r *reserve) spent(now time.Time, usable, full int, answer, silence time.Duration) {
	if !r.reached(usable, full) {
		return
	}
	wait := silence / 3 * 2
	if r.hurried { // the silence is older than it seems, and a second fault may outlast the first
		wait = silence
	} else if usable > plainReserve(full) {
		wait = wait / time.Duration(usable) * time.Duration(plainReserve(full))
	}
	r.nextAt = now.Add(max(answer, min(wait, limits.PresentPatience)))
}
