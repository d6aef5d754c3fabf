package pressure

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

// An uploader is a session with bulk bytes to send.
type uploader struct {
	Account
	w                 *world
	held, left, taken int
	woken             bool
}

func (u *uploader) Wake() { u.woken = true }

// newPool returns a world whose pool has that size.
func newPool(size int64) *world {
	w := newWorld(Config{Seats: 1000, Memory: 2 * size})
	w.step()
	return w
}

func (w *world) upload(standing Standing, size int) *uploader {
	u := &uploader{w: w, left: size}
	u.Session = u
	w.m.Report(w.now, &u.Account, Status{Standing: standing, Seated: true})
	u.use(0)
	return u
}

// enter is upload, for a stranger who has just come through the door.
func (w *world) enter(size int) *uploader {
	u := w.upload(Stranger, 0)
	w.m.Enter(w.now, &u.Account)
	u.left = size
	u.use(0)
	return u
}

// use has so much of the grant arrive, and asks for more.
func (u *uploader) use(bytes int) Grant {
	u.held -= bytes
	u.left -= bytes
	u.taken += bytes
	grant := u.w.m.Draw(u.w.now, &u.Account, stream.Demand{Backlog: u.left, Granted: u.held, Wanted: u.left - u.held, Taken: int64(u.taken)})
	u.held += int(grant.More)
	if grant.Revoke {
		u.held = 0
	}
	return grant
}

// Sessions with much to send use their grants at random moments, and some leave.
func TestGrantsStayWithinThePoolAndReachEveryone(t *testing.T) {
	const (
		pool     = 4 << 20
		sessions = 50
		size     = 3 << 20
	)
	w := newPool(pool)
	g := &w.m.grants
	uploaders := make([]*uploader, sessions)
	for i := range uploaders {
		uploaders[i] = w.upload(Stranger, size)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := 0; g.borrowers > 0; step++ {
		if step > 1_000_000 {
			t.Fatalf("%d sessions never finish", g.borrowers)
		}
		u := uploaders[random.IntN(sessions)]
		if random.IntN(2000) == 0 {
			u.held = 0
			u.left = 0
		}
		u.use(min(u.held, random.IntN(200_000)))
		if g.drawn > pool || u.held > pool/mostPortionShare {
			t.Fatalf("%d bytes are drawn, %d of them by one session", g.drawn, u.held)
		}
	}
	if g.drawn != 0 || g.contended() || g.heldBack != 0 {
		t.Errorf("in the end the pool is %+v", *g)
	}
}

func TestALongUploadTakesTurnsWithANewcomer(t *testing.T) {
	w := newPool(leastPortion)
	long := w.upload(Firm, 1<<30)
	newcomer := w.upload(Firm, 1000)
	if newcomer.held != 0 {
		t.Fatalf("%d bytes came out of an empty pool", newcomer.held)
	}
	if more := long.use(long.held).More; more != 0 || !newcomer.woken {
		t.Errorf("the long upload got %d more bytes; the newcomer was woken: %v", more, newcomer.woken)
	}
	if more := newcomer.use(0).More; more != 1000 {
		t.Errorf("the newcomer got %d bytes", more)
	}
}

func TestStrangersThatSitOnThePoolKeepNobodyWaitingLong(t *testing.T) {
	w := newPool(8 * leastPortion)
	var sitters []*uploader
	for range 100 {
		sitters = append(sitters, w.upload(Stranger, 1<<30))
	}
	if known := w.upload(Known, 1<<30); known.held == 0 {
		t.Error("a Known source has to wait")
	}
	fresh := w.enter(1000)
	w.now = w.now.Add(AwayAfter)
	if !sitters[0].use(0).Revoke || !fresh.woken {
		t.Error("an unused grant did not pass to the one who had just come in")
	}
	if sitters[1].use(leastUse).Revoke {
		t.Error("a grant that is in use was taken back")
	}
}

func TestGrantsKeepToTheRation(t *testing.T) {
	w := newPool(256 << 20)
	w.spool.Spool = w.spool.Cap
	for range time.Minute / tick {
		w.step()
	}
	for range 100 {
		w.upload(Stranger, 1<<30)
	}
	if drawn := w.m.grants.drawn; drawn == 0 || drawn > w.m.ration.depth {
		t.Errorf("strangers hold %d bytes, of a ration of %d", drawn, w.m.ration.depth)
	}
	if newcomer := w.enter(1 << 30); newcomer.held != firstWords/2 {
		t.Errorf("a newcomer holds %d", newcomer.held)
	}
}

func TestAnUnusedGrantDoesNotKeepTheRation(t *testing.T) {
	w := newPool(256 << 20)
	w.spool.Spool = w.spool.Cap
	w.step()
	sitter := w.upload(Stranger, 1<<30)
	honest := w.enter(1 << 20)
	for range time.Minute / tick {
		w.step()
		sitter.use(0)
		w.m.Spend(&honest.Account, 1, honest.held)
		honest.use(honest.held)
	}
	if honest.left > 0 {
		t.Errorf("after a minute, %d bytes have come", honest.taken)
	}
}

func TestSourcesThatDoNotReadCannotFillTheSpool(t *testing.T) {
	w := newPool(256 << 20)
	for range 1000 {
		w.m.Report(w.now, new(Account), Status{Buffered: w.m.AnswersRoom()})
	}
	if room := w.m.AnswersRoom(); room < 32<<10 {
		t.Errorf("the next has room for %d bytes", room)
	}
}
