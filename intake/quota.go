package intake

import (
	"example.org/wick"
	"example.org/wick/internal/store"
	"example.org/wick/internal/stream"
)

// A Quota says how much more one session may send. What it holds back is never acknowledged, so it
// stays with the source, which goes on offering it.
//
// It is asked before each of the session's steps, with the session locked, and must be quick. load
// says how full the node is: about 1 at the spool's cap, and 2 where sources can add nothing at all.
// Both are reckoned by the default settings if the node's own are lower.
type Quota func(load float64) Allowance

// An Allowance is a [Quota]'s answer. The node's own limits apply as well.
type Allowance struct {
	// Chat is how many bytes the interactive streams may hold and still take more. If it is negative, they take none.
	Chat int64
	// Bulk says that bulk streams may go on. If not, they stop at the end of what they have been granted.
	Bulk bool
}

// SetQuota is for a [Config.Handle]. The quota is not saved, so set it in every step. It takes
// effect at once, even if the step then fails. With nil, only the node's own limits apply.
func SetQuota(tx *wick.Tx, quota Quota) { residentOf(tx).quota = quota }

// load is what a [Quota] is told. A small spool is soon full of honest messages, and its cap sees to that.
func (n *Node) load() float64 {
	used, spoolCap := n.store.Usage()
	spool := float64(used) / float64(max(spoolCap, store.DefaultCap))
	memory := 2 * float64(n.kept()) / float64(max(n.budget, defaultMemory<<20))
	return max(spool, memory)
}

// room returns what the session may take now, and whether its bulk streams may have further grants.
func (r *resident) room() (room stream.Room, grants bool) {
	n := r.shard.node
	room = n.room()
	if r.quota == nil {
		return room, true
	}
	allowed := r.quota(n.load())
	if allowed.Chat < stream.InteractiveWindow {
		quota := int(max(allowed.Chat, stream.NoChat))
		if quota < room.Chat {
			room.Chat = quota
			room.SavedOnly = false // a quota counts all that arrives
		}
	}
	if !allowed.Bulk {
		room.Bulk = max(room.Bulk, stream.Granted)
	}
	return room, allowed.Bulk
}
