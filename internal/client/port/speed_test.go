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
