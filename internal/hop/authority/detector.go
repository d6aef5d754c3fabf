package authority

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/sphinx"
)

const (
	// surveyRate is the probes a second that cross each working relay when
	// nothing is suspected. It sets how soon a silence is first noticed.
	surveyRate = 2.0
	// minSurvey is the probes a second in all that a small network gets, so that
	// its loss is known within two minutes.
	minSurvey = 10.0
	// probationRate is the probes a second for each node on probation.
	probationRate = 2.0
	// maxRate bounds the probes a second when every node is suspect, and
	// maxGatewayRate keeps them below a gateway's limit for one source.
	maxRate        = 1000.0
	maxGatewayRate = 80.0

	// From suspectAt losses in a row, each further one doubles the probes in
	// flight through a node, up to maxInFlight.
	suspectAt   = 3
	maxInFlight = 32
	// controlShare is the probes through controls alone, for each through a
	// suspect. Where most nodes are silent, little else shows that controls work.
	controlShare = 0.2

	// A run of losses convicts if a poor but tolerable node, which passes this
	// share of what an average one does, would have it once in e^certainty runs.
	tolerable = 0.75
	certainty = 14
	// maxSurvival keeps a network that loses nothing from convicting on a handful.
	maxSurvival = 0.6

	// The run must also touch this many spells of time, so that no stall shorter
	// than a pause convicts. A newcomer gets more, for its links to come up.
	spell          = 500 * time.Millisecond
	minSpells      = 6
	newcomerSpells = 12

	// A node that has passed no probe for an outage may have been silent, and is
	// no control for that time. It is too short to hold minSpells.
	outage = (minSpells - 1) * spell

	// A probe that comes back within lateness of its time still counts.
	lateness = 6 * time.Second
	// weighAfter its time, a probe's fate goes into what an assessment expects.
	weighAfter = time.Second
	// maxLosses is the longest run remembered. It convicts even at 90% loss.
	maxLosses = 256
	// Controls are chosen from the nodes that have passed a probe within provenFor
	// of the last in their tier to do so.
	provenFor = time.Second
	// minPasses is the fewest probes that can end a probation.
	minPasses = 3
)

// tiers is the length of a probe's path: it enters and leaves by one gateway.
const tiers = directory.Layers + 1

// A detector finds out with loop probes which nodes drop packets, and how many
// are lost on the way through the rest. It has no clock and does no I/O.
//
// A lost probe counts against a node only if each other node on its path has
// passed some probe since. So there is no assessment without a path that works,
// and no node answers for its neighbours, however many of them are silent.
type detector struct {
	hold    time.Duration
	rand    *rand.Rand
	records []*record

	view      *directory.View // the majority's; nil at first
	working   [tiers][]*record
	probation [tiers][]*record

	flight  []*probe
	last    time.Time
	survey  float64       // the probes owed to the survey
	budget  float64       // and those that may be sent
	transit time.Duration // a probe's usual time on links
	loss    lossMeter
	outage  outageWatch
}

// A record is what the probes have shown of one node.
type record struct {
	directory.Node
	ref    sphinx.Ref
	key    *sphinx.PublicKey
	status directory.Status

	passed   time.Time // when it last took in a probe that came back
	resumed  time.Time // the first such time after its last outage
	losses   []*probe  // that should have reached it after passed
	enough   bool      // they are as many as an assessment needs
	inFlight int
	budget   float64 // of a gateway
	trial    trial

	since     time.Time // earlier probes no longer count
	passes    int
	firstPass time.Time
	newcomer  bool // it has passed no probe in this generation
}

// A probe is a reply that the authority sends to itself, as a source would send
// a packet. Its holds are drawn as a source draws them, so no relay can tell.
type probe struct {
	path sphinx.Path

	nodes   [tiers]*record
	reaches [tiers]time.Time // not counting links; the gateway's is on the way back
	due     time.Time
	sample  bool // of the loss
	weighed bool
	excused bool // it met some node's outage, which has since ended
	state   probeState

	tries *record // the node in whose trial it is: see poor.go
}

type probeState uint8

const (
	flying probeState = iota
	lost
	returned
)

func newDetector(hold time.Duration, seed [32]byte) *detector {
	return &detector{hold: hold, rand: rand.New(rand.NewChaCha8(seed)), transit: 300 * time.Millisecond, loss: newLossMeter()}
}

