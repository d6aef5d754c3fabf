package intake

import (
	"math/rand/v2"
	"testing"
)

// Sessions with much to send use their grants at random moments, and some leave.
func TestGrantsStayWithinThePoolAndReachEveryone(t *testing.T) {
	const (
		pool     = 4 << 20
		sessions = 50
		size     = 3 << 20
	)
	type uploader struct {
		borrower   borrower
		held, left int64
	}
	g := grants{pool: pool}
	uploaders := make([]*uploader, sessions)
	for i := range uploaders {
		uploaders[i] = &uploader{borrower: borrower{wake: func() {}}, left: size}
		uploaders[i].held = g.settle(&uploaders[i].borrower, 0, size)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := 0; g.borrowers > 0; step++ {
		if step > 1_000_000 {
			t.Fatalf("%d sessions never finish", g.borrowers)
		}
		u := uploaders[random.IntN(sessions)]
		used := min(u.held, random.Int64N(200_000))
		u.held -= used
		u.left -= used
		if random.IntN(2000) == 0 {
			u.held = 0
			u.left = 0
		}
		u.held += g.settle(&u.borrower, u.held, u.left-u.held)
		if g.drawn > pool || u.held > pool/mostPortionShare {
			t.Fatalf("%d bytes are drawn, %d of them by one session", g.drawn, u.held)
		}
	}
	if g.drawn != 0 || g.waiting.Len() != 0 {
		t.Errorf("in the end %d bytes are drawn, and %d sessions wait", g.drawn, g.waiting.Len())
	}
}

func TestALongUploadTakesTurnsWithANewcomer(t *testing.T) {
	g := grants{pool: leastPortion}
	woken := false
	long := borrower{wake: func() {}}
	newcomer := borrower{wake: func() { woken = true }}
	g.settle(&long, 0, 1<<30)
	if more := g.settle(&newcomer, 0, 1000); more != 0 {
		t.Fatalf("%d bytes came out of an empty pool", more)
	}
	if more := g.settle(&long, 0, 1<<30); more != 0 || !woken {
		t.Errorf("the long upload got %d more bytes; the newcomer was woken: %v", more, woken)
	}
	if more := g.settle(&newcomer, 0, 1000); more != 1000 {
		t.Errorf("the newcomer got %d bytes", more)
	}
}
