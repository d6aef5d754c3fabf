package stream

import (
	"cmp"
	"slices"
	"time"
)

// maxForgotten bounds the finished streams that wait to be named in a packet. The other end asks again.
const maxForgotten = 16

// maxOpened is how many streams of one kind have an ID.
const maxOpened = 1<<30 - 1

// A Mux is one end of all of a session's streams.
type Mux struct {
	side    Side
	symbol  int
	streams []*Stream     // by ID
	opened  [kinds]uint32 // how many there have been of each kind
	turn    int           // which stream is served first
	ration  int

	forgotten []ID      // finished streams that the other end has asked about
	swept     []*Stream // finished streams that still have chunks on disk
	dirty     bool
}

// New returns a Mux with no streams. Fill will be given at least room bytes for a packet that is
// to carry a piece.
func New(side Side, room int) *Mux {
	return &Mux{side: side, symbol: room - maxDataHeader, ration: InteractiveWindow}
}

// Ration sets what the interactive streams may hold, both ways and all together, and still take
// data when room is short. It starts as one [InteractiveWindow].
func (m *Mux) Ration(size int) { m.ration = size }

// Streams returns the unfinished streams in the order of their IDs. The slice is never changed.
func (m *Mux) Streams() []*Stream { return m.streams }

// Stream returns an unfinished stream, or nil.
func (m *Mux) Stream(id ID) *Stream {
	if at, ok := m.find(id); ok {
		return m.streams[at]
	}
	return nil
}

func (m *Mux) find(id ID) (int, bool) {
	return slices.BinarySearchFunc(m.streams, id, func(s *Stream, id ID) int { return cmp.Compare(s.id, id) })
}

// Next returns the ID that Open will give next, and how many more streams of that class can be
// opened now. The IDs after it go up in fours.
func (m *Mux) Next(bulk bool) (id ID, room int) {
	kind := ID(m.side)
	if bulk {
		kind |= 2
	}
	return ID(m.opened[kind])*kinds + kind, m.vacancies(kind)
}

func (m *Mux) vacancies(kind ID) int {
	room := MaxStreams
	for _, s := range m.streams {
		if s.id%kinds == kind {
			room--
		}
	}
	return min(room, maxOpened-int(m.opened[kind]))
}

// Open opens a stream, or returns [ErrNoRoom].
func (m *Mux) Open(bulk bool) (*Stream, error) {
	id, room := m.Next(bulk)
	if room <= 0 {
		return nil, ErrNoRoom
	}
	m.opened[id%kinds]++
	return m.add(id), nil
}

func (m *Mux) add(id ID) *Stream {
	s := &Stream{id: id, mux: m}
	s.out.limit, s.in.told = id.window(), id.window()
	at, _ := m.find(id)
	m.streams = slices.Concat(m.streams[:at], []*Stream{s}, m.streams[at:])
	m.dirty = true
	return s
}

// sweep forgets the streams that are finished.
func (m *Mux) sweep() {
	for _, s := range m.streams {
		if s.finished() {
			m.streams = slices.DeleteFunc(slices.Clone(m.streams), func(t *Stream) bool { return t == s })
			m.swept, m.dirty = append(m.swept, s), true
		}
	}
}

// Idle reports whether the other end has saved all that was written, and knows of every closing.
func (m *Mux) Idle() bool {
	return !slices.ContainsFunc(m.streams, func(s *Stream) bool {
		t := s.topics()
		return len(s.out.log.bytes) > 0 || t.open || t.close || t.reset
	})
}

// Buffered returns the bytes of all streams that are held in memory.
func (m *Mux) Buffered() (n int) {
	for _, s := range m.streams {
		n += len(s.out.log.bytes) + len(s.in.log.bytes) + s.in.pending
	}
	return n
}

// Shed frees the memory of the pieces that are not yet in order. They will be sent again.
func (m *Mux) Shed() {
	for _, s := range m.streams {
		s.in.shed()
	}
}

// Widened reports whether a window has opened so far that the other end should hear of it.
func (m *Mux) Widened() bool {
	return slices.ContainsFunc(m.streams, func(s *Stream) bool {
		window := s.id.window()
		return !s.in.closed && !s.in.stopped && s.in.log.start+window >= s.in.told+window/2
	})
}

// News says what a packet brought.
type News struct {
	Interactive bool      // a symbol of an interactive stream that had not been seen
	Bulk        bool      // the same for a bulk stream
	Changed     bool      // a stream has opened, closed or grown
	Sent        time.Time // when bytes that it acknowledged were first sent, or zero
}

