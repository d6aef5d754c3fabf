// Package sphinx is Wick's packet format: Sphinx packets of one size that
// cross four hops, and single-use reply blocks. docs/protocol.md specifies it.
//
// It promises that a hop learns only the next hop and its own hold, that a
// packet leaving a relay shares no bytes with the one that came in, that a
// relay cannot tell a reply from a forward packet or from cover, and that a
// block tells its holder the first hop and nothing else. A changed header is
// refused by the next hop, a changed payload by its reader.
//
// It keeps no record of what it has seen: whoever unwraps must refuse a [Tag]
// that comes twice, for as long as the key lives.
package sphinx

import (
	"encoding/binary"
	"errors"
	"time"
)

const (
	// PacketSize is the size of every packet.
	PacketSize = 4096
	// PayloadSize is the longest message that a packet carries, either way.
	PayloadSize = SealedSize - checkSize
	// SealedSize is the size of a payload while it is encrypted, as in a reply
	// on its way from the gateway to [Open].
	SealedSize = PacketSize - headerSize
	// BlockSize is the size of a reply block: first hop, header and inner key.
	BlockSize = refSize + headerSize + layerKeySize
	// MaxHold bounds how long a sender can make one relay store a packet.
	// Holds travel rounded to the millisecond.
	MaxHold = 30 * time.Second
)

const (
	hops   = 4
	relays = hops - 1

	pointSize    = 32
	macSize      = 16
	refSize      = 4
	layerKeySize = 16
	checkSize    = 16 // zero bytes before a message, which any change scrambles

	// A relay's field is kind, next hop, hold, layer key and the next MAC.
	// The last hop's is at most kind, mailbox and label.
	relayFieldSize = 1 + refSize + 2 + layerKeySize + macSize
	lastFieldSize  = 1 + len(Mailbox{}) + len(Label{})
	routeSize      = relays*relayFieldSize + lastFieldSize
	headerSize     = pointSize + routeSize + macSize
)

// The reasons for which a packet is refused.
var (
	ErrPoint   = errors.New("sphinx: the header's point has low order")
	ErrMAC     = errors.New("sphinx: the header was changed, or is for another key")
	ErrKind    = errors.New("sphinx: the header names an unknown kind of packet")
	ErrHold    = errors.New("sphinx: a hold is negative or longer than MaxHold")
	ErrPayload = errors.New("sphinx: the payload was changed, or is for another key")
	ErrErased  = errors.New("sphinx: the private key has been erased")
)

// ErrTooLong means that a message does not fit in a packet.
var ErrTooLong = errors.New("sphinx: the message is longer than PayloadSize; split it")

// ErrUsed means that an [Envelope] has already become a packet.
var ErrUsed = errors.New("sphinx: the envelope has been used; make another")

// A NodeID is a node's number in the roster.
type NodeID uint16

// A KeyID names one of a node's mixing keys.
type KeyID uint16

// A Ref names a node together with the key that a packet is addressed to.
type Ref struct {
	Node NodeID
	Key  KeyID
}

func (r Ref) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(r.Node))
	return binary.BigEndian.AppendUint16(b, uint16(r.Key))
}

func parseRef(b []byte) Ref {
	return Ref{NodeID(binary.BigEndian.Uint16(b)), KeyID(binary.BigEndian.Uint16(b[2:]))}
}

// A Hop is one node on a path, and how long it is to hold the packet.
type Hop struct {
	Ref  Ref
	Key  *PublicKey
	Hold time.Duration // at most MaxHold; the last hop holds nothing and ignores it
}

// A Path is three relays and a last hop.
type Path [hops]Hop

// Holds returns the sum of the path's holds.
func (p *Path) Holds() (sum time.Duration) {
	for _, hop := range p {
		sum += hop.Hold
	}
	return sum
}

// A Packet is a header and an encrypted payload.
type Packet [PacketSize]byte

func (p *Packet) header() *header { return (*header)(p[:headerSize]) }
func (p *Packet) payload() []byte { return p[headerSize:] }

// A Seed is the secret from which a block is made, and all that is needed to
// open its reply. It must be unpredictable, and make only one block.
type Seed [32]byte

// A Mailbox tells a gateway whom a reply is for.
type Mailbox [16]byte

// A Label tells a source which block a reply used. The gateway sees it, so it
// should look random and match nothing that the block's holder knows.
type Label [16]byte

// A Tag is the same for every copy of a header that one key can unwrap. It is
// pseudorandom, though a sender knows the tags of its own packets.
type Tag [16]byte

// A Kind says what a hop is to do with a packet.
type Kind uint8

// The values are those on the wire.
const (
	KindForward Kind = 1 + iota // hold it and pass it on
	KindMessage                 // read it
	KindReply                   // put it in a mailbox
	KindCover                   // discard it
)
