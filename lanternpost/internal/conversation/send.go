package conversation

// This file writes to the source. A return is owed its history, the states that it asked for, and a welcome, in that
// order. After those come notices and replies.

import (
	"encoding/binary"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	// A segment is fetched only when the chat has room for any one run of it.
	fetchRoom = 2 * format.MaxFrame
	// maxNotices bounds the head. Only a source that has left a whole window unread gets near it.
	maxNotices = 32 << 10
)

// send writes whatever waits and has room.
func (s *Step) send() error {
	if s.status.State != wick.Open {
		return nil
	}
	if chat, ok := s.tx.Stream(s.Chat); !ok || chat.Reset || chat.Refused || len(s.Notices) > maxNotices {
		return format.ErrMalformed // the chat lasts as long as the session
	}
	if s.PreviewOwed && s.PreviewFrom() < s.Folded() && !s.NoHistory {
		s.Fetch = true
		return nil
	}
	s.SendPreview(Page{From: s.Folded()})
	if s.Owed {
		if err := s.sendLog(); err != nil || s.Out.Next < s.Replay {
			return err
		}
		s.welcome()
		if s.Welcome > 0 { // a page acknowledges that only once it has shown the history, and may await a choice before then
			s.sendNotices()
		}
		return nil
	}
	if !s.sendNotices() {
		return nil
	}
	if !s.Void {
		if err := s.sendLog(); err != nil {
			return err
		}
	}
	s.answerPoll()
	return nil
}

// sendNotices reports whether none is left waiting.
func (s *Step) sendNotices() bool {
	if len(s.Notices) > 0 && s.write(s.Notices) {
		s.Notices = nil
	}
	return len(s.Notices) == 0
}

// notify has the source sent a short frame, if it has a session. One that returns later is told afresh.
func (s *Step) notify(f format.Frame) {
	if !s.over() {
		s.Notices = format.Append(slices.Clip(s.Notices), f)
		s.dirty = true
	}
}

// write puts some frames on the chat, unless it has no room for all of them.
func (s *Step) write(frames []byte) bool {
	_, err := s.tx.Write(s.Chat, frames)
	s.dirty = s.dirty || err == nil
	return err == nil
}

// sendLog writes the history, if that is owed, and otherwise the replies that wait.
func (s *Step) sendLog() error {
	for more := true; more && !s.over() && !s.Out.Full(); {
		if !s.Owed || s.NoHistory || s.Unavailable { // no reply that is folded waits
			if room := s.skipFolded(); !room {
				return nil
			}
		}
		switch {
		case s.Owed && s.Out.Next >= s.Replay:
			return nil
		case !s.Owed && s.Out.Saved+len(s.Out.Flight) == s.Count[tipline.FromEditor] && s.Out.Next >= s.AudienceEnd:
			s.Out.Next = s.Entries // nothing waits, so nothing need be read
			return nil
		case s.Out.Next >= s.Folded():
			p, err := s.pageAfter(s.Out.Next)
			if err != nil {
				return err
			}
			more = s.writePage(p)
		case s.fetched != nil:
			more = s.writePage(*s.fetched)
			s.fetched = nil
		default:
			chat, _ := s.tx.Stream(s.Chat)
			s.Fetch = chat.Room >= fetchRoom
			return nil
		}
	}
	return nil
}

// Fetched gives the step the page that [Effects.Fetch] asked for, when the history stood at a position.
// A page that is lost begins where it would have ended.
func (s *Step) Fetched(next int, p Page) {
	if s.Owed && s.Out.Next == next {
		s.fetched = &p
	}
}

// GoOnWithoutArchive leaves all that is folded out of a history that stands at a position.
func (s *Step) GoOnWithoutArchive(next int) {
	if s.Owed && s.Out.Next == next && !s.Unavailable && s.write(format.Encode(format.Gap{Unavailable: true})) {
		s.Unavailable = true
	}
}

// land notes which replies the source has saved. The stream says so at every step, so that alone is no reason
// to write the head. The replies in a history count only once the welcome after them does: a source that gives
// its return up before then keeps none of them.
func (s *Step) land() {
	chat, _ := s.tx.Stream(s.Chat)
	s.SavedFrom, _ = s.Out.Land(chat.Saved)
	if s.Welcome > 0 && chat.Saved >= s.Welcome {
		s.Out.Saved = s.Replayed
		s.Out.Next = s.Replay
		s.Owed = false
		s.Welcome = 0
		s.dirty = true
	}
	s.SavedTo = s.Out.Saved
	s.noteHanded(s.SavedFrom)
}

// welcome ends the history, if it has yet to and there is room.
func (s *Step) welcome() {
	if s.Welcome > 0 || !s.tellStates() {
		return
	}
	frames := slices.Clone(s.tx.Get(activityKey))
	if s.SentMoved == format.MaxSpans {
		frames = format.Append(frames, format.Trimmed{})
	}
	if !s.Restored.IsZero() {
		frames = format.Append(frames, s.restoredFrame())
	}
	if len(s.Teams) > 0 {
		frames = format.Append(frames, format.Teams(s.Teams))
	}
	welcome := format.Welcome{Conversation: s.ID, Withheld: s.NoHistory}
	if !s.NoHistory {
		welcome.Messages = uint32(s.Count[tipline.FromSource])
		welcome.Documents = uint32(s.Count[tipline.Upload])
	}
	frames = format.Append(frames, welcome)
	if s.NoHistory && s.tx.Get(ChoreTable+ChoiceName(format.NoHistory)) == nil { // or it follows when the archives have it
		frames = format.Append(frames, format.Choice{Option: format.NoHistory})
	}
	end, err := s.tx.Write(s.Chat, frames)
	if err == nil {
		s.Welcome = end
		s.dirty = true
	}
}

