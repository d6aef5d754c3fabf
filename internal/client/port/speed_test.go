package port

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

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
