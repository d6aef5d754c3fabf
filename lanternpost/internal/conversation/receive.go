package conversation

// This file takes what a source writes on the chat. An entry that is filed already is dropped, so the spool
// remembers the IDs. A device counts its IDs up, and so they take a span for each run of its program, and not a key each.
// Beyond [format.MaxSpans] the oldest are forgotten. No device sends one of those again by itself: it has been told that
// they are filed, or else that another device has written since.

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// maxSent is the most spans that the head keeps. In most conversations there never are so many.
const maxSent = 8

// receive takes the whole frames that have arrived, even if what follows them is malformed.
func (s *Step) receive() (err error) {
	arrived := s.tx.Peek(s.Chat)
	used := 0
	var run Run // messages that are counted as sent, and still to be filed
	for err == nil {
		var frame format.Frame
		var size int
		frame, size, err = format.Decode(arrived[used:])
		if frame == nil {
			break
		}
		err = s.take(frame, &run)
		if err == nil {
			used += size
		}
	}
	s.fileMessages(&run)
	s.saveMovedSpans()
	if used == 0 {
		return err
	}
	return errors.Join(err, s.tx.Release(s.Chat, used))
}

func (s *Step) take(frame format.Frame, run *Run) error {
	if e, ok := frame.(format.Entry); ok && e.Kind == format.Message {
		return s.takeMessage(e, run)
	}
	s.fileMessages(run)
	if p, ok := frame.(format.Poll); ok { // it takes no room, and an honest script sends any number
		s.takePoll(p)
		return nil
	}
	if err := s.chargeControl(); err != nil {
		return err
	}
	switch f := frame.(type) {
	case format.Choice:
		s.choose(f)
	case format.Entry:
		return s.introduce(f)
	case format.Cancel:
		return s.cancel(f.ID)
	default:
		return format.ErrMalformed
	}
	return nil
}

func (s *Step) takeMessage(e format.Entry, run *Run) error {
	switch {
	case e.ID.Legacy():
		return format.ErrMalformed
	case s.hasSent(e.ID):
		return nil
	case s.Weight[tipline.FromSource]+format.Weight(e.Body) > format.MaxChat:
		return format.ErrMalformed
	}
	s.Weight[tipline.FromSource] += format.Weight(e.Body)
	s.noteSent(e.ID)
	follows := e.ID == run.Entry+format.EntryID(len(run.Texts)) && e.Refers == 0 && e.Format == run.Format
	if !follows || len(run.Texts) == maxRun || run.size()+len(e.Body) > format.MaxText {
		s.fileMessages(run)
		run.Header = Header{e.ID, e.Refers, e.Format}
	}
	s.noteSealed(e)
	run.Texts = append(run.Texts, bytes.Clone(e.Body)) // the entries outlive the step, and so must not point into the stream
	return nil
}

// fileMessages adds a run of the source's to the log, unless it is empty, and empties it.
func (s *Step) fileMessages(run *Run) {
	if len(run.Texts) > 0 {
		s.Filed += int64(recordCost + run.size())
		s.FiledMessage = true
		s.Received = append(s.Received, s.file(*run)...)
	}
	*run = Run{Kind: tipline.FromSource}
}

// movedSpans returns those that have left the head. A step reads them at most once.
func (s *Step) movedSpans() []format.Span {
	if s.moved == nil && s.SentMoved > 0 {
		s.moved = []format.Span{}
		decode(s.tx.Get(sentKey), func(c *codec) { c.spans(&s.moved) }) // those that are lost count as never sent
	}
	return s.moved
}

func (s *Step) hasSent(id format.EntryID) bool {
	has := func(span format.Span) bool { return span.Has(id) }
	return slices.ContainsFunc(s.Sent, has) || slices.ContainsFunc(s.movedSpans(), has)
}

// extended returns the span in the head that an ID would lengthen, or nil.
func (s *Step) extended(id format.EntryID) *format.Span {
	for i := range s.Sent {
		if span := &s.Sent[i]; span.Last()+1 == id && span.Count < math.MaxUint16 {
			return span
		}
	}
	return nil
}

func (s *Step) noteSent(id format.EntryID) {
	if span := s.extended(id); span != nil {
		span.Count++
		return
	}
	if len(s.Sent) == maxSent {
		s.moved = append(s.movedSpans(), s.Sent...)
		s.moved = s.moved[max(len(s.moved)-format.MaxSpans, 0):]
		s.SentMoved = len(s.moved)
		s.Sent = nil
		s.movedMore = true
	}
	s.Sent = append(s.Sent, format.Span{First: id, Count: 1})
}

// saveMovedSpans follows a whole series of calls of noteSent. Each writing counts towards the step's limit, and a stranger can bring hundreds about.
func (s *Step) saveMovedSpans() {
	if s.movedMore {
		s.tx.Put(sentKey, encode(func(c *codec) { c.spans(&s.moved) }))
		s.movedMore = false
	}
}
