package site

import (
	"bytes"
	"compress/gzip"
	"io"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/rigs/must"
)

var program = Program{Wasm: []byte("a program"), Glue: []byte("its glue")}

// networkFile has a gateway for each web address, which may be empty.
func networkFile(t *testing.T, web ...string) []byte {
	network := directory.Network{Hold: time.Second, KeyLifetime: time.Hour, Web: map[link.Key]string{}}
	network.Authorities = []directory.Peer{{Address: "authority:1", Identity: link.Key{1}}}
	for i, address := range web {
		identity := link.Key{2, byte(i)}
		network.Gateways = append(network.Gateways, directory.Peer{Address: "gateway:1", Identity: identity})
		network.Web[identity] = address
	}
	return must.Get(netfile.MarshalNetwork(&network))(t)
}

func TestOnlyTheIndexDependsOnTheNetwork(t *testing.T) {
	one := must.Get(New(program, networkFile(t, "wss://a.example/")))(t)
	again := must.Get(New(program, networkFile(t, "wss://a.example/")))(t)
	other := must.Get(New(program, networkFile(t, "wss://b.example/")))(t)
	if one.Hash() != again.Hash() || one.Hash() == other.Hash() {
		t.Errorf("the hashes are %x, again %x, and for another network %x", one.Hash(), again.Hash(), other.Hash())
	}
	for name, content := range one.Files {
		own := name == "index.html" || name == sumsFile
		if bytes.Equal(content, other.Files[name]) == own {
			t.Errorf("%s: that it differs between networks should be %v", name, own)
		}
		if path.Base(name) == "program.bin" {
			unpacked := must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(content)))(t)))(t)
			if !bytes.Equal(unpacked, program.Wasm) {
				t.Errorf("the program unpacks to %q", unpacked)
			}
		}
	}
}

func TestThePageReachesOnlyItsOwnFilesAndTheGateways(t *testing.T) {
	s := must.Get(New(program, networkFile(t, "wss://a.example/", "wss://b.example:8443/path")))(t)
	if !strings.Contains(s.Policy, "connect-src 'self' wss://a.example wss://b.example:8443;") {
		t.Errorf("the policy is %s", s.Policy)
	}
	for _, match := range regexp.MustCompile(`(?:src|href)="([^"]*)"`).FindAllSubmatch(s.Files["index.html"], -1) {
		if s.Files[string(match[1])] == nil {
			t.Errorf("the page refers to %s", match[1])
		}
	}
	if _, err := New(program, networkFile(t, "wss://a.example/", "")); err == nil {
		t.Error("a page was made that could reach only some of the gateways")
	}
}

func TestSha256sumChecksThePage(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(New(program, networkFile(t, "wss://a.example/")))(t)
	must.Succeed(t, s.Write(dir))
	check := exec.Command("sha256sum", "--check", sumsFile)
	check.Dir = dir
	if output := must.Get(check.Output())(t); bytes.Count(output, []byte(": OK\n")) != len(s.Files)-1 {
		t.Errorf("of %d files it checked:\n%s", len(s.Files), output)
	}
	if s.Write(dir) == nil {
		t.Error("the page was written among files that its hash does not cover")
	}
}
