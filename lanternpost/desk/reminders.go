package desk

// A reminder goes out once for the whole newsroom. The hour after its time is cut into turns of a
// minute, which go round the cells. In a cell's turn, its nodes ask all cells whether it has been sent.
// If not, the one node that wins a claim in the cell's store tries, and tells all cells how it went.
// So a dead node or cell, or one that cannot reach the mail server, costs a minute.
//
// No mail server takes part in our commits. If a node dies just after sending, or cells are cut
// apart, a second copy goes out: that is better than none.

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/remind"
)

const (
	reminderPrefix = "reminder/"
	reminderTurn   = time.Minute
	reminderTurns  = 60
	// sendingTime is the part of a turn in which a reminder may be sent. The rest is for telling of it.
	sendingTime = reminderTurn * 2 / 3
	// sharingTime is how long the cells have to say whether it has been sent, or to hear that.
	sharingTime = sendingTime / 4
	// remindEvery is how often a node looks, on average. It varies, so that no node always wins the claim.
	remindEvery = 2 * time.Second
	// compareEvery is how soon a cell that was cut off learns how the latest reminder went.
	compareEvery = time.Minute
)

// Reminders says when and how editors are told to look at the desk.
type Reminders struct {
	Schedule remind.Schedule
	Channels []remind.Channel
	// Desk is the address that a reminder gives.
	Desk string
}

// A dispatch is how one channel's latest reminder stands. Every cell keeps a copy.
type dispatch struct {
	Channel string
	Due     time.Time
	Turn    int  // the latest that was claimed, from 1
	Tried   bool // in that turn
	Sent    bool
	// Failure is that of the latest try, until the next has an outcome.
	Failure string
}

// rank puts the dispatch that knows more last.
func (a dispatch) rank(b dispatch) int {
	return cmp.Or(a.Due.Compare(b.Due), compareBools(a.Sent, b.Sent), cmp.Compare(a.Turn, b.Turn), compareBools(a.Tried, b.Tried))
}

var dispatchMethod = intake.Method[dispatch, dispatch]("desk.dispatch")

// mergeDispatch keeps the later of this cell's copy and another, and returns it.
func (d *Desk) mergeDispatch(ctx context.Context, news dispatch) (dispatch, error) {
	latest, _, err := d.advanceDispatch(ctx, news)
	return latest, err
}

// advanceDispatch is mergeDispatch, and reports whether this very call saved the news.
func (d *Desk) advanceDispatch(ctx context.Context, news dispatch) (latest dispatch, saved bool, err error) {
	for {
		here := dispatch{Channel: news.Channel}
		e, err := d.load(ctx, reminderPrefix+news.Channel, &here)
		if err != nil || here.rank(news) >= 0 {
			return here, false, err
		}
		err = d.store(ctx, e, news)
		if !errors.Is(err, intake.ErrConflict) {
			return news, err == nil, err
		}
	}
}

// shareDispatch gives a dispatch to every cell that answers, and returns the latest that any has.
// It asks even those that pages pass over as silent: to take a slow cell for a dead one sends a second copy.
func (d *Desk) shareDispatch(ctx context.Context, news dispatch) dispatch {
	ctx, cancel := context.WithTimeout(ctx, sharingTime)
	defer cancel()
	cells := d.cells.All()
	copies := slices.Repeat([]dispatch{news}, len(cells))
	var asking sync.WaitGroup
	for i, cell := range cells {
		asking.Go(func() {
			if theirs, err := dispatchMethod.Ask(ctx, d.node, cell, news); err == nil {
				copies[i] = theirs
			}
		})
	}
	asking.Wait()
	return slices.MaxFunc(copies, dispatch.rank)
}

