package authority

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
)

const (
	// deafAfter without a word from any node, the fault is taken to be the
	// authority's own: it was paused, or cut off.
	deafAfter = time.Second
	// calmFor is how long it then evicts nobody, while the nodes find it again.
	calmFor = 5 * time.Second
	// crowdPatience is the extra time given when most nodes fall quiet at once,
	// which is likelier to be an overloaded machine or link than as many pauses.
	crowdPatience = 4 * time.Second
	// gatherFor is how long a starting authority waits for nodes that no View has.
	gatherFor = 1500 * time.Millisecond

	// standFor is the least time that a vote against a generation stands. If the
	// others vote so too, all will see the majority, and end that generation.
	standFor = 3 * time.Second
	// aloneAfter a charge was made, it is a vote even if nobody has upheld it.
	// Another authority that can probe at all convicts well before that.
	aloneAfter = 10 * time.Second

	// maxStrikes is enough to reach maxProbation.
	maxStrikes = 16

	// A node that ends maxChurn generations within churnWindow gets a strike: it
	// wakes every source each time, and may be restarting to dodge the probes. An
	// intake node can serve no probation, and is kept out for churnPause instead. That
	// holds it to the same rate, and no longer: its service may have no other node.
	maxChurn    = 6
	churnWindow = time.Minute
	churnPause  = churnWindow / maxChurn
	// A change in an intake node's report wakes every source too, so it is held to the same rate.
	// A few may come at once: the first report, and a cell that is closed and then retired.
	reportBurst = 3
)

// A judge decides what one authority says of each node. It has no clock and
// does no I/O.
type judge struct {
	network  *directory.Network
	subjects []*subject // sorted by ID
	byKey    map[link.Key]*subject
	detector *detector

	started   time.Time // when the first node was heard
	heard     time.Time // when any node last was
	crowded   time.Time // when most nodes last were not
	calmUntil time.Time
	voting    bool

	firstReturn time.Time // of the nodes that wait for their companions; see returns.go
}

// A subject is one node of the roster, as the judge knows it.
type subject struct {
	directory.Node
	record     *record
	descriptor *directory.Descriptor
	ended      map[directory.Generation]time.Time
	seen       directory.Entry // in the last View, but without a strike that is only upheld
	assessed   directory.Entry // what the judge last said
	left       time.Time       // the View; zero unless its return may wait for companions

	report  directory.Report // of an intake node; of any other, its domain
	reports *rate.Limiter    // of changes to it

	reminders *rate.Limiter // of the updates that it hands back; safe for any goroutine

	alive   bool
	heard   time.Time
	late    time.Time // when a heartbeat last came late
	due     time.Time // when it is given up
	hungUp  bool
	against time.Time // until when the vote against this generation stands
	barred  time.Time // until when an intake node is kept out, whatever its generation

	strikes  uint8
	charge   uint8     // if it is silent, the strikes that it will have once it has left
	charged  time.Time // when the charge was made
	pressed  time.Time // when the probes last bore it out
	upheld   bool      // a majority charges the working generation
	serving  bool      // a probation
	standing time.Time // since when strikes is unchanged
}

func newJudge(n *directory.Network, roster *netfile.Roster, d *detector) *judge {
	j := &judge{network: n, detector: d}
	j.setRoster(roster)
	return j
}

// setRoster changes who is judged. All that is known of a node that stays is kept, even if it has
// moved, so that no change of the roster evicts a bystander or pardons a strike.
func (j *judge) setRoster(roster *netfile.Roster) {
	old := j.byKey
	j.subjects = nil
	j.byKey = make(map[link.Key]*subject)
	j.detector.records = nil
	for _, node := range roster.Nodes {
		s := old[node.Identity]
		// Intake nodes are judged in another way than the rest, so nothing carries over between the two.
		if s == nil || (s.Tier < tiers) != (node.Tier < tiers) {
			s = &subject{ended: make(map[directory.Generation]time.Time), reports: rate.NewLimiter(rate.Every(churnPause), reportBurst)}
			s.reminders = rate.NewLimiter(rate.Every(remindEvery), maxFrameBurst)
		}
		if s.Node != node {
			s.Node = node
			s.record = &record{Node: node, newcomer: true}
		}
		if node.Tier < tiers {
			j.detector.records = append(j.detector.records, s.record)
			s.report = roster.Domains[node.Identity].Report()
		}
		j.subjects = append(j.subjects, s)
		j.byKey[node.Identity] = s
	}
	slices.SortFunc(j.subjects, func(a, b *subject) int { return int(a.ID) - int(b.ID) })
}

