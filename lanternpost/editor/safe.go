package editor

// The safe's side of a recovery. It has no I/O, and believes nothing of a request that is not signed.

import (
	"bytes"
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
	Now      time.Time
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
	handOver bool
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
	for _, c := range asked.Conversations {
		r.recover(c)
	}
	return encoded(r.answer), r.report, nil
}

func (s Safe) check(asked request) (r *recovery, err error) {
	signed, err := directory.ParseCharter(asked.List)
	if err != nil || signed.Address != s.Enrolment {
		return nil, errors.New("the request's key list is not signed by that enrolment key: check the key against the masthead's file")
	}
	r = &recovery{handOver: s.HandOver, keys: map[sealing.KeyID]*sealing.Keys{}, answer: answer{Format: answerFormat, Editor: asked.Editor}}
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

// recover answers for one conversation. A desk may have chosen its audience, so the safe names no present key but that of the editor who
// asks, and gives the rest of that audience only what was meant for their whole team.
func (r *recovery) recover(c requested) {
	thread := sealing.NewThread(r.me, sealing.Recovery, c.ID, func(id sealing.KeyID) *sealing.Keys { return r.keys[id] })
	keys := r.open(thread, c.Entries)
	doubt := settleTeam(thread, c)
	named, replaced := renamed(&r.Trust, &thread.State, r.editor, c.Removed)
	admitted := thread.Admits(&r.Trust, r.editor.Identity)
	line := fmt.Sprintf("%s (%s)", search.Nickname(cmp.Or(lanternpost.ID(thread.Anchor), c.ID)), c.ID)
	theirs := (admitted || replaced) && !thread.AudienceMissing()
	if !r.handOver && (len(keys.others) > 0 || !theirs) {
		r.report.Withheld = append(r.report.Withheld, fmt.Sprintf("%s: %d entries", line, len(keys.others)))
	}
	if r.handOver && len(keys.others) > 0 {
		line += fmt.Sprintf("; %d entries that were SEALED TO OTHERS", len(keys.others))
		keys.own = append(keys.own, keys.others...)
	}
	var messages []filing.Message
	switch {
	case theirs && admitted:
	case theirs && slices.ContainsFunc(named[1:], func(e sealing.Person) bool { return thread.Admits(&r.Trust, e.Identity) }):
		line += "; only to read, until a colleague who has it shares the past with them"
	case doubt != "" && (theirs || r.handOver):
		line += "; only to read, since " + doubt + ": ask again once the source has written"
		if len(keys.team)+len(keys.own) == 0 {
			r.report.Given = append(r.report.Given, line)
		}
	case theirs && thread.OnlyRecovery(&r.Trust) && (r.handOver || len(named) == 1 && len(keys.others) == 0):
		line += "; the new key takes the place of the old one" + keeping(named[1:])
		messages = append(messages, audienceMessage(named))
	case theirs && !r.handOver:
		line += "; only to read, unless you add --hand-over"
	case r.handOver:
		line += "; HANDED OVER to them alone"
		messages = append(messages, audienceMessage([]sealing.Person{r.editor}))
		if !r.member(thread.Team) {
			thread.Team = 0
		}
	default:
		return
	}
	if len(messages) > 0 {
		messages[0].Known = c.Length
	}
	all := batch{Submission: screens.Submission{Target: screens.Target{ID: c.ID}, Messages: append(messages, shareMessages(keys.team)...)}}
	own := batch{Submission: screens.Submission{Target: screens.Target{ID: c.ID}, Messages: shareMessages(keys.own)}}
	if len(all.Messages)+len(own.Messages) == 0 {
		return
	}
	alone := thread.With(thread.State)
	alone.Audience = sealing.Audience{Team: thread.Team, Named: []sealing.Identity{r.editor.Identity}}
	alone.Seen = 0
	if err := cmp.Or(all.seal(&r.Trust, r.me, thread), own.seal(&r.Trust, r.me, alone)); err != nil { // a source's bad key costs only its own conversation
		r.report.Withheld = append(r.report.Withheld, line+"; "+err.Error())
		return
	}
	r.answer.Conversations = append(r.answer.Conversations, answered{c.ID, append(all.Messages, own.Messages...)})
	r.report.Given = append(r.report.Given, line)
}

// keeping tells whoever runs the safe of the colleagues who stay named, under keys that they have lost.
func keeping(colleagues []sealing.Person) (words string) {
	for _, colleague := range colleagues {
		words += ", and " + colleague.Name + " KEEPS A PLACE"
	}
	return words
}

// entryKeys are those of a conversation that no team's key in the answer opens, by whom their writers meant them for.
type entryKeys struct{ team, own, others []sealing.Shared }

// open goes by each entry's signed recipients, since whoever asks could leave out audience entries, or sign one of their own.
func (r *recovery) open(thread *sealing.Thread, entries []sealing.Entry) (keys entryKeys) {
	var opened []sealing.Opened
	var shared []byte                      // what colleagues have shared with this editor
	serials := map[uint32]bool{0: true}    // of the audiences in which the source has counted this editor
	addressed := map[sealing.Name]uint32{} // the serial of each entry that was sealed to this editor
	for _, e := range entries {
		o := thread.Open(&r.Trust, e)
		switch {
		case o.Key == sealing.EntryKey{} || e.Kind == sealing.KindAudience:
		case e.Kind != sealing.KindShare:
			opened = append(opened, o)
			if r.addressed(o) {
				addressed[o.Name] = o.Serial
			}
			// A source names as parents only what it has verified, so it vouches for such a reply's readers as for its own.
			theirs := func(name sealing.Name) bool { return addressed[name] == o.Serial }
			serials[o.Serial] = serials[o.Serial] || e.Kind.FromSource() && (theirs(o.Name) || slices.ContainsFunc(o.Parents, theirs))
		case r.addressed(o):
			shared = append(shared, o.Text...)
		}
	}
	for _, o := range opened {
		// While the list has expired, or all who were named have gone, a source seals to the safe alone.
		meant := o.Verdict == sealing.Verified && len(o.Recipients) == 1 && !r.dropped[o.Recipients[0]] && serials[o.Serial] && r.member(o.Team)
		switch {
		case r.addressed(o) && len(o.Recipients) == 1: // to one of their teams
		case meant && o.Serial == 0 && o.Team == thread.Team:
			keys.team = append(keys.team, o.Shared)
		case meant || r.addressed(o) || bytes.Contains(shared, o.Key[:]):
			keys.own = append(keys.own, o.Shared)
		default:
			keys.others = append(keys.others, o.Shared)
		}
	}
	return keys
}

func (r *recovery) addressed(o sealing.Opened) bool {
	return slices.ContainsFunc(o.Recipients, func(id sealing.KeyID) bool { return r.theirs[id] })
}
