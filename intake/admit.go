package intake

import (
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/stream"
)

// Admit asks, in a step, whether the node has room for a reply of some size on one of the session's interactive streams. It returns zero if
// so, and the step then writes. If not, it returns how long the reply's author should wait before asking again.
//
// There is always room unless replies are queueing on their way. Sessions then share what is getting through, and
// those that have little in flight are spared. A source that is away costs nothing, so there is always room for that.
func Admit(tx *api.Tx, id api.StreamID, size int) (retryAfter time.Duration) {
	step := (*driver.Tx)(tx)
	r := residentOf(tx)
	status, open := step.Stream(stream.ID(id))
	if !open || r.isTomb() || step.Stopped() != nil || step.Status().Away {
		return 0
	}
	n := r.shard.node
	retryAfter = n.pressure.Admit(time.Now(), &r.account, size, status.Written, status.Acked)
	if retryAfter > 0 {
		n.metrics.pushedBack.Add(1)
	} else {
		r.admitted = r.machine.Streams.Stream(stream.ID(id))
	}
	return retryAfter
}

// followReplies tells the pressure machine what has become of the replies that it admitted.
func (r *resident) followReplies(now time.Time) {
	if r.admitted == nil {
		return
	}
	status := r.admitted.Status()
	inFlight, lean := r.shard.node.pressure.Follow(now, &r.account, status.Written, status.Acked)
	r.machine.SetLean(lean && inFlight)
	if !inFlight {
		r.admitted = nil
	}
}
