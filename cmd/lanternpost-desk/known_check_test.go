package main

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func TestCheckFailsIfEditorsAreGivenTheClustersPort(t *testing.T) {
	if known.Bug(t, "K30", "check passes a file with one port used twice") {
		return
	}
	node := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	t.Chdir(t.TempDir())
	must.Succeed(t, os.WriteFile("intake.toml", must.Get(toml.Marshal(node))(t), 0o600))
	check := func(listen string) error {
		must.Succeed(t, os.WriteFile("desk.toml", fmt.Appendf(nil, "intake = 'intake.toml'\nlisten = %q", listen), 0o600))
		return checkCmd{configArg: configArg{"desk.toml"}}.Run(t.Context())
	}
	host, _, _ := net.SplitHostPort(node.Cluster)
	must.Succeed(t, check(host+":16000"))
	if check(node.Cluster) == nil {
		t.Error("check passes a file with one port used twice")
	}
}
