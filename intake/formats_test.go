package intake

import (
	"testing"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/store/replica"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[pageRequest](t, "page-request", replica.SpoolFormat)
	golden.Record[remotePage](t, "page", replica.SpoolFormat)
	golden.Record[cells.List](t, "cells", replica.SpoolFormat)
	golden.Record[cells.State](t, "cell-state", replica.SpoolFormat)
}
