package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/loopback"
)

const goodFile = `identity = "identity.key"
network = "/etc/wick/network.toml"
listen = "0.0.0.0:4700"
`

func TestLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "relay.toml")
	for text, want := range map[string]string{
		goodFile + `lisen = "x"`:      `relay.toml:4: unknown key "lisen"`,
		goodFile + `log = "shouting"`: `relay.toml:4:`,
		goodFile + `metrics = "9470"`: `set metrics to a port`,
		"\n\nidentity = 7":            `relay.toml:3:`,
		"":                            `set identity`,
	} {
		os.WriteFile(path, []byte(text), 0o600)
		if err := Load(path, new(Config)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}

	os.WriteFile(path, []byte(goodFile+"extra = 3"), 0o600)
	var cfg struct {
		Config
		Extra int `toml:"extra"`
	}
	if err := Load(path, &cfg); err != nil {
		t.Fatal(err)
	}
	if cfg.Identity != filepath.Join(filepath.Dir(path), "identity.key") || cfg.Network != "/etc/wick/network.toml" || cfg.Extra != 3 {
		t.Errorf("loaded %+v", cfg)
	}
}

func TestIdentityIsNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "identity.key")
	id := link.NewIdentity()
	if err := SaveIdentity(path, id); err != nil {
		t.Fatal(err)
	}
	if SaveIdentity(path, link.NewIdentity()) == nil {
		t.Error("saved over an identity")
	}
	if got, err := LoadIdentity(path); err != nil || got.Key() != id.Key() {
		t.Errorf("loaded another identity, or %v", err)
	}
}

func TestMetricsStayOnLoopback(t *testing.T) {
	if got := loopbackByDefault(":9470"); got != "127.0.0.1:9470" {
		t.Errorf("a bare port listens on %s", got)
	}
	cfg := Config{Identity: filepath.Join(t.TempDir(), "identity.key"), Metrics: loopback.Address()}
	SaveIdentity(cfg.Identity, link.NewIdentity())
	n, err := Open(cfg, Hooks{})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	n.Counters.Drop(DropReplay)
	response, err := http.Get("http://" + cfg.Metrics + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), `wick_packets_dropped_total{reason="replay"} 1`) {
		t.Errorf("the drop is not in:\n%s", text)
	}
}

func TestNodeIsQuickToGiveUpOnSilenceAndPatientWithABusyPeer(t *testing.T) {
	cfg := Config{Identity: filepath.Join(t.TempDir(), "identity.key")}
	SaveIdentity(cfg.Identity, link.NewIdentity())
	synctest.Test(t, func(t *testing.T) {
		n, err := Open(cfg, Hooks{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "cut off" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			near, _ := net.Pipe()
			return near, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := n.Endpoint.Dial(t.Context(), "busy", link.Key{}); err != link.ErrNotAllowed {
			t.Errorf("a node with no role has dialled: %v", err)
		}
		n.Endpoint.MayDial = func(link.Key) bool { return true }
		for address, want := range map[string]time.Duration{"cut off": connectTimeout, "busy": 10 * time.Second} {
			began := time.Now()
			if _, err := n.Endpoint.Dial(t.Context(), address, link.Key{}); err == nil || time.Since(began) != want {
				t.Errorf("gave up on a peer that is %s after %v: %v", address, time.Since(began), err)
			}
		}
	})
}

func FuzzConfig(f *testing.F) {
	f.Add([]byte(goodFile + `log = "debug"`))
	f.Fuzz(func(t *testing.T, text []byte) { settings.Decode(text, new(Config)) })
}
