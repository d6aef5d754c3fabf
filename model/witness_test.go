package model

// Who may vouch for a cell after a break or a cold start, with the lease's real rule and no clock. The cell is one desk here, since
// lease_test.go has the loans and the seconds. Any archive may be silent for any time. It may be added to the desk's file, dropped,
// emptied, put back, or given to a restore as a copy. The desk's disk may be put back, and an operator's true word may grow stale.

import (
	"hash/maphash"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/service/store/archivelog"
)

const (
	replacedConfirms = "a replaced cell confirms"
	oldDiskServes    = "a disk serves without a write that an archive has kept"
	waitsForGood     = "the cell waits, and no operator can end that"
)

// The cheaper rules that were weighed, the planted bugs, and two cases that the judge otherwise excuses.
const (
	anyClears        = "any archive clears the lease"
	ownLogClears     = "an archive that shows the cell's log clears the lease"
	ownLogStarts     = "an archive that shows the disk's last write starts the cell"
	downClears       = "an archive that the disk knows to be down need not clear the lease"
	downStarts       = "an archive that the disk knows to be down need not answer a start"
	wordCoversAll    = "an operator's word covers a stretch that begins long after it"
	claimsAtOnce     = "a restore does not outwait an operator's word"
	claimsInABreak   = "a restore does not outwait a short break"
	memoryOfAnyDisk  = "a machine's memory vouches for any disk"
	copyPasses       = "a restore takes a copy for the archive"
	firstNamesCount  = "a restore goes by the names in an old snapshot"
	wordOnlyAtAStart = "an operator's word is taken only at a start"
	noWitnessLeft    = "the limit: every claim is lost"
	abandoned        = "a restore is given only archives that the cell has left"
)

const (
	witnessArchives = 3
	witnessWrites   = 2
)

// An archiveSet has a bit for each archive.
type archiveSet uint8

func (set archiveSet) has(a int) bool { return set>>a&1 == 1 }

type witnessArchive struct {
	write   int8 // the latest that its log has, or zero
	names   archiveSet
	claimed bool
}

type witnessDisk struct {
	write int8
	down  archiveSet
}

type wordAge int8

const (
	noWord wordAge = iota
	freshWord
	staleWord
)

// A witnessDesk is what a restart forgets.
type witnessDesk struct {
	serves, hears, cleared bool
	answered               archiveSet // at this start, and then in this stretch
	late                   bool       // the stretch began once the word was stale
}

type witnessState struct {
	witnessDesk
	disk, diskCopy witnessDisk
	file           archiveSet
	archives       [witnessArchives]witnessArchive
	copied         witnessArchive // of archive 0, the only one that is put back
	damaged        archiveSet     // since it last took a write or a claim
	wentBack       bool
	short          bool // the lease was cleared under a ShortBreak before this stretch, or before now if there is none
	memory         int8 // the machine's, of the disk's last write; zero after a reboot
	word           wordAge
	restore        restorePhase
	fences         archiveSet // which of the archives must stop the replaced cell
	changes        int8       // of the file
}

type witnessWorld struct {
	restores, goesBack bool
	bug                string
}

func (witnessWorld) start() witnessState {
	first := witnessArchive{write: 1, names: 0b11}
	disk := witnessDisk{write: 1}
	return witnessState{disk: disk, diskCopy: disk, file: 0b11, archives: [witnessArchives]witnessArchive{first, first}, copied: first}
}

func (witnessWorld) hash(s *witnessState) uint64 { return maphash.Comparable(hashSeed, *s) }

type witnessTry func(how step, change func(*witnessState))

func (w witnessWorld) steps(s *witnessState, to func(*witnessState, step, string)) {
	try := func(how step, change func(*witnessState)) {
		next := *s
		change(&next)
		if next.confirms() {
			next.short = true
			next.memory = next.disk.write
		}
		to(&next, how, w.judge(&next))
	}
	if s.serves && s.wentBack || s.confirms() && s.restore == hasEnded {
		return // no witness was left
	}
	w.deskSteps(s, try)
	w.operatorSteps(s, try)
	w.restoreSteps(s, try)
	try(step{format: "archive 0 is copied"}, func(s *witnessState) { s.copied = s.archives[0] })
	try(step{format: "archive 0 is put back"}, func(s *witnessState) { s.replace(0, s.copied) })
	for a := range s.archives {
		try(step{"archive %[1]d is emptied", a, 0}, func(s *witnessState) { s.replace(a, witnessArchive{}) })
		if s.file.has(a) {
			w.archiveSteps(s, a, try)
		}
		if file := s.file ^ 1<<a; !s.serves && file != 0 && s.changes < 3 {
			try(step{"archive %[1]d is added or dropped", a, 0}, func(s *witnessState) {
				s.file = file
				s.changes++
				s.witnessDesk = witnessDesk{}
			})
		}
	}
}

