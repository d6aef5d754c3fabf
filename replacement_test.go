package wick_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// Every authority is replaced in turn. One source talks all the while. Another source, a relay, a
// gateway and the intake node come back afterwards with files that name only retired authorities.
func TestEveryAuthorityIsReplaced(t *testing.T) {
	virtual.Test(t, testEveryAuthorityIsReplaced)
}

func testEveryAuthorityIsReplaced(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Authorities: 3, Loss: 0.1}, intake.Config{})
	go echo(s.Nodes[0])
	talk := func(session *wick.Session) {
		t.Helper()
		stream := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
		deadline, _ := ctx.Deadline()
		stream.SetDeadline(deadline)
		want := random(500)
		must.Get(stream.Write(want))(t)
		must.Succeed(t, stream.CloseWrite())
		if got := must.Get(io.ReadAll(stream))(t); !bytes.Equal(got, want) {
			t.Fatalf("got %d other bytes back", len(got))
		}
	}
	firstFile := must.Get(os.ReadFile(s.Net.NetworkFile))(t)
	var oldFiles []string
	oldFile := func() string {
		path := filepath.Join(t.TempDir(), "network.toml")
		must.Succeed(t, os.WriteFile(path, firstFile, 0o644))
		oldFiles = append(oldFiles, path)
		return path
	}

	awayConfig := s.Source()
	must.Succeed(t, must.Get(s.Dial(awayConfig))(t).Close())
	present := must.Get(s.Dial(s.Source()))(t)
	for seat := range s.Net.Authorities {
		s.Net.ReplaceAuthority(t, seat)
		s.Net.AwaitReplacements(t)
		talk(present)
	}

	sleepers := []*testnet.Node{s.Net.Tiers[0][0], s.Net.Tiers[directory.GatewayTier][0]}
	for _, nd := range sleepers {
		must.Succeed(t, nd.Stop())
		nd.Config.Network = oldFile()
	}
	s.Stop(0)
	s.Configs[0].Network = oldFile()
	s.Net.Await(t, func(v *directory.View) bool { return len(v.Nodes(0)) == 1 && len(v.Intakes(s.Address)) == 0 })
	for _, nd := range sleepers {
		nd.Start()
	}
	s.Start()
	go echo(s.Nodes[0])
	s.Net.Await(t, func(v *directory.View) bool { return len(v.Nodes(0)) == 2 && len(v.Nodes(directory.GatewayTier)) == 2 })
	for _, path := range oldFiles {
		testnet.Eventually(t, "a node to save the replacements", func() bool {
			return len(must.Get(directory.LoadNetwork(path))(t).Replacements) == 3
		})
	}

	talk(present)
	away := must.Get(s.Dial(awayConfig))(t)
	talk(away)
	must.Succeed(t, away.Close())
	var kept []directory.Replacement
	must.Succeed(t, json.Unmarshal(must.Get(folder.Read(awayConfig.Dir, awayConfig.Key))(t)["replacements"], &kept))
	if updated := must.Get(s.Net.Network.Updated(kept))(t); len(updated.Replacements) != 3 {
		t.Errorf("the source kept %v", kept)
	}
}

// No authority that the nodes know is left to tell them. One gateway that starts with the new file is enough.
func TestAllAuthoritiesAreReplacedAtOnce(t *testing.T) {
	virtual.Test(t, testAllAuthoritiesAreReplacedAtOnce)
}

func testAllAuthoritiesAreReplacedAtOnce(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Authorities: 3, Relays: 1})
	for _, a := range net.Authorities {
		must.Succeed(t, a.Stop())
	}
	for seat := range net.Authorities {
		net.ReplaceAuthority(t, seat)
	}
	restarted := net.Tiers[directory.GatewayTier][0]
	must.Succeed(t, restarted.Stop())
	restarted.Start()
	net.AwaitReplacements(t)

	added := net.Add(t, 0) // which only the new authorities can list
	added.Start()
	net.Await(t, func(v *directory.View) bool {
		return len(v.Nodes(0)) == 2 && len(v.Nodes(1)) == 1 && len(v.Nodes(2)) == 1 && len(v.Nodes(directory.GatewayTier)) == 2
	})
}

// A thief has the retired key of a lone authority, and so a whole majority of the first network file.
func TestARestartDoesNotForgetAReplacement(t *testing.T) {
	virtual.Test(t, testARestartDoesNotForgetAReplacement)
}

func testARestartDoesNotForgetAReplacement(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1, Relays: 1}, intake.Config{})
	nodes := slices.Concat(s.Net.Tiers[:directory.IntakeTier]...)
	retired := s.Net.Authorities[0]
	firstFile := must.Get(os.ReadFile(s.Net.NetworkFile))(t)
	cfg := s.Source()
	session := must.Get(s.Dial(cfg))(t)

	s.Net.ReplaceAuthority(t, 0)
	gateway := s.Net.Tiers[directory.GatewayTier][0]
	must.Succeed(t, gateway.Stop())
	gateway.Start()
	testnet.Eventually(t, "the source to save the replacement", func() bool {
		saved, _ := folder.Read(cfg.Dir, cfg.Key)
		return saved["replacements"] != nil
	})
	must.Succeed(t, session.Close())

	s.Stop(0)
	must.Succeed(t, s.Net.Close())
	must.Succeed(t, os.WriteFile(s.Net.NetworkFile, firstFile, 0o644))
	s.Net.Authorities[0] = retired
	for _, nd := range append(nodes, retired) {
		nd.Start()
	}
	s.Start() // a source that has heard nothing believes the thief

	session = must.Get(s.Dial(cfg))(t)
	testnet.Eventually(t, "the source to find no network that it believes", func() bool {
		status := session.Status()
		if status.Gateways > 0 {
			t.Fatal("the source uses the retired authority's network")
		}
		return errors.Is(status.Trouble, wick.ErrNetworkDown)
	})
}
