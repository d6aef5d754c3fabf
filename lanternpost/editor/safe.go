package editor

// The safe's side of a recovery. It has no I/O, and believes nothing of a request that is not signed.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/search"
)

// A Safe answers requests with the recovery key.
type Safe struct {
	// Keys are the recovery key, and any that it has replaced.
	Keys []sealing.Seed
	// Enrolment is the public key that must have signed the request's list.
	Enrolment [32]byte
	// Code is from the screen of the editor who asks.
	Code string
	// HandOver also gives that editor the entries that were sealed to others. Where they are not in the audience, it makes them the only reader.
	//
	// It recovers a conversation whose audience has all gone; there is no gain to measure. It is off because it overrides a
	// source's choice, or a restriction. Set it once a run without has shown what it would give. See journal/editors-program.md.
	HandOver bool
	// Only, if it has any, are the conversations for which HandOver counts.
	Only []lanternpost.ID
	Now  time.Time
}

// A Report says what an answer gives.
type Report struct {
	Editor   string
	TeamKeys int
	// Given and Withheld have a line for each conversation.
	Given, Withheld []string
}

// A recovery is the work on one request.
type recovery struct {
	sealing.Trust
	handOver bool // for the conversation in hand
	me       *sealing.Keys
	keys     map[sealing.KeyID]*sealing.Keys // the teams', and earlier recovery keys
	editor   sealing.Person
	theirs   map[sealing.KeyID]bool // the keys of that editor's teams, and those that their account has had
	dropped  map[sealing.KeyID]bool // as in the request
	answer   answer
	report   Report
}

// Answer returns the file that answers a request.
func (s Safe) Answer(file []byte) ([]byte, Report, error) {
	var asked request
	if err := decode(file, &asked, &asked.Format, requestFormat); err != nil {
		return nil, Report{}, err
	}
	r, err := s.check(asked)
	if err == nil {
		err = r.rewrap(asked.Wraps, asked.Dropped)
	}
	if err != nil {
		return nil, Report{}, err
	}
	for _, id := range s.Only {
		if !slices.ContainsFunc(asked.Conversations, func(c requested) bool { return c.ID == id }) {
			return nil, Report{}, fmt.Errorf("the request has no conversation %s: take the ID from what a run without --hand-over prints", id)
		}
	}
	for _, c := range asked.Conversations {
		r.handOver = s.HandOver && (len(s.Only) == 0 || slices.Contains(s.Only, c.ID))
		r.recover(c)
	}
	return encoded(r.answer), r.report, nil
}

func (s Safe) check(asked request) (r *recovery, err error) {
	signed, err := directory.ParseCharter(asked.List)
	if err != nil || signed.Address != s.Enrolment {
		return nil, errors.New("the request's key list is not signed by that enrolment key: check the key against the masthead's file")
	}
	r = &recovery{keys: map[sealing.KeyID]*sealing.Keys{}, answer: answer{Format: answerFormat, Editor: asked.Editor}}
	r.List, err = sealing.ParseList(signed.Card)
	if err == nil {
		r.Personnel, err = sealing.ParsePersonnel(asked.Personnel, r.List)
	}
	if err != nil {
		return nil, err
	}
	r.Address = r.List.Address
	r.Recovery = asked.Recovery
	r.Converted = asked.Converted
	r.Began = s.Now
	for _, seed := range s.Keys {
		keys := seed.Keys()
		r.keys[keys.Identity().Key().ID()] = keys
	}
	r.me = r.keys[asked.Recovery.Key().ID()]
	r.editor, _ = r.Personnel.Person(asked.Editor.Fingerprint())
	r.report.Editor = r.editor.Name
	r.theirs = map[sealing.KeyID]bool{}
	for _, person := range r.Personnel.Editors {
		r.theirs[person.Identity.Key().ID()] = person.Account == r.editor.Account
	}
	switch {
	case r.me == nil || r.me.Identity() != asked.Recovery:
		return nil, errors.New("that is not the recovery key that the newsroom's masthead names: give that one too")
	case !r.InDate():
		return nil, fmt.Errorf("the request's key list lasts until %s, and is not in date by this computer's clock: set the clock, or make a new request", r.List.Expires.Format(time.DateOnly))
	case !r.List.Member(asked.Editor.Fingerprint(), 0):
		return nil, errors.New("the request is from a key that is not enrolled: enrol it first")
	case !sameCode(s.Code, codeOf(r.Address, asked.Editor, r.editor.Account)):
		return nil, errors.New("that is not the code of the editor who made the request: read it again from their own screen")
	}
	return r, nil
}

