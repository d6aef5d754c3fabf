package editor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

// Look asks a desk, which has the times and deliveries and keeps the audit log, and puts this program's verdicts and
// texts in the place of the sealed bodies.
func (p *Program) Look(ctx context.Context, l screens.Looking) (*screens.Conversation, error) {
	if _, err := p.reader(ctx); err != nil {
		return nil, err
	}
	for range 3 { // an honest desk's answers differ only across a restore
		k := p.keyring.Load()
		shown, err := p.look(ctx, l)
		l.Wait = false
		if err == nil && p.awaitKeys(ctx, k, shown) {
			shown, err = p.look(ctx, l)
		}
		if err != errDisagrees {
			return shown, err
		}
	}
	return nil, errDisagrees
}

var errDisagrees = unavailable("The desk's answers about this conversation contradict each other, so it is not shown. Try again; if this goes on, tell your colleagues and your operator.")

func (p *Program) look(ctx context.Context, l screens.Looking) (*screens.Conversation, error) {
	held := 0
	if row := p.index.Row(l.ID); row != nil {
		held = row.Held
	}
	shown, err := p.desks.Look(ctx, l)
	if err != nil {
		return nil, err
	}
	reveal := func(c *conversation) error {
		k := p.keyring.Load()
		if shown.Entries < held || !answers(shown, l) || !c.takeLook(k, shown) {
			return errDisagrees
		}
		shown.Roster = k.withTeams(shown.Roster)
		p.reveal(k, c, shown)
		return c.check(l.Target)
	}
	err = p.with(l.ID, reveal)
	if err == errDisagrees { // most likely the program is behind
		err = p.catchUp(ctx, l.ID)
		if err == nil {
			err = p.with(l.ID, reveal)
		}
	}
	if err == nil {
		err = p.warnOfSameSource(ctx, shown)
	}
	if err != nil {
		return nil, err
	}
	return shown, nil
}

// answers reports whether a stretch is the one that was asked for, with nothing left out.
func answers(shown *screens.Conversation, l screens.Looking) bool {
	for i, e := range shown.Items {
		if e.Position != shown.From+i || e.Position >= shown.Entries {
			return false
		}
	}
	if l.From < 0 {
		return shown.From >= 0 && shown.From+len(shown.Items) == shown.Entries
	}
	return shown.From == l.From && (len(shown.Items) > 0 || l.From >= shown.Entries)
}

// takeLook opens what is new in a stretch, and reports whether the program then has all that it needs to show it.
func (c *conversation) takeLook(k *keyring, shown *screens.Conversation) bool {
	if !c.listed || !shown.Restored.Equal(c.row.Restored) || shown.Keyed != c.row.Keyed || shown.Changed.After(c.row.Changed) {
		return false
	}
	for _, e := range shown.Items {
		if e.Position < len(c.items) && c.items[e.Position].deleted() && e.Document != nil && !deleted(e) {
			return false // it is from just before the deletion, or from after a restore, and a fetch tells which
		}
	}
	fits := c.merge(k, shown.Items)
	return fits && len(c.items) >= shown.Entries
}

func (c *conversation) check(t screens.Target) error {
	if t.Fingerprint != (lanternpost.ID{}) && t.Fingerprint != lanternpost.ID(c.thread.Anchor) {
		return errOtherSource
	}
	return nil
}

// reveal leaves nothing in a stretch that a desk could have worded.
func (p *Program) reveal(k *keyring, c *conversation, shown *screens.Conversation) {
	shown.ID = c.row.ID
	shown.Preview = c.listing().Preview
	if shown.Changed.Before(c.row.Changed) { // part of an earlier list and part of a later one is no list that ever was
		shown.Editors = c.row.Editors
	}
	shown.Editors = c.signedOf(k, shown.Editors)
	shown.Status.Reason = ""
	shown.Answering = slices.DeleteFunc(shown.Answering, func(account string) bool {
		_, known := called(account, k.Personnel.Editors)
		return !known
	})
	shown.Fingerprint = lanternpost.ID(c.fingerprint())
	shown.TeamNumber = c.likelyTeam()
	shown.Team = k.teamName(shown.TeamNumber)
	shown.Reading = screens.Reading{Audience: c.audience(k), Plain: c.plain(k), Warnings: append(p.warnings(k, c), p.filesOnTheirWay(c.row.ID)...)}
	a := c.arrange(k)
	hidden := c.hiddenReplies(k)
	moved := false
	for i, e := range shown.Items {
		if standsIn(e.Kind) && (i == 0 || shown.Items[i-1].Kind != e.Kind) {
			e.Seq = 0 // a page tells of a gap only at its start
		}
		e.Order = a.flaws[e.Position]
		e.Hidden = hidden[e.Position]
		moved = moved || e.Order == sealing.Moved
		shown.Items[i] = c.entry(k, e, &c.items[e.Position])
	}
	if moved { // a document that has merely overtaken a message keeps its position
		slices.SortStableFunc(shown.Items, func(e, f lanternpost.Entry) int { return cmp.Compare(a.ranks[e.Position], a.ranks[f.Position]) })
	}
}