// pardon forgets the evidence, both for and against.
func (r *record) pardon(now time.Time) {
	r.since = now
	r.losses = nil
	r.passes = 0
}

// behaved reports whether the node has been passing probes for a whole term.
func (r *record) behaved(term time.Duration) bool {
	return r.passes >= minPasses && r.passed.Sub(r.firstPass) >= term
}

// see takes the majority's View, which says whom the hop before will send to.
func (d *detector) see(v *directory.View) {
	old := d.view
	d.view = v
	d.working = [tiers][]*record{}
	d.probation = [tiers][]*record{}
	for _, r := range d.records {
		e := v.Entry(r.ID)
		if old == nil || old.Entry(r.ID).Generation != e.Generation {
			r.newcomer = true
			r.key = nil
		}
		// While the authorities are split over a node, its key may lack a
		// majority. The last one serves for the probes that will settle the matter.
		if ref, ok := v.Ref(r.ID); ok {
			r.ref = ref
			r.key = v.PublicKey(ref)
		}
		r.status = e.Status
		if r.key == nil || e.Node != r.Node {
			r.status = directory.Absent
		}
		switch r.status {
		case directory.Working:
			d.working[r.Tier] = append(d.working[r.Tier], r)
		case directory.Probation:
			d.probation[r.Tier] = append(d.probation[r.Tier], r)
		}
	}
	d.loss.adopt(v.Loss())
}

// findings returns what the probes show of the whole network.
func (d *detector) findings() directory.Survey {
	return directory.Survey{Loss: uint8(math.Round(100 * d.loss.published)), Outage: d.outage.holds}
}

// back notes that a probe has returned intact.
func (d *detector) back(now time.Time, p *probe) {
	if p.state == returned {
		return
	}
	p.land(returned)
	d.outage.back()
	d.transit += (now.Sub(p.reaches[tiers-1]) - d.transit) / 16
	for i, r := range p.nodes {
		r.trial.noteRoute(p)
		at := p.reaches[i]
		if at.After(r.passed) {
			if at.Sub(r.passed) > outage {
				r.resumed = at
				d.excuse(r)
			}
			r.passed = at
			r.losses = slices.DeleteFunc(r.losses, func(l *probe) bool { return !l.reaches[i].After(at) })
		}
		if at.After(r.since) {
			r.passes++
			if r.passes == 1 {
				r.firstPass = at
			}
			r.newcomer = r.newcomer && r.ref != p.path[i].Ref
		}
	}
	if p.tries != nil {
		d.weighTrial(p)
	}
}

// excuse is for a node whose outage has ended. It goes through every node's losses, since the node's own have
// only the latest, and none from before a restart.
func (d *detector) excuse(resumed *record) {
	for _, r := range d.records {
		for _, p := range r.losses {
			met := p.nodes[resumed.Tier] == resumed && p.reaches[resumed.Tier].After(resumed.passed)
			p.excused = p.excused || met
		}
	}
}

func (p *probe) land(state probeState) {
	if p.state == flying {
		for _, r := range p.nodes {
			r.inFlight--
		}
	}
	p.state = state
}

// outlived reports whether the node at a tier of p's path has passed a probe
// since p should have left it.
func (p *probe) outlived(tier int) bool {
	return !p.nodes[tier].passed.Before(p.reaches[min(tier+1, tiers-1)])
}

// blames reports whether all but one tier of p's path is known to have worked.
func (p *probe) blames(tier int) bool {
	for i := range p.nodes {
		if i != tier && !p.outlived(i) {
			return false
		}
	}
	return !p.excused
}

// fair reports whether p's fate says something of the loss on working paths.
func (p *probe) fair() bool {
	for i := range p.nodes {
		if !p.outlived(i) {
			return false
		}
	}
	return true
}

// silent reports whether the evidence convicts a node.
func (d *detector) silent(r *record) bool {
	needed := int(math.Ceil(certainty / -math.Log1p(-tolerable*min(d.loss.recent, maxSurvival))))
	r.enough = false
	if len(r.losses) < needed {
		return false
	}
	spells := make(map[time.Time]bool)
	for _, p := range r.losses {
		if p.blames(r.Tier) {
			needed--
			spells[p.reaches[r.Tier].Truncate(spell)] = true
		}
	}
	r.enough = needed <= 0
	spreadOut := len(spells) >= newcomerSpells || len(spells) >= minSpells && !r.newcomer
	return r.enough && spreadOut
}

