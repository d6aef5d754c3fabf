package archiver

// A node calls the log sound only on evidence: that every archive has stored a beat from less than mostLag ago. The evidence
// runs out by itself. So no restart, election, pause or silent leader can hide a log that has stopped (rule 10).

import (
	"cmp"
	"context"
	"sync"
	"time"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
)

// mostLag is how much a restore may lose.
const mostLag = 2 * archivelog.BeatEvery

const unheardTrouble = "no node shows that the archives have the cell's latest writes, so a recovery may lose them: " +
	"see that the cell has a leader, and that every node names the same archives"

// A lagReport is the leader's word on the log.
type lagReport struct {
	Left    time.Duration // for how long every archive stays within mostLag
	Trouble string
}

// lagMethod is answered only by the leader.
const lagMethod peer.Method[peer.None, lagReport] = "wick.log-lag/1"

// lastReport is what a node has of that word, from whichever leader.
type lastReport struct {
	mu      sync.Mutex
	until   time.Time
	trouble string
}

func (l *lastReport) get() (until time.Time, trouble string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.until, l.trouble
}

func (l *lastReport) take(report lagReport, asked time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if until := asked.Add(report.Left); report.Left > 0 && until.After(l.until) {
		l.until = until
	}
	l.trouble = report.Trouble
}

// Trouble says what is wrong with the log. It is empty only if a restore would lose at most two seconds. It never waits.
func (a *Archiver) Trouble() string {
	if r := a.run.Load(); r != nil {
		return r.trouble()
	}
	until, trouble := a.reported.get()
	if len(a.archives) > 0 && !time.Now().Before(until) {
		return cmp.Or(trouble, unheardTrouble)
	}
	return trouble
}

// keepAskingLag asks about once a beat, and more often while its evidence is running out.
func (a *Archiver) keepAskingLag() {
	for wait := time.Duration(0); sleep(a.ctx, wait); {
		ctx, cancel := context.WithTimeout(a.ctx, mostLag)
		asked := time.Now()
		report, err := askLeader(ctx, a, lagMethod, a.serveLag)
		cancel()
		if err == nil {
			a.reported.take(report, asked)
		}
		until, _ := a.reported.get()
		wait = max(time.Until(until.Add(2*pollEvery-archivelog.BeatEvery)), pollEvery)
	}
}

func (a *Archiver) serveLag(context.Context, peer.None) (lagReport, error) {
	r := a.run.Load()
	if r == nil {
		return lagReport{}, peer.ErrNotReady
	}
	report := lagReport{Left: mostLag, Trouble: r.trouble()}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.lanes {
		report.Left = min(report.Left, time.Until(l.soundUntil))
	}
	return report, nil
}

// vouch takes an object that the archive has stored, and that joins its chain. One that took over a beat is no evidence:
// the next would come after it had run out, and health would pass now and then. The caller has the lock.
func (l *lane) vouch(s stored) {
	until := s.beat.proposed.Add(mostLag)
	if l.failure == nil && s.ended.Sub(s.beat.proposed) <= mostLag-archivelog.BeatEvery && until.After(l.soundUntil) {
		l.soundUntil = until
	}
}

// lags reports that there is no evidence. The caller has the lock.
func (l *lane) lags() bool { return !time.Now().Before(l.soundUntil) }
