package model

// The lease, in whole seconds, with the real rule. Two desks and two archives: any desk may restart, stand still, or lose any
// archive, the other desk or the authorities, at any second and any number of times. Here a desk hears most authorities or does not,
// and their quiet means that no desk has for a lease's term. hearing_test.go shows that it does mean that.

import (
	"hash/maphash"
	"testing"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	confirmedLate = "a write is confirmed after the restore's last reading"
	chatStops     = "chat stops though the authorities are heard"
)

// The planted bugs.
const (
	oneArchiveRenews  = "one archive renews the lease"
	restartIsNoBreak  = "a desk that starts needs no archive"
	silenceIsNoBreak  = "a desk that hears again needs no archive"
	clearedAtAnswer   = "a listing counts from when it is answered"
	loansAreLentAgain = "a loan is lent again in full"
	asksOnlyBefore    = "the restore asks only before its claim"
	refusalIsQuiet    = "the restore takes no answer for quiet"
	wordIsKept        = "a desk keeps an operator's word for later"
	waitsTooLittle    = "the restore does not outwait the lease"
)

// What the search asks, beside safety.
type leaseStory int

const (
	anyFaults     leaseStory = iota
	siteIsCutOff             // the desks keep one archive, which the restore leaves out, and never hear the authorities again
	leftOut                  // the restore leaves an archive out, and the desks do not stay off
	rollingOutage            // the archives are down for good, and one desk at a time restarts
)

type leaseWorld struct {
	story leaseStory
	bug   string
}

// A stretch says when something happened, beside a desk's present stretch of hearing the authorities.
type stretch int8

const (
	never stretch = iota
	beforeStretch
	inStretch
)

type leaseDesk struct {
	hears   bool
	left    int8 // seconds of its lease
	cleared stretch
	listing stretch // one that has shown no claim, and is still on its way back
}

type restorePhase int8

const (
	notBegun restorePhase = iota
	foundQuiet
	hasClaimed
	isFenced
	hasEnded
)

// Ages are in seconds, and stop growing once they no longer matter.
type leaseState struct {
	desks  [2]leaseDesk
	stored [2]int8 // the age of each archive's last beat, as desk 0 knows it
	logAge int8    // that of the last beat which the restore can see
	quiet  int8    // since any desk heard most authorities
	phase  restorePhase
}

var modelNow = time.Unix(1e9, 0)

func ago(seconds int8) time.Time { return modelNow.Add(-time.Duration(seconds) * time.Second) }

func seconds(d time.Duration) int8 { return int8((d + time.Second - 1) / time.Second) }

func (s stretch) time() time.Time { return []time.Time{{}, ago(2), modelNow}[s] }

func (d leaseDesk) heardSince() time.Time {
	if d.hears {
		return ago(1)
	}
	return time.Time{}
}

func (d leaseDesk) lease() archivelog.Lease {
	return archivelog.Lease{Until: ago(-d.left), Cleared: d.cleared.time()}
}

func (d leaseDesk) holds() bool { return d.lease().Holds(0, modelNow, d.heardSince()) }

func (d *leaseDesk) change(use func(*archivelog.Lease)) {
	l := d.lease()
	use(&l)
	d.left = seconds(l.Until.Sub(modelNow))
	if l.Cleared.Equal(modelNow) {
		d.cleared = inStretch
	}
}

func (w leaseWorld) start() leaseState {
	return leaseState{desks: [2]leaseDesk{{hears: true, cleared: inStretch}, {hears: true, cleared: inStretch}}}
}

func (w leaseWorld) hash(s *leaseState) uint64 { return maphash.Comparable(hashSeed, *s) }

func (w leaseWorld) steps(s *leaseState, to func(*leaseState, step, string)) {
	try := func(how step, change func(*leaseState)) {
		next := *s
		change(&next)
		to(&next, how, w.judge(&next))
	}
	try(step{format: "a second passes"}, (*leaseState).tick)
	for d := range s.desks {
		w.deskSteps(s, d, try)
	}
	if w.story == rollingOutage {
		return
	}
	for a := range s.stored {
		if !w.isClaimed(s, a) && !w.isCutOff(s, a) {
			try(step{"archive %[1]d confirms a beat", a, 0}, func(s *leaseState) { w.store(s, a) })
		}
	}
	if w.restoreMayGoOn(s) {
		try(step{"the restore goes on to phase %[1]d", int(s.phase + 1), 0}, func(s *leaseState) { s.phase++ })
	}
}

func (s *leaseState) tick() {
	term := seconds(archivelog.LeaseFor)
	s.quiet = min(s.quiet+1, term)
	s.logAge = min(s.logAge+1, seconds(archivelog.Outwait))
	for i := range s.desks {
		s.stored[i] = min(s.stored[i]+1, term)
		s.desks[i].left = max(s.desks[i].left-1, 0)
		if s.desks[i].hears {
			s.quiet = 0
		}
	}
}

