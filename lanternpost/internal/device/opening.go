package device

// How a device opens what has come. It saves and acknowledges bytes first. The cryptography is then done outside
// any step, and a later step saves the verdicts. So the newsroom cannot time the source's machine by its acknowledgements.

import (
	"bytes"
	"cmp"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/sealing"
)

const (
	// maxBatch is how many entries are opened between two steps. A browser takes some 30 ms for them.
	maxBatch = 32
	// maxPassed is how many entries one step looks through for them.
	maxPassed = 1024
)

// A Batch is the entries between two positions that need a verdict.
type Batch struct {
	from, to  int
	positions []int
	frames    []format.Entry
	letters   []sealing.Letter
}

// Reconsider has the entries that had a bad verdict judged again, if the keys or the audience have changed since.
func (d *Device) Reconsider() {
	if s := d.Sealing; s != nil && s.Next == d.Entries && s.FirstBad != nil && s.Judged != s.Keys {
		s.Next = *s.FirstBad
		s.FirstBad = nil
		s.Judged = s.Keys
	}
}

func (d *Device) reconsiderFrom(position int) {
	s := d.Sealing
	if s == nil {
		return // then nothing has been looked at yet
	}
	s.Judged = 0
	if s.FirstBad == nil || position < *s.FirstBad {
		s.FirstBad = &position
	}
}

// MayOpen is false while a return may be filling a gap, or bringing another conversation than this device had. Either bears on verdicts.
func (d *Device) MayOpen() bool {
	return d.Sealing != nil && !(d.Stage == Returning && (d.Holed || d.Conversation != ConversationID{}))
}

// OpeningHistory reports that some of what the last return brought has yet to be opened.
func (d *Device) OpeningHistory() bool {
	return d.Sealing != nil && d.Unopened > 0 && d.Sealing.Reached < d.Sealing.History
}

// NextBatch returns what is to be opened next, of the entries before a position, or nil.
func (d *Device) NextBatch(end int) *Batch {
	b := &Batch{from: d.Sealing.Next, to: d.Sealing.Next}
	for ; b.to < min(end, b.from+maxPassed) && len(b.frames) < maxBatch; b.to++ {
		e := d.Entry(b.to)
		if !e.Unopened && (e.Verdict.Good() || d.bygone(b.to)) {
			continue
		}
		frame := format.Entry{ID: e.ID, Kind: e.Kind, Format: e.Format, Refers: e.Refers, Body: bytes.Clone(d.body(b.to))}
		frame.File = cmp.Or(e.Document, e.File).travelled()
		b.positions = append(b.positions, b.to)
		b.frames = append(b.frames, frame)
	}
	if len(b.frames) == 0 && b.to >= end {
		d.advance(b.to)
		return nil
	}
	return b
}

func (d *Device) advance(position int) {
	d.Sealing.Next = position
	d.Sealing.Reached = max(d.Sealing.Reached, position)
}

// Unseal does the slow work, and needs no step. It calls pause after each entry.
func (b *Batch) Unseal(thread *sealing.Thread, address [32]byte, pause func()) {
	for _, frame := range b.frames {
		b.letters = append(b.letters, thread.Unseal(&sealing.Trust{Address: address}, frame))
		pause()
	}
}

// Judge saves the verdicts on a batch that is unsealed, unless another has taken its place. It returns the replies that can now be read.
func (d *Device) Judge(b *Batch, thread *sealing.Thread, trust *sealing.Trust) (replies []Entry) {
	if d.Sealing.Next != b.from {
		return nil
	}
	wasOpeningHistory := d.OpeningHistory()
	d.advance(b.to)
	for i, position := range b.positions {
		e := d.Entry(position)
		opened := d.take(e, b.letters[i], thread, trust)
		d.keep(&e, opened)
		if e.Kind == format.Reply && e.Verdict.Good() {
			replies = append(replies, e)
		}
	}
	if wasOpeningHistory && !d.OpeningHistory() {
		d.freeReplaced()
		d.endPreview()
	}
	return replies
}

// take judges an entry's letter, and keeps what that says of the conversation.
func (d *Device) take(e Entry, letter sealing.Letter, thread *sealing.Thread, trust *sealing.Trust) sealing.Opened {
	s := d.Sealing
	th := thread.With(s.Thread)
	th.SourceSeals = d.followsSealed(e.Position, s.FirstMessage)
	th.EditorsSeal = d.followsSealed(e.Position, s.FirstReply)
	if d.Undecided && e.Own() {
		th.Fixed = false
	}
	letter.AfterGap = e.Kind == format.Audience && d.Holed && d.audiencesFrom(e.Position) == format.KeptAudiences
	opened := th.Take(trust, letter)
	if e.Kind == format.Audience && opened.Verdict == sealing.Verified && opened.Serial > th.Audience.Serial {
		opened.Verdict = sealing.Former // it is too far ahead, and is judged again once those before it hold
	}
	if th.Seen > s.Thread.Seen && th.AudienceMissing() { // it may be one that was doubted
		s.Judged = 0
	}
	if d.bygone(e.Position) {
		s.Thread.BeganSealed = th.BeganSealed
		return opened
	}
	bySource := e.Own() && opened.Verdict == sealing.Verified
	if bySource || opened.BySafe && d.Undecided {
		d.learnTeam(th.Team)
	} else if opened.Applied && d.closesChoice(e, th) {
		th.Team = readers.AllEditors
		d.learnTeam(th.Team)
	}
	th.Fixed = th.Fixed || s.Thread.Fixed
	th.Heads = s.Thread.Heads // the device knows better what the newsroom has
	s.Thread = th.State
	return opened
}

