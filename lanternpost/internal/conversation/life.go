package conversation

// This file is how a conversation begins, passes from one session to the next, and loses its codename.

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
	"example.org/wick/lanternpost/tipline"
)

const (
	noteVoid      = "The source has voided their codename. Nothing written here can reach them any more."
	noteDisplaced = "This conversation's source has since begun another under the same codename. This one may have been deleted, and have come back from a backup, perhaps under a new ID. Nothing written here can reach them: answer there."
)

// Begin opens a conversation in an empty box, to which the visit's session is being attached.
func Begin(v *VisitStep, w World) *Step {
	s := &Step{tx: v.tx, world: w, status: v.status, dirty: true}
	now := s.stamp()
	var mark [8]byte
	rand.Read(mark[:])
	s.Summary = Summary{ID: tipline.ID(w.Box), Opened: now, Active: now, Mark: int64(binary.BigEndian.Uint64(mark[:])>>2) + 1}
	s.Stage = Claiming
	s.Lookup = v.Lookup
	s.Era = w.Era
	s.Attachment = Attachment{Session: w.Session, Chat: v.Chat, Search: v.search}
	if v.saved != nil {
		s.tx.Delete(VisitKey)
	}
	return s
}

// Claimed welcomes a beginning whose codename's pointer leads to its box.
func (s *Step) Claimed() {
	if s.Stage != Claiming || s.over() {
		return
	}
	s.Stage = Live
	s.notify(format.Welcome{Conversation: s.ID})
	s.noteBeginning()
}

// Taken gives up a beginning whose codename has a conversation in another box, and sends its source there.
func (s *Step) Taken(other wick.SessionID) {
	if s.Stage != Claiming || s.over() {
		return
	}
	if _, err := s.tx.Write(s.Chat, format.Encode(Elsewhere(other))); err != nil {
		s.abort(reasonMalformed)
	}
	s.tx.Put(VisitKey, marshal(Visit{Stage: TurnedAway, Opened: s.Opened, Chat: s.Chat}))
	s.tx.Delete(HeadKey)
	s.Head = Head{}
	s.Detach = true
}

// Elsewhere returns the frame that sends a source to a box.
func Elsewhere(box wick.SessionID) format.Elsewhere {
	return format.Elsewhere{Cell: uint8(box.Cell()), Shard: uint8(box.Shard())}
}

// Yield has the session leave the box, for a return whose source has shown that it is there since that session was
// seen. It first files all that the session has acknowledged, which may take more than one step.
func (s *Step) Yield(lookup tipline.ID, behind wick.SessionID) error {
	if err := s.catchUp(); err != nil { // what has arrived may void the codename
		return err
	}
	if !s.Leads(lookup) || !s.over() && s.Session != behind {
		return ErrNotNow
	}
	s.abort(reasonReplaced)
	if err := s.end(); err != nil {
		return err
	}
	if len(s.Uploads) > 0 {
		return ErrNotNow
	}
	s.dropUnsent()
	s.Detach = s.attached()
	return nil
}

// Resume gives the conversation to a return, whose session is being attached to the box. The box must have had a
// step since its last session left, and since any restore. After an error, save nothing.
func Resume(tx Tx, w World, lookup tipline.ID) (*Step, error) {
	v := OpenVisit(tx, w.Now)
	h, err := DecodeHead(tx.Get(HeadKey))
	if err != nil {
		return nil, err
	}
	if !v.Waiting() || v.Lookup != lookup || !h.Leads(lookup) || !h.Over || h.Era != w.Era {
		return nil, ErrNotNow
	}
	tx.Delete(VisitKey)
	s := &Step{Head: h, tx: tx, world: w, status: v.status, dirty: true}
	s.noteActivity()
	s.Attachment = Attachment{
		Session: w.Session, Chat: v.Chat, Owed: true, Withheld: s.NoHistory,
		Replay: s.Entries, Replayed: s.Count[tipline.FromEditor], Fresh: s.Out.Saved,
		PreviewOwed: s.Weight[tipline.FromSource]+s.Weight[tipline.FromEditor] > lightHistory,
	}
	s.Over = false
	s.Aside = false
	s.Out = ledger.Outbox{Saved: s.Out.Saved}
	s.Unfolded = max(s.Unfolded, leastFold) // what waited for this return is looked at again
	s.Returns++
	s.Returned = s.stamp()
	s.touch(s.Returned)
	s.noteUnfetched()
	return s, nil
}

