package device

import (
	"testing"

	"example.org/wick/internal/rigs/golden"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[Head](t, "head", Format)
	golden.Record[Entry](t, "entry", Format)
	golden.Record[Keys](t, "keys", Format)
}
