package device_test

// The simulation's files from editors.

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

// A cabinet is what a world knows of its files. It is nil in one where editors send none.
type cabinet struct {
	rand    *rand.Rand
	archive map[string][]byte         // by the parts' name: the bytes as they travel
	words   map[format.EntryID]string // each file's name
	copies  map[string][]byte         // in the devices' outboxes
	agreed  map[agreement]bool
	resumed int // requests that went on from an earlier session's bytes
}

type agreement struct {
	by    *phone
	entry format.EntryID
}

// All that holds of replies holds of those that offer files. Nothing of a file leaves before that device's yes, and
// each yes ends with the editor's very bytes, unless the newsroom no longer has them.
func TestSimulatedFilesComeWholeAndOnlyWhenWanted(t *testing.T) {
	t.Parallel()
	whole := 0
	resumed := 0
	for seed := range *seeds {
		s := &story{world: newWorld(t, seed), written: map[string]*writing{}, had: map[string]bool{}}
		s.files = &cabinet{rand.New(rand.NewPCG(seed, 2)), map[string][]byte{}, map[format.EntryID]string{}, map[string][]byte{}, map[agreement]bool{}, 0}
		if seed%2 == 1 {
			s.openOffice()
		}
		s.newPhone(false)
		for range 250 {
			s.act()
			s.decideOnFile()
			s.judge()
		}
		s.end(map[device.Standing]int{})
		if s.office != nil {
			s.editorsState()
		}
		whole += s.fetchAll()
		resumed += s.files.resumed
	}
	if whole == 0 || resumed == 0 {
		t.Errorf("%d files came whole, and %d were resumed", whole, resumed)
	}
}

// attach makes the reply with some words a file's, half of the time.
func (s *story) attach(words string) (content []byte) {
	if s.files == nil || s.files.rand.IntN(2) == 0 {
		return nil
	}
	s.tell("which is a file")
	return contentOf(words)
}

// store puts a file in the archive, and completes its message.
func (s *story) store(step *conversation.Step, m *conversation.Message, travelling []byte) {
	d := conversation.NewAttachment(m.Entry != 0)
	step.Owe(conversation.Errand{Name: d.Parts.Name, Chore: conversation.ChoreReserve})
	_, err := d.Seal(travelling)
	s.must(err)
	d.Complete(sha256.Sum256(travelling))
	s.files.archive[d.Parts.Name] = travelling
	m.Attachment = d.Encode()
}

// accept files a reply's messages, of which the last may offer a file.
func (s *story) accept(step *conversation.Step, messages []conversation.Message, words string, travelling []byte) {
	for i, m := range messages {
		if i == len(messages)-1 && travelling != nil {
			s.store(step, &m, travelling)
		}
		position, err := step.Accept(m)
		if err == filing.ErrTooSoon { // the reply rests on that audience
			return
		}
		s.must(err)
		if m.Attachment != nil {
			d, err := conversation.DecodeDocument(s.boxes[s.pointer][conversation.DocumentKey(position)])
			s.must(err)
			s.files.words[d.Header.Entry] = words
		}
	}
}

func (s *story) decideOnFile() {
	f := s.files
	p := s.phones[max(len(s.phones)-1-f.rand.IntN(2), 0)]
	position := f.rand.IntN(p.load().Entries + 1)
	switch n := f.rand.IntN(20); {
	case n < 10:
		p.sayYes(position)
	case n == 10:
		p.do(func(d *device.Device) { d.Discard(position) })
	case n == 11:
		p.pry(position)
	}
}

func (p *phone) sayYes(position int) {
	p.do(func(d *device.Device) {
		if d.Accept(position, device.Copy{File: fmt.Sprint(p.w.files.rand.Uint64())}) == nil {
			p.w.tell("a device accepts %d", position)
			p.w.files.agreed[agreement{p, d.Entry(position).ID}] = true
		}
	})
}

// pry asks for the bytes of a source's own document, or of any once it has voided, as whoever has stolen its codename might.
func (p *phone) pry(position int) {
	d := p.load()
	if position < d.Entries && (d.Entry(position).Document != nil || d.Voided()) && d.Stage == device.Ready && !p.session.overFor {
		p.ask(format.State{Span: format.Span{First: d.Entry(position).ID, Count: 1}})
	}
}

func (p *phone) ask(request format.State) {
	p.session.pipes = append(p.session.pipes, &pipe{up: half{bytes: format.Encode(request)}, wanted: request.Span.First})
}

// feed gives a download its bytes, as if the archive answered at once.
func (w *world) feed(box wick.SessionID, dl *conversation.Download) {
	held := w.holder(box)
	if dl == nil || held == nil {
		return
	}
	w.require(w.files.agreed[agreement{held.phone, held.pipes[dl.Stream].wanted}], "%+v leaves with no yes", dl.Document)
	w.step(box, func(s *conversation.Step) {
		parts := w.files.archive[dl.Document.Parts.Name]
		w.require(!s.Void, "a void codename is sent a file")
		before := s.Stored
		w.must(s.Feed(*dl, parts))
		w.require(s.Stored == before+int64(len(parts)), "a source can have the archive read for nothing")
	})
}

func (p *phone) download(d *device.Device) {
	f := p.w.files
	for _, stream := range d.Abandoned {
		p.session.pipes[stream].reset = true
	}
	dl := d.NextDownload()
	if dl == nil || d.Stage != device.Ready || p.session.overFor {
		return
	}
	if !dl.Asked {
		p.ask(d.Request(dl, uint32(len(p.session.pipes))))
		f.resumed += min(int(dl.Saved), 1)
	}
	down := &p.session.pipes[dl.Stream].down
	f.copies[dl.File] = append(f.copies[dl.File][:dl.Saved], down.peek()...)
	dl.Saved += int64(len(down.peek()))
	down.released = down.arrived
	p.w.require(dl.Saved <= dl.Size, "more has come than was offered")
	if !dl.Whole() && down.closed && down.arrived == len(down.bytes) {
		d.FailDownload(dl.Position)
	}
}

// fetchAll has the device that is at rest say yes to every file, and returns how many it then has.
func (s *story) fetchAll() (whole int) {
	p := s.phones[len(s.phones)-1]
	for position := range p.load().Entries {
		p.sayYes(position)
	}
	p.settle()
	d := p.load()
	there := map[format.EntryID]*lanternpost.Document{}
	for _, e := range s.filed(wick.SessionID(d.Conversation)) {
		there[format.EntryID(e.EntryID)] = e.Document
	}
	for position := range d.Entries {
		e := d.Entry(position)
		words := s.files.words[e.ID]
		s.require((e.File != nil) == (words != ""), "%+v is taken for another sort of reply", e)
		doc := there[e.ID]
		dl := d.DownloadAt(position)
		switch {
		case e.File == nil:
		case dl != nil && dl.Whole():
			a, _ := d.Attachment(position)
			got, _ := io.ReadAll(a.Open(bytes.NewReader(s.files.copies[dl.File])))
			s.require(bytes.Equal(got, contentOf(words)) && a.Name == words && a.Hash == sha256.Sum256(got), "%s has come as %q, %q", words, a.Name, got)
			whole++
		case d.Stage == device.Ready && !d.Choices[format.Void].Wanted && s.pointer != wick.SessionID{}:
			s.require(dl == nil && (doc == nil || doc.Deleted), "%s is there, and has not come: %+v", words, dl)
			s.require(doc == nil || e.File.Fate.Deleted || d.Withheld(), "%s is deleted, and is still offered", words)
		}
	}
	return whole
}
