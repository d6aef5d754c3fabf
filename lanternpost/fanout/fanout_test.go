package fanout

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestABusyCellIsNotSilent(t *testing.T) { virtual.Test(t, testABusyCellIsNotSilent) }

func testABusyCellIsNotSilent(t *testing.T) {
	const work = intake.Method[time.Duration, None]("test.work")
	ctx := testservice.Context(t)
	s := testservice.StartQuickly(t, testnet.Options{}, intake.Config{})
	node := s.Nodes[0]
	cells := New(ctx, node)
	work.Serve(node, func(ctx context.Context, d time.Duration) (None, error) {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
		return None{}, ctx.Err()
	})
	ask := func(d time.Duration) error {
		_, err := Ask(ctx, cells, node.Cell(), work, d, Patience)
		return err
	}
	if err := ask(4 * Patience); err != nil {
		t.Errorf("a slow answer is given up: %v", err)
	}
	if _, is := errors.AsType[Silence](ask(time.Hour)); !is {
		t.Error("a question that is stuck does not end in silence")
	}
	if err := ask(0); err != nil {
		t.Errorf("one stuck question silences the next: %v", err)
	}
}
