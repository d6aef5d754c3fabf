package editor

// An entry is signed for its source, and not for a conversation's ID. So a desk can copy a restricted conversation under
// another ID, and leave out its audience entries, or put in those of an editor who is shut out. What is signed in the copy
// also holds in the original. So the program keeps, for each source that has had an audience, the one ID in which it may write.
// Another ID with the very same audience adds no reader. Voiding makes one of a conversation from before sealing.

import (
	"crypto/sha256"
	"encoding/json"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

var errCopy = conflict("This source has had a restriction in another conversation. Either it began again, or a desk has made a copy with other readers. " +
	"Check who should read this one, and set that before you write.")

// A claim says where a source's audience stands. Its ID is zero once two conversations have had one, until this editor sets it.
type claim struct {
	ID     lanternpost.ID
	Serial uint32 // the greatest; zero if there has been no audience
	// Audience is the digest of the one that stands under ID.
	Audience lanternpost.Hash `json:",omitzero"`
}

func (c *conversation) audienceDigest() lanternpost.Hash {
	a := c.thread.Audience
	a.HandedOver = false // these depend on when it was fetched
	a.Newer = nil
	return sha256.Sum256(encoded([]any{c.thread.Team, a}))
}

// covers reports whether a conversation is the one that has the claim, or has the same team and audience.
func (kept claim) covers(c *conversation) bool {
	return kept.Serial == 0 || kept.ID == c.row.ID || kept.Audience == c.audienceDigest()
}

func claimName(c *conversation) string { return "audience " + c.thread.Anchor.String() }

func (p *Program) claimOn(c *conversation) (kept claim) {
	text, _ := p.remnant(claimName(c)) // a damaged index fails the next read too
	json.Unmarshal(text, &kept)
	return kept
}

// recallClaim has a conversation know its source's greatest serial, and reports whether it may be a copy.
func (p *Program) recallClaim(c *conversation) (disputed bool) {
	kept := p.claimOn(c)
	c.thread.Seen = max(c.thread.Seen, kept.Serial)
	return !kept.covers(c)
}

// noteClaim follows a change of a conversation's audience. Only one that this editor has chosen ends a dispute.
func (p *Program) noteClaim(c *conversation, chosen bool) {
	if !c.listed || c.thread.Anchor == (sealing.Fingerprint{}) || c.thread.Audience.Serial == 0 {
		return
	}
	p.claiming.Lock()
	defer p.claiming.Unlock()
	kept := p.claimOn(c)
	next := claim{Serial: max(kept.Serial, c.thread.Audience.Serial)}
	if chosen || kept.covers(c) {
		next = claim{c.row.ID, c.thread.Audience.Serial, c.audienceDigest()}
	}
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	p.cache.remnants[claimName(c)] = encoded(next)
}

// firstListed returns the accounts that a restriction from before sealing had when this program first saw its source's key.
// Nobody has signed that list, so a desk cannot add to it later. It is nil once there is an audience.
func (p *Program) firstListed(c *conversation) (accounts []string) {
	if c.thread.Audience.Serial > 0 || c.thread.BeganSealed || c.fingerprint() == (sealing.Fingerprint{}) {
		return nil
	}
	name := "listed " + c.thread.Anchor.String()
	text, err := p.remnant(name)
	if text != nil || err != nil {
		json.Unmarshal(text, &accounts) // what is damaged lists nobody
		return accounts
	}
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	p.cache.remnants[name] = encoded(c.row.Editors)
	return c.row.Editors
}