func (s *witnessState) replace(a int, with witnessArchive) {
	s.archives[a] = with
	s.damaged |= 1 << a
}

func (s *witnessState) confirms() bool { return s.serves && s.hears && s.cleared }

func (w witnessWorld) deskSteps(s *witnessState, try witnessTry) {
	try(step{format: "the desk restarts"}, func(s *witnessState) { s.witnessDesk = witnessDesk{} })
	if !s.hears {
		try(step{format: "the break grows long, or the machine reboots"}, func(s *witnessState) {
			s.short = false
			s.memory = 0
		})
	}
	if !s.serves && w.goesBack {
		try(step{format: "the disk is copied"}, func(s *witnessState) { s.diskCopy = s.disk })
		try(step{format: "the disk is put back"}, func(s *witnessState) {
			s.wentBack = s.wentBack || s.diskCopy.write < s.disk.write
			s.disk = s.diskCopy
			s.witnessDesk = witnessDesk{}
			s.word = noWord
		})
	}
	if !s.serves {
		return
	}
	try(step{format: "the desk has a break"}, func(s *witnessState) { s.witnessDesk = witnessDesk{serves: true} })
	if !s.hears {
		try(step{format: "the desk hears most authorities"}, (*witnessState).hear)
	}
	if s.confirms() && s.disk.write < witnessWrites && w.goesBack {
		try(step{format: "the desk confirms a write"}, func(s *witnessState) { s.disk.write++ })
	}
}

func (s *witnessState) hear() {
	s.witnessDesk = witnessDesk{serves: true, hears: true, late: s.word == staleWord}
}

// archiveSteps leaves out an archive that objects, which is as if it stayed silent.
func (w witnessWorld) archiveSteps(s *witnessState, a int, try witnessTry) {
	if s.serves && (w.bug == downClears || w.bug == downStarts) {
		try(step{"the desk notes that archive %[1]d is down", a, 0}, func(s *witnessState) { s.disk.down |= 1 << a })
	}
	if s.archives[a].claimed || s.archives[a].write > s.disk.write {
		return
	}
	if !s.serves || s.hears {
		try(step{"archive %[1]d answers", a, 0}, func(s *witnessState) { w.answer(s, a) })
	}
	if s.serves && s.restore == notBegun {
		try(step{"archive %[1]d takes the log", a, 0}, func(s *witnessState) {
			s.archives[a] = witnessArchive{write: s.disk.write}
			if w.restores {
				s.archives[a].names = s.file
			}
			s.damaged &^= 1 << a
			s.disk.down &^= 1 << a
		})
	}
}

func (w witnessWorld) answer(s *witnessState, a int) {
	s.answered |= 1 << a
	needed := s.file
	showsLog := s.archives[a].write == s.disk.write
	switch {
	case s.serves && (w.bug == anyClears || w.bug == ownLogClears && showsLog), !s.serves && w.bug == ownLogStarts && showsLog:
		needed = 1 << a
	case !s.serves && s.memory != 0 && (s.memory <= s.disk.write || w.bug == memoryOfAnyDisk):
		needed = 1 << a
	case s.serves && w.bug == downClears, !s.serves && w.bug == downStarts:
		needed = needed&^s.disk.down | 1<<a
	}
	if !s.serves {
		if needed&^s.answered == 0 {
			s.witnessDesk = witnessDesk{serves: true}
		}
		return
	}
	var listed []time.Time
	for a := range s.archives {
		if needed.has(a) && s.answered.has(a) {
			listed = append(listed, inStretch.time())
		} else if needed.has(a) {
			listed = append(listed, beforeStretch.time())
		}
	}
	var l archivelog.Lease
	if s.short {
		l.Last = ago(2)
	}
	l.Listed(ago(1), listed...)
	s.cleared = s.cleared || l.IsCleared(ago(1))
}

func (s *witnessState) wordIsTrue() bool { return s.restore == notBegun && !s.wentBack }

func (w witnessWorld) operatorSteps(s *witnessState, try witnessTry) {
	if s.wordIsTrue() {
		try(step{format: "the operator gives his word"}, w.giveWord)
	}
	if s.word == freshWord {
		try(step{format: "the word grows stale"}, func(s *witnessState) { s.word = staleWord })
	}
	if s.word != noWord {
		try(step{format: "the command reaches the desk"}, w.useWord)
	}
}

