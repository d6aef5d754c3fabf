package format

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// A Proof is what a source shows to open its conversation or take it up again.
// It travels only inside the session's encryption, and is not kept.
//
// A thief who runs a node sees it all the same. So there is another proof for each count of the
// newsroom's revocations, and each is the hash of the next: it leads to earlier ones, and not to later.
type Proof [32]byte

// Earlier returns the proof that was in use so many revocations before p.
func (p Proof) Earlier(revocations int) Proof {
	label := append(make([]byte, 0, sha256.BlockSize), "lanternpost 1 earlier "...)
	for range revocations {
		p = sha256.Sum256(append(label, p[:]...))
	}
	return p
}

// ID returns the lookup key of a codename, given its proof from before any revocation.
func (p Proof) ID() [16]byte {
	sum := sha256.Sum256(append([]byte("lanternpost 1 id "), p[:]...))
	return [16]byte(sum[:])
}

// Unhex fills dst from exactly as many hexadecimal digits as it takes.
func Unhex(dst, text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(dst) {
		return fmt.Errorf("want %d hexadecimal digits", 2*len(dst))
	}
	copy(dst, b)
	return nil
}