// rewrap opens every team's seed, and gives the editor those of their own teams. A dropped key's number
// may have gone to another team, so its seed stays here, and what it opens counts as sealed to others.
func (r *recovery) rewrap(wraps []filing.Wrap, dropped []sealing.TeamKey) error {
	safes := map[sealing.Fingerprint]*sealing.Keys{}
	for _, keys := range r.keys {
		safes[keys.Identity().Fingerprint()] = keys
	}
	r.dropped = map[sealing.KeyID]bool{}
	for i, key := range slices.Concat(r.Personnel.Keys, dropped) {
		id := key.Key.ID()
		for _, w := range wraps {
			if w.Key != id || safes[w.To] == nil || r.keys[id] != nil {
				continue
			}
			seed, err := safes[w.To].UnwrapTeam(r.Address, key.Key, w.Sealed)
			if err != nil {
				continue
			}
			r.keys[id] = seed.Keys()
			r.dropped[id] = i >= len(r.Personnel.Keys)
			if !r.dropped[id] && r.member(teamOf(seed)) {
				r.theirs[id] = true
				given, err := wrapTo(r.Address, seed, r.editor.Identity)
				if err != nil {
					return err
				}
				r.answer.Wraps = append(r.answer.Wraps, given)
			}
		}
	}
	r.report.TeamKeys = len(r.answer.Wraps)
	return nil
}

func (r *recovery) member(team uint16) bool {
	return r.List.Member(r.editor.Identity.Fingerprint(), team)
}

// recover answers for one conversation. A desk may have chosen its audience, so the safe signs none unless it is to hand over,
// and gives the rest of that audience only what was meant for their whole team.
func (r *recovery) recover(c requested) {
	thread := sealing.NewThread(r.me, sealing.Recovery, c.ID, func(id sealing.KeyID) *sealing.Keys { return r.keys[id] })
	items := r.open(thread, c)
	keys := r.sort(items, thread.Team)
	doubt := settleTeam(thread, c)
	line := fmt.Sprintf("%s (%s)", search.Nickname(cmp.Or(lanternpost.ID(thread.Anchor), c.ID)), c.ID)
	theirs := thread.Admits(&r.Trust, r.editor.Identity) && !thread.AudienceMissing()
	if r.handOver && c.Missed {
		theirs = false
		thread.Team = sourcesTeam(items, thread.Team, c.Teams)
	}
	unnamed := ""
	if keys.unnamed > 0 {
		unnamed = fmt.Sprintf(", of which %d are sealed to the safe alone, by a release that did not sign whom they were for", keys.unnamed)
	}
	if !r.handOver && (len(keys.others) > 0 || !theirs) {
		r.report.Withheld = append(r.report.Withheld, fmt.Sprintf("%s: %d entries%s", line, len(keys.others), unnamed))
	}
	if r.handOver && len(keys.others) > 0 {
		line += fmt.Sprintf("; %d entries that were SEALED TO OTHERS%s", len(keys.others), unnamed)
		keys.own = append(keys.own, keys.others...)
	}
	var messages []filing.Message
	switch {
	case theirs:
	case !r.handOver:
		return
	case doubt != "":
		line += "; only to read, since " + doubt + ": ask again once the source has written"
		if len(keys.team)+len(keys.own) == 0 {
			r.report.Given = append(r.report.Given, line)
		}
	default:
		line += "; HANDED OVER to them alone"
		messages = append(messages, audienceMessage([]sealing.Person{r.editor}))
		thread.Seen = max(thread.Seen, r.lastSerial(items))
		if !r.member(thread.Team) {
			thread.Team = 0
		}
	}
	if len(messages) > 0 {
		messages[0].Known = c.Length
	}
	all := batch{Submission: screens.Submission{Target: screens.Target{ID: c.ID}, Messages: append(messages, shareMessages(keys.team)...)}}
	own := batch{Submission: screens.Submission{Target: screens.Target{ID: c.ID}, Messages: shareMessages(keys.own)}}
	own.only = []sealing.Identity{r.editor.Identity}
	if len(all.Messages)+len(own.Messages) == 0 {
		return
	}
	alone := thread.With(thread.State)
	alone.Audience = sealing.Audience{}
	alone.Seen = 0
	if err := cmp.Or(all.seal(&r.Trust, r.me, thread), own.seal(&r.Trust, r.me, alone)); err != nil { // a source's bad key costs only its own conversation
		r.report.Withheld = append(r.report.Withheld, line+"; "+err.Error())
		return
	}
	r.answer.Conversations = append(r.answer.Conversations, answered{c.ID, append(all.Messages, own.Messages...)})
	r.report.Given = append(r.report.Given, line)
}

