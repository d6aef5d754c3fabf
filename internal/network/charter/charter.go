// Package charter owns the two things that a service's root key signs. The root's public half is the
// service's address, so anyone can check both.
//
//	root ─┬─▶ a Certificate for each intake node: its identity, and the key that hellos are sealed to
//	      └─▶ the Charter: how often the root has revoked all its certificates, the service's card, its cells, and its delegate
//
// A delegate is a key that signs a Charter of its own, which has only a card.
//
// All travel in the authorities' view. They grow only at their ends, which a reader ignores: every
// source reads every service's, and one service's upgrade must not strand the others' sources.
// docs/keys.md gives the formats and the reasons.
package charter

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/base/wire"
)

const (
	// MaxCard bounds a card, which every source on the network is sent.
	MaxCard = 4096
	// MaxRevocations is one a month for eighty years. Each leaves a key that nodes must keep.
	MaxRevocations = 1000
	// MaxSize bounds a signed Charter.
	MaxSize = MaxCard + 256

	Label            = "wick charter\x00"
	certificateLabel = "wick certificate\x00"

	// lastSecond is the end of the year 9999.
	lastSecond = 253402300799
)

var (
	Format            = version.Format{Name: "charter", Newest: 1}
	CertificateFormat = version.Format{Name: "certificate", Newest: 1}

	// ErrUnsigned means that the root did not sign it, or not for this node.
	ErrUnsigned = errors.New("it is not signed by the service's root key")

	// Never is the end of the certificate of a node that holds the root, and could always sign another.
	Never = time.Unix(lastSecond, 0)
)

// verify checks a body and then its signature, which also covers a context that the reader knows.
// It returns a reader of the body, past its version.
func verify(address [32]byte, format version.Format, context []byte, signed string) (*wire.Reader, error) {
	bodySize := len(signed) - ed25519.SignatureSize
	if bodySize < 0 {
		return nil, ErrUnsigned
	}
	body := []byte(signed[:bodySize])
	if !ed25519.Verify(address[:], slices.Concat(context, body), []byte(signed[bodySize:])) {
		return nil, ErrUnsigned
	}
	rest, err := format.Cut(body)
	return wire.NewReader(rest), err
}

// A Charter is the root's word on its service as a whole. It never changes.
type Charter struct {
	Address [32]byte
	// Revocations counts the times that the root has revoked. Only certificates with the same count stand.
	Revocations uint32
	// Serial rises whenever the card or the list of cells changes.
	Serial uint64
	// Card is what the service tells every source. CardSerial is the Serial that brought it, or zero if there is none.
	Card       []byte
	CardSerial uint64
	Cells      Cells
	// Delegate is an Ed25519 key, or zero. It changes only with the card.
	Delegate [32]byte
	// Signed is all of the above as [Parse] takes it.
	Signed string
}

// Parse reads a Charter, and checks it against the address that it begins with.
func Parse(signed string) (*Charter, error) {
	c := &Charter{Signed: signed}
	if len(signed) < len(c.Address) || len(signed) > MaxSize {
		return nil, ErrUnsigned
	}
	copy(c.Address[:], signed)
	r, err := verify(c.Address, Format, []byte(Label), signed[len(c.Address):])
	if err != nil {
		return nil, err
	}
	c.Revocations = uint32(r.Max(MaxRevocations))
	c.Serial = r.Uint()
	c.Card = r.Blob()
	r.Require(len(c.Card) <= MaxCard)
	c.CardSerial = c.Serial
	if r.More() {
		c.CardSerial = r.Max(c.Serial)
		c.Cells = readCells(r)
	}
	if rest := r.Rest(); len(rest) >= len(c.Delegate) {
		copy(c.Delegate[:], rest)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return c, nil
}

// Compare orders one service's charters, the latest last. Nil comes first. No clock has a say.
func Compare(a, b *Charter) int {
	a = cmp.Or(a, new(Charter))
	b = cmp.Or(b, new(Charter))
	return cmp.Or(cmp.Compare(a.Revocations, b.Revocations), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Signed, b.Signed))
}

// Delegates reports whether d, which may be nil, is a charter of c's delegate. That can revoke nothing,
// since a revocation is published on one authority's word.
func (c *Charter) Delegates(d *Charter) bool {
	return d != nil && c.Delegate != [32]byte{} && d.Address == c.Delegate && d.Revocations == 0
}

// LatestDelegated returns the latest of those that c [Charter.Delegates], or nil.
func (c *Charter) LatestDelegated(candidates ...*Charter) (latest *Charter) {
	for _, d := range candidates {
		if c.Delegates(d) && Compare(d, latest) > 0 {
			latest = d
		}
	}
	return latest
}

// A Certificate says that a node belongs to the service.
type Certificate struct {
	// Revocations is the Charter's count when this was signed.
	Revocations uint32
	// Issue numbers the sets of certificates that the root has signed. Each set has a Handshake of its own.
	Issue uint32
	// Until is when it runs out. It has no start, so that a clock which is behind cannot void it.
	Until time.Time
	// Handshake is the X25519 key that sources seal their hellos to.
	Handshake [32]byte
}

// CertificateContext is what a signature covers before a Certificate, as Label is before a Charter.
func CertificateContext(identity [32]byte) []byte {
	return append([]byte(certificateLabel), identity[:]...)
}

// ParseCertificate reads what the root with that address has signed for a node. It may since have
// run out or been revoked.
func ParseCertificate(address, identity [32]byte, signed string) (*Certificate, error) {
	r, err := verify(address, CertificateFormat, CertificateContext(identity), signed)
	if err != nil {
		return nil, err
	}
	c := new(Certificate)
	c.Revocations = r.Uint32()
	c.Issue = r.Uint32()
	c.Until = time.Unix(int64(r.Max(lastSecond)), 0)
	r.Fill(c.Handshake[:])
	if r.Err() != nil {
		return nil, r.Err()
	}
	return c, nil
}