// entry joins what a desk says of an entry to what the program has made of it.
func (c *conversation) entry(k *keyring, e lanternpost.Entry, it *item) lanternpost.Entry {
	said := e
	e.Seal = c.thread.Revise(it.Verdict)
	e.Wider = it.Wider
	e.Text = nil
	e.Document = nil
	switch {
	case standsIn(e.Kind) || deskNote(e):
		e.Seal = sealing.Plain
		e.Text = reworded(said)
		return e
	case deleted(said) || it.deleted():
		e.Seal = sealing.Verified // nothing is left to doubt
		d := cmp.Or(said.Document, new(lanternpost.Document))
		e.Document = &lanternpost.Document{Verdict: d.Verdict, Cancelled: d.Cancelled, Fetched: d.Fetched, Deleted: true}
		return e
	case e.Seal.Good():
		e.Text = it.Text
	case e.Seal == sealing.Former:
		e.Doubted = it.Text
	}
	if e.Kind.Sealed() == 0 {
		e.Kind = lanternpost.Note
	}
	if e.Seal != sealing.Plain && e.Seal != sealing.Stored {
		e.Author = k.people[it.Signer].Account
	}
	if e.Kind == lanternpost.Upload || it.attached() {
		e.Document = new(*said.Document)
		if it.attached() && e.Seal == sealing.Former { // a colleague's key may have gone since
			e.Text = e.Doubted
			e.Doubted = nil
		}
		it.describe(e.Document, e.Text)
		e.Text = nil
	}
	return e
}

// hiddenReplies returns the positions of those that a source hides if they reached it after their writer's key had gone.
// A source names as parents only what it has verified, which shows that the writer's replies up to there came in time.
func (c *conversation) hiddenReplies(k *keyring) map[int]bool {
	hidden := map[int]bool{}
	named := map[sealing.Name]bool{}
	believed := map[sealing.Fingerprint]bool{}
	for i := len(c.items) - 1; i >= 0 && k.List != nil; i-- {
		it := &c.items[i]
		switch {
		case !it.signed():
		case it.Kind.Sealed().FromSource():
			for _, parent := range it.Parents {
				named[parent] = true
			}
		case it.Kind == lanternpost.FromEditor:
			believed[it.Signer] = believed[it.Signer] || named[it.Name] || k.List.Member(it.Signer, c.thread.Team)
			if !believed[it.Signer] {
				hidden[i] = true
			}
		}
	}
	return hidden
}

// describe gives a document its name, and the size and hash that came with that. An attachment's are those of its editor's own file.
func (it *item) describe(d *lanternpost.Document, text []byte) {
	d.Name = string(text)
	if it.attached() {
		a := sealing.ParseAttachment(*it.File, text)
		*d = lanternpost.Document{Name: a.Name, Size: a.Size, Hash: a.Hash, Saved: a.Size, Verdict: d.Verdict, Fetched: d.Fetched}
	} else if it.File != nil {
		d.Size = it.File.Size
		d.Hash = it.File.Hash
		d.Sealed = it.File.Sealed
	}
}

// An arrangement has the flaw of each item, and its rank in the order in which they are shown.
type arrangement struct {
	flaws []sealing.Flaw
	ranks []int
}

