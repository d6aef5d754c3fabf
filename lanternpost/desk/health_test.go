package desk

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestHealthSaysWhatIsWrongAndReadinessStays(t *testing.T) {
	virtual.Test(t, testHealthSaysWhatIsWrongAndReadinessStays)
}

func testHealthSaysWhatIsWrongAndReadinessStays(t *testing.T) {
	o := &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Intake: intake.Config{SpoolMiB: 1}}), t: t}
	o.clock.Store(time.Now().UnixNano())
	d := New(o.Rooms[0], Config{Key: Key{1}})
	o.setClock(d)
	server := virtual.NewServer(d)
	t.Cleanup(server.Close)
	o.urls = [2]string{server.URL, server.URL}
	c := o.stranger()

	testnet.Eventually(t, "good health", func() bool {
		status, _ := c.do("GET", "/healthz", nil)
		return status == 200
	})
	c.want(200, "GET", "/healthz", nil, "last heard")
	for i := range 48 {
		must.Succeed(t, d.node.Swap(t.Context(), intake.Entry{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 64<<10)}))
	}
	testnet.Eventually(t, "the trouble to show", func() bool { return strings.Contains(fmt.Sprint(d.node.Troubles()), "sources can add nothing") })
	c.want(503, "GET", "/healthz", nil, "sources can add nothing")
	c.want(200, "GET", "/readyz", nil, "ok")
	o.editor("ada", true) // who can still come in
}