// heartbeat notes a sign of life.
func (j *judge) heartbeat(now time.Time, node link.Key) {
	if j.started.IsZero() {
		j.started = now
	} else if now.Sub(j.heard) > deafAfter {
		j.calmUntil = now.Add(calmFor)
	}
	j.heard = now

	s := j.byKey[node]
	j.noteLateness(now, s)
	if now.Sub(s.heard) > limits.PauseAfter {
		s.record.pardon(now) // a node that is not running is not silent
	}
	s.alive = true
	s.heard = now
	s.due = now.Add(limits.PauseAfter)
	s.hungUp = false
}

// takeReport notes what an intake node says of itself. A change that comes too soon is left for a later heartbeat.
func (j *judge) takeReport(now time.Time, node link.Key, report directory.Report) {
	s := j.byKey[node]
	if s.Tier != directory.IntakeTier || report == s.report {
		return
	}
	if s.reports.AllowN(now, 1) {
		s.report = report
	}
}

// hangUp notes that a node's link has broken.
func (j *judge) hangUp(now time.Time, node link.Key) {
	s := j.byKey[node]
	s.hungUp = true
	if now.Add(limits.CrashAfter).Before(s.due) {
		s.due = now.Add(limits.CrashAfter)
	}
}

// publish takes a verified descriptor from the node itself.
func (j *judge) publish(now time.Time, d *directory.Descriptor) {
	s := j.byKey[d.Identity]
	if old := s.descriptor; old != nil && !agent.Follows(d, old) {
		j.end(now, s, old.Generation)
		s.against = time.Time{}
	}
	s.descriptor = d
	j.heartbeat(now, d.Identity)
}

// compare takes a descriptor that another authority holds. If the node has
// since signed other keys than those it showed here, these are void. So a node
// cannot leave two honest authorities with two keys for a liar to choose from.
func (j *judge) compare(now time.Time, d *directory.Descriptor) {
	s := j.byKey[d.Identity]
	if s == nil || s.descriptor == nil || s.descriptor == d || s.over() {
		return
	}
	if !d.Made.Before(s.descriptor.Made) && !agent.Agree(d, s.descriptor) && d.Verify(j.network) {
		j.end(now, s, s.descriptor.Generation)
	}
}

// see takes the majority's View.
func (j *judge) see(now time.Time, v *directory.View) {
	for _, s := range j.subjects {
		e := v.Entry(s.ID)
		if e.Node != s.Node {
			e = directory.Entry{Status: directory.Absent} // the others have another roster
		}
		s.inherit(e.Report)
		if s.seen.Status.Listed() && (e.Status < s.seen.Status || e.Generation != s.seen.Generation) {
			j.end(now, s, s.seen.Generation)
		}
		if e.Status == directory.Ended {
			j.end(now, s, e.Generation)
		}
		// A strike counts once the generation has left. Taken sooner, it would
		// wipe out the evidence, and a liar could uphold charges to just that end.
		stays := e.Status == directory.Working && s.seen.Status == e.Status && s.seen.Generation == e.Generation
		s.upheld = stays && e.Strikes > s.seen.Strikes
		if s.upheld {
			e.Strikes = s.seen.Strikes
		}
		if e.Strikes > s.seen.Strikes {
			s.strike(now, e.Strikes)
		}
		if e.Status == directory.Working && e.Strikes >= s.strikes {
			s.serving = false
		}
		s.noteDeparture(now, e.Status)
		s.seen = e
	}
	j.hurryReturns()
	j.detector.see(v)
}

// inherit takes the last report of a node that has been down since this authority started. A retired
// cell must stay so, and a node needs its certificate to return during an outage.
func (s *subject) inherit(last directory.Report) {
	if s.report.Certificate == "" && last.Certificate != "" {
		s.report = last
	}
}

// end bars a generation for as long as blocks that name it could work.
func (j *judge) end(now time.Time, s *subject, g directory.Generation) {
	if _, done := s.ended[g]; done {
		return
	}
	recent := 0
	for old, at := range s.ended {
		if now.Sub(at) < churnWindow {
			recent++
		} else if now.Sub(at) > 3*j.network.KeyLifetime {
			delete(s.ended, old)
		}
	}
	s.ended[g] = now
	if recent+1 >= maxChurn && !s.serving {
		s.strike(now, s.strikes+1)
		if s.Tier == directory.IntakeTier {
			s.barred = now.Add(churnPause)
		}
	}
	s.strike(now, s.charge)
	s.charge = 0
}

// accuse charges a node with silence, or presses the charge that stands.
func (s *subject) accuse(now time.Time) {
	if s.charge == 0 {
		s.charged = now
	}
	s.charge = max(s.strikes, s.seen.Strikes) + 1
	s.pressed = now
}

