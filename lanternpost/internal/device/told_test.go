package device_test

// With any devices and cuts, nothing arrives twice unasked, no acknowledged byte is sent again, and devices that have
// caught up agree on states and order.

import (
	"fmt"
	"slices"
	"testing"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

// A household is one person with three devices, who often sends the same few things from several of them.
type household struct {
	*story
	moment  int
	asked   map[format.EntryID]int // when the person last asked for each entry to go
	arrived map[string]int         // when each text or file last arrived whole
	owed    map[*phone][]string    // the replies that were filed when its program last started
	replies []string
	dropped map[format.EntryID]bool // the documents that were sent again after editors had deleted or declined them
}

func TestDevicesAreToldAndAgree(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range *seeds / 2 {
		h := &household{
			story: &story{world: newWorld(t, seed), written: map[string]*writing{}},
			asked: map[format.EntryID]int{}, arrived: map[string]int{}, owed: map[*phone][]string{}, dropped: map[format.EntryID]bool{},
		}
		if seed%4 == 3 {
			h.openOffice()
		}
		h.newPhone(false).settle()
		h.newPhone(true).settle()
		h.newPhone(true).settle()
		for range 300 {
			h.act()
			h.judge()
		}
		h.agree(seen)
	}
	for _, want := range []string{"resumed", "declined", "held", "unshown"} {
		if seen[want] == 0 {
			t.Errorf("in no story is anything %s", want)
		}
	}
}

func (h *household) act() {
	h.moment++
	at := len(h.sessions) - 1 // mostly the device that connected last
	p := h.sessions[at].phone
	if h.rand.IntN(4) == 0 {
		p = h.phones[h.rand.IntN(len(h.phones))]
	}
	at = slices.Index(h.phones, p)
	position := h.rand.IntN(p.load().Entries + 1)
	switch n := h.rand.IntN(100); {
	case n < 55:
		h.run(p.session)
	case n < 61:
		h.choose(at, fmt.Sprint("d", h.moment/60*2+h.rand.IntN(2)))
	case n < 65:
		h.choose(at, fmt.Sprint("m", h.moment/60*2+h.rand.IntN(2)))
	case n < 68:
		h.answer()
	case n < 84:
		if p.session.overFor || p.session.failed {
			h.tell("%d reconnects", at)
			p.do((*device.Device).Reconnect)
		}
	case n < 87:
		h.tell("%d's session fails", at)
		p.session.failed = true
	case n < 90:
		h.tell("%d restarts", at)
		p.restart()
		p.do(nil) // as opening a folder does
		h.owed[p] = slices.Clone(h.replies)
	case n < 94:
		h.confirm(at, position)
	case n < 95:
		h.tell("%d cancels %d", at, position)
		p.do(func(d *device.Device) { d.Cancel(position) })
	case n < 96 && h.seed%3 == 0:
		h.tell("%d withholds", at)
		p.do(func(d *device.Device) { d.Choose(format.NoHistory, 0) })
	default:
		h.edit(n%2 == 0)
	}
}

// choose sends a text or a file, unless this device is sending it already. A session that is over may not have heard so.
func (h *household) choose(at int, words string) {
	p := h.phones[at]
	p.do(func(d *device.Device) {
		for position := range d.Entries {
			if e := d.Entry(position); d.Standing(e) == device.Waiting && h.wordsOf(d, e) == words {
				return
			}
		}
		var e device.Entry
		var err error
		if words[0] == 'd' {
			e, err = d.Upload(p.moment(), "", documentOf(words), device.Copy{File: fmt.Sprint(h.moment), Size: documentOf(words).Size})
		} else {
			e, err = d.Say(p.moment(), device.Entry{}, []byte(words))
		}
		if err == nil {
			h.tell("%d sends %s", at, words)
			h.asked[e.ID] = h.moment
		}
	})
}

func (h *household) confirm(at, position int) {
	p := h.phones[at]
	p.do(func(d *device.Device) {
		before := d.Entries
		if position == before || !d.Standing(d.Entry(position)).Missing() || d.Resend(p.moment(), position) != nil {
			return
		}
		h.tell("%d sends %d again", at, position)
		if doc := d.Entry(position).Document; doc != nil && (doc.Fate.Deleted || doc.Fate.Verdict == format.Declined) {
			h.dropped[d.Entry(position).ID] = true
		}
		if d.Entries > before {
			position = before
		}
		h.asked[d.Entry(position).ID] = h.moment
	})
}

func (h *household) answer() {
	before := len(h.filed(h.pointer))
	h.reply()
	if len(h.filed(h.pointer)) > before {
		h.replies = append(h.replies, fmt.Sprint("r", h.count))
	}
}

// edit deletes a document, or now and then marks the conversation as spam, whose documents are declined.
func (h *household) edit(deletes bool) {
	entries := h.filed(h.pointer)
	h.step(h.pointer, func(step *conversation.Step) {
		if !deletes {
			spam := h.rand.IntN(4) == 0
			h.tell("spam is %v", spam)
			h.must(step.Change(h.asker(), filing.Change{Spam: &spam}))
		} else if len(entries) > 0 {
			e := entries[len(entries)-1-h.rand.IntN(min(3, len(entries)))]
			h.tell("%d is deleted", e.Position)
			step.DeleteDocument(h.asker(), e.Position)
		}
	})
}

func (h *household) judge() {
	for _, e := range h.received {
		words := whole(e)
		if words == "" {
			continue
		}
		h.require(h.asked[format.EntryID(e.EntryID)] >= h.arrived[words], "%s has arrived twice unasked", words)
		h.arrived[words] = h.moment
	}
	h.received = nil
	h.judgeOffsets()
	for _, p := range h.phones {
		d := p.load()
		if !d.CaughtUp() || d.Withheld() {
			continue
		}
		for _, words := range h.owed[p] {
			h.require(slices.Contains(h.shownBy(d), words), "a device has caught up without %s", words)
		}
	}
}

// judgeOffsets holds each new stream against the earlier ones that the same copy was sent on.
func (h *household) judgeOffsets() {
	reached := map[string]int{}
	for _, s := range h.sessions {
		for _, p := range s.pipes[1:] {
			h.require(p.from >= reached[p.file] || p.checked, "copy %s is sent from %d, and was acknowledged up to %d", p.file, p.from, reached[p.file])
			p.checked = true
			if p.up.acked > p.start && !h.dropped[p.entry] {
				reached[p.file] = max(reached[p.file], p.from+p.up.acked-p.start)
			}
		}
	}
}

func (h *household) shownBy(d *device.Device) (shown []string) {
	for position := range d.Entries {
		shown = append(shown, h.wordsOf(d, d.Entry(position)))
	}
	return shown
}

// agree has each device come to rest in turn, until none has anything to tell, and compares what they then show.
func (h *household) agree(seen map[string]int) {
	for range 3 {
		for at, p := range h.phones {
			h.tell("%d comes to rest", at)
			h.moment++
			p.do((*device.Device).Reconnect)
			p.settle()
			h.judge()
			h.require(p.load().CaughtUp() && p.load().AllSent(), "it is still at work: %+v", p.load().Head)
		}
	}
	var filed []format.EntryID
	for _, e := range h.filed(h.pointer) {
		filed = append(filed, format.EntryID(e.EntryID))
	}
	var first []string
	for at, p := range h.phones {
		d := p.load()
		shown := h.screen(d, filed, seen)
		if d.Withheld() {
			h.require(len(shown) == h.countShown() || d.Unshown != nil, "device %d lacks something, and shows no sign of it", at)
			seen["unshown"] += h.countShown() - len(shown)
			continue
		}
		if at == 0 {
			first = shown
		}
		same := 0
		for same < min(len(shown), len(first)) && shown[same] == first[same] {
			same++
		}
		h.require(slices.Equal(shown, first), "device %d shows %q, and device 0 %q", at, shown[same:], first[same:])
	}
	for _, s := range h.sessions {
		for _, p := range s.pipes {
			seen["resumed"] += p.from
		}
	}
}

func (h *household) countShown() (n int) {
	step, err := conversation.Open(deskTx{nil, h.boxes[h.pointer]}, h.deskWorld(h.pointer, nil))
	h.must(err)
	return step.Entries - step.Unshown
}

// screen returns, in order, how a device shows each entry of which the newsroom has heard.
func (h *household) screen(d *device.Device, filed []format.EntryID, seen map[string]int) (shown []string) {
	for _, position := range d.Order() {
		e := d.Entry(position)
		declined := e.Document != nil && e.Document.Fate == format.Fate{Verdict: format.Declined}
		if declined {
			seen["declined"]++
		}
		if d.Standing(e) == device.Held {
			seen["held"]++
		}
		if !d.Shown(e) || !slices.Contains(filed, e.ID) && !declined {
			continue
		}
		state := "arrived"
		cancelledTooLate := e.Document != nil && e.Document.Withdrawn && e.Document.Fate == format.Fate{Verdict: format.Verified} // and shown so
		if standing := d.Standing(e); standing != device.Arrived && !cancelledTooLate {
			state = "done with"
			if standing == device.Waiting || standing.Missing() && !e.Replaced {
				state = "missing"
			}
		}
		shown = append(shown, fmt.Sprint(slices.Index(filed, e.ID), " ", state))
	}
	return shown
}
