package port

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

func TestNothingIsSentOverASlowLinkUntilThePersonAgrees(t *testing.T) {
	for _, c := range []struct {
		kbit         int
		padded, slow bool
	}{{kbit: 5000}, {kbit: 5000, padded: true}, {kbit: 2000, slow: true}, {kbit: 500, padded: true, slow: true}} {
		synctest.Test(t, func(t *testing.T) {
			w := emptyTown(t, 0, 1, 2)
			w.uplink.kbit = c.kbit
			w.saved.Padded = c.padded
			consent := make(chan struct{})
			w.saved.SlowLink = consent
			w.arrive(t, w.network.Gateways[:sampleSize])
			isOpen := func() bool {
				time.Sleep(time.Minute)
				return len(w.client.Mailboxes()) > 0 || !errors.Is(w.client.Ping(new(sphinx.Block), nil), ErrOffline)
			}
			if isOpen() == c.slow {
				t.Errorf("%+v: that it is open is %v", c, !c.slow)
			}
			if held, slow := w.client.HeldBack(); held != c.slow || slow != c.slow {
				t.Errorf("%+v: held is %v, and slow is %v", c, held, slow)
			}
			if links := w.gateways["c:1"].links.Load(); links > 0 {
				t.Errorf("%+v: the standby was shown the source's address", c)
			}
			close(consent)
			if !isOpen() {
				t.Errorf("%+v: it has stayed shut", c)
			}
			w.client.Close()
			time.Sleep(time.Second) // for what is still on the link
		})
	}
}

// slowTown has a source that has found its link slow, and has not agreed to it.
func slowTown(t *testing.T, padded bool) (_ *town, consent chan struct{}) {
	w := emptyTown(t, 0, 1, 2)
	w.uplink.kbit = 500
	w.saved.Padded = padded
	consent = make(chan struct{})
	w.saved.SlowLink = consent
	w.arrive(t, w.network.Gateways[:sampleSize])
	t.Cleanup(func() {
		w.client.Close()
		time.Sleep(time.Second) // for what is still on the link
	})
	time.Sleep(time.Minute)
	return w, consent
}

// The padding is a load, which is what pings find on a slow link.
func TestNoPaddingIsPulledDownASlowLinkUntilThePersonAgrees(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, consent := slowTown(t, true)
		pulls := &w.gateways["a:1"].pulls
		if pulls.Load() > 0 {
			t.Errorf("it has pulled %d frames", pulls.Load())
		}
		close(consent)
		time.Sleep(time.Second)
		if pulls.Load() == 0 {
			t.Error("it does not pull once the person has agreed")
		}
	})
}

// The screens advise a faster connection. The old links then die without a word.
func TestASourceThatIsHeldBackNoticesThatItsLinksHaveDied(t *testing.T) {
	for _, padded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, _ := slowTown(t, padded)
			links := &w.gateways["a:1"].links
			if held, _ := w.client.HeldBack(); !held || links.Load() != 1 {
				t.Errorf("padded %v: held is %v, after %d dials", padded, held, links.Load())
			}
			w.offline.Store(true)
			time.Sleep(30 * time.Second)
			if w.client.Linked() {
				t.Errorf("padded %v: it has kept a dead link", padded)
			}
			w.offline.Store(false)
			time.Sleep(30 * time.Second)
			if held, _ := w.client.HeldBack(); !held || !w.client.Linked() {
				t.Errorf("padded %v: back on a slow link, held is %v and linked is %v", padded, held, w.client.Linked())
			}
		})
	}
}

// A paced link sends at three times the most that it has sent in one round trip, or in TCP's first window.
type paced struct {
	net.Conn
	*uplink
	began        time.Time // of this round trip
	flight, most int
}

func (l *paced) Write(p []byte) (int, error) {
	const firstWindow = 14_600
	if len(p) > mixnet.PacketFrameSize {
		if time.Since(l.began) >= l.roundTrip {
			l.most = max(l.most, l.flight)
			l.began = time.Now()
			l.flight = 0
		}
		l.flight += len(p)
		carried := time.Duration(8*len(p)) * time.Millisecond / time.Duration(l.kbit) // which has passed already
		time.Sleep(l.roundTrip*time.Duration(len(p))/time.Duration(3*max(l.most, firstWindow)) - carried)
	}
	return l.Conn.Write(p)
}

func TestADistantLinkIsJudgedByItsSpeedAlone(t *testing.T) {
	for _, roundTrip := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		for kbit, want := range map[int]bool{25_000: false, 5000: false, 2500: true, 2000: true, 500: true} {
			synctest.Test(t, func(t *testing.T) {
				w := emptyTown(t, 0, 1, 2)
				w.uplink.kbit = kbit
				w.uplink.roundTrip = roundTrip
				w.saved.SlowLink = make(chan struct{})
				w.arrive(t, w.network.Gateways[:sampleSize])
				time.Sleep(time.Minute)
				if held, slow := w.client.HeldBack(); held != want || slow != want {
					t.Errorf("%d kbit/s, %v away: held is %v, and slow is %v", kbit, roundTrip, held, slow)
				}
				w.client.Close()
				time.Sleep(time.Second) // for what is still on the link
			})
		}
	}
}