// A return has the whole history read and sent, for the price of a few packets. So after each, a stranger's
// conversation rests: it takes no other return for as long as its history would take at returnRate.
// That is over before an honest source could even open its next session, unless it has written
// hundreds of pages.
const (
	returnRate = 8 << 10 // bytes a second
	// A history of up to lightHistory costs about what the opening does, and needs no rest.
	lightHistory = 64 << 10
)

// Rest returns how much longer the conversation takes no return.
func (h *Head) Rest(now time.Time) time.Duration {
	history := h.Filed + int64(h.Count[tipline.Upload])*2*recordCost
	if h.Answered() || history <= lightHistory || h.Returned.IsZero() {
		return 0
	}
	return time.Duration(history/returnRate)*time.Second - max(now.Sub(h.Returned), 0)
}

// choose takes a source's choice, which cannot be undone. The source is told once no restore could undo it either.
func (s *Step) choose(c format.Choice) {
	fresh := !s.HasChosen(c.Option)
	switch {
	case fresh && c.Option == format.NoHistory:
		s.NoHistory = true
	case fresh:
		s.Unseen = s.unseenAfter(c.Shown)
		s.Void = true
		s.cancelRemains()
		s.setApart(noteVoid)
	}
	s.dirty = true
	s.Owe(Errand{ChoiceName(c.Option), ChoreConfirm})
}

// unseenAfter returns the replies that a source was surely not shown, given the last that the voiding device did show.
// Another device may have shown any that there was in an earlier session, though its acknowledgement never came.
func (s *Step) unseenAfter(shown format.EntryID) *Unseen {
	unseen := &Unseen{Seq: max(s.Fresh, s.Replayed)}
	if shown != 0 {
		unseen.Position = s.endOfReply(shown)
	}
	return unseen
}

// HasChosen reports that a choice would change nothing.
func (h *Head) HasChosen(option format.Option) bool {
	return option == format.NoHistory && h.NoHistory || option == format.Void && h.Void
}

// setApart has no codename lead to the conversation any more.
func (s *Step) setApart(note string) {
	s.Apart = true
	s.note(note)
}

// Displace sets a conversation apart that a restore has brought back, and whose codename has begun another since.
func (s *Step) Displace(lookup tipline.ID) {
	if s.Leads(lookup) {
		s.abort(reasonReplaced)
		s.setApart(noteDisplaced)
	}
}

// Unlisted forgets the codename of a conversation that is apart, once its pointer is gone.
func (s *Step) Unlisted() {
	if s.Stage != Live || !s.Unsettled() {
		return
	}
	if s.ID == s.Lookup {
		s.ID = tipline.ID(s.world.Box)
	}
	s.Lookup = tipline.ID{}
	s.dirty = true
}

// Names returns those that should have a pointer to a conversation's box.
func (h *Head) Names(box wick.SessionID) (names []tipline.ID) {
	if h.Lookup != (tipline.ID{}) {
		names = append(names, h.Lookup)
	}
	if h.Stage != Absent && h.ID != h.Lookup && h.ID != tipline.ID(box) {
		names = append(names, h.ID)
	}
	return names
}

// catchUp files what has arrived, before the session is judged or ended: the handler may have been put off, and
// what it has not filed may already be acknowledged. The rest of the step meets what is malformed again.
func (s *Step) catchUp() error {
	if s.Stage != Live {
		return nil
	}
	err := errors.Join(s.receive(), s.takeUploads())
	s.status.Streams = s.tx.Status().Streams // or the rest of the step would read a declined offer again
	if errors.Is(err, format.ErrMalformed) {
		return nil
	}
	return err
}
