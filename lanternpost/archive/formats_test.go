package archive

import (
	"testing"

	"example.org/wick/internal/rigs/golden"
)

func TestGoldenMark(t *testing.T) {
	golden.Record[user](t, "archive-user", markFormat)
	m := golden.Filled[mark]()
	for _, sample := range golden.Samples(t, "mark", markFormat, func() []byte { return encodeMark(m) }) {
		var got mark
		if err := decodeMark(sample, &got); err != nil || got != m {
			t.Errorf("the mark is %+v: %v", got, err)
		}
	}
}