// Receive takes one packet's frames. newest says that no later packet has been seen. tight says
// that memory or disk is short, so that only a little interactive data is to be taken. After an
// error the session must fail.
func (m *Mux) Receive(f *Frames, newest, tight bool) (News, error) {
	var news News
	for i := range f.reports {
		s, err := m.mentioned(f.reports[i].id, &news)
		if s != nil {
			err = s.apply(&f.reports[i], newest, &news)
		}
		if err != nil {
			return news, err
		}
	}
	for i := range f.data {
		s, err := m.mentioned(f.data[i].id, &news)
		if s != nil && (!tight || m.admits(&f.data[i])) {
			err = s.take(&f.data[i], &news)
		}
		if err != nil {
			return news, err
		}
	}
	for _, id := range f.forgotten {
		if s := m.Stream(id); s != nil {
			if !s.settled() || !s.in.complete() && !s.in.stopped && !s.reset {
				return news, ErrLostState
			}
			s.peerSettled, m.dirty = true, true
		}
	}
	m.dirty = m.dirty || news.Changed
	m.sweep()
	return news, nil
}

// Behind reports whether the frames show that this end has forgotten something. It is for an end
// that no longer calls Receive.
func (m *Mux) Behind(f *Frames) bool {
	return slices.ContainsFunc(f.reports, func(p report) bool {
		s := m.Stream(p.id)
		return s != nil && (p.acked > s.in.log.end() || p.received > s.out.log.end())
	}) || slices.ContainsFunc(f.forgotten, func(id ID) bool {
		s := m.Stream(id)
		return s != nil && !s.settled()
	})
}

// admits says whether there is room for d even when room is short.
func (m *Mux) admits(d *data) bool {
	held := 0
	for _, s := range m.streams {
		if s.id.Bulk() {
			s.in.shed()
		} else {
			// Answers count too, or a peer that asks and never reads could fill every window.
			held += len(s.in.log.bytes) + s.in.pending + len(s.out.log.bytes)
		}
	}
	if held > m.ration {
		m.Shed() // or they could keep out the very bytes that they wait for
	}
	return !d.id.Bulk() && held <= m.ration
}

// mentioned returns the stream that a frame names, opening it and those before it if they are
// new. It returns nil for a finished stream, and for one that must wait for room.
func (m *Mux) mentioned(id ID, news *News) (*Stream, error) {
	kind, number := id%kinds, uint32(id/kinds)
	if number >= m.opened[kind] {
		if id.Opener() == m.side {
			return nil, ErrLostState
		}
		if int(number-m.opened[kind]) >= m.vacancies(kind) {
			return nil, nil
		}
		for ; m.opened[kind] <= number; m.opened[kind]++ {
			m.add(ID(m.opened[kind])*kinds + kind).known = true
		}
		news.Changed = true
	}
	s := m.Stream(id)
	if s != nil {
		s.known = true
	} else if len(m.forgotten) < maxForgotten && !slices.Contains(m.forgotten, id) {
		m.forgotten = append(m.forgotten, id)
	}
	return s, nil
}

func (s *Stream) take(d *data, news *News) error {
	before := s.in.log.end()
	fresh, err := s.in.take(d)
	news.Changed = news.Changed || s.in.log.end() > before
	news.Bulk = news.Bulk || fresh && s.id.Bulk()
	news.Interactive = news.Interactive || fresh && !s.id.Bulk()
	return err
}

func (s *Stream) report() report {
	p := report{
		id: s.id, acked: s.out.acked, closed: s.out.closed && !s.reset,
		received: s.in.log.end(), sum: s.in.sum, window: s.id.window() - uint64(len(s.in.log.bytes)),
		closeSeen: s.in.closed, stopped: s.in.stopped, tallies: s.in.tallies(),
		reset: s.reset, settled: s.settled(),
	}
	if p.closed {
		p.final = s.out.log.end()
	}
	return p
}

// apply merges a report. All but its tallies only ever grow, so their order does not matter.
func (s *Stream) apply(p *report, newest bool, news *News) error {
	if p.acked > s.in.log.end() || p.closeSeen && !s.out.closed ||
		p.closed && (p.final < s.in.log.end() || s.in.closed && p.final != s.in.final) ||
		p.settled && !s.in.stopped && !p.reset && !(p.closed && p.final == s.in.log.end()) {
		return ErrLostState
	}
	before := s.durable()
	sent, err := s.out.acknowledge(p.received, p.sum)
	if err != nil {
		return err
	}
	if sent.After(news.Sent) {
		news.Sent = sent
	}
	s.out.limit = max(s.out.limit, min(p.received, s.out.log.end())+p.window)
	s.out.closeSeen = s.out.closeSeen || p.closeSeen
	s.peerSettled = s.peerSettled || p.settled
	if newest {
		s.out.count(p.tallies)
	}
	s.out.doubtFirst()
	if p.closed && !s.in.closed {
		s.in.closed, s.in.final, news.Changed = true, p.final, true
	}
	if (p.stopped || p.reset) && !s.out.refused {
		s.out.refused, news.Changed = true, true
		s.out.abandon()
	}
	if p.reset && !s.peerReset {
		s.reset, s.peerReset, news.Changed = true, true, true
		s.in.shed()
	}
	s.mux.dirty = s.mux.dirty || s.durable() != before
	return nil
}
