package archivelog

import "time"

const (
	// LeaseFor outlasts the gap between two beats, and an election.
	LeaseFor = 3 * BeatEvery
	// Outwait is how long a recovery sees the log stand still, or its claim stand, before its last reading.
	// A lease may run from a beat that was never stored, so it is a beat longer, with slack.
	Outwait = LeaseFor + BeatEvery + BeatEvery/2
)

// A Lease lets a node confirm writes that no archive has yet. Either witness will do, so that neither's outage stops chat:
// an archive that lately took a beat and had no claim, or the network, while it knows of no successor.
//
// Only an archive shows a claim. So the network counts only while the cell has beaten without a break since its leader last tried them.
type Lease struct {
	archived time.Time // until when an archive vouches
	beating  time.Time // until when the network may
}

// A Grant is the leader's word on the archives.
type Grant struct {
	Left time.Duration // of LeaseFor since it began to put the last beat that an archive has confirmed
	Down bool          // it has tried, and each is down or too slow
}

// Take takes a grant, with the time at which it was asked for.
func (l *Lease) Take(g Grant, asked time.Time) {
	l.archived = later(l.archived, asked.Add(g.Left))
	l.beating = later(l.beating, l.archived)
	if g.Down {
		l.beating = later(l.beating, asked.Add(LeaseFor))
	}
}

// Beat tells of a beat that the node has now, and lacked when it last looked.
func (l *Lease) Beat(looked, now time.Time) {
	if now.Before(l.beating) {
		l.beating = later(l.beating, looked.Add(LeaseFor))
	}
}

// Holds takes whether most authorities are heard, and their view gives the cell to no other cluster.
func (l Lease) Holds(now time.Time, vouched bool) bool {
	return now.Before(l.archived) || vouched && now.Before(l.beating)
}

func later(t, u time.Time) time.Time {
	if u.After(t) {
		return u
	}
	return t
}
