package device_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// The same stories hold where every history is long, and so has a preview. That shows only what is filed, once and in order.
func TestSimulatedLongHistoriesShowTheirNewestFirst(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed ", sealed), func(t *testing.T) {
			t.Parallel()
			shown := 0
			for seed := range *seeds / 6 {
				s := &story{world: newWorld(t, seed), written: map[string]*writing{}, had: map[string]bool{}}
				if sealed {
					s.openOffice()
				}
				s.newPhone(false)
				for range 250 {
					s.act()
					s.makeLong()
					s.judge()
					for _, p := range s.phones {
						shown += s.judgePreview(p)
					}
				}
				s.end(map[device.Standing]int{})
				for _, p := range s.phones[max(len(s.phones)-2, 0):] {
					d := p.load()
					s.require(d.Preview == nil && len(d.Previewed()) == 0, "a preview outlasts its history")
				}
			}
			if shown == 0 {
				t.Error("no story has shown a preview")
			}
		})
	}
}

// makeLong has the conversation weigh as a long one does, which is all that decides on a preview.
func (s *story) makeLong() {
	if s.pointer == (wick.SessionID{}) {
		return
	}
	records := s.boxes[s.pointer]
	h, err := conversation.DecodeHead(records[conversation.HeadKey])
	s.must(err)
	h.Weight[lanternpost.FromSource] = max(h.Weight[lanternpost.FromSource], 1<<20)
	records[conversation.HeadKey] = h.Encode()
}

func (p *phone) newest(d *device.Device) []format.Entry {
	frames := d.Previewed()
	o := p.w.office
	if o == nil {
		return d.Newest(frames, nil, nil, nil)
	}
	var letters []sealing.Letter
	for _, f := range frames {
		key := "the source's " + string(f.Body)
		if _, known := o.letters[key]; !known {
			o.letters[key] = p.thread.Unseal(o.trust, f)
		}
		letters = append(letters, o.letters[key])
	}
	return d.Newest(frames, letters, p.thread, o.trust)
}

// judgePreview returns how many entries a device shows ahead of its history.
func (s *story) judgePreview(p *phone) int {
	d := p.load()
	newest := p.newest(d)
	had := map[format.EntryID]bool{}
	for position := 0; d.Preview != nil && position < d.Preview.Had; position++ {
		had[d.Entry(position).ID] = true
	}
	lastReply := 0
	for _, e := range newest {
		words := string(e.Body)
		s.require(!had[e.ID], "%s is shown twice", words)
		had[e.ID] = true
		s.require(s.written[words] != nil, "%q was never written", words)
		if e.Kind == format.Message {
			s.require(s.everFiled[words], "%s is shown as saved, and was never filed", words)
			continue
		}
		s.require(s.written[words].number > lastReply, "%s is shown out of order", words)
		lastReply = s.written[words].number
	}
	return len(newest)
}

// previewOf returns a phone that has returned to a long conversation, and has had only its preview, as edit leaves that.
func (s *story) previewOf(edit func([]format.Entry) []format.Entry) (texts []string) {
	s.makeLong()
	s.phones[0].session.failed = true
	p := s.newPhone(true)
	down := &p.session.pipes[0].down
	for len(down.bytes) == 0 {
		s.carry(p.session, true)
		s.serve(p.session)
	}
	var frames []format.Entry
	for rest := down.bytes; ; {
		frame, size, _ := format.Decode(rest)
		f, ok := frame.(format.Preview)
		if !ok {
			break
		}
		frames = append(frames, f.Entry)
		rest = rest[size:]
	}
	d := p.load()
	p.dress(d)
	for _, f := range edit(frames) {
		s.must(d.Receive(p.moment(), device.Place{}, format.Preview{Entry: f}))
	}
	for _, e := range p.newest(d) {
		texts = append(texts, string(e.Body))
	}
	return texts
}

func TestAPreviewShowsOnlyWhatIsVerified(t *testing.T) {
	kind := func(k format.Kind) func(format.Entry) bool { return func(e format.Entry) bool { return e.Kind == k } }
	type frames = []format.Entry
	for name, c := range map[string]struct {
		edit func(*story, frames) frames
		want string
	}{
		"honest":      {func(_ *story, f frames) frames { return f }, "m1 r2 r3 r5"},
		"no audience": {func(_ *story, f frames) frames { return slices.DeleteFunc(f, kind(format.Audience)) }, "m1 r2"},
		"no team":     {func(_ *story, f frames) frames { return slices.DeleteFunc(f, kind(format.Message)) }, ""},
		"twice":       {func(_ *story, f frames) frames { return append(f, f[len(f)-1]) }, ""},
		"swapped":     {func(_ *story, f frames) frames { return append(f[1:], f[0]) }, ""},
		"changed": {func(_ *story, f frames) frames {
			last := f[len(f)-1].Body
			last[len(last)-1]++
			return f
		}, "m1 r2 r3"},
		"plain": {func(_ *story, f frames) frames {
			return append(f, format.Entry{ID: 7, Kind: format.Reply, Body: []byte("meet me")})
		}, "m1 r2 r3 r5"},
		"removed editor": {func(s *story, f frames) frames {
			s.office.trust.List.Editors = s.office.trust.List.Editors[:1]
			return f
		}, "m1 r2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{world: newWorld(t, 1), written: map[string]*writing{}, had: map[string]bool{}}
			s.openOffice()
			s.newPhone(false)
			s.write(0, false)
			s.phones[0].settle()
			for _, count := range []int{2, 3, 5} { // the second comes with an audience
				s.count = count
				words := fmt.Sprint("r", count)
				messages := s.compose(words, nil)
				s.step(s.pointer, func(step *conversation.Step) { s.accept(step, messages, words, nil) })
			}
			if got := strings.Join(s.previewOf(func(f frames) frames { return c.edit(s, f) }), " "); got != c.want {
				t.Errorf("it shows %q, and not %q", got, c.want)
			}
		})
	}
}

func TestAPreviewIsBounded(t *testing.T) {
	for _, size := range []int{1, format.MaxText} {
		w := newWorld(t, 1)
		p := w.newPhone(true)
		d := p.load()
		var err error
		for n := 0; err == nil; n++ {
			w.require(n <= format.MaxPreviews && n*size <= format.MaxPreviewSize, "%d entries of %d bytes are taken", n, size)
			err = d.Receive(p.moment(), device.Place{}, format.Preview{Entry: format.Entry{ID: 1, Kind: format.Reply, Body: make([]byte, size)}})
		}
	}
}