// advance gives up on overdue probes, and returns those to send now.
func (d *detector) advance(now time.Time) []*probe {
	d.flight = slices.DeleteFunc(d.flight, func(p *probe) bool { return d.expire(now, p) })

	// What a stall has left unsent is not made up for.
	elapsed := min(now.Sub(d.last), 200*time.Millisecond).Seconds()
	d.last = now
	surveyed := d.surveyed()
	if slices.ContainsFunc(surveyed.nodes[:], func(tier []*record) bool { return len(tier) == 0 }) {
		d.outage = outageWatch{} // the view shows why nothing passes, and will show when that ends
		return nil
	}
	d.budget = min(d.budget+maxRate*elapsed, maxRate/4)
	for _, r := range d.records {
		r.budget = min(r.budget+maxGatewayRate*elapsed, maxGatewayRate/4)
	}
	sent := len(d.flight)

	widest := max(len(d.working[0]), len(d.working[1]), len(d.working[2]))
	d.survey += max(surveyRate*float64(widest), minSurvey) * elapsed
	for ; d.survey >= 1; d.survey-- {
		if p := d.launch(now, surveyed, nil); p != nil {
			p.sample = !slices.ContainsFunc(p.nodes[:], func(r *record) bool { return r.status != directory.Working || r.newcomer })
		}
	}
	controls := d.controls(now)
	for _, i := range d.rand.Perm(len(d.records)) {
		r := d.records[i]
		suspect := r.status == directory.Working && r.inFlight < r.wanted()
		if suspect || r.status == directory.Probation && d.rand.Float64() < probationRate*elapsed {
			d.launch(now, controls, r)
			if suspect && d.rand.Float64() < controlShare {
				d.launch(now, controls, nil)
			}
		}
		d.suspect(r)
		d.try(now, r, elapsed)
	}
	return slices.Clone(d.flight[sent:])
}

// wanted is the number of probes to have in flight through a working node.
func (r *record) wanted() int {
	switch run := len(r.losses); {
	case run < suspectAt:
		return 0
	case r.enough:
		return minSpells
	default:
		doublings := min(run-1, 30) // more would overflow
		return min(1<<doublings, maxInFlight)
	}
}

// expire reports whether nothing more is to be learned from p.
func (d *detector) expire(now time.Time, p *probe) bool {
	if p.state == flying && now.After(p.due) {
		p.land(lost)
		d.outage.lost(now)
		for i, r := range p.nodes {
			p.excused = p.excused || p.reaches[i].Before(r.resumed)
			if p.reaches[i].After(r.passed) && p.reaches[i].After(r.since) {
				r.losses = append(r.losses[max(0, len(r.losses)-maxLosses+1):], p)
			}
		}
	}
	if !p.weighed && now.Sub(p.due) > weighAfter {
		p.weighed = true
		if p.fair() {
			d.loss.note(p.state == returned)
		}
	}
	if now.Sub(p.due) < lateness {
		return false
	}
	if p.sample && p.fair() {
		d.loss.add(now, p.state == returned)
	}
	return true
}

// launch adds a probe through target, if there is one, and nodes drawn from the
// other tiers of from. It returns nil if that would be one too many.
func (d *detector) launch(now time.Time, from pool, target *record) *probe {
	return d.send(now, d.draw(from, target), nil)
}

// send is launch, for a path that is given. A probe of a trial counts only if it returns, so it is never awaited.
func (d *detector) send(now time.Time, nodes [tiers]*record, tries *record) *probe {
	p := &probe{nodes: nodes, tries: tries}
	for tier, r := range p.nodes {
		p.reaches[tier] = now
		p.path[tier] = sphinx.Hop{Ref: r.ref, Key: r.key}
		if tier < directory.Layers {
			p.path[tier].Hold = min(time.Duration(d.rand.ExpFloat64()*float64(d.hold)), sphinx.MaxHold)
			now = now.Add(p.path[tier].Hold)
		}
	}
	gateway := p.nodes[directory.GatewayTier]
	if d.budget < 1 || gateway.budget < 1 {
		return nil
	}
	d.budget--
	gateway.budget--
	for _, r := range p.nodes {
		r.inFlight++
	}
	if tries != nil {
		p.land(lost)
		p.weighed = true
	}
	p.due = now.Add(d.transit*3/2 + 50*time.Millisecond)
	d.flight = append(d.flight, p)
	return p
}
