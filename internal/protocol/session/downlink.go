package session

import (
	"math"
	"time"
)

// This file is the control of congestion on the way down. The source reads two signs from each second of a download:
// how much later than ever the quickest reply came, and how many of the blocks that were spent brought one.

const (
	// Replies a second: the first are 13 Mbit/s, and the least are what a source that is not fast is sent.
	firstReplies = 400
	leastReplies = gentleReplies
	mostReplies  = 1200
	// A sample without congestion raises the rate by eagerStep, or by waryStep once there has been any. One with it sets the rate to
	// backOff of what was arriving, or half of that to empty a long queue.
	eagerStep = 1.6
	waryStep  = 1.1
	backOff   = 0.8

	// A sample has at least so much time, and so many blocks.
	sampleTime   = time.Second
	sampleBlocks = 96
	// downQueue is more than the quickest holds of two samples differ by.
	downQueue = 600 * time.Millisecond
	// A sample is short of replies if it has downShare of those that the view predicts, less downLuck standard deviations.
	downShare = 0.9
	downLuck  = 3
)

// A downlink is how many replies a second the network and the source's link take.
type downlink struct {
	rate    float64
	full    float64 // what was arriving at the last congestion; zero if there has been none
	usedAt  time.Time
	oldNews time.Time     // samples that began before this cannot show what the last slowing has done
	base    time.Duration // the least delay of any reply, with the difference between the clocks
	samples []sample      // the last is still growing
}

// A sample is the replies on a run of spent blocks, which it knows by their snapshots' counts.
type sample struct {
	from, to uint32
	began    time.Time
	ended    time.Time
	arrived  int           // of those replies
	passing  int           // of any, until it ended
	delay    time.Duration // the least of those
}

func (s *sample) short(listed float64) bool {
	predicted := (1 - listed) * float64(s.to-s.from)
	return float64(s.arrived) < downShare*predicted-downLuck*math.Sqrt(predicted*listed)
}

// limit returns the rate to ask for.
func (d *downlink) limit(now time.Time) float64 {
	if d.rate == 0 || now.Sub(d.usedAt) > restartAfter {
		*d = downlink{rate: firstReplies}
	}
	d.usedAt = now
	return d.rate
}

// observe takes a reply of a download.
func (d *downlink) observe(now time.Time, p *body, roundTrip time.Duration, listed float64) {
	d.limit(now)
	spent := p.snapshot.Spent
	delay := now.Sub(time.UnixMilli(int64(p.count.clock)))
	if d.samples == nil {
		d.base = delay
		d.samples = []sample{{from: spent, to: spent, began: now, delay: delay}}
	}
	d.base = min(d.base, delay)
	last := &d.samples[len(d.samples)-1]
	last.to = max(last.to, spent)
	last.passing++
	last.delay = min(last.delay, delay)
	for i := range d.samples {
		if s := &d.samples[i]; s.from < spent && spent <= s.to {
			s.arrived++
		}
	}
	if now.Sub(last.began) < sampleTime || last.to-last.from < sampleBlocks {
		return
	}
	last.ended = now
	congested := last.delay-d.base > downQueue && last.began.After(d.oldNews)
	// Loss shows later than a queue, since the slowest replies must be waited for.
	for now.Sub(d.samples[0].ended) > roundTrip {
		s := d.samples[0]
		d.samples = d.samples[1:]
		congested = congested || s.began.After(d.oldNews) && s.short(listed)
	}
	arriving := float64(last.passing) / now.Sub(last.began).Seconds()
	switch {
	case congested:
		share := backOff
		if last.delay-d.base > longQueue {
			share /= 2
		}
		d.rate = max(share*arriving, leastReplies)
		d.full = arriving
		d.oldNews = now.Add(roundTrip)
	case now.Before(d.oldNews) || arriving < d.rate/3: // the present rate has yet to be tried
	case d.full > 0: // it stays near what arrives, since loss would be seconds in showing
		d.rate = max(d.rate, backOff*d.full, min(min(d.rate, arriving*waryStep)*waryStep, mostReplies))
	default:
		d.rate = min(d.rate*eagerStep, mostReplies)
	}
	d.samples = append(d.samples, sample{from: last.to, to: last.to, began: now, delay: delay})
}
