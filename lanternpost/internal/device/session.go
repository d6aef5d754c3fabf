package device

// What a device writes in a session.

import (
	"slices"

	"example.org/wick/lanternpost/internal/format"
)

// maxFlight is the most messages on the chat and not yet saved. It keeps the head small, and is far more than
// anyone types in a round trip. Further messages wait in the log.
const maxFlight = 512

// Leave gives up the session for another. What was under way waits for that one's welcome.
func (d *Device) Leave(next Route) {
	d.Stage = Leaving
	d.Next = next
	d.Stale = false
	d.Census = Census{}
	d.pollAfresh()
	d.Outbox = Outbox{Waiting: d.Outbox.Waiting + len(d.Outbox.Flight)}
	d.Uploads = slices.DeleteFunc(d.Uploads, func(u Upload) bool { return u.Reset })
	for i, u := range d.Uploads {
		d.Uploads[i] = Upload{Position: u.Position, Copy: u.Copy}
	}
	for i := range d.Downloads {
		d.Downloads[i].Asked = false
	}
	for i := range d.Cancels {
		d.Cancels[i].Written = false
	}
	for i := range d.Choices {
		d.Choices[i].End = 0
	}
	if d.Sealing != nil {
		d.Sealing.Introduced = ToNobody
		d.Sealing.Query = Query{}
	}
}

// Greet returns the first frames of a session, which has opened at a place. It completes the hello.
func (d *Device) Greet(hello format.Hello, at Place) []format.Frame {
	d.Polls.Written = d.Polls.Wanted
	if !d.Next.Return {
		d.Stage = Beginning
		d.Home = &at
		if !hello.Search {
			d.noteBeginning()
		}
		return []format.Frame{hello}
	}
	d.Stage = Returning
	d.Teams = nil
	if d.Sealing != nil {
		d.Sealing.Unchecked = false
	}
	d.doubtTeam()
	d.Weight = [kinds]int64{}
	hello.Return = true
	hello.Void = d.voidsWithoutConversation()
	hello.Known = d.Conversation
	return []format.Frame{hello, d.ask()}
}

// ask lists the source's own entries: all, or else the newest that fit. Its newest replies get the room that is left.
func (d *Device) ask() format.Ask {
	for {
		var ids []format.EntryID
		for position := d.Census.Asked; position < d.Entries; position++ {
			if e := d.Entry(position); e.Own() && !e.ID.Legacy() {
				ids = append(ids, e.ID)
			}
		}
		spans := format.Spans(ids)
		if len(spans) <= format.MaxSpans {
			return format.Spans(append(ids, d.newestReplies(min(namedReplies, format.MaxSpans-len(spans)))...))
		}
		d.Census.Asked += (d.Entries - d.Census.Asked) / 4
	}
}

// namedReplies keeps an ask short, since each reply takes a span.
const namedReplies = 32

