package goback

import (
	"slices"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/offline"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/tipline"
)

const (
	headTable     = "head"
	documentTable = "document"
)

// A keeper takes from each conversation of the backup what the log's has lost.
type keeper struct {
	spool  *rewrite.Rewrite
	undo   []tipline.ID
	report *Report
	// follows says that the log's spool comes from the backup's. If not, undo has every conversation that is in doubt.
	follows bool

	// These are the log's, by box.
	heads    map[rewrite.ID][]byte
	shredded map[rewrite.ID][]format.EntryID
}

func (k *keeper) read(later *rewrite.Rewrite) error {
	k.heads = map[rewrite.ID][]byte{}
	k.shredded = map[rewrite.ID][]format.EntryID{}
	for r, err := range later.Table(headTable) {
		if err != nil {
			return err
		}
		k.heads[r.Session] = r.Value
	}
	for r, err := range later.Table(documentTable) {
		if err != nil {
			return err
		}
		if d, err := conversation.DecodeDocument(r.Value); err == nil && d.Parts == nil {
			k.shredded[r.Session] = append(k.shredded[r.Session], d.EntryID())
		}
	}
	return nil
}

func (k *keeper) conversation(stored *rewrite.Stored) error {
	h, _ := conversation.DecodeHead(stored.Get(conversation.HeadKey)) // one that cannot be read is shown to nobody
	if h.Stage != conversation.Live {
		return nil
	}
	s := offline.Reopen(k.spool, stored, h)
	later, unreadable := conversation.DecodeHead(k.heads[stored.ID])
	absent := k.heads[stored.ID] == nil
	known := unreadable == nil && later.Stage != conversation.Absent
	undone := slices.Contains(k.undo, h.ID)
	changed := true
	var err error
	switch {
	case !undone && (later.Stage == conversation.Deleting || absent):
		s.Stage = conversation.Deleting
		s.Over = true
		k.report.Deleted = append(k.report.Deleted, h.ID)
	case undone && (!known || later.Stage == conversation.Deleting): // an earlier going back may have left that head
		choose(s, &later)
		withhold(s)
		k.report.Undeleted = append(k.report.Undeleted, h.ID)
	case !known:
		withhold(s)
		s.Restrict([]string{conversation.Salvaged})
		k.report.Hidden = append(k.report.Hidden, h.ID)
	case undone:
		changed = choose(s, &later)
	default:
		changed, err = k.shred(s, stored)
		changed = k.restrict(s, &later) || changed
		changed = choose(s, &later) || changed
	}
	if undone && known && !k.follows { // the operator may have named it only to settle a doubt
		changed = k.restrict(s, &later) || changed
	}
	if changed {
		s.Save()
	}
	return err
}

// withhold takes the safe side for a conversation whose source may have made any choice, on any device.
func withhold(s *conversation.Step) {
	s.Over = true
	if !s.NoHistory {
		s.NoHistory = true
		s.Note(conversation.NoteDoubted)
	}
}

// choose keeps what the source has done since. A session that it has left behind ends, since replies may wait in it.
func choose(s *conversation.Step, later *conversation.Head) (changed bool) {
	changed = !s.Over && (later.Over || later.Session != s.Session)
	for _, option := range offline.Options {
		if later.HasChosen(option) && !s.HasChosen(option) {
			offline.Choose(s, option)
			changed = true
		}
	}
	s.Over = s.Over || changed
	return changed
}

// restrict keeps the conversation to those whom both the backup and the log admit.
func (k *keeper) restrict(s *conversation.Step, later *conversation.Head) (changed bool) {
	editors := s.Editors
	if later.Restricted() {
		editors = slices.DeleteFunc(slices.Clone(later.Editors), func(editor string) bool { return !s.Admits(editor) })
	}
	teams, teamsMeet := commonTeams(s.Teams, later.Teams)
	nobody := !teamsMeet || later.Restricted() && len(editors) == 0
	if !nobody && len(editors) == len(s.Editors) && slices.Equal(s.Teams, teams) {
		return false
	}
	if k.follows {
		s.Teams = teams
	}
	if nobody || !k.follows { // then nothing says which is the later
		s.Restrict([]string{conversation.Salvaged})
		k.report.Hidden = append(k.report.Hidden, s.ID)
		return true
	}
	s.Restrict(editors) // which gives it a new version
	k.report.Restricted = append(k.report.Restricted, s.ID)
	return true
}

// commonTeams returns the teams that both admit. If there are none, it returns the backup's.
func commonTeams(backup, later []uint16) (_ []uint16, meet bool) {
	everyone := func(teams []uint16) bool { return len(teams) == 0 || slices.Contains(teams, readers.AllEditors) }
	if everyone(backup) {
		return later, true
	}
	if everyone(later) {
		return backup, true
	}
	both := slices.DeleteFunc(slices.Clone(backup), func(team uint16) bool { return !slices.Contains(later, team) })
	if len(both) == 0 {
		return backup, false
	}
	return both, true
}

func (k *keeper) shred(s *conversation.Step, stored *rewrite.Stored) (changed bool, _ error) {
	gone := k.shredded[stored.ID]
	if len(gone) == 0 {
		return false, nil
	}
	for _, d := range offline.Documents(stored) {
		if d.Parts == nil || !slices.Contains(gone, d.EntryID()) {
			continue
		}
		if err := offline.DeleteDocument(s, d.Position); err != nil {
			return false, err
		}
		changed = true
	}
	if changed {
		k.report.Shredded = append(k.report.Shredded, s.ID)
	}
	return changed, nil
}
