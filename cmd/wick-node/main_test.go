package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.org/wick/internal/rigs/testnet"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"wick-node": main}) }

// Each script in testdata finds a running network's file in $NETWORK.
func TestScripts(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Relays: 1})
	testscript.Run(t, testscript.Params{
		Dir:   "testdata",
		Setup: func(env *testscript.Env) error { env.Setenv("NETWORK", net.NetworkFile); return nil },
	})
}
