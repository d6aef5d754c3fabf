package intake_test

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// A node of cell 0 writes to sessions in cells 1 and 2 without a pause, over lossy relays. Meanwhile
// cell 1 loses a node, then its majority, and then all. Every line must arrive once, and in order.
func TestCallsAcrossCellsSurviveFaults(t *testing.T) {
	virtual.Test(t, testCallsAcrossCellsSurviveFaults)
}

func testCallsAcrossCellsSurviveFaults(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 3, Intakes: 3, Loss: 0.1}, intake.Config{Answer: tell})
	caller := s.Nodes[0]
	var configs []wick.Config
	for i := range wick.Cell(8) {
		configs = append(configs, sourceFor(s, 1+i%2))
	}

	var written [3]atomic.Int64 // lines, by cell
	var enough atomic.Bool
	var wg sync.WaitGroup
	for _, session := range dialAll(t, s, configs...) {
		wg.Go(func() {
			var want []byte
			for i := 0; !enough.Load(); i++ {
				line := fmt.Appendln(nil, i)
				if _, err := caller.Call(ctx, session.ID(), line); err != nil {
					t.Error(err)
					return
				}
				want = append(want, line...)
				written[session.ID().Cell()].Add(1)
			}
			got := make([]byte, len(want))
			stream, err := session.AcceptStream(ctx)
			if err == nil {
				_, err = io.ReadFull(stream, got)
			}
			if err != nil || !bytes.Equal(got, want) {
				t.Errorf("%v read %q, %v", session.ID(), got, err)
			}
		})
	}
	defer wg.Wait()
	defer enough.Store(true)
	goesOn := func(cell wick.Cell) {
		t.Helper()
		target := written[cell].Load() + 20
		testnet.Eventually(t, fmt.Sprint("more lines in cell ", cell), func() bool { return written[cell].Load() >= target })
	}

	goesOn(1)
	s.Stop(3)
	goesOn(1)
	s.Stop(4) // the last node is still listed, and can save nothing
	goesOn(2)
	if counts := countByCell(dialAll(t, s, sources(s, 8)...)); counts[0]+counts[2] != 8 {
		t.Errorf("newcomers are in cells %v", counts)
	}
	s.Stop(5)
	goesOn(2)
	s.Start()
	goesOn(1)
	must.Get(s.Dial(sourceFor(s, 1)))(t)
}
