package sphinx

import "crypto/rand"

// An Envelope is a path whose key exchanges are done, ready to become one
// packet. They are most of a packet's cost, and cheaper several at a time.
type Envelope struct {
	path  Path
	draft draft
	used  bool
}

// NewEnvelopes returns an Envelope for each path.
func NewEnvelopes(paths []Path) ([]Envelope, error) {
	seeds := make([]Seed, len(paths))
	for i := range seeds {
		rand.Read(seeds[i][:])
	}
	return newEnvelopes(paths, seeds)
}

func newEnvelopes(paths []Path, seeds []Seed) ([]Envelope, error) {
	envelopes := make([]Envelope, len(paths))
	drafts := make([]*draft, len(paths))
	for i := range envelopes {
		e := &envelopes[i]
		if err := paths[i].check(); err != nil {
			return nil, err
		}
		e.path = paths[i]
		drafts[i] = &e.draft
		e.draft.init(&e.path, &seeds[i])
	}
	exchange(drafts)
	return envelopes, nil
}

// FirstHop says where the envelope's packet is to be sent.
func (e *Envelope) FirstHop() Ref { return e.path[0].Ref }

// Seal uses the envelope up for a packet that carries message to its last hop.
func (e *Envelope) Seal(message []byte) (*Packet, error) {
	if len(message) > PayloadSize {
		return nil, ErrTooLong
	}
	return e.use(func(p *Packet, d *draft) {
		d.wrap(p.header(), KindMessage, d.inner[:])
		d.inner.seal(p.payload(), message)
		d.addLayers(p.payload())
	})
}

// Cover uses the envelope up for a packet that only its last hop can tell from
// one with a message, and that it discards on reading the header.
func (e *Envelope) Cover() (*Packet, error) {
	return e.use(func(p *Packet, d *draft) {
		d.wrap(p.header(), KindCover)
		// Nobody is told this key, so one layer looks the same as four.
		d.inner.seal(p.payload(), nil)
	})
}

func (e *Envelope) use(fill func(*Packet, *draft)) (*Packet, error) {
	if e.used {
		return nil, ErrUsed
	}
	p := new(Packet)
	fill(p, &e.draft)
	e.draft = draft{}
	e.used = true
	return p, nil
}

// NewPacket returns a packet that carries message to the last hop of path. It
// is to be sent to path[0].Ref.
func NewPacket(path Path, message []byte) (*Packet, error) {
	envelopes, err := NewEnvelopes([]Path{path})
	if err != nil {
		return nil, err
	}
	return envelopes[0].Seal(message)
}

// NewCover is [NewPacket] with no message: see [Envelope.Cover].
func NewCover(path Path) (*Packet, error) {
	envelopes, err := NewEnvelopes([]Path{path})
	if err != nil {
		return nil, err
	}
	return envelopes[0].Cover()
}
