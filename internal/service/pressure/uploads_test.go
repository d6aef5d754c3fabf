package pressure

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

// An uplink is a node whose commits queue for one link, and sources that upload at the default pace.
type uplink struct {
	*world
	perTick int // that the link carries
	queued  int
	other   time.Duration // that a commit takes for any other reason
	senders []*sender
	taken   int
}

// A sender hears of its window a round trip late.
type sender struct {
	visitor
	granted int
	windows [roundTrip / tick]int // ends of it that are on their way
	sent    int
}

func newUplink(perSecond, uploads int) *uplink {
	u := &uplink{world: newWorld(Config{Seats: 1000, Memory: 512 << 20}), perTick: perSecond / 4}
	u.m.Time(calmWait, false)
	for range uploads {
		s := new(sender)
		s.Session = &s.visitor
		u.senders = append(u.senders, s)
	}
	return u
}

// step returns how long a commit waits.
func (u *uplink) step() time.Duration {
	const pace = 175_000 / 4
	u.now = u.now.Add(tick)
	u.queued = max(u.queued-u.perTick, 0)
	wait := calmWait + u.other + tick*time.Duration(u.queued)/time.Duration(u.perTick)
	u.spool.Unsaved = wait
	u.m.Measure(u.now, u.spool)
	u.m.Time(wait, false)
	for _, s := range u.senders {
		open := s.granted
		if u.m.Room(&s.Account).Bulk == stream.Spare {
			open = max(open, stream.SpareWindow)
		}
		n := max(min(pace, s.windows[0]-s.sent, open), 0)
		s.sent += n
		s.granted = max(s.granted-n, 0)
		u.queued += n
		u.taken += n
		u.m.Take(int64(n))
		u.m.Spend(&s.Account, 0, n)
		grant := u.m.Draw(u.now, &s.Account, stream.Demand{Backlog: 8 << 20, Granted: s.granted, Wanted: 8<<20 - s.granted, Taken: int64(s.sent)})
		s.granted += int(grant.More)
		if grant.Revoke {
			s.granted = 0
		}
		copy(s.windows[:], s.windows[1:])
		s.windows[len(s.windows)-1] = s.sent + s.granted
	}
	return wait
}

// run returns the longest wait of a commit, and the bytes a second that were uploaded.
func (u *uplink) run(length time.Duration) (longest time.Duration, perSecond int) {
	u.taken = 0
	for range length / tick {
		longest = max(longest, u.step())
	}
	return longest, u.taken / int(length.Seconds())
}

func TestUploadsTakeWhatALinkHasLeftAndNoMore(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		link := 30_000 + random.IntN(300_000)
		u := newUplink(link, 2+random.IntN(12))
		u.run(time.Minute)
		longest, perSecond := u.run(5 * time.Minute)
		if longest > 2500*time.Millisecond || perSecond < link/3 {
			t.Errorf("seed %d: of %d bytes a second, %d uploads took %d, and a commit waited %v", seed, link, len(u.senders), perSecond, longest)
		}
	}
}

func TestUploadsStopOnlyWhileTheyMayBeTheCause(t *testing.T) {
	for _, chat := range []int{0, 100 << 20} {
		u := newUplink(100<<20, 3)
		_, full := u.run(20 * time.Second)
		u.m.Spend(new(Account), 0, chat)
		u.spool.Unsaved = 5 * time.Second
		u.m.Measure(u.now, u.spool)
		if u.m.grants.paused != (chat == 0) {
			t.Errorf("beside %d bytes of chat, paused is %v", chat, u.m.grants.paused)
		}
		u.run(10 * time.Second)
		if _, after := u.run(5 * time.Second); after < full*3/4 {
			t.Errorf("beside %d bytes of chat, they have gone from %d bytes a second to %d", chat, full, after)
		}
	}
}

func TestUploadsRecoverFromAStallThoughCommitsStaySlow(t *testing.T) {
	for _, c := range []struct{ sync, commit, within time.Duration }{
		{200 * time.Millisecond, 500 * time.Millisecond, 20 * time.Second},
		{0, 300 * time.Millisecond, 40 * time.Second},
		{0, 800 * time.Millisecond, 80 * time.Second},
		{300 * time.Millisecond, 4800 * time.Millisecond, 20 * time.Second},
	} {
		u := newUplink(100<<20, 1)
		_, full := u.run(20 * time.Second)
		u.spool.Sync = c.sync
		u.other = 8 * time.Second
		u.step()
		if !u.m.uploads.narrow() {
			t.Fatal("the stall has left the pool as it was")
		}
		u.other = c.commit
		u.run(c.within)
		if _, after := u.run(10 * time.Second); after < full*3/4 {
			t.Errorf("%+v: they have gone from %d bytes a second to %d", c, full, after)
		}
	}
}
