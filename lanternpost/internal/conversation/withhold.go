package conversation

// A stale restore cannot tell who has since withheld a history or voided a codename, nor which replies a source went on
// to read. So the first return after it takes the safe side of both. A session that has outlasted the restore was let in
// before it, and goes on.

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	withheldKey = IDTable + "withheld"
	// begunAfterKey has the time of a restore that concerns the conversation no more: it came before it, on its first day,
	// which is all that Opened will keep, or a return has taken its safe side.
	begunAfterKey = IDTable + "since"

	// NoteDoubted and NoteWithheld are for editors, whose programs know them by their words.
	NoteDoubted = "The newsroom was restored from a backup, and has lost the record of which sources had since voided their codenames or withheld their history. " +
		"So this codename no longer brings back any history. Whoever has returned with it may not be your source."
	NoteWithheld = "Replies that were waiting when the backup was made: %d. The codename brings back no history, and they may be part of that, so they are not sent. " +
		"Unless the source has answered them, write them again."
)

// A Withholding has the numbers of some replies that were never sent after a restore: From, up to but not To.
type Withholding struct{ From, To int }

// Withholdings are all those of a conversation.
type Withholdings []Withholding

// Have reports that a reply is among them.
func (ws Withholdings) Have(seq int) bool {
	return slices.ContainsFunc(ws, func(w Withholding) bool { return w.From <= seq && seq < w.To })
}

// Withholdings returns the conversation's.
func (s *Step) Withholdings() (ws Withholdings) {
	if s.NoHistory && !s.Restored.IsZero() {
		json.Unmarshal(s.tx.Get(withheldKey), &ws) // mostly there are none
	}
	return ws
}

// noteBeginning saves what [Step.beganAfter] will need.
func (s *Step) noteBeginning() {
	if restored := s.world.Restored; s.Opened.After(restored) && !DayOf(s.Opened).After(restored) {
		s.tx.Put(begunAfterKey, marshal(restored))
	}
}

// beganAfter reports that the conversation is surely later than a restore.
func (s *Step) beganAfter(restore time.Time) bool {
	var earlier time.Time
	noted := json.Unmarshal(s.tx.Get(begunAfterKey), &earlier) == nil
	return s.Opened.After(restore) || noted && !earlier.Before(restore)
}

// WithholdRestored follows [Resume].
func (s *Step) WithholdRestored() {
	if s.Restored.IsZero() || s.beganAfter(s.world.Stale) {
		return
	}
	if !s.NoHistory && !s.beganAfter(s.world.Withheld) {
		s.NoHistory = true
		s.Withheld = true
		s.note(NoteDoubted)
	}
	s.tx.Put(begunAfterKey, marshal(s.world.Stale))
	if !s.NoHistory {
		return
	}
	ask := s.asked()
	end := s.Out.Saved
	onDevice := map[int]bool{}
	for position, r := range s.unfolded() { // no reply that waits is folded
		if r.Kind == tipline.FromEditor && position < s.RestoredAt {
			end = max(end, r.Seq+1)
			onDevice[r.Seq] = namesReply(ask, r)
		}
	}
	s.passOverReplies(end, onDevice)
}

// namesReply takes an ID that follows from the text too. That tests no guess, since only editors see the outcome.
func namesReply(ask format.Ask, r Run) bool {
	id := r.Entry
	if id == 0 {
		id = format.LegacyID(format.Reply, r.Seq, r.Texts[0])
	}
	return slices.ContainsFunc(ask, func(span format.Span) bool { return span.Has(id) })
}

// passOverReplies sends none of the waiting replies before a number. Those that the returning device has are saved, and nothing says whether the rest arrived.
func (s *Step) passOverReplies(end int, onDevice map[int]bool) {
	ws := s.Withholdings()
	failed := 0
	for seq := s.Out.Saved; seq < end; seq++ {
		if onDevice[seq] {
			continue
		}
		failed++
		if last := len(ws) - 1; last >= 0 && ws[last].To == seq {
			ws[last].To++
		} else {
			ws = append(ws, Withholding{seq, seq + 1})
		}
	}
	from := s.Out.Saved
	s.Out.Saved = end
	s.noteHanded(from)
	s.Fresh = end
	if failed > 0 {
		s.tx.Put(withheldKey, marshal(ws))
		s.note(fmt.Sprintf(NoteWithheld, failed))
	}
}
