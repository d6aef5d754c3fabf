package charter

import (
	"bytes"

	"example.org/wick/internal/base/wire"
)

// A Standing is what a Charter says of one cell. It only ever rises, so a number is never used twice.
type Standing uint8

const (
	Unlisted Standing = iota
	Serving           // it may have sessions or records, so nothing is absent until it has said so
	Retired           // nobody waits for it any longer
)

const (
	standingBits     = 2
	standingsPerByte = 8 / standingBits
	maxCellsSize     = len(Cells{}) / standingsPerByte
)

// Cells has each cell's Standing, by its number. The zero value is no list at all, and says nothing of any cell.
type Cells [256]Standing

// IsList reports whether the root has listed the cells.
func (c Cells) IsList() bool { return c != Cells{} }

// Lacks reports whether there is a list, and that number is not on it.
func (c Cells) Lacks(number uint8) bool { return c[number] == Unlisted && c.IsList() }

// Numbers returns those of the cells that have a standing, in order.
func (c Cells) Numbers(wanted Standing) (numbers []uint8) {
	for number, standing := range c {
		if standing == wanted {
			numbers = append(numbers, uint8(number))
		}
	}
	return numbers
}

// Merge returns all that either list says.
func (c Cells) Merge(other Cells) Cells {
	for number := range c {
		c[number] = max(c[number], other[number])
	}
	return c
}

// Append appends the list as it is signed.
func (c Cells) Append(b []byte) []byte {
	packed := make([]byte, maxCellsSize)
	for number, standing := range c {
		packed[number/standingsPerByte] |= byte(standing) << (number % standingsPerByte * standingBits)
	}
	return wire.AppendBlob(b, bytes.TrimRight(packed, "\x00"))
}

func readCells(r *wire.Reader) (c Cells) {
	packed := r.Bytes(r.Int(maxCellsSize))
	for number := range len(packed) * standingsPerByte {
		bits := packed[number/standingsPerByte] >> (number % standingsPerByte * standingBits)
		c[number] = Standing(bits % (1 << standingBits))
		r.Require(c[number] <= Retired)
	}
	return c
}
