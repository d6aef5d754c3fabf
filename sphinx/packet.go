package sphinx

import (
	"crypto/rand"
)

// NewPacket returns a packet that carries message to the last hop of path. It
// is to be sent to path[0].Ref.
func NewPacket(path Path, message []byte) (*Packet, error) {
	return newPacket(&path, randomSeed(), message)
}

func newPacket(path *Path, seed *Seed, message []byte) (*Packet, error) {
	if len(message) > PayloadSize {
		return nil, ErrTooLong
	}
	if err := path.check(); err != nil {
		return nil, err
	}
	p, d := new(Packet), make([]draft, 1)
	d[0].init(p.header(), path, seed, KindMessage)
	copy(d[0].last[1:], d[0].inner[:])
	finish(d)
	d[0].inner.seal(p.payload(), message)
	d[0].addLayers(p.payload())
	return p, nil
}

// NewCover returns a packet that only the last hop of path can tell from one
// with a message, and that it discards on reading the header.
func NewCover(path Path) (*Packet, error) {
	return newCover(&path, randomSeed())
}

func newCover(path *Path, seed *Seed) (*Packet, error) {
	if err := path.check(); err != nil {
		return nil, err
	}
	p, d := new(Packet), make([]draft, 1)
	d[0].init(p.header(), path, seed, KindCover)
	finish(d)
	// Nobody is told this key, so one layer looks the same as four.
	d[0].inner.seal(p.payload(), nil)
	return p, nil
}

func randomSeed() *Seed {
	seed := new(Seed)
	rand.Read(seed[:])
	return seed
}
