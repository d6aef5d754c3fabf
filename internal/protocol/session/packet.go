package session

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

// ErrForged means that a message is not from the other end of this session, or makes no sense.
var ErrForged = errors.New("the message does not belong to this session")

// The first byte of a message.
const (
	kindHello   = 1 + iota // source to intake, under the service's key
	kindForward            // source to intake, under the session's
	kindWelcome            // intake to source: the rest of the handshake, and a reply
	kindReply              // intake to source, under the session's key
	kindVerdict            // intake to source, for a session that it does not hold
	kindRekey              // intake to source: new keys, in answer to a knock
	kindReader             // reader to intake: a hello or a forward packet, and all that a node needs to take the session up
)

const (
	envelopeSize = 1 + 2 + len(ID{})
	sealSize     = chacha20poly1305.NonceSizeX + chacha20poly1305.Overhead
	// bodyRoom is what a message has left for its body.
	bodyRoom = sphinx.PayloadSize - envelopeSize - sealSize
	// maxBodyHeader bounds a body but for its supply or snapshot and its frames.
	maxBodyHeader = 2 + 5 + 4*7
	// maxPacketNumber is more than the milliseconds from 1970 to any date that matters.
	maxPacketNumber = 1 << 48
	// pieceRoom is the room for frames that every reply has.
	pieceRoom = bodyRoom - maxBodyHeader - supply.MaxSnapshot
	// reportRoom is what the longest symbols leave for reports, so that a packet that is full of
	// bulk bytes is still a receipt.
	reportRoom = 96
)

// BlocksPerPacket is how many blocks one packet of a source's can supply.
const BlocksPerPacket = bodyRoom / sphinx.BlockSize

// envelop returns a message: its kind, its length, because Sphinx pads it, and its session.
func envelop(kind byte, id ID, size int) []byte {
	message := append(make([]byte, 0, envelopeSize+size), kind)
	return append(binary.BigEndian.AppendUint16(message, uint16(size)), id[:]...)
}

// unwrap is the reverse of envelop.
func unwrap(message []byte) (kind byte, id ID, content []byte, ok bool) {
	if len(message) < envelopeSize {
		return 0, id, nil, false
	}
	end := envelopeSize + int(binary.BigEndian.Uint16(message[1:]))
	if end > len(message) {
		return 0, id, nil, false
	}
	return message[0], ID(message[3:]), message[envelopeSize:end], true
}

// Route says which session a message from a source is for and whether it is for [ParseHello], and
// returns it without its padding. It needs no key, so that any intake node can pass it on.
func Route(message []byte) (id ID, hello bool, trimmed []byte, err error) {
	kind, id, content, ok := unwrap(message)
	if !ok || kind != kindHello && kind != kindForward && kind != kindReader {
		return id, false, nil, ErrForged
	}
	return id, kind == kindHello, message[:envelopeSize+len(content)], nil
}

// A key seals messages in one direction. Nonces are random, so that no crash or old disk can
// repeat one.
type key [chacha20poly1305.KeySize]byte

// seal returns a message whose content is clear, a nonce, and the parts of plain encrypted.
func (k *key) seal(kind byte, id ID, clear []byte, plain ...[]byte) []byte {
	aead, _ := chacha20poly1305.NewX(k[:]) // the key's size is right
	size := len(clear) + sealSize
	for _, part := range plain {
		size += len(part)
	}
	var nonce [chacha20poly1305.NonceSizeX]byte
	rand.Read(nonce[:])
	message := append(append(envelop(kind, id, size), clear...), nonce[:]...)
	whole := message[len(message):]
	for _, part := range plain {
		whole = append(whole, part...)
	}
	return aead.Seal(message, message[len(message)-len(nonce):], whole, associated(kind)) // in place
}

// associated returns what a seal covers besides its content. A source's packet opens only in its own version, so a program that
// resumes a session in another goes unanswered. It then knocks, and is told why. Replies must outlast a version: see [LastReply].
func associated(kind byte) []byte {
	if kind == kindForward {
		return []byte{kind, byte(sourceVersion)}
	}
	return []byte{kind}
}

