package store

import "time"

// Every node applies every write, on one thread. When a node dies in a surge, the others are offered
// more than that thread can take, and editors' messages would queue behind work that could have waited.
// So a node whose commits begin to queue says so in its fence, and the whole cluster is then in a rush:
// sessions put off saving their blocks, and the spool's upkeep slows down.
//
// A rush begins within a second, and costs nobody anything that they can see. What lasts for
// longer is strain, which package intake answers by holding back newcomers and documents.

const (
	// Commits count as queueing if they wait for longer than twice the quickest group, and this much more. The
	// quickest group is what distance and disks cost with no load. Even then a commit waits for up to
	// [replica.GroupEvery] before its group starts.
	queueingAfter = 100 * time.Millisecond
	// waitMemory is about how many groups are averaged, so that one slow sync is not a rush.
	waitMemory = 4
	// quickestMemory is the same for the quickest group: minutes, so that no surge is taken for the norm.
	quickestMemory = 1 << 13
	// rushLingers keeps the work that was put off from coming back at the first quick group.
	rushLingers = 2 * time.Second
)

// A queueGauge tells whether a tenure's commits are queueing. Only the goroutine that saves them uses it.
type queueGauge struct {
	quickest time.Duration
	meanWait time.Duration
	until    time.Time // when the rush ends, unless commits queue again
}

// note takes how long a group took to save, and how long its oldest commit waited in all.
func (g *queueGauge) note(now time.Time, took, waited time.Duration) {
	if g.quickest == 0 || took < g.quickest {
		g.quickest = took
	}
	g.quickest += (took - g.quickest) / quickestMemory
	g.meanWait += (waited - g.meanWait) / waitMemory
	if g.meanWait > queueingAfter+2*g.quickest {
		g.until = now.Add(rushLingers)
	}
}

func (g *queueGauge) queueing(now time.Time) bool { return now.Before(g.until) }

// anyQueueing reports whether some live tenure says that its commits are queueing.
func (tab *table) anyQueueing() bool {
	for _, c := range tab.conditions {
		if c&queueing != 0 {
			return true
		}
	}
	return false
}
