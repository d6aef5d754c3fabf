// Package wire reads and writes the few shapes that session packets and saved state are made of:
// varints, flags, and byte strings. A Reader promises never to panic or read past its input.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed means that the input was cut short, or held a value out of range.
var ErrMalformed = errors.New("malformed encoding")

// AppendUints appends each value as a varint.
func AppendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// AppendBlob appends p's length and then p.
func AppendBlob(b, p []byte) []byte {
	return append(AppendUints(b, uint64(len(p))), p...)
}

// AppendFlags appends up to 64 flags as one varint, the first in the lowest bit.
func AppendFlags(b []byte, flags ...bool) []byte {
	var v uint64
	for i, set := range flags {
		if set {
			v |= 1 << i
		}
	}
	return AppendUints(b, v)
}

// A Reader takes values off the front of its input. After the first error it yields zeros, so
// that a parser need ask for [Reader.Err] only once.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader returns a Reader of b. The slices that it returns point into b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Require fails the Reader unless ok.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.rest = nil
		r.failed = true
	}
}

// Err returns [ErrMalformed] if anything has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// More reports whether any input is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Rest takes all that is left.
func (r *Reader) Rest() []byte { return r.Bytes(len(r.rest)) }

// Max takes a varint of at most limit.
func (r *Reader) Max(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	r.Require(n > 0 && v <= limit)
	if r.failed {
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uint takes a varint below 2^62, so that the sum of two cannot overflow an int64.
func (r *Reader) Uint() uint64 { return r.Max(1<<62 - 1) }

// Uint32 takes a varint that fits in 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.Max(math.MaxUint32)) }

// Int takes a varint of at most limit.
func (r *Reader) Int(limit int) int { return int(r.Max(uint64(limit))) }

// Flags takes what [AppendFlags] wrote. An unknown flag is an error.
func (r *Reader) Flags(flags ...*bool) {
	v := r.Max(1<<len(flags) - 1)
	for i, flag := range flags {
		*flag = v>>i&1 == 1
	}
}

// Bytes takes n bytes.
func (r *Reader) Bytes(n int) []byte {
	r.Require(0 <= n && n <= len(r.rest))
	if r.failed {
		return nil
	}
	p := r.rest[:n:n]
	r.rest = r.rest[n:]
	return p
}

// Fill takes len(p) bytes into p.
func (r *Reader) Fill(p []byte) { copy(p, r.Bytes(len(p))) }

// Blob takes what [AppendBlob] wrote.
func (r *Reader) Blob() []byte { return r.Bytes(r.Int(len(r.rest))) }
