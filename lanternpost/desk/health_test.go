package desk

import (
	"net/http/httptest"
	"testing"
	"time"

	"example.org/wick/internal/testnet"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestHealthSaysWhatIsWrongAndReadinessStays(t *testing.T) {
	t.Parallel()
	o := &office{Rig: rig.Start(t, 1, 0, newsroom.Config{}), t: t}
	o.clock.Store(time.Now().UnixNano())
	d := New(o.Rooms[0], Config{Key: Key{1}})
	d.now = o.now
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	o.urls = [2]string{server.URL, server.URL}
	c := o.stranger()

	testnet.Eventually(t, "good health", func() bool {
		status, _ := c.do("GET", "/healthz", nil)
		return status == 200
	})
	d.node.SetMemory(1 << 40)
	c.want(503, "GET", "/healthz", nil, "memory budget")
	c.want(200, "GET", "/readyz", nil, "ok")
	o.editor("ada", true) // who can still come in
}