// audiencesFrom counts the audience entries from a position on, up to as many as a newsroom keeps.
func (d *Device) audiencesFrom(position int) (n int) {
	for ; position < d.Entries && n < format.KeptAudiences; position++ {
		if d.Entry(position).Kind == format.Audience {
			n++
		}
	}
	return n
}

// followsSealed reports whether an entry is shown after the first that was verified, if there is one. Only a late one can come before it.
func (d *Device) followsSealed(position int, first *int) bool {
	if first == nil || position <= *first {
		return false
	}
	return !d.Entry(position).Late || d.Arrange([]int{*first, position})[0] == *first
}

func (d *Device) keep(e *Entry, opened sealing.Opened) {
	s := d.Sealing
	if e.Unopened {
		d.Unopened--
	}
	e.Unopened = false
	e.Verdict = opened.Verdict
	e.Name = opened.Name
	e.Parents = opened.Parents
	switch {
	case e.Verdict.Good() && e.Document != nil:
		e.Document.Name = string(opened.Text)
	case e.Verdict.Good():
		d.records.Put(keyAt(bodyPrefix, e.Position), opened.Text)
	case e.Verdict == sealing.Former:
		d.records.Put(keyAt(doubtedPrefix, e.Position), opened.Text)
	}
	d.put(*e)
	if e.Name != (sealing.Name{}) {
		d.index(nameKey(e.Name), e.Position)
	}
	d.follow(*e)
	switch verified := e.Verdict == sealing.Verified; {
	case !e.Verdict.Good() && s.FirstBad == nil:
		s.FirstBad = new(e.Position)
	case opened.Applied:
		s.Judged = 0
	case verified && e.Kind == format.Message && s.FirstMessage == nil:
		s.FirstMessage = new(e.Position)
	case verified && e.Kind == format.Reply && s.FirstReply == nil:
		s.FirstReply = new(e.Position)
	}
}

// needsVerdict reports whether an entry that has just come must be opened. One that only a later release knows is left for that.
func (d *Device) needsVerdict(f format.Entry) bool {
	deleted := f.File != nil && f.File.Fate.Deleted && len(f.Body) == 0
	return (d.Sealing != nil || f.Format != format.Plain) && f.Format <= format.Stored && f.Kind <= format.Share && !deleted
}

// Shown reports whether the person is to see an entry.
func (d *Device) Shown(e Entry) bool {
	return e.Kind != format.Audience && (!e.Unopened || d.Sealing == nil)
}

// Verdict says how far an entry can be trusted now.
func (d *Device) Verdict(e Entry) sealing.Verdict {
	nameless := e.Document != nil && e.Document.Name == "" || e.File != nil && d.Size(e.Position) == 0
	if d.Sealing == nil || !e.Foreign || nameless || d.Absent.Has(e.Position) {
		return e.Verdict
	}
	if d.Sealing.Always && e.Verdict == sealing.Plain { // it came while the view lacked the masthead
		return sealing.Forged
	}
	return d.Sealing.Thread.Revise(e.Verdict)
}

// Doubted returns the text of an entry whose verdict is [sealing.Former], or the name of its file.
func (d *Device) Doubted(position int) []byte {
	text := d.records.Get(keyAt(doubtedPrefix, position))
	if file := d.Entry(position).File; file != nil {
		return []byte(sealing.ParseAttachment(*file.travelled(), text).Name)
	}
	return text
}

// noteRepeat marks an entry that has come again, where no honest newsroom would have sent it.
func (d *Device) noteRepeat(e *Entry) {
	if d.Sealing == nil || e.Repeated {
		return
	}
	listed := d.Stage == Returning && d.Census.Listed.Has(e.Position)
	heard := e.Position >= d.Sealing.History || !d.Withheld() && d.Gap == nil && !d.Absent.Has(e.Position)
	restoredSince := d.Restore != nil && d.Restore.Position > e.Position
	if listed || d.Stage == Ready && heard && !restoredSince {
		e.Repeated = true
		d.put(*e)
	}
}

// Flaw says whether an entry has come twice, or follows one that this device lacks. One that is lost says only that.
func (d *Device) Flaw(e Entry) sealing.Flaw {
	if e.Repeated {
		return sealing.Repeated
	}
	for _, parent := range e.Parents {
		if _, found := d.Named(parent); !found && !d.Absent.Has(e.Position) {
			return sealing.Missing
		}
	}
	return sealing.InOrder
}

// Placed returns what an entry's place is checked by. One that the newsroom has not filed has no place there yet.
func (d *Device) Placed(e Entry) sealing.Placed {
	p := sealing.Placed{Name: e.Name, Document: e.Document != nil}
	if e.Foreign || e.Saved && !d.Absent.Has(e.Position) {
		p.Parents = e.Parents
	}
	return p
}