func (c *conversation) arrange(k *keyring) *arrangement {
	if c.arranged != nil {
		return c.arranged
	}
	placed := make([]sealing.Placed, len(c.items))
	for i := range c.items {
		it := &c.items[i]
		placed[i] = sealing.Placed{Name: it.Name, Parents: it.Parents, Document: it.Kind == lanternpost.Upload}
		if it.deleted() {
			placed[i].Name = sealing.NameOf(c.thread.Anchor, sealing.KindDocument, sealing.EntryID(it.ID))
		}
		if it.erased() || it.attached() && it.Verdict == sealing.NoKey {
			placed[i].Name = sealing.NameOf(c.thread.Anchor, sealing.KindAttachment, sealing.EntryID(it.ID))
		}
	}
	c.nameClosed(k, placed)
	order, flaws := sealing.Arrange(placed)
	c.arranged = &arrangement{flaws, make([]int, len(placed))}
	for rank, position := range order {
		c.arranged.ranks[position] = rank
	}
	return c.arranged
}

// nameClosed finds the parents that are there, but closed. An entry's name follows from its signer, of whom there are few to try.
func (c *conversation) nameClosed(k *keyring, placed []sealing.Placed) {
	if !slices.ContainsFunc(c.items, func(it item) bool { return it.Verdict == sealing.NoKey }) {
		return
	}
	missing := map[sealing.Name]bool{}
	for _, e := range placed {
		for _, parent := range e.Parents {
			missing[parent] = true
		}
	}
	for _, e := range placed {
		delete(missing, e.Name)
	}
	editors := slices.Collect(maps.Keys(k.people))
	for i, it := range slices.Backward(c.items) {
		if it.Verdict != sealing.NoKey || len(missing) == 0 {
			continue
		}
		signers := editors
		if it.Kind.Sealed().FromSource() {
			signers = []sealing.Fingerprint{c.thread.Anchor}
		}
		for _, signer := range signers {
			if name := sealing.NameOf(signer, it.Kind.Sealed(), sealing.EntryID(it.ID)); missing[name] {
				placed[i].Name = name
				delete(missing, name)
			}
		}
	}
}

// plain reports that the conversation is from before sealing, and that its source has shown no key.
func (c *conversation) plain(k *keyring) bool {
	return !k.Converted.IsZero() && !c.row.Keyed && c.thread.Anchor == sealing.Fingerprint{}
}

// warnings are what an editor should know before writing.
func (p *Program) warnings(k *keyring, c *conversation) (warnings []string) {
	if err := p.checkWriter(k, c); err != nil {
		warnings = append(warnings, err.Error())
	}
	if c.handOverLapsed(k) {
		warnings = append(warnings, "The recovery key that handed this conversation over has been replaced, and the source may go back to its earlier readers. "+
			"Before you write, ask the safe again, with --hand-over.")
	}
	if advice := c.adviceOnMiss(k); advice != "" {
		warnings = append(warnings, advice)
	}
	if c.teamDropped() && c.thread.Restricted() { // otherwise nobody can write
		warnings = append(warnings, errTeamDropped.Error())
	}
	if c.thread.Audience.HandedOver {
		warnings = append(warnings, "Who may read this conversation was set by a key that has since been removed. Check that it is right.")
	}
	if c.thread.Restricted() && slices.ContainsFunc(c.items, func(it item) bool { return it.Verdict == sealing.NoKey && !unshown(it.Kind) }) {
		warnings = append(warnings, "Some entries here are closed to you. Have a colleague share them before you take anyone off this conversation, or only the safe may open them.")
	}
	if c.closedTo(k, c.colleagues(k)...) {
		warnings = append(warnings, "Some entries here are closed to a colleague who has this conversation. If that colleague has a new key, share the past with them. "+
			"If this stays, and those named below should read them, set who may read it again.")
	}
	if n := len(c.Vanished); n > 0 && c.firstHole() < 0 {
		warnings = append(warnings, fmt.Sprintf("Lost at the newsroom: the desk no longer has %d of the entries that this program had verified.", n))
	}
	return warnings
}

// warnOfSameSource names another conversation of a source, if the editor may still see that.
func (p *Program) warnOfSameSource(ctx context.Context, shown *screens.Conversation) error {
	others := slices.DeleteFunc(p.index.Anchored(shown.Fingerprint), func(id lanternpost.ID) bool { return id == shown.ID })
	if len(others) == 0 {
		return nil
	}
	visible, err := p.visibility(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(others, func(id lanternpost.ID) bool { return visible.wordOn(id) != absent }); i >= 0 {
		warning := "The conversation " + others[i].String() + " has the same source. Either the source began again under one codename, or a desk has made a copy."
		shown.Reading.Warnings = append(shown.Reading.Warnings, warning)
	}
	return nil
}
