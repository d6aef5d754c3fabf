package newsroom

// A return's copies lie beside its deletions on the disk, so one fault can undo both. After a salvage with
// losses, a session is therefore held against the one that has copied it, before it is purged or left unlisted.

import (
	"context"
	"crypto/sha256"
	"iter"
	"maps"
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/ledger"
)

// purgeCopied purges a session that a later one has copied, unless it is rescued.
func (n *Newsroom) purgeCopied(ctx context.Context, r Ref, later wick.SessionID) error {
	rescued, err := n.rescue(ctx, r, later)
	switch {
	case err != nil:
		return err
	case rescued:
		return n.leave(ctx, r.ID, r.Session)
	}
	return n.purge(ctx, r.ID, r.Session)
}

// rescue has a session go live again if it has the only copy of anything. It is held to the later one's restriction.
func (n *Newsroom) rescue(ctx context.Context, r Ref, later wick.SessionID) (rescued bool, err error) {
	if salvaged, err := n.isSalvaged(ctx); !salvaged {
		return false, err
	}
	own, err := n.contentsOf(ctx, r.Session)
	if err != nil {
		return false, err
	}
	theirs, err := n.contentsOf(ctx, later)
	if err != nil || theirs.Stage == deleting {
		return false, err
	}
	if theirs.Stage == absent {
		return false, errUnsure // it has just gone
	}
	n.addFolded(ctx, &theirs, own.folded())
	if theirs.include(own) {
		return false, ctx.Err()
	}
	// One that is voiding or frozen may yet be set apart, and this would then be left with the codename.
	t := thawing{Queued: own.Queued, Apart: theirs.Apart || theirs.Voiding || theirs.Stage == frozen, Void: theirs.Void || theirs.Voiding}
	if theirs.restrictedByEditors() {
		t.Editors = theirs.Editors
	}
	names, err := n.namesOfParts(ctx, later, &theirs.head)
	if err != nil {
		return false, err
	}
	err = callThaw.tell(ctx, n, r.Session, t)
	if err == nil && !t.Apart {
		err = n.partFrom(ctx, r.Session, &theirs.head, names)
	}
	return true, unlessAbsent(err)
}

// partFrom sets a session apart that has gone live behind a later one, and takes that one's names from it. It goes by what
// the later was before: if it has been deleted or voided since, divideParts would leave the codename to the earlier.
func (n *Newsroom) partFrom(ctx context.Context, session wick.SessionID, later *head, names []string) error {
	h, err := n.savedHead(ctx, session)
	if err != nil || h.Stage != live || h.ID != later.ID || h.compare(*later) >= 0 {
		return err
	}
	return callDisown.tell(ctx, n, session, disowning{Names: names, Apart: true})
}

// isSalvaged reports a salvage with losses whose checks are not yet done.
func (n *Newsroom) isSalvaged(ctx context.Context) (bool, error) {
	for _, err := range n.node.Entries(ctx, salvagePrefix, "") {
		return err == nil, err
	}
	return false, nil
}

// The contents of a session are what it has of its conversation.
type contents struct {
	head
	entries   map[int][sha256.Size]byte // by position
	documents []string                  // their records' keys, which outlast their deletion
}

// contentsOf leaves out what is folded.
func (n *Newsroom) contentsOf(ctx context.Context, session wick.SessionID) (c contents, err error) {
	c.entries = map[int][sha256.Size]byte{}
	for stored, err := range n.node.Records(ctx, session, documentTable) {
		if err != nil {
			return c, err
		}
		c.documents = append(c.documents, stored.Key)
	}
	for stored, err := range n.node.Records(ctx, session, ledger.Log) {
		if err != nil {
			return c, err
		}
		p, _ := decodePage(stored.Value) // one that cannot be read has nothing
		c.add(p)
	}
	c.head, err = n.savedHead(ctx, session) // last, since it may be folding
	return c, err
}

// addFolded adds the segments that end after a position. One that was folded since the salvage may have a gap before it.
func (n *Newsroom) addFolded(ctx context.Context, c *contents, after int) {
	for index, s := range c.Segments {
		if s.End > after {
			p, _ := n.readSegment(ctx, &c.head, index) // one that cannot be read may be lost
			c.add(p)
		}
	}
}

func (c *contents) add(p page) { maps.Insert(c.entries, p.sums()) }

// sums yields the position of each entry, and the sum of its text.
func (p *page) sums() iter.Seq2[int, [sha256.Size]byte] {
	return func(yield func(int, [sha256.Size]byte) bool) {
		for position, r := range p.runs(0) {
			for i, text := range r.Texts {
				if !yield(position+i, sha256.Sum256(text)) {
					return
				}
			}
		}
	}
}

// include reports that another session has nothing more.
func (c *contents) include(other contents) bool {
	if other.folded() > 0 && other.Key != c.Key {
		return false
	}
	for position, sum := range other.entries {
		if position >= other.folded() && c.entries[position] != sum {
			return false
		}
	}
	return !slices.ContainsFunc(other.documents, func(key string) bool { return !slices.Contains(c.documents, key) })
}
