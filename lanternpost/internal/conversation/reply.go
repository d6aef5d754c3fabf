package conversation

import (
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
)

// A Message is what an editor writes.
type Message = filing.Message

// Accept files an editor's message, unless it is a retry, and returns its position. [Step.Check] comes first.
func (s *Step) Accept(m Message) (position int, err error) {
	s.needKey()
	mark := s.markOf(m)
	earlier, err := s.findMessage(m, mark)
	if earlier >= 0 || err != nil {
		return earlier, err
	}
	r := Run{Kind: lanternpost.Note, ID: m.ID, Author: m.Author, Texts: [][]byte{m.Text}}
	if !m.Note {
		weight := s.Weight[lanternpost.FromEditor] + format.Weight(m.Text)
		if weight > format.MaxChat {
			return 0, lanternpost.ErrFull
		}
		s.Weight[lanternpost.FromEditor] = weight
		r.Kind = lanternpost.FromEditor
		r.Entry = mark.entry
	}
	s.keepMark(mark)
	return s.file(r)[0].Position, nil
}

// A Submission is messages for one conversation, and a shared entry to save with them.
// That is the tip line's main job, so it travels between nodes in binary.
type Submission struct {
	ID       lanternpost.ID
	Editor   string
	Key      string // the entry's, or empty
	Value    []byte
	Messages []Message
}

// Submitted is the answer to a Submission: the positions of the messages that were taken, and why the next was not.
type Submitted struct {
	Refusal   string
	Positions []int
}

func (sub *Submission) fields(c *codec) {
	c.array(sub.ID[:])
	c.text(&sub.Editor)
	c.text(&sub.Key)
	c.blob(&sub.Value)
	list(c, &sub.Messages, func(m *Message) {
		c.flags(&m.Note)
		c.text(&m.ID)
		c.text(&m.Author)
		c.blob(&m.Text)
	})
}

func (a *Submitted) fields(c *codec) {
	c.text(&a.Refusal)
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
