package report

import (
	"fmt"
	"slices"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

// Beyond these, the waits that a run measures are not only the system's.
const (
	// strainLasts is as long as a surge needs to move the 99th percentile.
	strainLasts = 3 // samples
	fullShare   = 0.95
	stolenShare = 0.05
	lateBy      = second / 2
)

// Strain says whether a run measured the system, or what it ran on.
type Strain struct {
	// Limit is "host" if the nodes' processors were full or any were starved. Or else it is "lab" if the sources' own
	// were full, or sources, readers or editors fell behind. Or else it is "none".
	Limit string `json:"limit"`

	// Shares of the worst few seconds of any machine.
	Busy     Figure `json:"host_busy"`
	LabBusy  Figure `json:"lab_busy"` // zero if the sources had no processors of their own
	Stolen   Figure `json:"host_stolen"`
	DiskBusy Figure `json:"intake_disk_busy"`

	EditorStall Figure `json:"editor_stall_s"`
	IntakeStall Figure `json:"intake_stall_s"`
}

// A Use is what one role's threads did over the duration, in cores. For the rest of their time they had nothing to do.
type Use struct {
	Computing Figure `json:"computing"`
	Kernel    Figure `json:"kernel"`
	Runnable  Figure `json:"runnable"`
}

func (l *ledger) measureUse() map[string]Use {
	uses := map[string]Use{}
	for _, s := range l.samples {
		if !slices.Contains(roles, s.role) && s.role != scenario.Editor {
			continue
		}
		cores := func(used int64) Figure { return ratio(s.share(span{0, l.duration})*float64(used), float64(l.duration)) }
		u := uses[s.role]
		u.Computing += cores(s.CPU - s.Kernel)
		u.Kernel += cores(s.Kernel)
		u.Runnable += cores(s.Runnable)
		uses[s.role] = u
	}
	return uses
}

func (l *ledger) measureStrain(sourceLag moment) (st Strain) {
	byNode := map[string][]sample{}
	for _, s := range l.samples {
		if s.share(span{0, l.duration}) > 0 {
			byNode[s.node] = append(byNode[s.node], s)
		}
	}
	for _, samples := range byNode {
		slices.SortFunc(samples, func(a, b sample) int { return int(a.t - b.t) })
		for i, s := range samples {
			stall := Figure(moment(s.StallMax).seconds())
			if s.role == scenario.Editor {
				st.EditorStall = max(st.EditorStall, stall)
			} else {
				st.IntakeStall = max(st.IntakeStall, stall)
			}
			if i+strainLasts <= len(samples) {
				st.note(samples[i : i+strainLasts])
			}
		}
	}
	switch {
	case st.Busy > fullShare || st.Stolen > stolenShare:
		st.Limit = "host"
	case st.LabBusy > fullShare || sourceLag > lateBy || st.EditorStall > Figure(lateBy.seconds()):
		st.Limit = "lab"
	default:
		st.Limit = "none"
	}
	return st
}

// note takes some samples in a row, of one process.
func (st *Strain) note(samples []sample) {
	var sum record.Sample
	for _, s := range samples {
		sum.Span += s.Span
		sum.DiskBusy += s.DiskBusy
		sum.Host.Add(s.Host, 1)
		sum.Lab.Add(s.Lab, 1)
	}
	st.Busy = max(st.Busy, ratio(float64(sum.Host.All-sum.Host.Idle), float64(sum.Host.All)))
	st.LabBusy = max(st.LabBusy, ratio(float64(sum.Lab.All-sum.Lab.Idle), float64(sum.Lab.All)))
	st.Stolen = max(st.Stolen, ratio(float64(sum.Host.Stolen+sum.Lab.Stolen), float64(sum.Host.All+sum.Lab.All)))
	st.DiskBusy = max(st.DiskBusy, ratio(float64(sum.DiskBusy), float64(sum.Span)))
}

func (r *Report) strainRow() Row {
	st := r.Strain
	verdict := map[string]string{"host": "the host", "lab": "the lab", "none": "neither the host nor the lab"}[st.Limit]
	busy := fmt.Sprintf("%.0f%% busy", 100*st.Busy)
	if st.LabBusy > 0 {
		busy += fmt.Sprintf(" (the sources' own processors %.0f%%)", 100*st.LabBusy)
	}
	return Row{"the limit", fmt.Sprintf("%s: at worst %s, %.0f%% stolen; sources and readers %v s behind, editors %v, an intake node %v",
		verdict, busy, 100*st.Stolen, max(r.Sources.LagMax, r.Readers.LagMax), st.EditorStall, st.IntakeStall)}
}
