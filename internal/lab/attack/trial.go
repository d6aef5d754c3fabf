package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"example.org/wick/internal/lab/attack/hostile"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/testnet"
)

// trialFor returns the siege of docs/hostile.md, or its short form.
func trialFor(s Setting) hostile.Trial {
	if s.Short {
		return hostile.Trial{
			Network:  testnet.Options{Intakes: 1, Hold: 10 * time.Millisecond},
			Attacker: hostile.Attacker{Cores: 1, Bits: 20e6, Sessions: 2, Pingers: 2, Guesses: 20},
			Honest:   20, Messages: 10, Every: time.Second,
			Calm: time.Second, Length: 10 * time.Second, Rest: time.Second, Idle: time.Second / 2,
		}
	}
	return hostile.Trial{
		Network:  testnet.Options{Relays: 6, Gateways: 4, Authorities: 3, Intakes: 3, Hold: duration(meanHold), Loss: hopLoss},
		Attacker: hostile.Attacker{Cores: 4, Bits: 100e6, Sessions: 120, Pingers: 300, Guesses: 200},
		Honest:   4000, Messages: 100, Every: 2 * time.Second,
		Calm: 20 * time.Second, Length: 10 * time.Minute, Rest: time.Minute, Idle: 10 * time.Second,
		Progress: os.Stderr,
	}
}

func runTrial(_ context.Context, s Setting) ([]Finding, error) {
	const (
		// freeCrowd is how many sessions the intake lets in before it asks a flood for work.
		freeCrowd = 50_000
		// idleCores is what three desks may use beyond what they did before, for the sessions that are left.
		idleCores = 0.25
	)
	var r hostile.Tried
	err := s.stage(func(t testnet.T) { r = trialFor(s).Mount(t) })
	if len(r.Replies) == 0 {
		return nil, cmp.Or(err, errors.New("no reply was measured"))
	}
	findings := []Finding{
		s.timed(Finding{What: "honest reply wait, p99", Unit: "s", Success: quantile(r.Replies, 0.99), Chance: quantile(r.CalmReplies, 0.99)}, 3),
		{What: "honest reply wait, longest", Unit: "s", Success: longest(r.Replies), Chance: longest(r.CalmReplies)},
		{What: "a new source's wait for its tip to be saved: median", Unit: "s", Success: quantile(r.Newcomers, 0.5)},
		s.timed(Finding{What: "a new source's wait: longest", Unit: "s", Success: longest(r.Newcomers)}, 60),
		{What: "a new source's document of 200 KB: longest", Unit: "s", Success: longest(r.Documents)},
		{What: "a returning source's wait: longest", Unit: "s", Success: longest(r.Returns)},
		{What: "an editor signs in, reads and deletes: longest", Unit: "s", Success: longest(r.Chores)},
		Finding{What: "one desk's memory", Unit: "MiB", Success: r.Memory / mib}.atMost(2048),
		{What: "all other nodes' memory, and the honest sources'", Unit: "MiB", Success: r.Others / mib},
		s.timed(Finding{What: "the desks' CPU once the attack is over", Unit: "cores", Success: r.IdleAfter, Chance: r.IdleBefore}, r.IdleBefore+idleCores),
		{What: "sent by the attacker", Unit: "MiB", Success: r.Sent / mib},
		Finding{What: "one node's spool, for each byte of that", Unit: "bytes", Success: r.Spool / r.Sent}.atMost(2),
		Finding{What: "sessions open at once", Unit: "sessions", Success: r.Sessions}.atMost(0.9 * defaultSeats),
		{What: "the most work asked for", Unit: "bits", Success: r.Bits},
		{What: "left by the attacker", Unit: "sessions", Success: float64(r.Left)},
		{What: "of which conversations", Unit: "sessions", Success: float64(r.Filed)},
		Finding{What: "left after one purge", Unit: "sessions", Success: float64(r.Unpurged)}.atMost(0),
		{What: "the purge", Unit: "s", Success: r.Purge},
	}
	if r.Left == 0 || r.Filed <= 0 || !s.Short && r.Sessions < freeCrowd {
		err = errors.Join(err, errors.New("the attacker never pressed the desk, so these are no verdict"))
	}
	return findings, withFigures(err, findings)
}

