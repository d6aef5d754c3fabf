package port

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/network/link"
)

func TestAProxyIsGivenTheTimeThatTorTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := emptyTown(t)
		w.saved.Proxied = true
		w.offline.Store(true)
		w.slow.Store(int64(dialPatience - time.Second))
		began := time.Now()
		w.arrive(t, w.network.Gateways[:sampleSize])
		w.after(dialPatience + time.Second)
		if err := w.client.Trouble(); !errors.Is(err, link.ErrProxyNoPassage) {
			t.Errorf("while it waits, the source is told: %v", err)
		}
		w.after(proxyPatience - time.Since(began) - 5*time.Second)
		if hungUp := w.hungUp.Load(); hungUp > 0 {
			t.Errorf("it has hung up on the proxy %d times", hungUp)
		}
		w.offline.Store(false)
		if got := w.after(dialPatience + time.Second); len(got) == 0 {
			t.Errorf("the gateways were not given their own time: %v", w.client.Trouble())
		}
	})
}
