package intake

// A source may be away when its session is closed, or stop before it has the answer to its own close. So the commit that
// deletes a closed session keeps its last reply, for when the source knocks. These share a fixed number of
// pages, each of which drops its oldest. A source whose reply has been dropped is told that the session is unknown.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/service/store"
)

const (
	// A shard has lastReplyPages of at most lastReplyPage bytes. That is 4 MiB in a cell, for some 30,000 sessions.
	lastReplyPages = 16
	lastReplyPage  = 4 << 10
	// lastReplyDays is how long one is kept at most.
	lastReplyDays = 30
	// sweepEvery is how often a shard looks for older ones.
	sweepEvery = time.Hour
)

// A keptReply is a last reply, and the day on which its session was deleted.
type keptReply struct {
	day uint64
	session.LastReply
}

func dayOf(t time.Time) uint64 { return uint64(max(t.Unix(), 0)) / (24 * 60 * 60) }

func lastReplyKey(shard int, page byte) string {
	return fmt.Sprintf("%s%02d/%02d", lastReplySpace, shard, page)
}

// parseLastReplies returns those of a page that can be read, the newest first.
func parseLastReplies(page []byte) (kept []keptReply) {
	r := wire.NewReader(page)
	for r.More() {
		next := keptReply{day: r.Uint()}
		next.Parse(r)
		if r.Err() != nil {
			break
		}
		kept = append(kept, next)
	}
	return kept
}

// marshalLastReplies makes a page of those that fit, and are not too old.
func marshalLastReplies(kept []keptReply, today uint64) (page []byte) {
	for _, k := range kept {
		longer := k.Append(wire.AppendUints(page, k.day))
		if len(longer) <= lastReplyPage && today <= k.day+lastReplyDays {
			page = longer
		}
	}
	return page
}

// keepLastReplies returns the changes that keep a session's. Call release once those are saved, or have failed.
func (sh *shard) keepLastReplies(replies []session.LastReply) (changes []store.Change, release func()) {
	added := map[byte][]keptReply{}
	for _, last := range replies {
		page := last.Hash() % lastReplyPages
		added[page] = append(added[page], keptReply{dayOf(time.Now()), last})
	}
	pages := slices.Sorted(maps.Keys(added)) // so that two sessions cannot wait for each other
	for _, page := range pages {
		sh.lastReplies[page].Lock()
		changes = append(changes, sh.rewriteLastReplies(page, added[page]...)...)
	}
	return changes, func() {
		for _, page := range pages {
			sh.lastReplies[page].Unlock()
		}
	}
}

// rewriteLastReplies returns the change, if any, that adds to a page and drops what is too old. A page that cannot be read stays as it is.
func (sh *shard) rewriteLastReplies(page byte, added ...keptReply) []store.Change {
	key := lastReplyKey(sh.Index, page)
	e, err := sh.Get(key)
	value := marshalLastReplies(append(added, parseLastReplies(e.Value)...), dayOf(time.Now()))
	if err != nil || slices.Equal(value, e.Value) {
		return nil
	}
	return []store.Change{{Key: key, Value: value, Delete: value == nil}}
}

// sweepLastReplies drops those that are too old, until the shard is lost.
func (sh *shard) sweepLastReplies() {
	for {
		select {
		case <-sh.Done():
			return
		case <-time.After(sweepEvery):
		}
		for page := range byte(lastReplyPages) {
			sh.lastReplies[page].Lock()
			if changes := sh.rewriteLastReplies(page); changes != nil {
				sh.commit(sh.node.ctx, changes) // if it fails, the next sweep tries again
			}
			sh.lastReplies[page].Unlock()
		}
	}
}

// answerAbsent answers a knock for a session that has no state.
func (sh *shard) answerAbsent(knock *session.Hello) {
	e, err := sh.Get(lastReplyKey(sh.Index, knock.Hash()%lastReplyPages))
	if err != nil {
		return // the source will knock again
	}
	for _, kept := range parseLastReplies(e.Value) {
		if replies := kept.Answer(knock); replies != nil {
			sh.confirm(replies)
			return
		}
	}
	sh.confirm(knock.Disown())
}
