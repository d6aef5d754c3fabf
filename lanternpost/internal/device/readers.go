package device

// What a device hears from the newsroom before it seals. It waits only where the folder's word on the readers is likely to be wrong.

import (
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/sealing"
)

// Hearing is how much a run of the program has heard from the newsroom.
type Hearing struct {
	Run string
	// Behind says that the run has resumed a session, and has yet to open all that was waiting there.
	Behind bool
}

// Hear comes before anything is sealed in a step.
func (d *Device) Hear(h Hearing) {
	d.behind = h.Behind
	d.checkOldTeam()
	if !d.mayPredateSealing() {
		return
	}
	q := &d.Sealing.Query
	if q.Run != h.Run {
		*q = Query{Run: h.Run}
	}
}

// AwaitsReaders reports that messages and documents wait for word from the newsroom. A conversation from before sealing may
// have a restriction that nobody has signed. And the readers of a restricted one may have changed while the device was off.
func (d *Device) AwaitsReaders() bool {
	if d.dress != sealed {
		return false
	}
	thread := d.Sealing.outgoing()
	return d.querying() || d.behind && d.trust.InDate() && (thread.Restricted() || thread.OnlyRecovery(d.trust))
}

// outgoing returns the thread by which entries are sealed.
func (s *Sealing) outgoing() sealing.State {
	thread := s.Thread
	thread.Unsigned = s.Unsigned
	return thread
}

// askAgain is for a new key list. An answer names the editors by their keys in the old one, as may one that is on its way.
func (s *Sealing) askAgain() {
	if !s.Query.Answered || new(s.outgoing()).RestrictedByDesk() {
		s.Query = Query{Run: s.Query.Run}
	}
}

func (d *Device) querying() bool {
	return d.Sealing.Query.Run != "" && !d.Sealing.Query.Answered && d.mayPredateSealing()
}

func (d *Device) mayPredateSealing() bool {
	s := d.Sealing
	return s != nil && !s.Always && !s.Thread.BeganSealed && (d.Stage != Beginning || d.hasPlainEntry())
}

func (d *Device) hasPlainEntry() bool {
	for position := range d.Entries {
		if !d.Absent.Has(position) && d.Entry(position).Format == format.Plain {
			return true
		}
	}
	return false
}

// takeRestriction takes the answer to a query. The editors who have kept a conversation to themselves are its
// readers, so no team can be chosen: that team could not be shown it without what came before.
func (d *Device) takeRestriction(f format.Restriction) error {
	s := d.Sealing
	if s == nil || len(f.Named) > sealing.MaxNamed {
		return format.ErrMalformed
	}
	s.Query.Answered = true
	s.Unsigned = nil
	if !f.Restricted || !d.mayPredateSealing() || d.Team() != readers.AllEditors && d.settled() {
		return nil
	}
	named := []sealing.Identity{}
	for _, identity := range f.Named {
		named = append(named, identity)
	}
	s.Unsigned = &named
	d.learnTeam(readers.AllEditors)
	return nil
}

// closesChoice reports that an audience entry, which has come since the last history, does as such an answer would.
func (d *Device) closesChoice(e Entry, thread *sealing.Thread) bool {
	s := d.Sealing
	return !s.Thread.Fixed && e.Position >= s.History && thread.Restricted() && thread.Audience.Team == readers.AllEditors &&
		d.mayPredateSealing() && d.hasPlainEntry()
}

// MissedAudience reports an audience entry that this device has no key to, and that no later one has replaced. Releases before the
// spool's level 7 could sign such an entry. A conversation from before sealing may rightly have one, and asks for its restriction.
func (d *Device) MissedAudience() bool {
	s := d.Sealing
	if s == nil || s.FirstBad == nil || d.mayPredateSealing() || d.Choices[format.Void].Wanted {
		return false
	}
	for position := d.Entries - 1; position >= *s.FirstBad; position-- {
		e := d.Entry(position)
		judged := e.Kind == format.Audience && !e.Unopened && !d.bygone(position)
		if judged && (e.Verdict == sealing.NoKey || e.Verdict == sealing.Verified) {
			return e.Verdict == sealing.NoKey
		}
	}
	return false
}