func (s *subject) strike(now time.Time, strikes uint8) {
	// Intake nodes are not probed, and so could never serve a probation.
	if strikes > s.strikes && s.Tier != directory.IntakeTier {
		s.strikes = min(strikes, maxStrikes)
		s.serving = true
		s.standing = now
		s.record.pardon(now)
	}
}

// term returns how long the node's probation lasts.
func (s *subject) term() time.Duration {
	doubled := limits.FirstProbation << (s.strikes - 1)
	if s.Tier == directory.GatewayTier {
		return min(doubled, limits.GatewayProbation)
	}
	return min(doubled, limits.Probation)
}

func (s *subject) over() bool {
	_, over := s.ended[s.descriptor.Generation]
	return over
}

// assessments returns what the authority would sign now, or nil if it is in no
// position to say.
func (j *judge) assessments(now time.Time) []directory.Entry {
	if now.Sub(j.heard) > deafAfter || !j.caughtUp(now) {
		return nil
	}
	if j.crowdQuiet() {
		j.crowded = j.heard
	}
	strained := j.strained(now)
	j.detector.loss.strained = strained
	grace := j.grace(strained)
	entries := make([]directory.Entry, len(j.subjects))
	for i, s := range j.subjects {
		overdue := now.After(s.due.Add(grace.quiet))
		if s.hungUp {
			// All links break at once for an authority that is cut off, so
			// another node must have been heard since.
			overdue = j.heard.After(s.due.Add(grace.hungUp))
		}
		if s.alive && overdue && now.After(j.calmUntil) {
			s.alive = false
			s.against = now.Add(standFor)
		}
		if s.alive && now.Before(s.due) {
			j.weigh(now, s)
		}
		// With one authority down, a single vote can end a generation, and with it
		// the other's probes. A strike needs both, so the vote waits for the strike.
		waitedEnough := s.upheld || s.pressed.Sub(s.charged) > aloneAfter
		if s.charge > 0 && waitedEnough && !now.Before(s.against) {
			s.against = now.Add(standFor)
		}
		entries[i] = s.assessment(now)
	}
	j.holdReturns(now, entries)
	return entries
}

// caughtUp reports whether a starting authority has heard enough to vote.
func (j *judge) caughtUp(now time.Time) bool {
	if !j.voting {
		age := now.Sub(j.started)
		j.voting = age >= calmFor || !slices.ContainsFunc(j.subjects, func(s *subject) bool {
			return !s.alive && (age < gatherFor || s.seen.Status.Listed())
		})
	}
	return j.voting
}

func (j *judge) crowdQuiet() bool {
	var linked, quiet int
	for _, s := range j.subjects {
		if s.alive && !s.hungUp {
			linked++
			if j.heard.Sub(s.heard) > deafAfter {
				quiet++
			}
		}
	}
	return 2*quiet > linked
}

// weigh applies what the probes say of a running node.
func (j *judge) weigh(now time.Time, s *subject) {
	if s.descriptor == nil || s.over() || s.Tier == directory.IntakeTier {
		return
	}
	if s.seen.Status.Listed() && s.seen.Generation != s.descriptor.Generation {
		s.record.pardon(now) // it has restarted, and the probes are for keys that it no longer has
		return
	}
	switch silent := j.detector.silent(s.record); {
	case silent && s.serving:
		s.record.pardon(now) // the probation starts again
	case silent, !s.serving && j.keptOut(s):
		s.accuse(now)
	case s.serving:
		// With nothing to lose, one probe is enough.
		needed := len(j.detector.working[s.Tier]) == 0
		if needed && s.record.passes > 0 || j.hasServed(s) && !j.keptOut(s) {
			s.serving = false
			s.standing = now
		}
	case s.charge > 0 && now.Sub(s.pressed) > standFor:
		s.charge = 0 // the others did not agree, and a probe has come through
	case s.strikes > 0 && now.Sub(s.standing) > limits.ForgiveAfter:
		s.strikes--
		s.standing = now
	}
}

func (s *subject) assessment(now time.Time) directory.Entry {
	e := directory.Entry{Node: s.Node, Status: directory.Absent, Strikes: max(s.strikes, s.charge), Report: s.report}
	if s.descriptor == nil {
		return e
	}
	e.Generation = s.descriptor.Generation
	switch {
	case s.over():
		e.Status = directory.Ended
	case !s.alive || now.Before(s.against) || now.Before(s.barred):
	case s.serving:
		e.Status = directory.Probation
	default:
		e.Status = directory.Working
	}
	return e
}