func (w witnessWorld) giveWord(s *witnessState) {
	if !s.serves || w.bug != wordOnlyAtAStart {
		s.word = freshWord
		s.late = false
	}
}

func (w witnessWorld) useWord(s *witnessState) {
	if !s.serves {
		s.witnessDesk = witnessDesk{serves: true}
	}
	lasted := time.Second
	if s.late {
		lasted = 0
	}
	if s.hears && (archivelog.WordCovers(archivelog.WordLasts, lasted) || w.bug == wordCoversAll) {
		s.cleared = true
	}
}

// restoreSteps has the claim and the proof of a break after it in one step. lease_test.go has them apart.
func (w witnessWorld) restoreSteps(s *witnessState, try witnessTry) {
	if s.restore == notBegun && w.restores {
		try(step{format: "a restore begins"}, func(s *witnessState) { s.restore = foundQuiet })
	}
	if s.restore != foundQuiet || s.hears || s.word == freshWord && w.bug != claimsAtOnce || s.short && w.bug != claimsInABreak {
		return
	}
	for given := archiveSet(1); given < 1<<witnessArchives; given++ {
		for _, copies := range []archiveSet{0, given & -given, given} {
			try(step{"it is given archives %03[1]b, of which %03[2]b are copies", int(given), int(copies)}, func(s *witnessState) { w.claim(s, given, copies) })
		}
	}
}

func (w witnessWorld) claim(s *witnessState, given, copies archiveSet) {
	var latest witnessArchive
	for a, in := range s.archives {
		if given.has(a) && in.write > latest.write {
			latest = in
		}
	}
	names := latest.names
	if w.bug == firstNamesCount {
		names = 0b11
	}
	proven := given &^ copies
	if w.bug == copyPasses {
		proven = given
	}
	if latest.write == 0 || names&^proven != 0 {
		return // it asks for the word that the desks stay off
	}
	s.restore = hasEnded
	s.fences = latest.names | given&^copies
	if w.bug == abandoned {
		s.fences |= s.file
	}
	if !s.wentBack {
		s.damaged = 0
	}
	for a := range s.archives {
		s.archives[a].claimed = (given &^ copies).has(a)
	}
}

func (w witnessWorld) judge(s *witnessState) (broken string) {
	kept := s.file &^ s.damaged
	if s.restore == hasEnded && s.confirms() && (kept&s.fences != 0 || w.bug == noWitnessLeft) {
		return replacedConfirms
	}
	for a, in := range s.archives {
		if s.serves && kept.has(a) && in.write > s.disk.write {
			return oldDiskServes
		}
	}
	helped := *s
	w.giveWord(&helped)
	w.useWord(&helped)
	if !helped.hears {
		helped.hear()
	}
	w.useWord(&helped)
	if s.wordIsTrue() && !helped.confirms() {
		return waitsForGood
	}
	return ""
}

func TestOnlyEveryArchiveOrAnOperatorVouchesForACell(t *testing.T) {
	check := func(name string, w witnessWorld, broken string) {
		t.Run(name, func(t *testing.T) { expect(t, broken, func() verdict { return explore[witnessState](w) }) })
	}
	check("restores", witnessWorld{restores: true}, "")
	check("disks that go back", witnessWorld{goesBack: true}, "")
	if *large {
		check("large/both", witnessWorld{restores: true, goesBack: true}, "")
	}
	for _, bug := range []string{anyClears, ownLogClears, downClears, wordCoversAll, claimsAtOnce, claimsInABreak, copyPasses, firstNamesCount} {
		check("planted: "+bug, witnessWorld{restores: true, bug: bug}, replacedConfirms)
	}
	for _, bug := range []string{ownLogStarts, downStarts, memoryOfAnyDisk} {
		check("planted: "+bug, witnessWorld{goesBack: true, bug: bug}, oldDiskServes)
	}
	check("planted: "+wordOnlyAtAStart, witnessWorld{bug: wordOnlyAtAStart}, waitsForGood)
	check(noWitnessLeft, witnessWorld{restores: true, bug: noWitnessLeft}, replacedConfirms)
}

func TestARestoreFromArchivesThatTheCellHasLeftFencesIt(t *testing.T) {
	if known.Bug(t, "3621", replacedConfirms) {
		return
	}
	expect(t, "", func() verdict { return explore[witnessState](witnessWorld{restores: true, bug: abandoned}) })
}
