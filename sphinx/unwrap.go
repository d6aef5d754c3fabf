package sphinx

import (
	"crypto/hmac"
	"crypto/subtle"
	"encoding/binary"
	"time"

	"example.org/wick/internal/x25519"
)

// A Result is what a hop learns from a packet.
type Result struct {
	Kind Kind
	Tag  Tag

	// For KindForward. The packet itself has become the one to send on.
	Next Ref
	Hold time.Duration

	// For KindReply.
	Mailbox Mailbox
	Label   Label

	// Payload points into the packet. For KindMessage it is the message, padded
	// with zeros to PayloadSize; for KindReply, the SealedSize bytes for Open.
	Payload []byte
}

// Unwrap takes key's layer off p, in place. After an error, drop p.
func Unwrap(key *PrivateKey, p *Packet) (Result, error) {
	jobs := []Job{{Key: key, Packet: p}}
	UnwrapAll(jobs)
	return jobs[0].Result, jobs[0].Err
}

// A Job is one packet in a batch. The caller sets Key and Packet.
type Job struct {
	Key    *PrivateKey
	Packet *Packet

	Result
	Err error
}

// UnwrapAll is [Unwrap] for each of jobs, and cheaper.
func UnwrapAll(jobs []Job) {
	products := make([]x25519.Product, len(jobs))
	defer clear(products)
	for i := range jobs {
		j := &jobs[i]
		j.Result, j.Err = Result{}, nil
		if !j.Key.copyTo(&products[i].Scalar) {
			j.Err = ErrErased
		}
		products[i].Point = *j.Packet.header().point()
	}
	x25519.MultiplyAll(products)

	blindings := products[:0]
	for i := range jobs {
		j := &jobs[i]
		if j.Err != nil {
			continue
		}
		var s hopSecrets
		j.Result, j.Err = j.Packet.peel(&s, &products[i].Point)
		if j.Kind == KindForward {
			blindings = append(blindings, x25519.Product{Scalar: s.blind, Point: *j.Packet.header().point()})
		}
	}
	x25519.MultiplyAll(blindings)
	for i := range jobs {
		if jobs[i].Kind == KindForward {
			*jobs[i].Packet.header().point(), blindings = blindings[0].Point, blindings[1:]
		}
	}
}

// peel does all of a hop's work but the curve arithmetic.
func (p *Packet) peel(s *hopSecrets, shared *[pointSize]byte) (Result, error) {
	h := p.header()
	var zero [pointSize]byte
	if hmac.Equal(shared[:], zero[:]) {
		return Result{}, ErrPoint
	}
	s.derive(h.point(), shared)
	if !hmac.Equal(s.mac(h.route()), h.mac()) {
		return Result{}, ErrMAC
	}
	plain := s.stream
	subtle.XORBytes(plain[:], plain[:], h.route())
	rest := plain[:]
	take := func(n int) (b []byte) {
		b, rest = rest[:n], rest[n:]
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
		copy(h.mac(), take(macSize))
		copy(h.route(), rest)
	case KindMessage:
		var err error
		if r.Payload, err = (*layerKey)(take(layerKeySize)).open(p.payload()); err != nil {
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