func (h *Head) restoredFrame() format.Restored {
	return format.Restored{Era: h.Era, Day: DayOf(h.Restored)}
}

// asked returns what the session's source has asked about.
func (s *Step) asked() format.Ask {
	frame, _, _ := format.Decode(s.tx.Get(askKey))
	ask, _ := frame.(format.Ask)
	return ask
}

func includes(ask format.Ask, id format.EntryID) bool {
	return !id.Legacy() && slices.ContainsFunc(ask, func(span format.Span) bool { return span.Has(id) })
}

// tellStates goes through the messages' spans and then the documents, and reports whether it has got to their end.
// A source files nothing until it is welcomed, so neither list changes meanwhile.
func (s *Step) tellStates() (done bool) {
	ask := s.asked()
	if len(ask) == 0 {
		return true
	}
	spans := slices.Concat(s.movedSpans(), s.Sent)
	index := s.tx.Get(documentsKey)
	for ; s.Told < len(spans)+len(index)/indexSize; s.Told++ {
		var state format.State
		if s.Told < len(spans) {
			state = format.State{Span: overlap(spans[s.Told], ask), Fate: format.Fate{Verdict: format.Verified}}
		} else if item := index[(s.Told-len(spans))*indexSize:]; includes(ask, format.EntryID(binary.BigEndian.Uint64(item))) {
			state = s.stateAt(int(binary.BigEndian.Uint32(item[8:])))
		}
		if state.Span.Count > 0 && !s.write(format.Encode(state)) {
			return false
		}
	}
	return true
}

// overlap returns the part of a span from the first of its IDs that is asked about to the last.
func overlap(sent format.Span, ask format.Ask) format.Span {
	first := sent.Last() + 1
	last := sent.First - 1
	for _, span := range ask {
		from := max(span.First, sent.First)
		to := min(span.Last(), sent.Last())
		if from <= to {
			first = min(first, from)
			last = max(last, to)
		}
	}
	if first > last {
		return format.Span{}
	}
	return format.Span{First: first, Count: uint16(last - first + 1)}
}

// stateAt returns the state of the document at a position, which is empty if its record is lost.
func (s *Step) stateAt(position int) format.State {
	d, err := s.document(position)
	if err != nil {
		return format.State{}
	}
	return s.state(&d)
}

// writePage writes what the source should have of a page, and reports whether there is room for more.
func (s *Step) writePage(p Page) (more bool) {
	if end, _ := p.Measure(); p.From > s.Out.Next || end <= s.Out.Next {
		return s.passOver(max(p.From, s.Out.Next+1))
	}
	for position, r := range p.RunsFrom(s.Out.Next) {
		if s.Owed && position >= s.Replay {
			return true
		}
		if s.Out.Full() || !s.writeRun(position, r) {
			return false
		}
		s.Out.Next = position + len(r.Texts)
		s.dirty = true
	}
	return true
}

// passOver deals with entries that are lost, up to a position. A history says that it has a gap. Outside
// one they may be replies, and nothing is skipped in silence: the session fails, and a return goes on from there.
func (s *Step) passOver(end int) (more bool) {
	if !s.Owed {
		s.abort(reasonLost)
		return false
	}
	if !s.write(format.Encode(format.Gap{})) {
		return false
	}
	s.Out.Next = end
	return true
}

// writeRun puts on the chat what the source should have of a run: all of it, or if there is no room, nothing.
// It then returns false.
func (s *Step) writeRun(position int, r Run) bool {
	reply := r.Kind == tipline.FromEditor
	unsaved := reply && r.Seq >= s.Out.Saved
	switch {
	case r.Kind == tipline.Audience: // every history has it, so it needs no receipt
		return s.write(s.framesOf(position, r))
	case r.Kind == tipline.Note, r.Kind == tipline.Share, !s.Owed && !reply, s.Owed && s.NoHistory && !unsaved:
		return true
	}
	end, err := s.tx.Write(s.Chat, s.framesOf(position, r))
	if err == nil && !s.Owed {
		s.Out.Flight = append(s.Out.Flight, end)
		s.Written = append(s.Written, Written{r.Seq, end}) // a reply is a run by itself
	}
	return err == nil
}

func (s *Step) framesOf(position int, r Run) (frames []byte) {
	at, _ := s.timeOf(position, r)
	if s.Guessed { // nothing says which of its dates are right
		at = time.Time{}
	}
	if r.hasRecord() {
		d, err := s.document(position)
		if err != nil {
			return format.Encode(format.Gap{})
		}
		if d.Header.Format == format.Stored {
			return format.Encode(format.Gap{Stored: true})
		}
		d.Text = s.unmaskWrap(d.Header.Format, r.Kind, d.Seq, d.Text)
		if s.NoHistory && d.Kind == tipline.FromEditor { // as for any reply
			d.Seq = 0
		}
		return format.Encode(d.frame(at, s.toldFate(&d)))
	}
	if r.Format == format.Stored {
		return format.Encode(format.Gap{Stored: true})
	}
	e := format.Entry{Kind: frameKinds[r.Kind], Format: r.Format, Refers: r.Refers, Time: at}
	for i, text := range r.Texts {
		e.ID = r.Entry + format.EntryID(i)
		e.Body = s.unmaskWrap(r.Format, r.Kind, r.Seq, text)
		if r.Entry == 0 {
			e.ID = format.LegacyID(e.Kind, r.Seq+i, text)
		}
		if !s.NoHistory { // or it would tell how many came before
			e.Number = uint32(r.Seq + i)
		}
		frames = format.Append(frames, e)
		e.Refers = 0
	}
	return frames
}
