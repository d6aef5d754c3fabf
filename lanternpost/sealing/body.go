package sealing

// The layout of a sealed body. Each has one encoding, and the parsers refuse any other.

import (
	"crypto/ed25519"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/base/wire"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// MaxNamed is the most editors to whom a conversation can be restricted. With the recovery key they fit [format.MaxWrapping].
	MaxNamed = 16
	// MaxShared is the most keys in one share.
	MaxShared = 800

	maxParents = 8
	padding    = 32 // a desk learns a text's length to this many bytes
	encSize    = 32
	wrapSize   = len(EntryKey{}) + chacha20poly1305.Overhead
	sharedSize = len(Salt{}) + len(EntryKey{})
)

// box encrypts under a key that is used once.
func box(key, data, text []byte) []byte {
	cipher, _ := chacha20poly1305.New(key) // every key here has 32 bytes
	return cipher.Seal(nil, make([]byte, chacha20poly1305.NonceSize), text, data)
}

func unbox(key, data, boxed []byte) (text []byte, ok bool) {
	cipher, err := chacha20poly1305.New(key)
	if err != nil {
		return nil, false
	}
	text, err = cipher.Open(nil, make([]byte, chacha20poly1305.NonceSize), boxed, data)
	return text, err == nil
}

type reader struct{ *wire.Reader }

func newReader(b []byte) reader { return reader{wire.NewReader(b)} }

// number takes a big-endian integer of so many bytes.
func (r reader) number(size int) uint64 {
	var b [8]byte
	r.Fill(b[8-size:])
	return order.Uint64(b[:])
}

// count takes one byte, which must be in a range.
func (r reader) count(least, most int) int {
	n := int(r.number(1))
	r.Require(n >= least && n <= most)
	return min(n, most)
}

func (r reader) text() []byte { return r.Bytes(int(r.number(2))) }

func appendText(b, text []byte) []byte {
	return append(order.AppendUint16(b, uint16(len(text))), text...)
}

func pad(b []byte) []byte { return append(b, make([]byte, -len(b)&(padding-1))...) }

// padded reports whether all has gone well, and what is left of a plaintext is its padding.
func (r reader) padded(plaintext []byte) bool {
	rest := r.Rest()
	zeros := !slices.ContainsFunc(rest, func(b byte) bool { return b != 0 })
	return r.Err() == nil && zeros && len(rest) < padding && len(plaintext)%padding == 0
}

// A recipient is one reader's way to an entry's key. The first has no wrap, since its context gives the key itself.
type recipient struct {
	id        KeyID
	enc, wrap []byte
}

// An envelope is the outside of a body.
type envelope struct {
	sourceWrap []byte
	header     []byte // the encoding of the next three
	team       uint16
	salt       Salt
	recipients []recipient
	boxed      []byte
}

func parseEnvelope(body []byte) (v envelope, ok bool) {
	r := newReader(body)
	n := r.count(0, encSize+wrapSize)
	r.Require(n == 0 || n == wrapSize || n == encSize+wrapSize)
	v.sourceWrap = r.Bytes(n)
	v.team = uint16(r.number(2))
	r.Fill(v.salt[:])
	for i := range r.count(1, 1+MaxNamed) {
		var to recipient
		r.Fill(to.id[:])
		to.enc = r.Bytes(encSize)
		if i > 0 {
			to.wrap = r.Bytes(wrapSize)
		}
		v.recipients = append(v.recipients, to)
	}
	v.boxed = r.Rest()
	if r.Err() != nil {
		return envelope{}, false
	}
	v.header = body[1+n : len(body)-len(v.boxed)]
	return v, true
}

func (v envelope) encode() []byte {
	return slices.Concat([]byte{byte(len(v.sourceWrap))}, v.sourceWrap, v.header, v.boxed)
}

// outer encodes what a body binds of the frame around it.
func outer(e Entry) []byte {
	b := order.AppendUint64([]byte{byte(e.TravelsAs())}, uint64(e.ID))
	b = order.AppendUint64(b, uint64(e.Refers))
	if e.Kind != KindDocument && e.TravelsAs() != KindAttachment {
		return b
	}
	var file File
	if e.File != nil {
		file = *e.File
	}
	b = append(order.AppendUint64(b, uint64(file.Size)), file.Hash[:]...)
	return append(b, bit(file.Sealed))
}

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

// inner encodes what only an entry's readers see.
func (l *Letter) inner() []byte {
	b := slices.Concat([]byte{byte(l.origin)}, l.Anchor[:], l.Signer[:])
	b = order.AppendUint32(b, l.Serial)
	if l.Under != (Name{}) {
		b[0] |= hasDigest
		b = append(b, l.Under[:]...)
	}
	b = append(b, byte(len(l.Parents)))
	for _, parent := range l.Parents {
		b = append(b, parent[:]...)
	}
	return appendText(b, l.Text)
}

// parseInner fills the letter from a plaintext, and returns the signature.
func (l *Letter) parseInner(plaintext []byte) (signature []byte, ok bool) {
	r := newReader(plaintext)
	first := r.number(1)
	l.origin = origin(first &^ hasDigest)
	r.Require(l.origin <= unkeyed)
	r.Fill(l.Anchor[:])
	r.Fill(l.Signer[:])
	l.Serial = uint32(r.number(4))
	if first&hasDigest != 0 {
		r.Fill(l.Under[:])
		r.Require(l.Under != Name{})
	}
	for range r.count(0, maxParents) {
		var parent Name
		r.Fill(parent[:])
		l.Parents = append(l.Parents, parent)
	}
	l.Text = r.text()
	signature = r.Bytes(ed25519.SignatureSize)
	return signature, r.padded(plaintext)
}

// fits reports whether an entry of a kind can have a text of that length.
func fits(kind Kind, n int) bool {
	switch kind {
	case KindMessage, KindReply, KindNote:
		return n > 0 && n <= format.MaxText
	case KindDocument:
		return n <= format.MaxName
	case KindIntroduction:
		return n == 0
	case KindAudience:
		return n%len(Identity{}) == 0 && n <= MaxNamed*len(Identity{})
	case KindShare:
		return n%sharedSize == 0 && n <= MaxShared*sharedSize
	}
	return false
}

// AudienceText returns the text of an entry that restricts a conversation to up to [MaxNamed] editors. With none, it gives
// the conversation back to the whole team.
func AudienceText(named []Identity) (text []byte) {
	for _, editor := range named {
		text = append(text, editor[:]...)
	}
	return text
}

// ParseAudience returns the editors in an audience entry's text.
func ParseAudience(text []byte) (named []Identity) {
	for editor := range slices.Chunk(text, len(Identity{})) {
		named = append(named, Identity(editor))
	}
	return named
}

// Shared is what opens one entry, for someone to whom it was not sealed.
type Shared struct {
	Salt Salt     `json:",omitzero"`
	Key  EntryKey `json:",omitzero"`
}

// ShareText returns the text of an entry that gives the audience the keys of up to [MaxShared] earlier entries.
func ShareText(keys []Shared) (text []byte) {
	for _, k := range keys {
		text = append(append(text, k.Salt[:]...), k.Key[:]...)
	}
	return text
}

// ParseShare returns the keys in a share's text.
func ParseShare(text []byte) (keys []Shared) {
	for ; len(text) >= sharedSize; text = text[sharedSize:] {
		keys = append(keys, Shared{Salt(text), EntryKey(text[len(Salt{}):])})
	}
	return keys
}
