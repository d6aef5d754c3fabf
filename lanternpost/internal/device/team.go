package device

// Which team a device writes to. A conversation's team is that of the first message or document that the newsroom has.
// Until a device has seen that entry, its own team is only what the person means, and gives way to the history.

import (
	"errors"
	"fmt"
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// These are package lanternpost's, and are described there.
var (
	ErrChooseTeam = errors.New("this device cannot tell who is to read: choose that, then send again")
	ErrTeamFixed  = errors.New("this conversation already has its readers: begin another to write to someone else")
	ErrOtherTeam  = fmt.Errorf("choose the same readers as before, since %w", ErrTeamFixed)
	ErrNoSuchTeam = errors.New("the newsroom offers no such team or journalist: choose again")
)

// ChooseTeam says who is to read. The first message or document fixes that.
// If the newsroom has denied the conversation, the choice is for the next one.
func (d *Device) ChooseTeam(team uint16) error {
	s := d.Sealing
	fixed := s != nil && s.Thread.Fixed && !d.Denied()
	switch {
	case fixed && s.Thread.Team != team:
		return ErrTeamFixed
	case fixed:
	case d.Undecided && !d.Denied() && (!d.rooted() || d.OpeningHistory()):
		return ErrReturning
	case !d.offers(team):
		return ErrNoSuchTeam
	case d.ruledOut(team):
		return ErrOtherTeam
	case s == nil:
		d.Undecided = false
		return nil
	case d.Denied():
		s.NextTeam = &team
		return nil
	}
	d.nameTeam(team)
	return nil
}

func (d *Device) nameTeam(team uint16) {
	d.setTeam(team)
	d.Sealing.Chosen = true
	d.Sealing.MustChoose = false
	d.Sealing.NextTeam = nil
	d.VoidingStopped = false
}

// applyNextTeam is for when there is a conversation again. If that has other readers already, the person must name those.
func (d *Device) applyNextTeam() {
	s := d.Sealing
	switch {
	case s == nil || s.NextTeam == nil:
	case s.Thread.Fixed && *s.NextTeam != s.Thread.Team:
		s.MustChoose = true
		s.NextTeam = nil
	default:
		d.nameTeam(*s.NextTeam)
	}
}

// offers reports whether a team is in the list, or else has this conversation already.
func (d *Device) offers(team uint16) bool {
	return listed(d.trust, team) || slices.Contains(d.Teams, team)
}

func listed(trust *sealing.Trust, team uint16) bool {
	return team == 0 || slices.ContainsFunc(trust.Teams(), func(t sealing.Team) bool { return t.Number == team })
}

// ruledOut reports the newsroom's word that the conversation is another team's.
func (d *Device) ruledOut(team uint16) bool {
	return len(d.Teams) > 0 && !slices.Contains(d.Teams, team)
}

// Team returns who is to read.
func (d *Device) Team() uint16 {
	if d.Sealing == nil {
		return 0
	}
	return d.Sealing.Thread.Team
}

// AsksForTeam reports that nothing can be written until the person has named the team.
func (d *Device) AsksForTeam(trust *sealing.Trust) bool {
	s := d.Sealing
	switch {
	case s == nil:
		return false
	case s.MustChoose, d.Undecided && d.ruledOut(s.Thread.Team):
		return true
	case !d.Undecided || s.Chosen:
		return false
	case s.Thread.Fixed && !d.Holed: // the history is whole, so what was written here is the first
		return false
	}
	return len(trust.Teams()) != 1 || len(d.Teams) > 1 // with no list there may be any, and the conversation's may have ended
}

// checkTeam returns why the team keeps the person from writing, or nil.
func (d *Device) checkTeam() error {
	switch {
	case d.Sealing == nil:
		return nil
	case d.Undecided && !d.Sealing.Thread.Fixed && d.OpeningHistory():
		return ErrReturning
	case d.AsksForTeam(d.trust):
		return ErrChooseTeam
	case !d.Sealing.Thread.Fixed && !d.offers(d.Team()):
		return ErrNoSuchTeam
	}
	return nil
}

// doubtTeam is for each end of a return: another device may have written meanwhile, and the newsroom may have lost what it had.
// A folder of version 4 may also have settled on all the editors, though the conversation is a team's.
func (d *Device) doubtTeam() {
	tooWide := d.Team() == 0 && d.ruledOut(0)
	d.Undecided = d.dress != plain && (!d.settled() || tooWide)
}

// settled reports that the newsroom has an entry of the source's whose team this device knows.
func (d *Device) settled() bool {
	if d.Sealing == nil || !d.Sealing.Thread.Fixed {
		return false
	}
	for position := range d.Entries {
		e := d.Entry(position)
		if e.Own() && e.Verdict == sealing.Verified && (e.Saved || e.Foreign) && !d.Absent.Has(position) {
			return true
		}
	}
	return false
}

// learnTeam takes the conversation's team from its history. If the person meant to keep some of those editors out,
// nothing goes until they have named it.
func (d *Device) learnTeam(team uint16) {
	s := d.Sealing
	switch meant := d.Team(); {
	case meant != 0 && meant != team:
		s.MustChoose = true
		d.holdBack()
	case !s.Thread.Fixed:
		s.MustChoose = false
	}
	d.setTeam(team)
	s.Thread.Fixed = true
	s.Chosen = true
	d.Undecided = false
}

// forgetReaders is for a conversation that another has replaced. Whoever wrote to a team is asked again.
func (s *Sealing) forgetReaders() {
	if s == nil {
		return
	}
	s.Thread.Fixed = false
	s.Thread.Audience = sealing.Audience{}
	s.Thread.Seen = 0
	s.Unsigned = nil
	s.Chosen = false
	s.MustChoose = s.Thread.Team != 0
}

// bygone reports that an entry is of a conversation that the newsroom no longer has, and so says nothing of who reads now.
func (d *Device) bygone(position int) bool { return position < d.Held && d.Absent.Has(position) }

// sharesHistory reports that a return has listed an entry of the conversation that this device was last in.
func (d *Device) sharesHistory() bool {
	for position := range d.Entries {
		if d.Census.found(position) && !d.Absent.Has(position) && !d.Census.Back.Has(position) && d.Entry(position).Name != (sealing.Name{}) {
			return true
		}
	}
	return false
}

// reopenAudience has an audience entry judged again, if a restore has brought its conversation back.
func (d *Device) reopenAudience(e *Entry, f format.Entry) {
	s := d.Sealing
	if s == nil || e.Kind != format.Audience || e.Unopened || !d.bygone(e.Position) {
		return
	}
	e.Unopened = true
	d.Unopened++
	d.put(*e)
	d.records.Put(keyAt(bodyPrefix, e.Position), f.Body)
	d.reconsiderFrom(e.Position)
	s.Next = min(s.Next, e.Position)
	s.Reached = min(s.Reached, e.Position)
}

// NextReaders returns the thread by which the next entry would be sealed, and whether the person must name the team first.
// If the newsroom has denied the conversation, that entry begins another.
func (d *Device) NextReaders(trust *sealing.Trust) (thread sealing.State, asks bool) {
	if d.Sealing == nil { // before the first step
		return thread, false
	}
	s := *d.Sealing
	if d.Denied() {
		s.forgetReaders()
		if s.NextTeam != nil {
			s.Thread.Team = *s.NextTeam
			return s.Thread, false
		}
	}
	asks = s.MustChoose || d.AsksForTeam(trust)
	ended := slices.IndexFunc(d.Teams, func(team uint16) bool { return !listed(trust, team) })
	if asks && !s.Thread.Fixed && ended >= 0 { // so that the person can be offered it
		s.Thread.Team = d.Teams[ended]
	}
	return s.outgoing(), asks
}

// KnowDocumentKeys takes the masthead's keys for the documents of those teams that have their own.
func (d *Device) KnowDocumentKeys(keys map[uint16][]string) { d.documentKeys = keys }

// setTeam gives up the copies that the new team could not open. The person is then asked for those files again.
func (d *Device) setTeam(team uint16) {
	if !slices.Equal(d.documentKeys[team], d.documentKeys[d.Team()]) {
		if len(d.Uploads) > 0 { // the messages may speak of them
			d.holdBack()
		}
		for _, u := range slices.Clone(d.Kept) {
			d.free(u.Position)
		}
	}
	d.Sealing.Thread.Team = team
}

// askAgain follows a return that cannot show the team. What was written here meanwhile has fixed nothing.
func (d *Device) askAgain() {
	if d.OpeningHistory() || !d.AsksForTeam(d.trust) {
		return
	}
	d.holdBack()
	if !d.Sealing.MustChoose {
		d.Sealing.Thread.Fixed = false
	}
}

// holdBack leaves to the person all that has yet to leave in this session. That includes a voiding which was to follow a message.
func (d *Device) holdBack() {
	waits := func(u Upload) bool { return u.Start == 0 }
	if d.Outbox.Waiting == 0 && !slices.ContainsFunc(d.Uploads, waits) {
		return
	}
	if d.Outbox.Waiting > 0 && d.Choices[format.Void].Wanted {
		d.stopVoiding()
	}
	for position := d.Outbox.Next; position < d.Entries; position++ {
		if e := d.Entry(position); e.Kind == format.Message && d.Standing(e) == Waiting {
			d.Absent.add(position)
		}
	}
	for _, u := range d.Uploads {
		if waits(u) {
			d.Absent.add(u.Position)
			d.Kept = append(d.Kept, u)
		}
	}
	d.Uploads = slices.DeleteFunc(d.Uploads, waits)
	d.Outbox.Waiting = 0
	d.Held = d.Entries
	d.findHeads()
}

func (d *Device) stopVoiding() {
	d.Choices[format.Void] = Choice{}
	d.VoidingStopped = true
}

// messageAwaitsTeam reports that a message has never arrived, and cannot be sent until the person has named the team.
func (d *Device) messageAwaitsTeam() bool {
	if d.Denied() || !d.AsksForTeam(d.trust) {
		return false
	}
	for position := range d.Entries {
		if e := d.Entry(position); e.Kind == format.Message && !e.Replaced && d.Standing(e) == Undelivered {
			return true
		}
	}
	return false
}

// migrateChoice converts version 4, in which writing counted as choosing all the editors.
func (d *Device) migrateChoice() {
	s := d.Sealing
	switch {
	case s == nil:
	case s.Chosen && s.Thread.Team == 0:
		s.Chosen = false
		s.Unchecked = d.Next.Return
	case s.Thread.Fixed:
		s.Chosen = true
	}
}

// checkOldTeam has a device that is Unchecked return before it sends anything more, if there may have been a choice to override.
func (d *Device) checkOldTeam() {
	if d.dress != sealed || !d.Sealing.Unchecked || d.Stage != Ready {
		return
	}
	if d.Outbox.Waiting == 0 && !slices.ContainsFunc(d.Uploads, func(u Upload) bool { return u.Start == 0 }) {
		return
	}
	d.Sealing.Unchecked = false
	if len(d.trust.Teams()) != 1 && (d.Holed || d.wroteElsewhere()) {
		d.Reconnect()
	}
}

func (d *Device) wroteElsewhere() bool {
	for position := range d.Entries {
		if e := d.Entry(position); e.Own() && e.Foreign {
			return true
		}
	}
	return false
}
