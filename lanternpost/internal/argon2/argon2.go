// Package argon2 is Argon2id (RFC 9106) for WebAssembly, where it takes three fifths of the time of
// golang.org/x/crypto's. Go's WebAssembly is slow at short loops and has few registers, so this
// works on eight words at a time, or four. It promises the same bytes as that package.
package argon2

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/crypto/blake2b"
)

const (
	version    = 0x13
	variant    = 2 // Argon2id
	syncPoints = 4 // the slices of a pass
)

type block [128]uint64

// IDKey is golang.org/x/crypto/argon2.IDKey, for a key of up to 64 bytes, and
// an amount of memory that is a multiple of 4 KiB for each lane, and at least 8.
func IDKey(password, salt []byte, passes, kib uint32, lanes uint8, size uint32) []byte {
	seed := blake2b.Sum512(slices.Concat(numbers(uint32(lanes), size, kib, passes, version, variant),
		numbers(uint32(len(password))), password, numbers(uint32(len(salt))), salt, numbers(0, 0)))
	m := memory{lanes: slices.Collect(slices.Chunk(make([]block, kib), int(kib)/int(lanes))), passes: uint64(passes)}
	for l, lane := range m.lanes {
		for i := range 2 {
			binary.Decode(expand(slices.Concat(seed[:], numbers(uint32(i), uint32(l)))), binary.LittleEndian, lane[i][:])
		}
	}
	for pass := range m.passes {
		for slice := range uint64(syncPoints) {
			for lane := range uint64(lanes) {
				m.fill(pass, slice, lane)
			}
		}
	}
	var last block
	for _, lane := range m.lanes {
		xor(&last, &last, &lane[len(lane)-1])
	}
	input, _ := binary.Append(numbers(size), binary.LittleEndian, last[:])
	hash, _ := blake2b.New(int(size), nil)
	hash.Write(input)
	return hash.Sum(nil)
}

func numbers(n ...uint32) []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, n)
	return b
}

// expand is the RFC's H', for the length of a block.
func expand(input []byte) (out []byte) {
	const size = 1024
	v := blake2b.Sum512(slices.Concat(numbers(size), input))
	for len(out) < size-len(v) {
		out = append(out, v[:len(v)/2]...)
		v = blake2b.Sum512(v[:])
	}
	return append(out, v[:]...)
}

type memory struct {
	lanes  [][]block
	passes uint64

	rows, columns block // where compress works
}

// fill computes one segment, as in section 3.4 of the RFC.
func (m *memory) fill(pass, slice, lane uint64) {
	own := m.lanes[lane]
	lanes := uint64(len(m.lanes))
	length := uint64(len(own))
	segment := length / syncPoints
	// Blocks are referred to among the finished segments, which begin at oldest.
	finished := length - segment
	oldest := (slice + 1) * segment
	if pass == 0 {
		finished = slice * segment
		oldest = 0
	}
	independent := pass == 0 && slice < syncPoints/2
	var addresses, zero block
	for i := range segment {
		if independent && i%uint64(len(addresses)) == 0 {
			counter := block{pass, lane, slice, lanes * length, m.passes, variant, i/uint64(len(addresses)) + 1}
			m.compress(&addresses, &zero, &counter, &zero)
			m.compress(&addresses, &zero, &addresses, &zero)
		}
		if finished == 0 && i < 2 {
			continue // a lane's first two come from the seed
		}
		at := slice*segment + i
		previous := &own[(at+length-1)%length]
		random := previous[0]
		if independent {
			random = addresses[i%uint64(len(addresses))]
		}
		from := (random >> 32) % lanes
		area := finished
		if from == lane || finished == 0 {
			from = lane
			area += i - 1
		} else if i == 0 {
			area--
		}
		back := area * (low(random) * low(random) >> 32) >> 32
		old := &own[at]
		if pass == 0 {
			old = &zero // to read a page before writing it would have the system map it twice
		}
		m.compress(&own[at], old, previous, &m.lanes[from][(oldest+area-1-back)%length])
	}
}

// compress sets out to old XOR the RFC's G(x, y).
func (m *memory) compress(out, old, x, y *block) {
	xor(&m.rows, x, y)
	xor(out, old, &m.rows)
	permute(&m.columns, &m.rows)
	permute(&m.rows, &m.columns)
	xor(out, out, &m.rows)
}

func xor(out, x, y *block) {
	for i := range len(out) / 8 {
		o := (*[8]uint64)(out[8*i:])
		a := (*[8]uint64)(x[8*i:])
		b := (*[8]uint64)(y[8*i:])
		o[0] = a[0] ^ b[0]
		o[1] = a[1] ^ b[1]
		o[2] = a[2] ^ b[2]
		o[3] = a[3] ^ b[3]
		o[4] = a[4] ^ b[4]
		o[5] = a[5] ^ b[5]
		o[6] = a[6] ^ b[6]
		o[7] = a[7] ^ b[7]
	}
}

// permute applies the RFC's P to each row of in, which it spoils, and makes that a column of out.
// A block is eight rows of eight pairs of words.
func permute(out, in *block) {
	for row := range 8 {
		v := (*[16]uint64)(in[16*row:])
		o := (*[114]uint64)(out[2*row:])
		v[0], v[4], v[8], v[12] = second(first(v[0], v[4], v[8], v[12]))
		v[1], v[5], v[9], v[13] = second(first(v[1], v[5], v[9], v[13]))
		v[2], v[6], v[10], v[14] = second(first(v[2], v[6], v[10], v[14]))
		v[3], v[7], v[11], v[15] = second(first(v[3], v[7], v[11], v[15]))
		o[0], o[33], o[80], o[113] = second(first(v[0], v[5], v[10], v[15]))
		o[1], o[48], o[81], o[96] = second(first(v[1], v[6], v[11], v[12]))
		o[16], o[49], o[64], o[97] = second(first(v[2], v[7], v[8], v[13]))
		o[17], o[32], o[65], o[112] = second(first(v[3], v[4], v[9], v[14]))
	}
}

// first and second are the halves of the RFC's GB. Each is small enough to be inlined.
func first(a, b, c, d uint64) (_, _, _, _ uint64) {
	a += b + 2*low(a)*low(b)
	d = bits.RotateLeft64(d^a, -32)
	c += d + 2*low(c)*low(d)
	return a, bits.RotateLeft64(b^c, -24), c, d
}

func second(a, b, c, d uint64) (_, _, _, _ uint64) {
	a += b + 2*low(a)*low(b)
	d = bits.RotateLeft64(d^a, -16)
	c += d + 2*low(c)*low(d)
	return a, bits.RotateLeft64(b^c, -63), c, d
}

func low(x uint64) uint64 { return uint64(uint32(x)) }
