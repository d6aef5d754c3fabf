package sphinx

import "bytes"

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
	blocks, drafts := make([]Block, len(specs)), make([]draft, len(specs))
	for i := range specs {
		s, b := &specs[i], &blocks[i]
		if err := s.Path.check(); err != nil {
			return nil, err
		}
		drafts[i].init(b.header(), &s.Path, &s.Seed, KindReply, s.To[:], s.Label[:])
		s.Path[0].Ref.append(b[:0])
		*b.inner() = drafts[i].inner
	}
	finish(drafts)
	return blocks, nil
}

// FirstHop says where the block's reply is to be sent.
func (b *Block) FirstHop() Ref { return parseRef(b[:]) }

// Reply returns the packet that carries message back. Use a block once: the
// first hop drops a second packet as a replay.
func (b *Block) Reply(message []byte) (*Packet, error) {
	if len(message) > PayloadSize {
		return nil, ErrTooLong
	}
	p := new(Packet)
	*p.header() = *b.header()
	b.inner().seal(p.payload(), message)
	return p, nil
}

// A Credential is the keys that open one reply. A source can store it, or
// recompute it when the reply comes.
type Credential struct {
	layers [relays]layerKey
	inner  layerKey
}

// Recompute repeats the relays' exchanges of the block made from seed and path.
func Recompute(seed *Seed, path Path) Credential {
	d := make([]draft, 1)
	d[0].init(new(header), &path, seed, KindReply)
	agree(d, relays)
	return Credential{[relays]layerKey{d[0].hops[0].layer, d[0].hops[1].layer, d[0].hops[2].layer}, d[0].inner}
}

// Open returns the message in a reply's payload, padded with zeros to
// PayloadSize. It leaves payload as it was.
func Open(c Credential, payload []byte) (message []byte, err error) {
	if len(payload) != SealedSize {
		return nil, ErrPayload
	}
	s := seedSecrets{layers: c.layers, inner: c.inner}
	payload = bytes.Clone(payload)
	s.addLayers(payload)
	return s.inner.open(payload)
}
