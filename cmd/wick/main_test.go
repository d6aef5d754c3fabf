package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.org/wick/internal/proxy/proxytest"
	"example.org/wick/internal/testnet"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"wick": main}) }

// Each script in testdata finds a running network's file in $NETWORK, and a SOCKS5 proxy in $PROXY.
func TestScripts(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Relays: 1})
	net.AwaitEveryGateway(t) // ping describes the first view that it gets
	proxy := proxytest.Start(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("NETWORK", net.NetworkFile)
			env.Setenv("PROXY", proxy.URL)
			return nil
		},
	})
	t.Cleanup(func() { // the scripts run in parallel, after this function has returned
		if !t.Failed() && len(proxy.Asked()) == 0 {
			t.Error("nothing went through the proxy")
		}
	})
}
