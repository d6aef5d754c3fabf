package device_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

var seeds = flag.Uint64("seeds", 150, "how many stories to simulate")

// A story is a world, with what a judge knows of it. Every message, document and reply has words of its own.
type story struct {
	*world
	count   int
	written map[string]*writing
	had     map[string]bool // the replies that some device has had
}

type writing struct {
	number    int
	by        *phone
	meantFor  device.ConversationID // zero if its device knew of none
	decisions int                   // how often a person has sent it again
}

// Two devices, or more once one is lost, use one codename, while sessions end, hellos come late, editors delete, and the
// newsroom goes back to backups. Both ends run their real rules.
func TestSimulatedSourcesAreToldTheTruth(t *testing.T) {
	seen := map[device.Standing]int{}
	for seed := range *seeds {
		s := &story{world: newWorld(t, seed), written: map[string]*writing{}, had: map[string]bool{}}
		s.newPhone(false)
		for range 250 {
			s.act()
			s.judge()
		}
		s.end(seen)
	}
	for _, standing := range []device.Standing{device.Arrived, device.Settled, device.Failed, device.Undelivered, device.Lost} {
		if seen[standing] == 0 {
			t.Errorf("no story ends with standing %d", standing)
		}
	}
}

func (s *story) act() {
	at := max(len(s.phones)-1-s.rand.IntN(2), 0)
	p := s.phones[at]
	d := p.load()
	position := s.rand.IntN(d.Entries + 1)
	switch n := s.rand.IntN(200); {
	case n < 100:
		s.run(p.session)
	case n < 120:
		s.run(s.sessions[s.rand.IntN(len(s.sessions))])
	case n < 140:
		s.write(at, n%2 == 0)
	case n < 150:
		s.reply()
	case n < 170:
		if p.session.overFor {
			s.tell("%d reconnects", at)
			p.do(func(d *device.Device) {
				if d.Stage != device.Unknown || n%2 == 0 || d.Home == nil || d.BeginAgain() != nil {
					d.Reconnect()
				}
			})
		}
	case n < 176:
		s.tell("%d cancels %d", at, position)
		p.do(func(d *device.Device) { d.Cancel(position) })
	case n < 182:
		s.resend(at, position)
	default:
		s.fault(at, n-182)
	}
}

func (s *story) run(session *session) {
	s.carry(session, false)
	if s.rand.IntN(4) > 0 {
		s.serve(session)
	}
	session.phone.do(nil) // a device files what it acknowledges in the same write
}

func (s *story) fault(at, which int) {
	p := s.phones[at]
	switch entries := s.filed(s.pointer); {
	case which < 4:
		s.tell("%d's session fails", at)
		p.session.failed = true
	case which < 6:
		s.tell("%d restarts", at)
		p.restart()
	case which < 8:
		s.tell("a new device returns")
		s.newPhone(true)
	case which < 10 && s.pointer != wick.SessionID{}:
		s.tell("a backup")
		s.backup = new(s.spool.clone())
	case which == 10 && s.backup != nil:
		s.tell("a restore")
		s.restore()
	case which == 11 && s.pointer != wick.SessionID{}:
		s.tell("the conversation is deleted")
		s.step(s.pointer, func(step *conversation.Step) { s.must(step.Delete(s.asker(), conversation.Deletion{})) })
	case which == 12 && s.seed%3 == 0:
		s.tell("%d withholds", at)
		p.do(func(d *device.Device) { d.Choose(format.NoHistory, 0) })
	case which == 13 && s.seed%8 == 1:
		s.tell("%d voids", at)
		p.do(func(d *device.Device) { d.Choose(format.Void, 0) })
	case which > 13 && len(entries) > 0:
		if e := entries[s.rand.IntN(len(entries))]; e.Document != nil {
			s.tell("%s is deleted", e.Document.Name)
			s.step(s.pointer, func(step *conversation.Step) { step.DeleteDocument(s.asker(), e.Position) })
		}
	}
}

func (s *story) asker() conversation.Asker { return conversation.Asker{ID: lanternpost.ID(s.pointer)} }

func (s *story) write(at int, document bool) {
	p := s.phones[at]
	if p.session.overFor {
		return
	}
	s.count++
	words := fmt.Sprint("m", s.count)
	p.do(func(d *device.Device) {
		var err error
		if document {
			words = fmt.Sprint("d", s.count)
			_, err = d.Upload(p.moment(), "", documentOf(words), device.Copy{File: words, Size: documentOf(words).Size})
		} else {
			_, err = d.Say(p.moment(), device.Entry{Covering: s.count%3 == 0}, []byte(words))
		}
		if err == nil {
			s.tell("%d sends %s", at, words)
			s.written[words] = &writing{number: s.count, by: p, meantFor: d.Conversation}
		}
	})
}

func (s *story) resend(at, position int) {
	p := s.phones[at]
	p.do(func(d *device.Device) {
		before := d.Entries
		if !p.session.overFor && d.Resend(p.moment(), position) == nil && d.Entries > before {
			words := s.wordsOf(d, d.Entry(position))
			s.tell("%d sends %s again", at, words)
			s.written[words].decisions++
		}
	})
}

func (s *story) reply() {
	if s.pointer == (wick.SessionID{}) {
		return
	}
	s.count++
	words := fmt.Sprint("r", s.count)
	s.tell("an editor writes %s", words)
	s.written[words] = &writing{number: s.count}
	content := s.attach(words)
	messages := s.compose(words, content)
	s.step(s.pointer, func(step *conversation.Step) { s.accept(step, messages, words, content) })
}