// open judges a history as a source's device would, which tries again what it doubted for as long as that changes the audience.
func (r *recovery) open(thread *sealing.Thread, c requested) (items []item) {
	for _, e := range c.Entries {
		items = append(items, openedOf(e, thread.Open(&r.Trust, e)))
	}
	for again := true; again; {
		serial := thread.Audience.Serial
		for i, e := range c.Entries {
			ahead := e.Kind == sealing.KindAudience && items[i].Serial > thread.Audience.Serial
			_, byEditor := r.Personnel.Person(items[i].Signer)
			unproved := c.NoHistory && !byEditor // a return has nothing that bears out a replaced key
			if (ahead || items[i].Verdict == sealing.Former) && !unproved {
				items[i] = openedOf(e, thread.Open(&r.Trust, e))
			}
		}
		again = thread.Audience.Serial > serial
	}
	return items
}

// openedOf takes an introduction for a message, which has the same writer and readers.
func openedOf(e sealing.Entry, o sealing.Opened) item {
	it := item{Kind: lanternpost.FromSource}
	for _, kind := range []lanternpost.Kind{lanternpost.FromEditor, lanternpost.Note, lanternpost.Audience, lanternpost.Share} {
		if kind.Sealed() == e.Kind {
			it.Kind = kind
		}
	}
	return it.with(o)
}

// lastSerial returns that of the latest audience which a recovery key has signed. Some programs may hold it, though this history does not.
func (r *recovery) lastSerial(items []item) (serial uint32) {
	for _, it := range items {
		for _, keys := range r.keys {
			if it.Kind == lanternpost.Audience && it.Signer == keys.Identity().Fingerprint() {
				serial = max(serial, it.Serial)
			}
		}
	}
	return serial
}

// entryKeys are those of a conversation that no team's key in the answer opens, by whom their writers meant them for.
type entryKeys struct {
	team, own, others []sealing.Shared
	// unnamed counts those of the others that may have been meant for the editor who asks. Nothing signed says so.
	unnamed int
}

// sort goes by the [ledger], since whoever asks could leave out audience entries, or sign one of their own.
func (r *recovery) sort(items []item, team uint16) (keys entryKeys) {
	l := newLedger(&r.Trust, items)
	serials := r.vouchedSerials(items)
	for i := range items {
		it := &items[i]
		if it.Key == (sealing.EntryKey{}) || it.Kind == lanternpost.Audience {
			continue
		}
		// While the list has expired, or all who were named have gone, a source seals to the safe alone.
		ofTheirTeam := r.member(it.Team) && !r.dropped[it.Recipients[0]]
		unnamed := ofTheirTeam && it.Verdict == sealing.Verified && len(it.Recipients) == 1 && it.Under == sealing.Name{}
		meant := unnamed && serials[it.Serial]
		g := l.grantOf(it)
		switch {
		case r.addressed(it.Recipients) && len(it.Recipients) == 1: // to one of their teams
		case it.Kind == lanternpost.Share:
			if it.signed() && r.addressed(it.Recipients) && !l.has(it, r.editor.Identity) {
				keys.own = append(keys.own, it.Shared)
			}
		case meant && it.Serial == 0 && it.Team == team:
			keys.team = append(keys.team, it.Shared)
		case meant || r.addressed(l.holders(it)) || ofTheirTeam && (g.accounts[r.editor.Account] || g.toTeamOf(&r.Trust, r.editor.Identity)):
			keys.own = append(keys.own, it.Shared)
		default:
			keys.others = append(keys.others, it.Shared)
			if unnamed {
				keys.unnamed++
			}
		}
	}
	return keys
}

// vouchedSerials returns those of the audiences in which the source has counted this editor. An entry from before the
// spool's level 7 gives no more of its audience than that.
func (r *recovery) vouchedSerials(items []item) map[uint32]bool {
	serials := map[uint32]bool{0: true}
	addressed := map[sealing.Name]uint32{} // the serial of each entry that was sealed to this editor
	for _, it := range items {
		if r.addressed(it.Recipients) && !unshown(it.Kind) {
			addressed[it.Name] = it.Serial
		}
		// A source names as parents only what it has verified, so it vouches for such a reply's readers as for its own.
		theirs := func(name sealing.Name) bool { return addressed[name] == it.Serial }
		bySource := it.signed() && it.Signer == sealing.Fingerprint{}
		serials[it.Serial] = serials[it.Serial] || bySource && (theirs(it.Name) || slices.ContainsFunc(it.Parents, theirs))
	}
	return serials
}

func (r *recovery) addressed(recipients []sealing.KeyID) bool {
	return slices.ContainsFunc(recipients, func(id sealing.KeyID) bool { return r.theirs[id] })
}