// newestReplies returns the IDs of at most so many. A restore may have forgotten that they were saved.
func (d *Device) newestReplies(most int) (ids []format.EntryID) {
	for position := d.Entries - 1; position >= 0 && len(ids) < most; position-- {
		if e := d.Entry(position); e.Kind == format.Reply {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// MayWrite reports whether entries may go in this session now. A history that is still unopened may change who is to read them.
func (d *Device) MayWrite() bool { return d.underWay() && !d.OpeningHistory() }

func (d *Device) underWay() bool { return d.Stage == Beginning || d.Stage == Ready }

// AwaitsView reports that entries wait for this run to hear how they are to be sealed.
func (d *Device) AwaitsView() bool { return d.dress == held }

// A Chat is the session's interactive stream.
type Chat interface {
	// Write adds a frame, and returns where it ends, or zero if there is no room for it now.
	Write(format.Frame) (end int64)
	// Saved returns how many of its bytes the newsroom has acknowledged.
	Saved() int64
	// Heard reports whether the newsroom has acknowledged an upload's offer.
	Heard(Upload) bool
}

// Send notes what the newsroom has saved, and writes what waits.
func (d *Device) Send(chat Chat) {
	if d.Stage == Ready {
		d.land(chat.Saved())
	}
	if !d.underWay() {
		return
	}
	if d.Choices[format.NoHistory].Wanted && !d.WithheldForGood() && !d.sendChoice(chat, format.NoHistory) {
		return // or a history could be had in between
	}
	if d.MayWrite() && !d.AwaitsView() {
		d.askAgain()
		d.introduce(chat)
		d.sendMessages(chat)
	}
	d.sendCancels(chat)
	d.sendPoll(chat)
	// A message that a voiding overtook would be erased unsent.
	if d.Choices[format.Void].Wanted && d.Outbox.Waiting == 0 {
		d.sendChoice(chat, format.Void)
	}
}

func (d *Device) land(saved int64) {
	for out := &d.Outbox; len(out.Flight) > 0 && out.Flight[0].End <= saved; out.Flight = out.Flight[1:] {
		d.learn(d.Entry(out.Flight[0].Position), format.Fate{Verdict: format.Verified})
	}
	for i, c := range d.Choices {
		d.Choices[i].Saved = c.Saved || c.End != 0 && c.End <= saved
	}
}

func (d *Device) sendChoice(chat Chat, option format.Option) (written bool) {
	c := &d.Choices[option]
	if c.End == 0 {
		c.End = chat.Write(format.Choice{Option: option, Shown: c.Shown})
	}
	return c.End != 0
}

func (d *Device) sendMessages(chat Chat) {
	if d.AwaitsReaders() {
		return
	}
	out := &d.Outbox
	for ; out.Waiting > 0 && out.Next < d.Entries && len(out.Flight) < maxFlight; out.Next++ {
		e := d.Entry(out.Next)
		if e.Kind != format.Message || d.Standing(e) != Waiting {
			continue
		}
		// A later message ends the wait, since documents can take hours.
		unheard := func(u Upload) bool { return u.Position < e.Position && !u.Reset && !chat.Heard(u) }
		if e.Covering && out.Waiting == 1 && slices.ContainsFunc(d.Uploads, unheard) {
			return
		}
		frame, ok := d.wrap(e, format.Entry{ID: e.ID, Kind: e.Kind, Refers: e.Refers, Body: d.Text(e)})
		if !ok {
			return
		}
		end := chat.Write(frame)
		if end == 0 {
			return
		}
		out.Flight = append(out.Flight, Flight{e.Position, end})
		out.Waiting--
		d.Early = d.Early || d.Stage == Beginning
	}
	if out.Waiting == 0 {
		out.Next = d.Entries
	}
}

// sendCancels writes each cancellation once its document's stream is gone. Any sooner, the answer could be overtaken by the last bytes.
func (d *Device) sendCancels(chat Chat) {
	for i, c := range d.Cancels {
		if !c.Written && indexOf(d.Uploads, c.Position) < 0 {
			d.Cancels[i].Written = chat.Write(format.Cancel{ID: d.Entry(c.Position).ID}) != 0
		}
	}
}

// OffersWait reports that no upload may start, since it is not known how or to whom its offer is to be sealed.
func (d *Device) OffersWait() bool {
	return d.AwaitsView() || d.AwaitsReaders() || d.AsksForTeam(d.trust)
}

// Offer returns the frame that opens an upload's stream, unless that must wait.
func (d *Device) Offer(u Upload) (_ format.Entry, ok bool) {
	e := d.Entry(u.Position)
	doc := e.Document
	if doc == nil || d.OffersWait() { // if its record is damaged, this step is dropped
		return format.Entry{}, false
	}
	doc.Offered = true
	d.put(e)
	d.Early = d.Early || d.Stage == Beginning
	file := format.File{Size: doc.Size, Hash: doc.Hash, Sealed: doc.Sealed, Original: d.veil(e.ID, doc.Original), Fate: format.Fate{Offset: u.From}}
	return d.wrap(e, format.Entry{ID: e.ID, Kind: e.Kind, Refers: e.Refers, Number: uint32(e.Number), File: &file, Body: []byte(doc.Name)})
}

// Gone notes that all of an upload's bytes may have left.
func (d *Device) Gone(u Upload) {
	if e := d.Entry(u.Position); e.Document != nil && !e.Document.Gone {
		e.Document.Gone = true
		d.put(e)
	}
}

// Receipt takes the newsroom's word on an upload's own stream, which ends that upload.
func (d *Device) Receipt(u Upload, state format.State) error {
	e := d.Entry(u.Position)
	if e.Document == nil || !state.Span.Has(e.ID) || state.Fate.Verdict == format.Unfinished {
		return format.ErrMalformed
	}
	d.Drop(u)
	if e.Document.Fate.Deleted { // the chat has had later news
		return nil
	}
	e = d.learn(e, state.Fate)
	d.follow(e)
	d.Freed = append(d.Freed, u.Copy)
	return nil
}

// Drop ends an upload's turn.
func (d *Device) Drop(u Upload) {
	d.Uploads = slices.DeleteFunc(d.Uploads, func(other Upload) bool { return other.Position == u.Position })
}
