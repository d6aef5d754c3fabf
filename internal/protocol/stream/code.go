package stream

import (
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// MaxNeed bounds the symbols that a piece is cut into. A longer piece needs a smaller margin, because the
	// share that is lost varies less: by about a fourteenth at 64. Decoding is then still cheap.
	MaxNeed = 64
	// symbols is how many different ones a piece has. Any need of them rebuild it.
	symbols = 256
)

// codes holds a systematic Reed-Solomon code for each need, made when first used.
var codes [MaxNeed + 1]struct {
	once sync.Once
	reedsolomon.Encoder
}

func code(need int) reedsolomon.Encoder {
	c := &codes[need]
	c.once.Do(func() {
		// New fails only for counts that the constants above rule out. The inversion cache is off
		// because it grows with every pattern of loss that a sender cares to show it.
		c.Encoder, _ = reedsolomon.New(need, symbols-need, reedsolomon.WithCauchyMatrix(),
			reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	})
	return c.Encoder
}

func symbolSize(length, need int) int { return (length + need - 1) / need }

// appendSymbol appends one symbol of data. The first need are its parts, padded with zeros. Each of the rest is one row
// of the code's Cauchy matrix, which is worked out here because the library would first invert a matrix for it.
func appendSymbol(b, data []byte, need, index int) []byte {
	size := symbolSize(len(data), need)
	part := func(i int) []byte { return data[min(i*size, len(data)):min((i+1)*size, len(data))] }
	if index < need {
		return append(append(b, part(index)...), make([]byte, size-len(part(index)))...)
	}
	if need == 1 {
		return append(b, data...)
	}
	b = append(b, make([]byte, size)...)
	for i := range need {
		reedsolomon.LowLevel{}.GalMulSliceXor(reedsolomon.Inv(byte(index^i)), part(i), b[len(b)-size:])
	}
	return b
}

// A symbol is one packet's share of a piece.
type symbol struct {
	index int
	bytes []byte
}

// decode rebuilds length bytes from as many different symbols of one size as they need.
func decode(have []symbol, length int) ([]byte, error) {
	if len(have) == 1 {
		return have[0].bytes, nil
	}
	shards := make([][]byte, symbols)
	for _, s := range have {
		shards[s.index] = s.bytes
	}
	if err := code(len(have)).ReconstructData(shards); err != nil {
		return nil, err
	}
	data := make([]byte, 0, len(have)*len(shards[0]))
	for _, shard := range shards[:len(have)] {
		data = append(data, shard...)
	}
	return data[:length], nil
}
