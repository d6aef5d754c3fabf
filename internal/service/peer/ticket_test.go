package peer

import (
	"context"
	"testing"
	"time"
)

// A doorway serves calls behind a gate, and keeps every copy.
type doorway struct {
	gate   *Gate
	copies []context.Context
	served int
}

func (d *doorway) send(ctx context.Context, _ string, _ []byte) ([]byte, error) {
	d.copies = append(d.copies, context.WithoutCancel(ctx))
	err := d.gate.Check(ctx)
	if err == nil {
		d.served++
		d.gate.Leave(ctx)
	}
	return nil, err
}

func (d *doorway) expectAllRefused(t *testing.T) {
	t.Helper()
	for i, ctx := range d.copies {
		if d.gate.Check(ctx) == nil {
			t.Fatalf("copy %d of %d was let in late", i, len(d.copies))
		}
	}
}

func TestAGateLetsInNoLateCopyThoughItForgets(t *testing.T) {
	const calls = 5 * pageCalls
	d := &doorway{gate: new(Gate)}
	send := new(Stamps).InOrder("gate", d.send)
	for range calls {
		if _, err := send(t.Context(), "", nil); err != nil {
			t.Fatal(err)
		}
	}
	if d.served != calls || len(d.copies) > calls+5 {
		t.Errorf("%d calls were sent %d times, and served %d times", calls, len(d.copies), d.served)
	}
	d.expectAllRefused(t)
	d.gate = new(Gate) // the next owner's
	if _, err := send(t.Context(), "", nil); err != nil {
		t.Fatal(err)
	}
	d.expectAllRefused(t)
}

func TestACallWhoseAnswerIsLostIsServedAgain(t *testing.T) {
	d := &doorway{gate: new(Gate)}
	twice := func(ctx context.Context, method string, request []byte) ([]byte, error) {
		if d.served == 0 {
			d.send(ctx, method, request)
		}
		return d.send(ctx, method, request)
	}
	if _, err := new(Stamps).InOrder("gate", twice)(t.Context(), "", nil); err != nil {
		t.Fatal(err)
	}
	d.expectAllRefused(t)
}

func TestAGateLetsInNothingAfterItsCallersDeadline(t *testing.T) {
	d := &doorway{gate: new(Gate)}
	var stamps Stamps
	stamps.InOrder("gate", d.send)(t.Context(), "", nil)
	heldUp := func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
		d.copies = append(d.copies, context.WithoutCancel(ctx))
		<-ctx.Done()
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	stamps.InOrder("gate", heldUp)(ctx, "", nil)
	d.expectAllRefused(t)
}
