package report

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.org/wick/internal/lab/scenario"
)

// The definitions of docs/scenarios.md.
const (
	window       = 10 * second
	busiest      = 10      // sessions
	timedUpload  = 100_000 // bytes; a smaller document measures the delay, not the speed
	networkCores = "network"
)

var roles = []string{scenario.Relay, scenario.Gateway, scenario.Authority, scenario.Intake, scenario.Source}

// quantile is by nearest rank, so that it is always a value that occurred.
// It sorts values, and gives zero if there are none.
func quantile(values []float64, q float64) Figure {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	rank := int(math.Ceil(q*float64(len(values)) - 1e-9))
	return Figure(values[max(rank, 1)-1])
}

func ratio(a, b float64) Figure {
	if b == 0 {
		return 0
	}
	return Figure(a / b)
}

func (l *ledger) measure(r *Report) {
	replies := l.chat(scenario.Editor)
	r.ReplyWait = l.waits(replies)
	r.SourceWait = l.waits(l.chat(scenario.Source))
	r.Undelivered = len(l.sent(func(m *message) bool { return m.until == never }))

	starved := l.sent(func(m *message) bool { return m.from == scenario.Editor && m.starved })
	r.StarvedShare = ratio(float64(len(starved)), float64(len(replies)))
	r.Blocks.PerMessage = ratio(float64(l.spentOnData), float64(len(replies)))
	r.Blocks.Spent, r.Blocks.HeldMax, r.Blocks.Reopened = l.spent, l.heldMax, l.reopened
	r.LiveKeysDropped, r.ClockError = l.liveKeysDropped, Figure(l.clockError.seconds())

	l.measureDesk(r, replies)
	l.measureUploads(r)
	l.measureSessions(r)
	l.measureOpenings(r)
	l.measureAttendance(r)
	l.measureReplies(r)
	l.measureResumption(r, replies)
	l.measureProcesses(r)
}

func (l *ledger) waits(messages []*message) Waits {
	var all []float64
	bySession, byWindow := map[string][]float64{}, map[moment][]float64{}
	for _, m := range messages {
		// The last bursts run on past the duration; they are too few to be a window.
		w, wait := min(m.send.t, l.duration-1)/window, m.wait()
		all = append(all, wait)
		bySession[m.session] = append(bySession[m.session], wait)
		byWindow[w] = append(byWindow[w], wait)
	}
	w := Waits{P50: quantile(all, 0.5), P99: quantile(all, 0.99), P999: quantile(all, 0.999), Max: quantile(all, 1), Count: len(all)}
	for _, waits := range byWindow {
		w.Worst10sP99 = max(w.Worst10sP99, quantile(waits, 0.99))
	}
	names := slices.SortedFunc(maps.Keys(bySession), func(a, b string) int {
		return cmp.Or(len(bySession[b])-len(bySession[a]), cmp.Compare(a, b))
	})
	var top []float64
	for _, name := range names[:min(len(names), busiest)] {
		top = append(top, bySession[name]...)
	}
	w.BusiestP99 = quantile(top, 0.99)
	return w
}

// measureDesk times what an editor sees: how long until the desk says that a message is saved.
func (l *ledger) measureDesk(r *Report, replies []*message) {
	var waits []float64
	for _, m := range replies {
		handing := message{since: m.send.t, until: m.taken}
		waits = append(waits, handing.wait())
	}
	r.DeskWait = spreadOf(waits)
}

func (l *ledger) measureUploads(r *Report) {
	var speeds []float64
	for _, m := range l.sent(func(m *message) bool { return m.upload && m.send.bytes >= timedUpload }) {
		speeds = append(speeds, float64(m.send.bytes)/1024/m.wait())
	}
	r.Upload.P50, r.Upload.P10, r.Upload.Count = quantile(speeds, 0.5), quantile(speeds, 0.1), len(speeds)
}

func (l *ledger) measureSessions(r *Report) {
	var opens, ends []moment
	for _, s := range l.sessions {
		if s.open != never {
			opens, ends = append(opens, s.open), append(ends, max(s.open, min(s.close, s.failed)))
		}
		if s.refused != never {
			r.Sessions.Refused++
		}
		if s.failed != never {
			r.Sessions.Failed++
		}
	}
	slices.Sort(opens)
	slices.Sort(ends)
	for i, t := range opens {
		ended, _ := slices.BinarySearch(ends, t+1)
		r.Sessions.Peak = max(r.Sessions.Peak, i+1-ended)
	}
}

