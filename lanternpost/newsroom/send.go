package newsroom

// This file writes to the source: replies, and before them, if it has returned, its history and a welcome.

import (
	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

// A segment is fetched only when the chat has room for any one run of it.
const fetchRoom = 2 * format.MaxFrame

// send writes whatever waits and has room.
func (s *step) send() error {
	chat, ok := s.tx.Stream(s.Chat)
	chatGone := !ok || chat.Reset || chat.Refused
	if chatGone && s.status.State == wick.Open {
		return format.ErrMalformed // the chat lasts as long as the session
	}
	for more := true; more && s.status.State == wick.Open && !s.Out.Full(); {
		if !s.Owed || s.NoHistory || s.Gap == lanternpost.Unavailable {
			s.Out.Next = max(s.Out.Next, s.folded()) // no reply that is folded waits
		}
		switch {
		case s.Owed && s.Out.Next >= s.Replay:
			s.welcome()
			return nil
		case !s.Owed && s.Out.Saved+len(s.Out.Flight) == s.Count[lanternpost.FromEditor]:
			s.Out.Next = s.Entries // nothing waits, so nothing need be read
			return nil
		case s.Out.Next >= s.folded():
			p, err := s.pageAfter(s.Out.Next)
			if err != nil {
				return err
			}
			more = s.writePage(p)
		case s.fetched != nil:
			more = s.writePage(*s.fetched)
			s.fetched = nil
		default:
			if chat, _ := s.tx.Stream(s.Chat); chat.Room >= fetchRoom {
				session := s.tx.Session()
				s.tx.OnSaved(func() { s.n.startFetching(session) })
			}
			return nil
		}
	}
	return nil
}

// land notes which replies the source has saved. The stream says so at every step, so that alone is no reason
// to write the head. The replies in a history count only once the welcome after them does: a source that gives
// its return up before then keeps none of them.
func (s *step) land() {
	chat, _ := s.tx.Stream(s.Chat)
	from, _ := s.Out.Land(chat.Saved)
	if s.Welcome > 0 && chat.Saved >= s.Welcome {
		s.Out.Saved = s.Replayed
		s.Out.Next = s.Replay
		s.Owed = false
		s.Welcome = 0
		s.dirty = true
	}
	if saved := s.n.cfg.Events.Saved; saved != nil {
		ref := s.ref()
		for seq := from; seq < s.Out.Saved; seq++ {
			s.tx.OnSaved(func() { saved(ref, seq) })
		}
	}
}

// welcome ends the history, if it has yet to and there is room.
func (s *step) welcome() {
	if s.Welcome > 0 {
		return
	}
	// A source writes nothing until it is welcomed, so its own counts are still the history's.
	gap := s.gap([3]int{s.Count[lanternpost.FromSource], s.Replayed, s.Count[lanternpost.Upload]})
	end, err := s.tx.Write(s.Chat, append(gap, format.Encode(format.Welcome{Known: true, NoHistory: s.NoHistory})...))
	if err == nil {
		s.Welcome = end
		s.dirty = true
	}
}

// gap returns nothing if the history is whole so far, and otherwise what tells the source how many entries have gone before.
func (s *step) gap(before [3]int) []byte {
	if !s.Owed || s.Gap == 0 {
		return nil
	}
	g := format.Gap{Unavailable: s.Gap == lanternpost.Unavailable}
	if !s.NoHistory { // or that would be more than its source has chosen to tell
		g.Before = [3]uint32{uint32(before[0]), uint32(before[1]), uint32(before[2])}
	}
	return format.Encode(g)
}

// writePage writes what the source should have of a page, and reports whether there is room for more.
func (s *step) writePage(p page) (more bool) {
	if end, _ := p.measure(); p.From > s.Out.Next || end <= s.Out.Next {
		return s.passOver(max(p.From, s.Out.Next+1))
	}
	for position, r := range p.runs(s.Out.Next) {
		if s.Owed && position >= s.Replay {
			return true
		}
		if s.Out.Full() || !s.write(s.entries(position, r)) {
			return false
		}
		s.Out.Next = position + len(r.Texts)
		s.dirty = true
	}
	return true
}

// passOver deals with entries that are lost, up to a position. A history says that it has a gap. Outside
// one they may be replies, and nothing is skipped in silence: the session fails, and a return goes on from there.
func (s *step) passOver(end int) (more bool) {
	if !s.Owed {
		s.abort(reasonLost)
		return false
	}
	s.Gap = max(s.Gap, lanternpost.Lost)
	s.Out.Next = end
	s.dirty = true
	return true
}

// frame returns what tells the source of an entry, or nil if it is not to be told.
func (s *step) frame(e lanternpost.Entry) []byte {
	editor := e.Kind == lanternpost.FromEditor
	undelivered := editor && e.Seq >= s.Out.Saved
	switch {
	case s.Owed && s.NoHistory && !undelivered:
		return nil
	case s.Owed && e.Kind == lanternpost.Upload:
		past := format.Past{Time: e.Time, Document: &format.Offer{Seq: uint32(e.Seq)}, Verdict: format.Damaged, Deleted: true}
		describe(&e, s.tx.Get(documentKey(e.Position)))
		if d := e.Document; d != nil {
			past.Document = &format.Offer{Seq: uint32(e.Seq), Size: d.Size, Hash: d.Hash, Name: d.Name, Sealed: d.Sealed}
			past.Verdict = format.Verdict(d.Verdict)
			past.Deleted = d.Deleted
		}
		return format.Encode(past)
	case s.Owed && e.Kind != lanternpost.Note:
		return format.Encode(format.Past{Time: e.Time, Editor: editor, Text: e.Text})
	case editor:
		return format.Encode(format.Text(e.Text))
	}
	return nil
}

// write puts on the chat stream what the source should have of one run's entries: all of it,
// or if there is no room, nothing. It then returns false.
func (s *step) write(entries []lanternpost.Entry) bool {
	var frames []byte
	for _, e := range entries {
		frames = append(frames, s.frame(e)...)
	}
	if len(frames) == 0 {
		return true
	}
	var before [3]int
	before[entries[0].Kind] = entries[0].Seq
	end, err := s.tx.Write(s.Chat, append(s.gap(before), frames...))
	if err != nil || s.Owed {
		return err == nil
	}
	s.Out.Flight = append(s.Out.Flight, end)
	if written := s.n.cfg.Events.Written; written != nil {
		ref := s.ref()
		chat := s.Chat
		s.tx.OnSaved(func() { written(ref, entries[0].Seq, chat, end) }) // a reply is a run by itself
	}
	return true
}
