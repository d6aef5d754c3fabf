package conversation

import (
	"cmp"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// A Message is what an editor writes.
type Message = filing.Message

// Accept files an editor's message, unless it is a retry, and returns its position. [Step.Check] comes first.
func (s *Step) Accept(m Message) (position int, err error) {
	s.needKey()
	mark := s.markOf(m)
	earlier, err := s.findMessage(m, mark)
	if err != nil {
		return earlier, err
	}
	if earlier >= 0 {
		s.noteShare(m)
		return earlier, nil
	}
	r := runOf(m, mark.entry)
	switch {
	case r.Format == format.Plain && !s.takesPlain(m):
		return 0, filing.ErrSealed
	case m.Editors != nil && s.hasOutgrown(s.asker.Shown), m.Known != nil && (*m.Known < s.AudienceEnd || *m.Known > s.Entries):
		return 0, filing.ErrChanged
	case r.Format == format.Sealed && r.Kind != tipline.FromEditor && s.AwaitsFirstEntry():
		return 0, filing.ErrTooSoon
	case r.Kind == tipline.FromEditor && s.Weight[r.Kind]+format.Weight(m.Text) > format.MaxChat:
		return 0, tipline.ErrFull
	case m.Attachment != nil:
		if err := s.attach(&r, m.Attachment); err != nil {
			return 0, err
		}
	}
	if r.Kind == tipline.FromEditor {
		s.Weight[r.Kind] += format.Weight(m.Text)
	}
	s.keepMark(mark)
	s.Aside = s.Aside && unshown(r.Kind)
	position = s.file(r)[0].Position
	if r.hasRecord() {
		s.preview(r.Format, m.Text)
	}
	if r.Kind == tipline.Audience {
		s.noteAudience(position, m.Editors)
	}
	if r.Kind == tipline.Note {
		s.alertColleagues(s.asker.Editor)
	}
	s.noteShare(m)
	return position, nil
}

// IsNew reports that no message with m's ID has been filed.
func (s *Step) IsNew(m Message) bool {
	s.needKey()
	earlier, err := s.findMessage(m, s.markOf(m))
	return earlier < 0 && err == nil
}

// noteShare keeps an unrestricted conversation to a share's team. So does a repeat, since an earlier release may have filed the first.
func (s *Step) noteShare(m Message) {
	if m.Kind == tipline.Share && !s.Restricted() {
		s.narrowTo(format.Team(m.Text))
	}
}

// takesPlain reports that the newsroom does not seal, or that a message is a reply to a source from before it did.
func (s *Step) takesPlain(m Message) bool {
	if s.world.Sealing == nil {
		return true
	}
	sealing := s.world.Sealing()
	return sealing == nil || !m.Note && !s.Keyed && !sealing.Converted.IsZero()
}

func runOf(m Message, id format.EntryID) Run {
	r := Run{Kind: cmp.Or(m.Kind, tipline.FromEditor), ID: m.ID, Author: m.Author, Texts: [][]byte{m.Text}}
	if m.Note && m.Kind == 0 {
		r.Kind = tipline.Note
	}
	if m.Entry != 0 {
		r.Format = format.Sealed
	}
	if m.Entry != 0 || !m.Note {
		r.Entry = id
	}
	return r
}

// A Submission is messages for one conversation, and a shared entry to save with them.
// That is the tip line's main job, so it travels between nodes in binary.
type Submission struct {
	Asker
	Key      string // the entry's, or empty
	Value    []byte
	Messages []Message
}

// Submitted is the answer to a Submission: the positions of the messages that were taken, and why the next was not.
type Submitted struct {
	Refusal    string
	Positions  []int
	RetryAfter time.Duration // unless it is zero, none was taken: see [filing.Busy]
}

func (sub *Submission) fields(c *codec) {
	c.array(sub.ID[:])
	c.text(&sub.Editor)
	numbers(c, &sub.Shown.Mark, &sub.Shown.Changed)
	list(c, &sub.Closed, func(team *uint16) { numbers(c, team) })
	c.text(&sub.Key)
	c.blob(&sub.Value)
	list(c, &sub.Messages, func(m *Message) {
		attached := m.Attachment != nil
		c.flags(&m.Note, &attached)
		if attached {
			c.blob(&m.Attachment)
		}
		c.text(&m.ID)
		c.text(&m.Author)
		c.blob(&m.Text)
		c.id((*format.EntryID)(&m.Entry))
		numbers(c, &m.Kind)
		optional(c, &m.Known, func(known *int) { numbers(c, known) })
		optional(c, &m.Editors, func(editors *[]string) { list(c, editors, c.text) })
	})
}

func (a *Submitted) fields(c *codec) {
	c.text(&a.Refusal)
	numbers(c, &a.RetryAfter)
	list(c, &a.Positions, func(position *int) { numbers(c, position) })
}

// AppendBinary implements encoding.BinaryAppender.
func (sub *Submission) AppendBinary(b []byte) ([]byte, error) { return appendTo(b, sub.fields), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (sub *Submission) UnmarshalBinary(b []byte) error { return decode(b, sub.fields) }

// AppendBinary implements encoding.BinaryAppender.
func (a *Submitted) AppendBinary(b []byte) ([]byte, error) { return appendTo(b, a.fields), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (a *Submitted) UnmarshalBinary(b []byte) error { return decode(b, a.fields) }