// measureOpenings times the sessions that churn brings, which are those that dial after the warm-up.
// One that never opened waited for ever, unless it was refused.
func (l *ledger) measureOpenings(r *Report) {
	var waits []float64
	for name, s := range l.sessions {
		if s.dial == never || s.dial <= 0 || s.turnedAway() {
			continue
		}
		opening := message{since: s.dial, until: never}
		if back := l.faults.downUntil(name, s.dial); back != never {
			opening.since = back
		}
		if s.open <= l.end {
			opening.until = s.open
		}
		waits = append(waits, opening.wait())
	}
	r.Open = spreadOf(waits)
}

func spreadOf(waits []float64) Spread {
	return Spread{P50: quantile(waits, 0.5), P99: quantile(waits, 0.99), Max: quantile(waits, 1), Count: len(waits)}
}

// measureAttendance sees that a run cannot pass by having had no sessions, or no traffic.
func (l *ledger) measureAttendance(r *Report) {
	if l.Plan == nil {
		return
	}
	for i := range l.Plan.Sessions {
		switch s := l.session(scenario.SessionName(i)); {
		case s.turnedAway():
		case s.open > l.end:
			r.Sessions.Unopened++
		case s.open > 0 && i < l.Scenario.Sessions.Count:
			r.Sessions.Late++
		}
	}
	silent := len(l.sent(func(*message) bool { return true })) == 0
	r.empty = r.Sessions.Peak == 0 || silent && len(l.Scenario.Draw(nil).Messages) > 0
}

// lastJudged is the last time at which a reply was sent early enough to be
// called lost if it is not in the record. Three holds outlast ten of their
// means 0.3% of the time, and fifteen almost never.
func (l *ledger) lastJudged() moment {
	network := &l.Scenario.Network
	return l.end - after(15*network.MixDelay+2*network.LinkTime())
}

// measureReplies follows every block from its spending to its arrival. The
// hold is what the links leave unexplained, so it includes any queueing.
func (l *ledger) measureReplies(r *Report) {
	var judged, arrived, transit float64
	last := l.lastJudged()
	for _, b := range l.blocks {
		if (span{0, l.duration}).holds(b.spent) {
			r.Packets.Reply++
		}
		if b.spent > last {
			continue
		}
		judged++
		if b.arrived != never {
			arrived++
			transit += (b.arrived - b.spent).seconds()
		}
	}
	network := &l.Scenario.Network
	r.Measured.LossOneWay = ratio(judged-arrived, judged)
	r.Measured.OneWay = ratio(transit, arrived)
	r.Measured.ReplyHold = ratio(transit-arrived*network.LinkTime().Seconds(), arrived*float64(len(network.Relays)))
}

func (l *ledger) measureResumption(r *Report, replies []*message) {
	outages := l.emptyLayers()
	var resumes []float64
	for _, m := range replies {
		// One that slipped through before the outage ended was not held up by it.
		for _, outage := range slices.Backward(outages) {
			if m.since < outage.end && m.until >= outage.end {
				resumed := message{since: outage.end, until: m.until}
				resumes = append(resumes, resumed.wait())
				break
			}
		}
	}
	r.Resume.P99, r.Resume.Max, r.Resume.Count = quantile(resumes, 0.99), quantile(resumes, 1), len(resumes)
}

// share is how much of the sample falls within a span.
func (s *sample) share(of span) float64 {
	overlap := min(s.t, of.end) - max(s.t-moment(s.Span), of.start)
	return float64(ratio(float64(max(overlap, 0)), float64(s.Span)))
}

func (l *ledger) measureProcesses(r *Report) {
	r.Cores, r.RSS = map[string]Figure{networkCores: 0}, map[string]Figure{}
	for _, role := range roles {
		r.Cores[role], r.RSS[role] = 0, 0
	}
	var forward, cover, byFault, byOverload float64
	for _, s := range l.samples {
		r.Blocks.Issued += s.Issued
		r.CredentialBytesMax = max(r.CredentialBytesMax, s.CredentialBytesMax)
		r.RSS[s.role] = max(r.RSS[s.role], Figure(s.PeakRSS)/(1<<20))

		share := s.share(span{0, l.duration})
		cores := ratio(share*float64(s.CPU), float64(l.duration))
		r.Cores[s.role] += cores
		if s.role != scenario.Source && slices.Contains(roles, s.role) {
			r.Cores[networkCores] += cores
		}
		forward += share * float64(s.Forward)
		cover += share * float64(s.Cover)
		byFault += share * float64(s.DroppedByFault)
		byOverload += share * float64(s.DroppedByOverload)
	}
	r.Packets.Forward, r.Packets.Cover = int(math.Round(forward)), int(math.Round(cover))
	r.Packets.DroppedByFault = int(math.Round(byFault))
	r.Packets.DroppedByOverload = int(math.Ceil(byOverload)) // part of a drop must not round to none
}