func (w leaseWorld) deskSteps(s *leaseState, d int, try func(step, func(*leaseState))) {
	desk := s.desks[d]
	other := s.desks[1-d]
	if w.story != rollingOutage || other.lease().IsCleared(other.heardSince()) {
		try(step{"desk %[1]d restarts", d, 0}, func(s *leaseState) { s.desks[d] = leaseDesk{} })
	}
	if desk.hears && w.story != rollingOutage {
		try(step{"desk %[1]d no longer hears most authorities", d, 0}, func(s *leaseState) { s.desks[d].hears = false })
	}
	if !desk.hears && w.story != siteIsCutOff {
		try(step{"desk %[1]d hears most authorities", d, 0}, func(s *leaseState) { w.beginStretch(s, d) })
	}
	try(step{"desk %[1]d borrows", d, 0}, func(s *leaseState) { w.borrow(s, d) })
	// Only the archive that is sure to be claimed is followed. witness_test.go has the other's answer.
	if w.story != rollingOutage && (!w.isClaimed(s, 0) || w.bug == anyClears) {
		try(step{"the archives list no claim for desk %[1]d", d, 0}, func(s *leaseState) { s.desks[d].listing = inStretch })
	}
	if desk.hears && w.story == anyFaults && (s.phase == notBegun || w.bug == wordIsKept) {
		try(step{"an operator vouches for desk %[1]d", d, 0}, func(s *leaseState) { s.desks[d].cleared = inStretch })
	}
	if desk.listing != never {
		try(step{"desk %[1]d gets that listing", d, 0}, func(s *leaseState) { w.takeListing(&s.desks[d]) })
	}
}

func (w leaseWorld) beginStretch(s *leaseState, d int) {
	desk := &s.desks[d]
	desk.hears = true
	s.quiet = 0
	desk.listing = min(desk.listing, beforeStretch)
	switch {
	case w.bug == restartIsNoBreak && desk.cleared == never:
		desk.cleared = inStretch
	case w.bug != silenceIsNoBreak:
		desk.cleared = min(desk.cleared, beforeStretch)
	}
}

func (w leaseWorld) borrow(s *leaseState, d int) {
	lender := s.desks[1-d]
	g := lender.lease().Lend(modelNow, lender.heardSince())
	if w.bug == loansAreLentAgain && g.Left > 0 {
		g.Left = archivelog.LeaseFor
	}
	s.desks[d].change(func(l *archivelog.Lease) { l.Take(g, modelNow) })
}

func (w leaseWorld) takeListing(d *leaseDesk) {
	began := d.listing.time()
	if w.bug == clearedAtAnswer {
		began = modelNow
	}
	d.listing = never
	d.change(func(l *archivelog.Lease) { l.Clear(began) })
}

func (w leaseWorld) leavesOut(archive int) bool {
	return archive == 1 && (w.story == siteIsCutOff || w.story == leftOut)
}

func (w leaseWorld) isClaimed(s *leaseState, archive int) bool {
	return s.phase >= hasClaimed && !w.leavesOut(archive)
}

func (w leaseWorld) isCutOff(s *leaseState, archive int) bool {
	return w.story == siteIsCutOff && archive == 0 && s.phase > notBegun
}

func (w leaseWorld) store(s *leaseState, archive int) {
	s.stored[archive] = 0
	if !w.leavesOut(archive) {
		s.logAge = 0
	}
	stored := []time.Time{ago(s.stored[0]), ago(s.stored[1])}
	if w.bug == oneArchiveRenews {
		stored = stored[archive : archive+1]
	}
	s.desks[0].change(func(l *archivelog.Lease) { l.Renew(stored...) })
}

func (w leaseWorld) restoreMayGoOn(s *leaseState) bool {
	quiet := s.quiet == seconds(archivelog.LeaseFor) || w.bug == refusalIsQuiet
	still := s.logAge == seconds(archivelog.Outwait)
	switch s.phase {
	case notBegun:
		return quiet && still
	case hasClaimed:
		return quiet || w.bug == asksOnlyBefore
	case isFenced:
		return still || w.bug == waitsTooLittle
	}
	return s.phase == foundQuiet
}

func (w leaseWorld) judge(s *leaseState) (broken string) {
	for d, desk := range s.desks {
		if s.phase == hasEnded && desk.holds() {
			return confirmedLate
		}
		borrowed := *s
		w.borrow(&borrowed, d)
		if w.story == rollingOutage && !borrowed.desks[d].holds() {
			return chatStops
		}
	}
	return ""
}

func TestOnlyALeaseConfirms(t *testing.T) {
	check := func(name string, w leaseWorld, broken string) {
		t.Run(name, func(t *testing.T) { expect(t, broken, func() verdict { return explore[leaseState](w) }) })
	}
	check("any faults", leaseWorld{}, "")
	check("a site is cut off with one archive", leaseWorld{story: siteIsCutOff}, "")
	check("desks restart in turn with no archive", leaseWorld{story: rollingOutage}, "")
	check("an archive is left out, and the desks do not stay off", leaseWorld{story: leftOut}, "")
	check("planted: "+anyClears, leaseWorld{leftOut, anyClears}, confirmedLate)
	check("planted: "+oneArchiveRenews, leaseWorld{siteIsCutOff, oneArchiveRenews}, confirmedLate)
	for _, bug := range []string{restartIsNoBreak, silenceIsNoBreak, clearedAtAnswer, loansAreLentAgain, asksOnlyBefore, refusalIsQuiet, waitsTooLittle, wordIsKept} {
		check("planted: "+bug, leaseWorld{bug: bug}, confirmedLate)
	}
}
