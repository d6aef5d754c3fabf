package charter

import (
	"crypto/ed25519"

	"example.org/wick/internal/base/wire"
)

// SignedBy returns c with a key's address and signature.
func (c Charter) SignedBy(key ed25519.PrivateKey) *Charter {
	c.Address = [32]byte(key[ed25519.SeedSize:])
	body := wire.AppendUints(Format.Append(nil), uint64(c.Revocations), c.Serial)
	body = wire.AppendBlob(body, c.Card)
	delegates := c.Delegate != [32]byte{}
	if c.Cells.IsList() || delegates {
		body = c.Cells.Append(wire.AppendUints(body, c.CardSerial))
	}
	if delegates {
		body = append(body, c.Delegate[:]...)
	}
	signature := ed25519.Sign(key, append([]byte(Label), body...))
	c.Signed = string(c.Address[:]) + string(body) + string(signature)
	return &c
}