// whole returns the words of a newsroom's entry, if it is a source's and has all arrived and is there.
func whole(e lanternpost.Entry) string {
	switch {
	case e.Kind == lanternpost.FromSource:
		return string(e.Text)
	case e.Kind == lanternpost.Upload && e.Document.Verdict == lanternpost.Verified:
		return e.Document.Name
	}
	return ""
}

// judge holds at every instant.
func (s *story) judge() {
	for _, box := range slices.SortedFunc(maps.Keys(s.boxes), func(a, b wick.SessionID) int { return slices.Compare(a[:], b[:]) }) {
		times := map[string]int{}
		last := map[*phone]int{}
		for _, e := range s.filed(box) {
			words := whole(e)
			w := s.written[words]
			if w == nil {
				continue
			}
			times[words]++
			s.require(times[words] <= 1+w.decisions, "%s is filed twice", words)
			meant := w.meantFor == device.ConversationID{} || w.meantFor == device.ConversationID(box)
			s.require(meant || w.decisions > 0, "%s has gone to another conversation by itself", words)
			if e.Kind == lanternpost.FromSource && w.decisions == 0 {
				s.require(w.number > last[w.by], "%s is filed out of order", words)
				last[w.by] = w.number
			}
		}
	}
	for _, p := range s.phones {
		d := p.load()
		replies := map[string]bool{}
		for position := range d.Entries {
			e := d.Entry(position)
			words := s.wordsOf(d, e)
			if e.Kind == format.Reply {
				s.require(!replies[words], "%s is shown twice", words)
				replies[words] = true
				s.had[words] = true
			} else if d.Standing(e) == device.Arrived && d.Shown(e) && !s.everFiled[words] {
				// Bytes that are acknowledged are in the spool, but a restore can take them before any step has filed them.
				held := s.holder(wick.SessionID(d.Conversation))
				waiting := held != nil && bytes.Contains(s.opened(held.pipes[0].up.peek()), []byte(words))
				s.require(waiting || s.era > 1, "%s is shown as saved, and was never filed", words)
			}
		}
	}
}

// end lets each device come to rest in turn, and holds what it shows against what the newsroom has.
func (s *story) end(seen map[device.Standing]int) {
	for at := max(len(s.phones)-2, 0); at < len(s.phones); at++ {
		p := s.phones[at]
		s.tell("%d comes to rest", at)
		p.do(func(d *device.Device) {
			if d.Stage == device.Unknown {
				d.Reconnect()
			}
		})
		p.settle()
		s.judge()
		d := p.load()
		s.require(d.AllSent() && (d.Stage == device.Ready || d.Stage == device.Unknown), "it is still at work: %+v", d.Head)
		s.require(d.Voided() == d.Choices[format.Void].Wanted || d.Home == nil, "its voiding has no outcome")
		s.require(!d.Voided() || s.pointer == wick.SessionID{}, "its codename is not void")
		var box wick.SessionID
		if d.Stage == device.Ready {
			box = wick.SessionID(d.Conversation)
		}
		s.compare(d, s.filed(box), seen)
	}
}

func (s *story) compare(d *device.Device, filed []lanternpost.Entry, seen map[device.Standing]int) {
	has := map[string]bool{}
	remains := map[string]bool{}
	numbers := map[string]int{}
	var replies []string
	for _, e := range filed {
		has[whole(e)] = true
		numbers[whole(e)] = e.Seq
		if e.Document != nil {
			remains[e.Document.Name] = true
		}
		if e.Kind == lanternpost.FromEditor {
			has[string(e.Text)] = true
			replies = append(replies, string(e.Text))
		}
	}
	sendings := map[string]int{}
	for position := range d.Entries {
		sendings[s.wordsOf(d, d.Entry(position))]++
	}
	var shown []string
	for _, position := range d.Order() {
		e := d.Entry(position)
		if e.Kind == format.Audience {
			continue
		}
		s.require(!e.Unopened, "%+v is never opened", e)
		words := s.wordsOf(d, e)
		standing := d.Standing(e)
		seen[standing]++
		alone := sendings[words] == 1 && s.written[words] != nil && s.written[words].decisions == 0
		switch {
		case e.Kind == format.Reply && has[words]:
			s.require(standing == device.Arrived, "%s is there, and has standing %d", words, standing)
			shown = append(shown, words)
		case e.Kind == format.Reply:
			s.require(standing == device.Lost || d.Withheld(), "%s is lost, and has standing %d", words, standing)
		case standing == device.Arrived:
			s.require(has[words], "%s is shown as saved, and is not there", words)
			s.require(!alone || d.Choices[format.NoHistory].Wanted || e.Number == numbers[words], "%s has another number here", words)
		case standing == device.Settled:
			s.require(!alone || !remains[words] || has[words] && e.Saved, "%s is shown as gone, and is there", words)
		default:
			s.require(standing.Missing(), "%s has standing %d", words, standing)
			// If the history is withheld or has a gap, a device is not told that another has sent again what was cut off.
			hidden := (d.Withheld() || d.Gap != nil) && e.Foreign && standing == device.Failed
			s.require(!alone || hidden || !has[words], "%s is shown as missing, and is there", words)
		}
	}
	if d.Choices[format.Void].Wanted {
		return // the newsroom sends no more
	}
	for _, words := range replies {
		s.require(slices.Contains(shown, words) || d.Withheld() && s.had[words], "%s has not arrived", words)
	}
	if s.era == 1 {
		inOrder := func(a, b string) int { return s.written[a].number - s.written[b].number }
		s.require(slices.IsSortedFunc(shown, inOrder), "the replies are shown as %q", shown)
	}
}
