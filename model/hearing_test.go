package model

// What the authorities' quiet proves, in whole seconds, with the real rule. Each link of a cell may come and go at any second,
// and each authority may restart or be wiped. lease_test.go builds on the result.

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/service/store/archivelog"
)

const falseQuiet = "the authorities are found quiet, though the cell has heard most of them within a lease's term"

type hearingWorld struct {
	authorities int
	liar        bool // the first says that it is quiet, whatever it hears

	// What the rule is given, unless a bug is planted.
	quietFor  time.Duration
	witnesses int
	forgetful bool // an authority that has just started says that it is quiet
}

type hearingLink struct {
	read  int8 // how long ago the cell heard the authority
	quiet int8 // as the authority would answer
}

type hearingState struct {
	links   [5]hearingLink // sorted, but for the first, since the authorities are alike
	unheard int8           // since the cell heard most of them
}

func soundHearing(authorities int) hearingWorld {
	return hearingWorld{authorities: authorities, quietFor: agent.QuietFor, witnesses: agent.Witnesses(authorities)}
}

func (w hearingWorld) start() hearingState { return hearingState{} }

func (w hearingWorld) hash(s *hearingState) uint64 { return maphash.Comparable(hashSeed, *s) }

func (w hearingWorld) steps(s *hearingState, to func(*hearingState, step, string)) {
	longest := seconds(agent.QuietFor)
	next := *s
	next.unheard = min(next.unheard+1, seconds(archivelog.LeaseFor)+1)
	for a, l := range s.links[:w.authorities] {
		next.links[a] = hearingLink{min(l.read+1, longest), min(l.quiet+1, longest)}
	}
	to(&next, step{format: "a second passes"}, w.settle(&next))
	for a := range w.authorities {
		next = *s
		next.links[a] = hearingLink{}
		to(&next, step{"the cell hears authority %[1]d", a, 0}, w.settle(&next))
		if a == 0 {
			next = *s
			next.links[a].quiet = 0
			if w.forgetful {
				next.links[a].quiet = longest
			}
			to(&next, step{format: "authority 0 starts with an empty disk"}, w.settle(&next))
		}
	}
}

// settle judges a state as a restore that reaches every authority would.
func (w hearingWorld) settle(s *hearingState) (broken string) {
	slices.SortFunc(s.links[1:w.authorities], func(k, l hearingLink) int { return cmp.Compare(k.read, l.read) })
	hearing := agent.Hearing{Majority: w.authorities/2 + 1}
	quiet := 0
	for a, l := range s.links[:w.authorities] {
		hearing.Hear(ago(l.read), a)
		if l.quiet >= seconds(w.quietFor) || w.liar && a == 0 {
			quiet++
		}
	}
	if !hearing.Since(modelNow).IsZero() {
		s.unheard = 0
	}
	if quiet >= w.witnesses && s.unheard <= seconds(archivelog.LeaseFor) {
		return falseQuiet
	}
	return ""
}

func TestTheAuthoritiesQuietProvesABreak(t *testing.T) {
	check := func(name string, authorities int, change func(*hearingWorld), broken string) {
		w := soundHearing(authorities)
		change(&w)
		t.Run(fmt.Sprintf("%s, of %d", name, authorities), func(t *testing.T) {
			expect(t, broken, func() verdict { return explore[hearingState](w) })
		})
	}
	check("none lies", 1, func(*hearingWorld) {}, "")
	for authorities := 2; authorities <= 5; authorities++ {
		check("one lies", authorities, func(w *hearingWorld) { w.liar = true }, "")
		check("planted: one lies, and one witness fewer will do", authorities, func(w *hearingWorld) {
			w.liar = true
			w.witnesses--
		}, falseQuiet)
	}
	check("planted: two seconds of quiet will do", 3, func(w *hearingWorld) { w.quietFor = 2 * time.Second }, falseQuiet)
	check("planted: the quiet does not outlast a loan", 3, func(w *hearingWorld) { w.quietFor -= archivelog.LeaseFor }, falseQuiet)
	check("planted: one that has just started is quiet", 1, func(w *hearingWorld) { w.forgetful = true }, falseQuiet)
}