// keepReminding looks after one channel until ctx ends.
func (d *Desk) keepReminding(ctx context.Context, channel remind.Channel) error {
	known := dispatch{Channel: channel.Name()}
	compare := rate.Sometimes{Interval: compareEvery}
	for {
		compare.Do(func() { known = d.shareDispatch(ctx, known) })
		known = d.remind(ctx, channel, known)
		d.dispatches.set(known)
		select {
		case <-time.After(remindEvery/2 + rand.N(remindEvery)):
		case <-ctx.Done():
			return nil
		}
	}
}

// remind sends the reminder if that falls to this node now. It takes and returns the latest dispatch
// that the node knows of, so an outcome that could not be saved is saved the next time.
func (d *Desk) remind(ctx context.Context, channel remind.Channel, known dispatch) dispatch {
	ctx, cancel := context.WithTimeout(ctx, reminderTurn)
	defer cancel()
	latest, err := d.mergeDispatch(ctx, known)
	if err != nil {
		return known
	}
	if _, synchronised := d.clockError(); !synchronised {
		return latest // a claim by a clock that is ahead would hold back all reminders until its time
	}
	began := time.Now()
	now := d.now()
	due := d.cfg.Reminders.Schedule.Latest(now)
	claim := dispatch{Channel: channel.Name(), Due: due, Turn: 1 + int(now.Sub(due)/reminderTurn)}
	left := sendingTime - now.Sub(due)%reminderTurn
	if claim.rank(latest) <= 0 || !d.hasTurn(claim.Turn) || left < sendingTime/2 {
		return latest
	}
	latest = d.shareDispatch(ctx, latest)
	if claim.rank(latest) <= 0 {
		return latest
	}
	claim.Failure = latest.Failure
	_, won, _ := d.advanceDispatch(ctx, claim) // after an error, the turn is another node's or nobody's
	if !won {
		return latest
	}
	// The deadline also stops a node that was paused from sending in another's turn.
	sending, stop := context.WithDeadline(ctx, began.Add(left))
	defer stop()
	outcome := d.dispatchOn(sending, channel, claim)
	return d.shareDispatch(context.WithoutCancel(ctx), outcome)
}

func (d *Desk) hasTurn(turn int) bool {
	cells := d.cells.All()
	slices.Sort(cells)
	return turn <= reminderTurns && cells[(turn-1)%len(cells)] == d.node.Cell()
}

func (d *Desk) dispatchOn(ctx context.Context, channel remind.Channel, claim dispatch) dispatch {
	sent, err := channel.Send(ctx, remind.Reminder{Due: claim.Due, Desk: d.cfg.Reminders.Desk})
	outcome := dispatch{Channel: claim.Channel, Due: claim.Due, Turn: claim.Turn, Tried: true, Sent: sent}
	if err != nil {
		outcome.Failure = err.Error()
		d.cfg.Log.Error("a reminder failed", "channel", channel.Name(), "err", err)
	}
	return outcome
}

// dispatches are what this node last knew of each channel, for the pages and the metrics.
type dispatches struct {
	mu        sync.Mutex
	byChannel map[string]dispatch
}

func (s *dispatches) set(latest dispatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byChannel == nil {
		s.byChannel = map[string]dispatch{}
	}
	s.byChannel[latest.Channel] = latest
}

func (s *dispatches) all() (all []dispatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, latest := range s.byChannel {
		all = append(all, latest)
	}
	slices.SortFunc(all, func(a, b dispatch) int { return cmp.Compare(a.Channel, b.Channel) })
	return all
}

var reminderFailing = prometheus.NewDesc("lanternpost_reminder_failing", "1 if the latest try to send the editors' reminder failed.", []string{"channel"}, nil)

// Describe and Collect implement [prometheus.Collector].
func (s *dispatches) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- reminderFailing }

func (s *dispatches) Collect(metrics chan<- prometheus.Metric) {
	for _, latest := range s.all() {
		failing := 0.0
		if latest.Failure != "" {
			failing = 1
		}
		metrics <- prometheus.MustNewConstMetric(reminderFailing, prometheus.GaugeValue, failing, latest.Channel)
	}
}
