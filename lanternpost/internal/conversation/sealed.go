package conversation

// What the newsroom does with sealed entries, beyond filing their bytes. It reads only their team, and the source's wrap.

import (
	"bytes"
	"slices"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/tipline"
)

const (
	// maxTeams keeps the head small. A key list has no more.
	maxTeams = 16
	// maxAudiences are kept for a history that leaves out what is folded.
	maxAudiences = 64
	// MaxAudience is the longest body of one: its wrapping, and an identity for each editor.
	MaxAudience = format.MaxWrapping + 64*filing.MaxEditors
)

// frameKinds has the kind with which each sort of entry travels, and is signed.
var frameKinds = [...]format.Kind{
	tipline.FromSource: format.Message, tipline.FromEditor: format.Reply, tipline.Upload: format.Document,
	tipline.Note: format.Note, tipline.Audience: format.Audience, tipline.Share: format.Share,
}

func unshown(kind tipline.Kind) bool {
	return kind == tipline.Audience || kind == tipline.Share
}

// Keys is what the rules need of the newsroom's key list.
type Keys interface {
	// Identities returns the present ones of some accounts.
	Identities(accounts []string) [][64]byte
	// Staffed reports that a team is known to have a member.
	Staffed(team uint16) bool
}

// introduce keeps a source's latest introduction, unless editors can learn its key from a message.
func (s *Step) introduce(e format.Entry) error {
	if e.Kind != format.Introduction || e.Format != format.Sealed || len(e.Body) > format.MaxWrapping {
		return format.ErrMalformed
	}
	if !s.Keyed {
		s.Keyed = true
		s.dirty = true
	}
	if !s.Spoken {
		s.Introduction = filing.Introduction{ID: tipline.EntryID(e.ID), Body: bytes.Clone(e.Body)}
	}
	if e.Number >= format.TeamsVersion {
		s.notify(s.restriction())
	}
	return nil
}

// restriction leaves out one that does not bind the source's team, and one that only stands for the converter's doubt.
func (s *Step) restriction() format.Restriction {
	chosen := len(s.Teams) > 0 && slices.Max(s.Teams) != readers.AllEditors
	if s.Admits(Salvaged) || chosen || s.world.Keys == nil {
		return format.Restriction{}
	}
	return format.Restriction{Restricted: true, Named: s.world.Keys.Identities(s.Editors)}
}

// noteSealed takes what it can from a source's message or document, before that is filed. No choice of team lifts a restriction.
func (s *Step) noteSealed(e format.Entry) {
	if e.Format != format.Sealed {
		return
	}
	s.Keyed = true
	if e.Kind == format.Message {
		s.Spoken = true
		s.Introduction = filing.Introduction{}
	}
	team := format.Team(e.Body)
	salvaged := s.Restricted() && s.Admits(Salvaged)
	switch {
	case len(s.Teams) > 0 && team == readers.AllEditors: // a device that has lost track, or a malformed body
		return
	case len(s.Teams) > 0 && !salvaged && s.world.Keys != nil && s.world.Keys.Staffed(team):
		s.narrowTo(team) // an editor outside the team holds its conversation only while it has no member
	case len(s.Teams) > 0 || team == readers.AllEditors:
	case s.fromBeforeSealing() || salvaged:
		s.addTeam(0) // the editors who had it keep it
	}
	if s.Spam && team != readers.AllEditors && len(s.Teams) == 0 { // anyone could set that mark, and a purge would go by it
		s.Spam = false
		s.outdate()
	}
	s.addTeam(team)
}

// fromBeforeSealing reports that all editors have had the conversation in the clear. They keep it when its source chooses a team.
func (h *Head) fromBeforeSealing() bool { return h.PlainEnd > 0 || h.Converted }

// KeptTo returns the team whose members alone may have a document, in a conversation that others keep from before sealing.
func (h *Head) KeptTo(d *Document) (team uint16, kept bool) {
	if d.Header.Format != format.Sealed || !h.fromBeforeSealing() {
		return 0, false
	}
	team = format.Team(d.Text)
	return team, team != readers.AllEditors
}

// LeftItsTeam reports whether a conversation's latest audience came after a position, and is among all editors.
// That is how the safe hands a team's conversation to an outsider.
func LeftItsTeam(after int, record func(key string) ([]byte, error)) (bool, error) {
	stored, err := record(audiencesKey)
	kept := decodeAudiences(stored)
	if err != nil || len(kept) == 0 {
		return false, err
	}
	last := kept[len(kept)-1]
	texts := last.Runs[0].Texts
	return last.From > after && len(texts) > 0 && format.Team(texts[0]) == readers.AllEditors, nil
}

func (s *Step) addTeam(team uint16) {
	if len(s.Teams) < maxTeams && !slices.Contains(s.Teams, team) {
		s.Teams = append(s.Teams, team)
		slices.Sort(s.Teams)
	}
}

// narrowTo keeps to a team a conversation that all editors have. No editor's entry lets a team in: see [Step.HandOver].
func (s *Step) narrowTo(team uint16) {
	if team == readers.AllEditors || s.fromBeforeSealing() || len(s.Teams) > 0 && !slices.Contains(s.Teams, readers.AllEditors) {
		return
	}
	s.Teams = []uint16{team}
	s.dirty = true
}

// noteAudience follows the filing of an audience entry, which must be the open page's last.
func (s *Step) noteAudience(position int, editors *[]string) {
	run := s.open.Runs[len(s.open.Runs)-1]
	if editors != nil {
		s.narrowTo(format.Team(run.Texts[0]))
		s.restrict(*editors)
		s.outdate()
	}
	kept := append(s.audiences(), Page{From: position, Runs: []Run{run}})
	kept = kept[max(len(kept)-maxAudiences, 0):]
	var pages [][]byte
	for _, p := range kept {
		pages = append(pages, p.Encode())
	}
	s.tx.Put(audiencesKey, encode(func(c *codec) { list(c, &pages, c.blob) }))
}

// audiences returns the copies of the latest audience entries, each as a page. It passes over what is damaged.
func (s *Step) audiences() []Page { return decodeAudiences(s.tx.Get(audiencesKey)) }

func decodeAudiences(record []byte) (kept []Page) {
	var pages [][]byte
	decode(record, func(c *codec) { list(c, &pages, c.blob) })
	for _, stored := range pages {
		if p, err := DecodePage(stored); err == nil && len(p.Runs) == 1 {
			kept = append(kept, p)
		}
	}
	return kept
}

// skipFolded passes over what is folded, but for its audience entries. It reports whether those had room.
func (s *Step) skipFolded() bool {
	if s.Out.Next < min(s.AudienceEnd, s.Folded()) {
		for _, p := range s.audiences() {
			if p.From < s.Out.Next || p.From >= s.Folded() {
				continue
			}
			if !s.write(s.framesOf(p.From, p.Runs[0])) {
				return false
			}
			s.Out.Next = p.From + 1
		}
	}
	s.Out.Next = max(s.Out.Next, s.Folded())
	return true
}
