// Package attack attacks Wick's real code, and measures what the attacker gains.
//
// Every attack is run twice: against the system as it is, and as a control, in which the lab takes
// the defence away. The control must succeed, or the attack proves nothing. Nor does an attack that
// never reached the defence, and that is an error. docs/threat-model.md and docs/hostile.md have the figures.
//
// There are two kinds of stage. Real nodes run on loopback sockets (stage.go), for alone, steady and
// the attacks of package hostile. Attacks that need thousands of sessions run the real state machines
// in the simulated world of package sim (world.go).
package attack

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// slowAttacks take from minutes to an hour of real time, and have no short form. They run only if named.
var slowAttacks = slices.Concat(pingingAttacks, namingAttacks)

// All returns the other attacks, in the order of the threat model.
func All() []Attack {
	anonymity := []Attack{aloneAttack, outageAttack, hoardAttack, watcherAttack, steadyAttack, phaseAttack, crowdingAttack, lossyAttack, layersAttack, readersAttack}
	return append(anonymity, hostileAttacks...)
}

// An Attack is one attacker with one aim.
type Attack struct {
	Name  string // for the command line
	Title string // who attacks, and for what
	Stage string // what it runs on: real nodes, or the real state machines on a virtual clock
	Run   func(context.Context, Setting) ([]Finding, error)
}

// A Setting is how an attack is to be run.
type Setting struct {
	// Short asks for the form that the tests run, which takes at most about half a minute on two cores.
	Short bool
	// Seed fixes what the attacks on a virtual clock draw at random. Those on real nodes never repeat.
	Seed uint64
	// Dir is an empty folder, which is removed afterwards.
	Dir string
	// Town is for the pinging attacks.
	Town Town
}

// size returns how much of something to use in this setting.
func (s Setting) size(short, full int) int {
	if s.Short {
		return short
	}
	return full
}

// A Finding is one measure of an attacker's success. Where there is a limit, more is better for the attacker.
type Finding struct {
	What    string  `json:"what"`
	Unit    string  `json:"unit"`
	Success float64 `json:"success"`
	// Chance is what an attacker gets who learns nothing and changes nothing.
	Chance float64 `json:"chance"`
	// Limit is the most success that Wick allows. Without one, the figure is only reported.
	Limit *float64 `json:"limit,omitempty"`
	// Control is required of a finding with a Limit, and must exceed it.
	Control *Control `json:"control,omitempty"`
	// AsShipped excuses a finding from that. It is of the programs on their default settings, which
	// have no defence that could be taken away.
	AsShipped bool `json:"as_shipped,omitempty"`
}

// A Control is the same measure with the defence taken away.
type Control struct {
	Without string  `json:"without"` // the defence
	Success float64 `json:"success"`
}

// within returns the finding as a promise, with its control.
func (f Finding) within(limit float64, without string, control float64) Finding {
	f.Limit = &limit
	f.Control = &Control{without, control}
	return f
}

// atMost returns the finding as a promise of the programs as they are shipped.
func (f Finding) atMost(limit float64) Finding {
	f.Limit = &limit
	f.AsShipped = true
	return f
}

// Verdict says how the finding stands to its limit, and whether that is as it should be.
func (f Finding) Verdict() (verdict string, ok bool) {
	switch {
	case f.Limit == nil:
		return "reported", true
	case !(f.Success <= *f.Limit):
		return "BROKEN", false
	case f.AsShipped:
	case f.Control == nil || !(f.Control.Success > *f.Limit):
		return "CONTROL FAILED", false
	}
	return "held", true
}

// Select returns the attacks with these names, or All for none.
func Select(names []string) ([]Attack, error) {
	if len(names) == 0 {
		return All(), nil
	}
	all := append(All(), slowAttacks...)
	var known []string
	for _, a := range all {
		known = append(known, a.Name)
	}
	var chosen []Attack
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return nil, fmt.Errorf("there is no attack %q: choose among %s", name, strings.Join(known, ", "))
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}
