package intake

// The store's era changes when it is restored from a backup. The blocks in a backup may have been
// spent since, so their pages are filed under the era, and those of another era are never used.
// The view shows the era, so that sources know when to bring new blocks.

import (
	"strconv"
	"strings"

	"example.org/wick/internal/session"
	"example.org/wick/internal/store"
)

func (n *Node) pagePrefix() string {
	return session.PagePrefix + strconv.FormatUint(n.store.Era(), 36) + "."
}

// storedKey returns the name in the store of a key of a session's state.
func (n *Node) storedKey(key string) string {
	if page, ok := strings.CutPrefix(key, session.PagePrefix); ok {
		return n.pagePrefix() + page
	}
	return key
}

// sortState turns what the store has under a session's prefix into the session's entries, and
// into deletions of the pages of other eras.
func (n *Node) sortState(prefix string, saved []store.Entry) (entries []session.Change, outdated []store.Change) {
	pagePrefix := n.pagePrefix()
	for _, e := range saved {
		key := e.Key[len(prefix):]
		page, current := strings.CutPrefix(key, pagePrefix)
		switch {
		case current:
			entries = append(entries, session.Change{Key: session.PagePrefix + page, Value: e.Value})
		case strings.HasPrefix(key, session.PagePrefix):
			outdated = append(outdated, store.Change{Key: e.Key, Delete: true})
		default:
			entries = append(entries, session.Change{Key: key, Value: e.Value})
		}
	}
	return entries, outdated
}
