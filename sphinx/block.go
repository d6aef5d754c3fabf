package sphinx

import (
	"bytes"
	"sync"
)

// A Block lets its holder send one reply to the source that made it, without
// learning where the source is.
type Block [BlockSize]byte

func (b *Block) header() *header  { return (*header)(b[refSize:]) }
func (b *Block) inner() *layerKey { return (*layerKey)(b[refSize+headerSize:]) }

// A BlockSpec is the arguments of [NewBlock], for [NewBlocks].
type BlockSpec struct {
	Path  Path
	Seed  Seed
	To    Mailbox
	Label Label
}

// NewBlock returns a block whose reply ends in a mailbox at the last hop of
// path, a gateway. The reply arrives with label, and opens with seed.
func NewBlock(path Path, seed *Seed, to Mailbox, label Label) (Block, error) {
	blocks, err := NewBlocks([]BlockSpec{{path, *seed, to, label}})
	if err != nil {
		return Block{}, err
	}
	return blocks[0], nil
}

// NewBlocks is [NewBlock] for each of specs, and cheaper.
func NewBlocks(specs []BlockSpec) ([]Block, error) {
	blocks, _, err := NewBlocksWithStubs(specs)
	return blocks, err
}

// NewBlocksWithStubs is [NewBlocks], and also returns each block's [Stub].
func NewBlocksWithStubs(specs []BlockSpec) ([]Block, []Stub, error) {
	for i := range specs {
		if err := specs[i].Path.check(); err != nil {
			return nil, nil, err
		}
	}
	blocks := make([]Block, len(specs))
	stubs := make([]Stub, len(specs))
	drafts := make([]*draft, len(specs))
	for i := range specs {
		drafts[i] = blankDrafts.Get().(*draft)
		drafts[i].init(&specs[i].Path, &specs[i].Seed)
	}
	exchange(drafts)
	for i, d := range drafts {
		s := &specs[i]
		b := &blocks[i]
		s.Path[0].Ref.append(b[:0])
		stubs[i] = d.wrap(b.header(), KindReply, s.To[:], s.Label[:])
		*b.inner() = d.inner
		*d = draft{}
		blankDrafts.Put(d)
	}
	return blocks, stubs, nil
}

// blankDrafts are pooled, since a draft is five times the size of its block.
var blankDrafts = sync.Pool{New: func() any { return new(draft) }}

// A Stub is the start of the MAC with which a reply reaches its gateway. Only the block's maker can
// foresee it. So the maker can name the reply to a gateway that has lost the key to its header.
type Stub [6]byte

// Stubbed returns the [Stub] of a reply that has passed its relays, and its payload for [Open].
// The payload points into the packet.
func (p *Packet) Stubbed() (Stub, []byte) { return Stub(p.header().mac()[:]), p.payload() }

// FirstHop says where the block's reply is to be sent.
func (b *Block) FirstHop() Ref { return parseRef(b[:]) }

// Reply returns the packet that carries message back. Use a block once: the
// first hop drops a second packet as a replay.
func (b *Block) Reply(message []byte) (*Packet, error) {
	p := new(Packet)
	if err := b.ReplyInto(p, message); err != nil {
		return nil, err
	}
	return p, nil
}

// ReplyInto is Reply for a caller that reuses its packets. It overwrites all of p.
func (b *Block) ReplyInto(p *Packet, message []byte) error {
	if len(message) > PayloadSize {
		return ErrTooLong
	}
	clear(p[:])
	*p.header() = *b.header()
	b.inner().seal(p.payload(), message)
	return nil
}

// Open returns the message in a reply's payload, padded with zeros to
// PayloadSize, or ErrPayload unless the holder of seed's block wrote it. It
// leaves payload as it was.
func Open(seed *Seed, payload []byte) (message []byte, err error) {
	if len(payload) != SealedSize {
		return nil, ErrPayload
	}
	s := seed.secrets()
	payload = bytes.Clone(payload)
	s.addLayers(payload)
	return s.inner.open(payload)
}
