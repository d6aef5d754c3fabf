package stream

import (
	"slices"
	"time"
)

// News says what a packet brought.
type News struct {
	Data    bool      // a symbol that had not been seen
	Changed bool      // a stream has opened, closed or grown
	Sent    time.Time // when bytes that it acknowledged were first sent, or zero
}

// Receive takes one packet's frames. newest says that no later packet has been seen. After an
// error the session must fail.
func (m *Mux) Receive(f *Frames, newest bool) (News, error) {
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
		if s != nil && s.admits() {
			err = s.take(&f.data[i], &news)
		}
		if err != nil {
			return news, err
		}
	}
	// The other end may forget a stream only when both are done with it. If this end is not, one of them has
	// lost its state.
	for _, id := range f.forgotten {
		if s := m.Stream(id); s != nil {
			// The other end forgets a stream only when neither direction has anything left to say.
			inboundOver := s.in.complete() || s.in.stopped || s.reset
			if !s.settled() || !inboundOver {
				return news, ErrLostState
			}
			s.peerSettled = true
			m.dirty = true
		}
	}
	m.dirty = m.dirty || news.Changed
	m.sweep()
	return news, nil
}

// Advancing reports that more bytes are ready to come into order than one save may take (see maxAdvance). Call
// Advance after the next Flush.
func (m *Mux) Advancing() bool { return m.advancing }

// Advance takes in more of those pieces. After an error the session must fail.
func (m *Mux) Advance() error {
	if !m.advancing {
		return nil
	}
	m.advancing = false
	m.dirty = true
	for _, s := range m.streams {
		err := s.in.advance()
		if err != nil {
			return err
		}
	}
	return nil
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

// mentioned returns the stream that a frame names, opening it and those before it if they are
// new. It returns nil for a finished stream, and for one that must wait for room.
func (m *Mux) mentioned(id ID, news *News) (*Stream, error) {
	kind := id % kinds
	number := uint32(id / kinds)
	if number >= m.opened[kind] {
		// Only an old disk would make this end forget a stream that it had opened itself.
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
	s.in.written = max(s.in.written, d.to)
	fresh, err := s.in.take(d, s.limit())
	if fresh && s.id.Bulk() {
		s.mux.taken += int64(len(d.bytes))
	}
	news.Changed = news.Changed || s.in.log.end() > before
	news.Data = news.Data || fresh
	return err
}

func (s *Stream) report() report {
	p := report{
		id: s.id, acked: s.out.acked, closed: s.out.closed && !s.reset,
		received: s.in.log.end(), sum: s.in.sum, window: s.limit() - s.in.log.end(),
		closeSeen: s.in.closed, stopped: s.in.stopped, tallies: s.in.tallies(),
		reset: s.reset, settled: s.settled(),
	}
	if p.closed || s.id.Bulk() {
		p.final = s.out.log.end()
	}
	return p
}

// contradicts reports whether p could not have been sent if both ends remembered all that they saved.
func (s *Stream) contradicts(p *report) bool {
	received := s.in.log.end()
	endMoved := s.in.closed && p.final != s.in.final
	allArrived := p.closed && p.final == received
	cutShort := s.in.stopped || p.reset
	switch {
	case p.acked > received: // we acknowledged bytes that we no longer have
	case p.closeSeen && !s.out.closed: // it saw a close that we have forgotten
	case p.closed && p.final < received: // it ends before bytes that it has sent
	case p.closed && endMoved: // it once gave another end
	case p.settled && !allArrived && !cutShort: // it is done too soon
	default:
		return false
	}
	return true
}

// apply merges a report. All but its tallies only ever grow, so their order does not matter.
func (s *Stream) apply(p *report, newest bool, news *News) error {
	if s.contradicts(p) {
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
	s.out.setLimit(min(p.received, s.out.log.end())+p.window, newest)
	s.in.written = max(s.in.written, p.final)
	s.out.closeSeen = s.out.closeSeen || p.closeSeen
	s.peerSettled = s.peerSettled || p.settled
	if newest {
		s.out.count(p.tallies)
	}
	s.out.doubtFirst()
	if p.closed && !s.in.closed {
		s.in.closed = true
		s.in.final = p.final
		news.Changed = true
	}
	if (p.stopped || p.reset) && !s.out.refused {
		s.out.refused = true
		news.Changed = true
		s.out.abandon()
	}
	if p.reset && !s.peerReset {
		s.reset = true
		s.peerReset = true
		news.Changed = true
		s.in.shed()
	}
	s.mux.dirty = s.mux.dirty || s.durable() != before
	return nil
}
