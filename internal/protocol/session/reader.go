package session

// A reader is a session that has nothing to say, and is there so that sources are not alone. Both its ends are the
// state machines of any session, so it sends and is sent just what a quiet source would be. This file is the reader's
// end, and readerintake.go the service's.
//
// The service saves nothing of a reader. Instead each of its packets brings all that a node needs to take the session up:
// a ticket, which is the keys sealed to the service, and the last snapshot.

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"slices"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

const (
	ticketContext = "wick 1 ticket"
	// readerSupply is the most blocks that a reader's forward packet really carries. It only counts the others.
	readerSupply = 8
	// readerProbe is enough for a probe, whose answer takes no more up to a loss of 63%.
	readerProbe = 4
	// Greeting is what a reader writes on its first stream, and is sent back. A source's opening has such an exchange too.
	Greeting = "\x00"
	// MaxGreeting is how long a reader may make that. A long first write displaces a block, which shows, so it must match a source's.
	MaxGreeting = 512
	// greetingStream is a source's first interactive one.
	greetingStream = stream.ID(stream.Source)
)

// A ticket is what does not change from one of a reader's packets to the next.
type ticket struct {
	keys    keys
	bond    key
	signer  [ed25519.PublicKeySize]byte
	life    life
	revoked bool // the keys are void
}

func (t *ticket) seal(service *ecdh.PublicKey, id ID) []byte {
	plain := slices.Concat(t.keys.append(nil), t.bond[:], t.signer[:])
	plain = wire.AppendFlags(wire.AppendUints(plain, uint64(t.life)), t.revoked)
	to, _ := hpke.NewDHKEMPublicKey(service) // it is an X25519 key
	// A key of low order gives no ticket. No hello to it is answered either.
	sealed, _ := hpke.Seal(to, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), append([]byte(ticketContext), id[:]...), plain)
	return sealed
}

func (t *ticket) open(service hpke.PrivateKey, id ID, sealed []byte) error {
	plain, err := hpke.Open(service, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), append([]byte(ticketContext), id[:]...), sealed)
	r := wire.NewReader(plain)
	t.keys.parse(r)
	r.Fill(t.bond[:])
	r.Fill(t.signer[:])
	t.life = life(r.Uint32())
	r.Flags(&t.revoked)
	if err != nil || r.Err() != nil {
		return ErrForged
	}
	return nil
}

// A ReaderPacket is a hello or a forward packet, as a reader sends it.
type ReaderPacket struct {
	ID ID

	ticket   []byte // sealed; empty before the welcome
	greeted  bool   // the greeting has been acknowledged
	newest   uint64 // the number of the reply that had the snapshot
	omitted  int    // blocks that are left out, before those of the message's supply
	snapshot supply.Snapshot
	message  []byte
}

func (p *ReaderPacket) encode() []byte {
	content := wire.AppendFlags(wire.AppendBlob(nil, p.ticket), p.greeted)
	content = p.snapshot.Append(wire.AppendUints(content, p.newest, uint64(p.omitted)))
	return slices.Concat(envelop(kindReader, p.ID, len(content)+len(p.message)), content, p.message)
}

// FromReader reports whether a message that [Route] has accepted is for [ParseReader].
func FromReader(message []byte) bool { return message[0] == kindReader }

// ParseReader needs no key, and proves nothing. The packet points into message.
func ParseReader(message []byte) (*ReaderPacket, error) {
	kind, id, content, ok := unwrap(message)
	r := wire.NewReader(content)
	p := &ReaderPacket{ID: id, ticket: r.Blob()}
	r.Flags(&p.greeted)
	p.newest = r.Max(maxPacketNumber)
	p.omitted = r.Int(BlocksPerPacket)
	p.snapshot.Parse(r)
	p.message = r.Rest()
	inner, _, _, err := Route(p.message)
	if !ok || kind != kindReader || r.Err() != nil || err != nil || inner != id || FromReader(p.message) {
		return nil, ErrForged
	}
	return p, nil
}

// readerState is what a Source keeps because it is a reader.
type readerState struct {
	sealed  []byte // the ticket
	keys    keys   // in it
	service *ecdh.PublicKey

	noBallast bool
	carried   int // the most blocks that the packet in the making is to have
	// No block below unsent is sent again. A node that takes the session up cannot know what the last one has spent (promise 2).
	unsent supply.Number
	// emptiedAt is one more than the number of the last reply before the cell dropped its sources' blocks, or zero.
	emptiedAt uint64
}

// carry says how many of the next supply's blocks are to be sent, if the source is a reader. The rest are ballast:
// they are made only so that its packets leave no sooner than a source's.
func (s *Source) carry(count int) {
	if s.reader == nil {
		return
	}
	s.reader.carried = count
	if s.reader.noBallast {
		s.supplier.MakeOnly(count)
	}
}

// toAnswer returns how many blocks a node may need to answer a reader's supply.
func (s *Source) toAnswer(kind supply.Kind) int {
	if kind == supply.Probe && s.net.Loss() <= crowdLoss {
		return readerProbe
	}
	return readerSupply
}

// knockIsBallast reports that a knock would go as cover. No service can lose a reader, so it needs one only for new keys.
func (s *Source) knockIsBallast(now time.Time) bool {
	return s.reader != nil && s.Welcomed() && now.Before(s.rekey.dueAt) && !s.rekey.revoked
}

// skipKnock counts such a knock's blocks, and does none of its work.
func (s *Source) skipKnock(now time.Time) {
	s.carry(0)
	s.supplier.Issue(now, verdictCopies, knockRoom, supply.Probe)
}

// readerForward returns a reader's forward packet.
func (s *Source) readerForward(p *body, frames []byte) []byte {
	omitted := 0
	if p.supply != nil {
		next := p.supply.First + supply.Number(len(p.supply.Blocks))
		before, last := p.supply.Split(int(min(next-min(s.reader.unsent, next), supply.Number(s.reader.carried))))
		omitted = len(before.Blocks)
		p.supply = last
		s.reader.unsent = max(s.reader.unsent, next)
	}
	return s.enclose(s.keys.forward.seal(kindForward, s.id, nil, append(p.appendHeader(nil, false), frames...)), omitted)
}

// readerHello returns a reader's hello, or nil for cover.
func (s *Source) readerHello(now time.Time, h *Hello, message []byte) []byte {
	s.reader.unsent = h.supply.First + supply.Number(len(h.supply.Blocks))
	if s.knockIsBallast(now) {
		return nil
	}
	return s.enclose(message, 0)
}

func (s *Source) enclose(message []byte, omitted int) []byte {
	p := ReaderPacket{ID: s.id, ticket: s.ticket(), newest: s.newest, omitted: omitted, snapshot: s.supplier.LastSnapshot(), message: message}
	if s.reader.emptiedAt == s.newest+1 {
		p.snapshot.Held = nil
	}
	if greeting := s.Streams.Stream(greetingStream); greeting != nil {
		p.greeted = greeting.Status().Acked > 0
	}
	whole := p.encode()
	if len(whole) > sphinx.PayloadSize { // a hello that names hundreds of dead blocks
		return nil
	}
	return whole
}

// ticket returns the sealed ticket, which is made anew for new keys, the session's or the service's.
func (s *Source) ticket() []byte {
	r := s.reader
	if !s.Welcomed() || s.service == nil {
		return nil
	}
	if r.keys != s.keys || !s.service.Equal(r.service) {
		t := ticket{s.keys, s.bond, s.signer, s.life, s.rekey.revoked}
		r.sealed = t.seal(s.service, s.id)
		r.keys = s.keys
		r.service = s.service
	}
	return r.sealed
}
