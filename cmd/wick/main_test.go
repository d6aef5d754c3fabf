package main

import (
	"errors"
	"log"
	"os"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.org/wick/intake"
	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/rigs/testnet"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"wick": main, "sign-card": signCard})
}

// signCard ROOT CARD NODES stands in for an application's own command.
func signCard() {
	text, err := os.ReadFile(os.Args[2])
	if err := errors.Join(err, intake.SignCard(os.Args[1], text, os.Args[3])); err != nil {
		log.Fatal(err)
	}
}

// Each script in testdata finds a running network's file in $NETWORK, and a SOCKS5 proxy in $PROXY.
func TestScripts(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Relays: 1})
	net.AwaitEveryGateway(t)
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