// open returns a reader of what seal encrypted, which has failed if that cannot be had.
func (k *key) open(kind byte, sealed []byte) *wire.Reader { return k.openInto(nil, kind, sealed) }

// A scratch is the memory of one packet while it is read. Most packets are blocks that the intake does not need.
type scratch struct {
	plain  [bodyRoom]byte
	blocks [BlocksPerPacket]sphinx.Block
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// openForward returns a source's packet, which points into the scratch.
func (s *scratch) openForward(k *key, sealed []byte) (*body, error) {
	return parseBodyInto(s.blocks[:0], k.openInto(s.plain[:0], kindForward, sealed), false)
}

func (k *key) openInto(buffer []byte, kind byte, sealed []byte) *wire.Reader {
	var plain []byte
	err := ErrForged
	if len(sealed) >= sealSize {
		aead, _ := chacha20poly1305.NewX(k[:])
		plain, err = aead.Open(buffer, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], associated(kind))
	}
	r := wire.NewReader(plain)
	r.Require(err == nil)
	return r
}

// A body is the plaintext of a forward packet or of a reply.
type body struct {
	ask    bool   // answer this
	cause  Cause  // the session is over
	number uint64 // later packets have greater ones

	life    life           // forward only
	supply  *supply.Supply // forward only, and optional
	replies int            // forward only: see [Pacer]

	count    count           // replies only
	snapshot supply.Snapshot // replies only
	loss     int             // replies only: in percent, as the intake's loops measure it; 0 if the view's will do
	unread   unread          // in a forward packet, waiting says that the source has no disk, and cut that it is watchful

	frames stream.Frames
}

// unread tells of bytes that are acknowledged, and that a crash could still take: see [IntakeConfig.Fleeting].
type unread struct {
	waiting bool // the service has yet to read some
	cut     bool // some were dropped unread, by a crash or by the service
}

// A count tells the source how many of its packets arrive. There is none the other way: the fates
// of a few blocks would give its gateways away.
type count struct {
	highest uint64 // the greatest number that has arrived
	arrived uint64 // how many packets had, with that one
	clock   uint64 // the network's time then, in Unix milliseconds
}

// appendHeader appends all of a body but its frames.
func (p *body) appendHeader(b []byte, reply bool) []byte {
	paced := !reply && p.replies != gentleReplies
	b = wire.AppendUints(wire.AppendFlags(b, p.ask, p.supply != nil, p.unread.waiting, p.unread.cut, p.loss > 0, paced), uint64(p.cause), p.number)
	if p.loss > 0 {
		b = wire.AppendUints(b, uint64(p.loss))
	}
	if paced {
		b = wire.AppendUints(b, uint64(p.replies))
	}
	if p.supply != nil {
		b = p.supply.Append(b)
	}
	if reply {
		return p.snapshot.Append(wire.AppendUints(b, p.count.highest, p.count.arrived, p.count.clock))
	}
	return wire.AppendUints(b, uint64(p.life))
}

func parseBody(r *wire.Reader, reply bool) (*body, error) { return parseBodyInto(nil, r, reply) }

func parseBodyInto(blocks []sphinx.Block, r *wire.Reader, reply bool) (*body, error) {
	var supplied, lossy, paced bool
	p := &body{replies: gentleReplies}
	r.Flags(&p.ask, &supplied, &p.unread.waiting, &p.unread.cut, &lossy, &paced)
	p.cause = Cause(r.Int(int(LostState)))
	p.number = r.Max(2*maxPacketNumber - 1)
	r.Require(reply && !supplied && !paced || !reply && !lossy)
	if lossy {
		p.loss = r.Int(100 * maxLoss)
	}
	if paced {
		p.replies = r.Int(maxReplies)
	}
	if supplied {
		p.supply = &supply.Supply{Blocks: blocks}
		p.supply.Parse(r)
	}
	if reply {
		p.count = count{r.Uint(), r.Uint(), r.Max(maxPacketNumber)}
		p.snapshot.Parse(r)
	} else {
		p.life = life(r.Uint32())
	}
	p.frames.Parse(r)
	if r.Err() != nil {
		return nil, ErrForged
	}
	return p, nil
}
