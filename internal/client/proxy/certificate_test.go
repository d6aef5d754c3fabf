package proxy

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/network/web"
	"example.org/wick/internal/rigs/must"
)

// A gateway, or whoever is between it and the proxy, shows a certificate that says where its issuer's is to be
// had. Windows and macOS would go and fetch that, so this can fail only there, or under Wine.
func TestACertificateCannotGoRoundTheProxy(t *testing.T) {
	visits := make(chan string, 16)
	spy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		visits <- r.URL.Path + " from " + r.RemoteAddr
	}))
	defer spy.Close()

	key := must.Get(rsa.GenerateKey(rand.Reader, 2048))(t)
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "an issuer that nobody knows"}}
	leaf := &x509.Certificate{
		SerialNumber: big.NewInt(time.Now().UnixNano()), Subject: pkix.Name{CommonName: "gateway"}, DNSNames: []string{"localhost"},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		IssuingCertificateURL: []string{spy.URL + "/this-very-link-" + rand.Text() + ".crt"},
	}
	signed := must.Get(x509.CreateCertificate(rand.Reader, leaf, issuer, &key.PublicKey, key))(t)
	gateway := httptest.NewUnstartedServer(nil)
	gateway.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{signed}, PrivateKey: key}}}
	gateway.StartTLS()
	defer gateway.Close()

	tor := proxytest.Start(t)
	route := must.Get(Choose(tor.URL))(t)
	_, err := web.Dialer(route.Dialer(nil))(t.Context(), "tcp", "wss://"+gateway.Listener.Addr().String()+"/")
	t.Logf("the dial gave: %v; the proxy was asked for %v", err, tor.Asked())
	select {
	case visit := <-visits:
		if !slices.Contains(tor.Asked(), spy.Listener.Addr().String()) {
			t.Errorf("the source's computer went round the proxy, and fetched %s", visit)
		}
	default: // the check is part of the dial
	}
}