// runHalfHour returns the attack of a stranger who has half an hour, on so many real desks with so many cores each.
func runHalfHour(desks, cores int) func(context.Context, Setting) ([]Finding, error) {
	return func(_ context.Context, s Setting) ([]Finding, error) {
		trial := trialFor(s)
		trial.Thorough = true
		if !s.Short {
			trial.Network.Intakes = desks
			trial.Desks = hostile.Desks{Program: child.Beside("lanternpost-desk"), Cores: cores}
			trial.Length = 30 * time.Minute
		}
		var r hostile.Tried
		err := s.stage(func(t testnet.T) { r = trial.Mount(t) })
		if len(r.Replies) == 0 {
			return nil, cmp.Or(err, errors.New("no reply was measured"))
		}
		median := func(waits []float64) float64 { return quantile(append(waits, 0), 0.5) }
		findings := []Finding{
			s.timed(Finding{What: "honest reply wait, p99", Unit: "s", Success: quantile(r.Replies, 0.99), Chance: quantile(r.CalmReplies, 0.99)}, 3),
			{What: "honest reply wait, longest", Unit: "s", Success: longest(r.Replies), Chance: longest(r.CalmReplies)},
			{What: "an answered source's document of 200 KB: longest", Unit: "s", Success: longest(r.AnsweredUpload)},
			{What: "a returning source's wait: longest", Unit: "s", Success: longest(r.Returns)},
			{What: "its next message: longest", Unit: "s", Success: longest(r.ReturnsWrite)},
			{What: "its document: longest", Unit: "s", Success: longest(r.ReturnsUpload)},
			{What: "a new source's wait for its tip to be saved: median", Unit: "s", Success: median(r.Newcomers), Chance: median(r.NewcomersBefore)},
			s.timed(Finding{What: "a new source's wait: longest", Unit: "s", Success: longest(r.Newcomers), Chance: longest(r.NewcomersBefore)}, 60),
			{What: "its document: median", Unit: "s", Success: median(r.Documents)},
			{What: "its document: longest", Unit: "s", Success: longest(r.Documents)},
			s.timed(Finding{What: "a new source's wait a minute after the end: median", Unit: "s", Success: median(r.NewcomersAfter), Chance: median(r.NewcomersBefore)}, 1.25*median(r.NewcomersBefore)),
			{What: "an editor signs in, reads and deletes: longest", Unit: "s", Success: longest(r.Chores)},
			{What: "searches that found their tip", Unit: "searches", Success: float64(len(r.Found))},
			{What: "those that said they were behind", Unit: "searches", Success: float64(len(r.Behind))},
			{What: "a search: longest", Unit: "s", Success: max(longest(r.Found), longest(r.Behind))},
			{What: "one desk's memory", Unit: "MiB", Success: r.Memory / mib},
			{What: "sent by the attacker", Unit: "MiB", Success: r.Sent / mib},
			{What: "sessions open at once", Unit: "sessions", Success: r.Sessions},
			{What: "the most work asked for", Unit: "bits", Success: r.Bits},
			Finding{What: "left after one purge", Unit: "sessions", Success: float64(r.Unpurged)}.atMost(0),
			{What: "the purge", Unit: "s", Success: r.Purge},
		}
		return findings, withFigures(err, findings)
	}
}

// timed sets a limit, unless this is a test, which has too few messages for a p99 and no machine to itself.
func (s Setting) timed(f Finding, limit float64) Finding {
	if s.Short {
		return f
	}
	return f.atMost(limit)
}

func longest(waits []float64) float64 { return quantile(append(waits, 0), 1) }

// withFigures adds the findings to an error, since so long a run's are worth seeing even if they are no verdict.
func withFigures(err error, findings []Finding) error {
	if err == nil {
		return nil
	}
	var table strings.Builder
	(&Result{Findings: findings}).Print(&table)
	return fmt.Errorf("%w\n%s", err, &table)
}
