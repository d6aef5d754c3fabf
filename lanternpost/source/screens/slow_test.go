package screens

import (
	"net/url"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestOnASlowLinkNothingOpensUntilTheSourceAgrees(t *testing.T) {
	virtual.Test(t, testOnASlowLinkNothingOpensUntilTheSourceAgrees)
}

func testOnASlowLinkNothingOpensUntilTheSourceAgrees(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	proxy, network := r.SlowWay(t)
	slowly := func() visitor {
		v := visit(t, r, dir, r.Address.String())
		v.client.Network = network
		v.client.Proxy = proxy.URL
		return v
	}
	shows := func(text string, screen func() string) {
		testnet.Eventually(t, text, func() bool { return strings.Contains(screen(), text) })
	}
	v := slowly()
	v.press("begin", "address", r.Address.String())
	codename := string(v.now().Entrance.Codename)
	v.Do(t.Context(), "check", Form{Values: url.Values{"codename": {codename}}})
	shows(`formaction="slow"`, func() string { return v.Page(t.Context(), "") })
	if v.client.Stored() {
		t.Fatal("the conversation has begun")
	}
	proxy.Slow.Store(false)
	v.want(v.press("slow"), "Your message")
	v.press("lock")

	// The next visit may be from somewhere else.
	proxy.Slow.Store(true)
	v = slowly()
	v.press("unlock", "codename", codename)
	v.press("send", "text", "a tip")
	thread := func() string { return v.Thread(t.Context(), "") }
	shows(`action="slow"`, thread)
	if v.client.CheckSent() == nil {
		t.Fatal("the tip has gone")
	}
	proxy.Slow.Store(false)
	v.press("slow")
	shows("Saved by the newsroom", thread)
}
