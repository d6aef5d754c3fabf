package lanternpost

import (
	"errors"
	"io"
	"slices"
	"testing"

	"filippo.io/age"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
)

type blanks struct{}

func (blanks) Read(p []byte) (int, error) { return len(p), nil }

func TestTheLargestDocumentFitsOnceSealed(t *testing.T) {
	recipient := must.Get(age.GenerateX25519Identity())(t).Recipient().String()
	m := Masthead{Recipients: slices.Repeat([]string{recipient}, MaxRecipients)}
	if n := must.Get(m.SealedSize(MaxDocument))(t); n > format.MaxSealed {
		t.Errorf("the largest comes to %d bytes", n)
	}
	const bound = 10 << 20
	for _, size := range []int64{bound, bound + 1} {
		sealed := must.Get(m.Seal(&boundedReader{io.LimitReader(blanks{}, size), bound}))(t)
		n, err := io.Copy(io.Discard, sealed)
		if errors.Is(err, ErrTooLarge) != (size > bound) {
			t.Errorf("%d bytes gave %d: %v", size, n, err)
		}
	}
}
