package wick_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// editNetwork gives cfg a copy of its network, to be changed.
func editNetwork(cfg *wick.Config) *wick.Network {
	network := *cfg.Network
	network.Gateways = slices.Clone(network.Gateways)
	network.Authorities = slices.Clone(network.Authorities)
	cfg.Network = &network
	return &network
}

// certifiedUntil has a source dial a web server whose certificate nobody has signed.
func certifiedUntil(t *testing.T, end time.Time) func(*wick.Config) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{NotAfter: end}
	certificate := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))(t)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return func(cfg *wick.Config) {
		cfg.Web = true
		for i := range editNetwork(cfg).Gateways {
			cfg.Network.Gateways[i].Web = "wss://" + server.Listener.Addr().String() + "/"
		}
	}
}

func TestEachKindOfTroubleIsNamed(t *testing.T) {
	t.Parallel()
	s := testservice.New(t, testnet.Options{Relays: 1}, intake.Config{}) // its intake node never starts
	refuse := func(cfg *wick.Config) {
		for i := range editNetwork(cfg).Gateways {
			cfg.Network.Gateways[i].Address = loopback.Address()
		}
	}
	cases := []struct {
		name    string
		address wick.Address
		spoil   func(*wick.Config)
		want    error
	}{
		{"no intake node", s.Address, func(*wick.Config) {}, wick.ErrServiceDown},
		{"unknown address", wick.Address{9}, func(*wick.Config) {}, wick.ErrUnknownService},
		{"refused port", s.Address, refuse, wick.ErrPortRefused},
		{"expired certificate", s.Address, certifiedUntil(t, time.Now().Add(-time.Hour)), wick.ErrCertificateDate},
		{"untrusted certificate", s.Address, certifiedUntil(t, time.Now().Add(time.Hour)), wick.ErrCertificate},
		{"no proxy there", s.Address, func(cfg *wick.Config) { cfg.Proxy = loopback.Address() }, wick.ErrProxy},
		{"proxy with no way out", s.Address, func(cfg *wick.Config) {
			refuse(cfg)
			cfg.Proxy = proxytest.Start(t).URL
		}, wick.ErrProxyBlocked},
		{"offline", s.Address, func(cfg *wick.Config) {
			cfg.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no route") }
		}, wick.ErrUnreachable},
		{"old keys of gateways", s.Address, func(cfg *wick.Config) {
			for i := range editNetwork(cfg).Gateways {
				cfg.Network.Gateways[i].Identity[0]++
			}
		}, wick.ErrNetworkFile},
		{"old keys of authorities", s.Address, func(cfg *wick.Config) {
			for i := range editNetwork(cfg).Authorities {
				cfg.Network.Authorities[i].Identity[0]++
			}
		}, wick.ErrNetworkFile},
	}

	// Trouble is held back for some seconds, so all of them wait at once.
	results := make([]chan error, len(cases))
	for i, c := range cases {
		ctx, giveUp := context.WithCancel(testservice.Context(t))
		cfg := s.Source()
		c.spoil(&cfg)
		cfg.OnTrouble = func(error) { giveUp() }
		results[i] = make(chan error, 1)
		go func() {
			_, err := wick.Dial(ctx, c.address, cfg)
			results[i] <- err
		}()
	}
	for i, c := range cases {
		wantErr(t, c.name, <-results[i], c.want)
	}
}

func TestAllProxyCarriesEveryConnectionAndName(t *testing.T) {
	virtual.Test(t, testAllProxyCarriesEveryConnectionAndName)
}

func testAllProxyCarriesEveryConnectionAndName(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Relays: 1}, intake.Config{})
	proxy := proxytest.Start(t)
	t.Setenv("ALL_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "*")

	cfg := s.Source()
	cfg.Proxy = "" // the default, which the tests' own sources do not use
	for i, gateway := range editNetwork(&cfg).Gateways {
		cfg.Network.Gateways[i].Address = strings.Replace(gateway.Address, ":", proxytest.Suffix+":", 1)
	}
	cfg.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasSuffix(proxy.URL, "/"+address) {
			t.Errorf("%s was dialled directly", address)
		}
		return netio.Dial(ctx, network, address)
	}
	session := must.Get(s.Dial(cfg))(t)
	must.Succeed(t, session.End(testservice.Context(t)))
	if asked := proxy.Asked(); len(asked) == 0 || !strings.Contains(asked[0], proxytest.Suffix) {
		t.Errorf("the proxy was asked for %q, and not for a gateway by name", asked)
	}

	t.Setenv("ALL_PROXY", "socks4://127.0.0.1:8080")
	if _, err := s.Dial(cfg); err == nil || !strings.Contains(err.Error(), "not a SOCKS5 or HTTP proxy") {
		t.Errorf("a proxy of another kind gave %v", err)
	}
}
