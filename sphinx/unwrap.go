package sphinx

import (
	"crypto/hmac"
	"crypto/subtle"
	"encoding/binary"
	"time"

	"example.org/wick/internal/base/x25519"
)

// A Result is what a hop learns from a packet.
type Result struct {
	Kind Kind
	Tag  Tag

	// For KindForward.
	Next     Ref
	Hold     time.Duration
	Blinding Blinding // keep it with the packet, for UnwrapAll

	// For KindReply.
	Mailbox Mailbox
	Label   Label

	// Payload points into the packet. For KindMessage it is the message, padded
	// with zeros to PayloadSize; for KindReply, the SealedSize bytes for Open.
	Payload []byte
}

// Unwrap takes key's layer off p, in place. For KindForward, p is then the
// packet to send on. After an error, drop p.
func Unwrap(key *PrivateKey, p *Packet) (Result, error) {
	jobs := []Job{{Key: key, Packet: p}}
	UnwrapAll(jobs, nil)
	UnwrapAll(nil, []Leaving{{p, &jobs[0].Blinding}})
	return jobs[0].Result, jobs[0].Err
}

// A Job is one packet in a batch. The caller sets Key and Packet.
type Job struct {
	Key    *PrivateKey
	Packet *Packet

	Result
	Err error
}

// A Blinding is the multiplication that gives a packet its point for the next
// hop. Until it is done the point is zero, so a packet sent too soon is lost,
// but cannot be followed. The zero Blinding has nothing left to do.
type Blinding struct {
	product x25519.Product
	owed    bool
}

// Owed reports whether b is still to be done.
func (b *Blinding) Owed() bool { return b.owed }

// A Leaving is an unwrapped packet that is to be sent on.
type Leaving struct {
	Packet   *Packet
	Blinding *Blinding
}

// UnwrapAll is [Unwrap] for each of jobs, except that it leaves each Result's
// Blinding to be done; and it does the blindings of leaving. A packet's two
// multiplications cannot run together, but this way a relay's arrivals and
// departures do, and so fill the lanes of the processor's vectors.
func UnwrapAll(jobs []Job, leaving []Leaving) {
	products := make([]x25519.Product, len(jobs), len(jobs)+len(leaving))
	for i := range jobs {
		j := &jobs[i]
		j.Result = Result{}
		j.Err = nil
		if !j.Key.copyTo(&products[i].Scalar) {
			j.Err = ErrErased
		}
		products[i].Point = *j.Packet.header().point()
	}
	for _, l := range leaving {
		if l.Blinding.owed {
			products = append(products, l.Blinding.product)
		}
	}
	defer clear(products)
	x25519.MultiplyAll(products)

	for i := range jobs {
		if j := &jobs[i]; j.Err == nil {
			j.Result, j.Err = j.Packet.peel(&products[i].Point)
		}
	}
	blinded := products[len(jobs):]
	for _, l := range leaving {
		if l.Blinding.owed {
			*l.Packet.header().point() = blinded[0].Point
			blinded = blinded[1:]
			*l.Blinding = Blinding{}
		}
	}
}

// peel does all of a hop's work but the curve arithmetic.
func (p *Packet) peel(shared *[pointSize]byte) (Result, error) {
	h := p.header()
	var zero [pointSize]byte
	if hmac.Equal(shared[:], zero[:]) {
		return Result{}, ErrPoint
	}
	var s hopSecrets
	s.derive(h.point(), shared)
	if mac := s.mac(h.route()); !hmac.Equal(mac[:], h.mac()[:]) {
		return Result{}, ErrMAC
	}
	plain := s.stream
	subtle.XORBytes(plain[:], plain[:], h.route())
	rest := plain[:]
	take := func(n int) (b []byte) {
		b = rest[:n]
		rest = rest[n:]
		return b
	}

	r := Result{Kind: Kind(take(1)[0]), Tag: s.tag}
	switch r.Kind {
	case KindForward:
		r.Next = parseRef(take(refSize))
		r.Hold = time.Duration(binary.BigEndian.Uint16(take(2))) * time.Millisecond
		if r.Hold > MaxHold {
			return Result{}, ErrHold
		}
		(*layerKey)(take(layerKeySize)).decrypt(p.payload())
		copy(h.mac()[:], take(macSize))
		copy(h.route(), rest)
		r.Blinding = Blinding{x25519.Product{Scalar: s.blind, Point: *h.point()}, true}
		clear(h.point()[:])
	case KindMessage:
		var err error
		r.Payload, err = (*layerKey)(take(layerKeySize)).open(p.payload())
		if err != nil {
			return Result{}, err
		}
	case KindReply:
		r.Mailbox = Mailbox(take(len(r.Mailbox)))
		r.Label = Label(take(len(r.Label)))
		r.Payload = p.payload()
	case KindCover:
	default:
		return Result{}, ErrKind
	}
	return r, nil
}
