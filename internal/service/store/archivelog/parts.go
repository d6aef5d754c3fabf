package archivelog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/base/wire"
)

// A part is encrypted under a key of its own, which HPKE exports for its name and the service's address. So the root can open one part,
// and give nothing else away. It is then authenticated, with its name, under the writers' key:
//
//	part   = u8(version) ‖ enc ‖ AES-GCM(history ‖ blob(change…) ‖ zeros) ‖ HMAC
//	change = flags(delete) ‖ blob(key) ‖ blob(value)
var partFormat = version.Format{Name: "log part", Newest: 1}

// What is encrypted is padded to a power of two.
const (
	// leastPadded makes a second in which a few messages came look like an idle one.
	leastPadded = 32 << 10
	// fullPadded is where a part is cut, unless one change is larger.
	fullPadded = 4 << 20
	mostPadded = 16 << 20

	// MaxPart bounds what a get need read.
	MaxPart = mostPadded + 1<<10
)

const (
	encSize      = 32
	partKeySize  = 32
	partKeyLabel = "wick log part"
)

// onlyNonce will do, since each key seals one part.
var onlyNonce [12]byte

var errTooLarge = errors.New("a change is too large for the log")

// A Change sets or deletes one key outright.
type Change struct {
	Key, Value []byte
	Delete     bool
}

func (c Change) append(b []byte) []byte {
	return wire.AppendBlob(wire.AppendBlob(wire.AppendFlags(b, c.Delete), c.Key), c.Value)
}

// size returns how many bytes append adds.
func (c Change) size() int {
	var room [3 * binary.MaxVarintLen64]byte
	framing := wire.AppendUints(wire.AppendFlags(room[:0], c.Delete), uint64(len(c.Key)), uint64(len(c.Value)))
	return len(framing) + len(c.Key) + len(c.Value)
}

// A Part is an object and its contents.
type Part struct {
	Object
	Body []byte
}

// Seal yields the parts of what a [Writer] gave out, to be stored in that order. After an error there is no last part.
// If two writers gave out the same, both archives may have the same parts. The changes' bytes must stay as they are.
func (k Keys) Seal(o Object, h History, changes iter.Seq2[Change, error]) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		next := o
		var draw [8]byte
		rand.Read(draw[:])
		next.Draw = binary.BigEndian.Uint64(draw[:])
		header := h.Append(nil)
		room := fullPadded - len(header) - len(wire.AppendUints(nil, fullPadded))
		var pending []Change
		size := 0
		for c, err := range changes {
			if err != nil {
				yield(Part{}, err)
				return
			}
			if size > 0 && size+c.size() > room {
				part, err := k.seal(next, header, pending, size)
				if !yield(part, err) || err != nil {
					return
				}
				pending = pending[:0]
				size = 0
				next.Part++
			}
			pending = append(pending, c)
			size += c.size()
		}
		next.Last = true
		yield(k.seal(next, header, pending, size))
	}
}

// seal takes some changes, and the sum of their sizes.
func (k Keys) seal(o Object, header []byte, changes []Change, changesSize int) (Part, error) {
	header = wire.AppendUints(slices.Clip(header), uint64(changesSize))
	size := len(header) + changesSize
	if size > mostPadded {
		return Part{}, errTooLarge
	}
	padded := max(leastPadded, 1<<bits.Len(uint(size-1)))
	enc, sender, err := hpke.NewSender(k.recipient, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(o.stem()))
	if err != nil {
		return Part{}, err
	}
	aead, err := partCipher(sender.Export(partKeyLabel, partKeySize))
	if err != nil {
		return Part{}, err
	}
	body := append(partFormat.Append(make([]byte, 0, 1+len(enc)+padded+aead.Overhead()+sha256.Size)), enc...)
	plain := body[len(body):][:padded] // it is encrypted where it stands
	filled := append(plain[:0], header...)
	for _, c := range changes {
		filled = c.append(filled)
	}
	body = aead.Seal(body, onlyNonce[:], plain, nil)
	return Part{o, append(body, k.tag(o, body)...)}, nil
}

// PartKey implements [Root].
func (s Secret) PartKey(o Object, enc []byte) ([]byte, error) {
	recipient, err := hpke.NewRecipient(enc, s.opener, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(o.stem()))
	if err != nil {
		return nil, fmt.Errorf("%w: %v has no key", ErrForged, o)
	}
	return recipient.Export(partKeyLabel, partKeySize)
}

func partCipher(key []byte, err error) (cipher.AEAD, error) {
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (k Keys) tag(o Object, body []byte) []byte {
	return mac(k.writers[o.Keys], "part "+o.stem(), body...)
}

// Verify fails with [ErrMissing] unless a part is just as its writer stored it.
func (k Keys) Verify(p Part) error {
	end := len(p.Body) - sha256.Size
	if end < 0 || !hmac.Equal(p.Body[end:], k.tag(p.Object, p.Body[:end])) {
		return fmt.Errorf("%w: %v is torn, altered or forged", ErrMissing, p.Object)
	}
	return nil
}

// Open verifies and decrypts a part.
func (k Keys) Open(root Root, p Part) (History, []Change, error) {
	if err := k.Verify(p); err != nil {
		return History{}, nil, err
	}
	sealed, err := partFormat.Cut(p.Body[:len(p.Body)-sha256.Size])
	if err != nil {
		return History{}, nil, err
	}
	enc := sealed[:min(len(sealed), encSize)]
	aead, err := partCipher(root.PartKey(p.Object, enc))
	if err != nil {
		return History{}, nil, err
	}
	plain, err := aead.Open(nil, onlyNonce[:], sealed[len(enc):], nil)
	if err != nil {
		return History{}, nil, fmt.Errorf("%w: %v does not decrypt", ErrForged, p.Object)
	}
	h, changes, err := parsePlain(plain)
	if err != nil || h.Era != p.Era || h.beat(h.Last) != p.Beat {
		return History{}, nil, fmt.Errorf("%w: %v is malformed", ErrForged, p.Object)
	}
	return h, changes, nil
}

func parsePlain(plain []byte) (h History, changes []Change, err error) {
	outer := wire.NewReader(plain)
	h = ReadHistory(outer)
	r := wire.NewReader(outer.Blob())
	for r.More() {
		var c Change
		r.Flags(&c.Delete)
		c.Key = r.Blob()
		c.Value = r.Blob()
		changes = append(changes, c)
	}
	return h, changes, errors.Join(outer.Err(), r.Err())
}
