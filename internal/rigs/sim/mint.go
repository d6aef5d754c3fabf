package sim

import (
	"bytes"
	"encoding/binary"
	"errors"

	"example.org/wick/sphinx"
)

// A Mint is a cloak.Mint with no cryptography: a block is its first hop, and its number in a list.
type Mint struct{ Specs []sphinx.BlockSpec }

func (m *Mint) NewBlocks(specs []sphinx.BlockSpec) ([]sphinx.Block, []sphinx.Stub, error) {
	blocks := make([]sphinx.Block, len(specs))
	stubs := make([]sphinx.Stub, len(specs))
	for i, spec := range specs {
		first := spec.Path[0].Ref
		binary.BigEndian.PutUint16(blocks[i][0:], uint16(first.Node))
		binary.BigEndian.PutUint16(blocks[i][2:], uint16(first.Key))
		binary.BigEndian.PutUint32(blocks[i][4:], uint32(len(m.Specs)))
		m.Specs = append(m.Specs, spec)
		stubs[i] = sphinx.Stub(spec.Seed[:])
	}
	return blocks, stubs, nil
}

// Number returns a block's place in its mint's Specs.
func Number(b *sphinx.Block) int { return int(binary.BigEndian.Uint32(b[4:])) }

// Payload returns a message as it comes out of a block's path.
func Payload(spec sphinx.BlockSpec, message []byte) []byte { return append(spec.Seed[:], message...) }

func (m *Mint) Open(seed *sphinx.Seed, payload []byte) ([]byte, error) {
	if message, ok := bytes.CutPrefix(payload, seed[:]); ok {
		return message, nil
	}
	return nil, errors.New("wrong seed")
}
