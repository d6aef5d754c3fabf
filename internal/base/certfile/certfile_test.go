package certfile

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

const host = "desk.example.test"

// A draft is a good certificate and its issuer, for a test to spoil.
type draft struct {
	leaf, issuer x509.Certificate
	key          crypto.Signer
}

func newKey(t *testing.T) crypto.Signer {
	return must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
}

func write(t *testing.T, spoil func(*draft)) (chain, key string) {
	year := time.Now().AddDate(1, 0, 0)
	d := draft{
		leaf:   x509.Certificate{DNSNames: []string{host}, NotAfter: year},
		issuer: x509.Certificate{Subject: pkix.Name{CommonName: "issuer"}, NotAfter: year, IsCA: true, BasicConstraintsValid: true},
		key:    newKey(t),
	}
	spoil(&d)
	issuerKey := newKey(t)
	var text []byte
	for _, der := range [][]byte{
		must.Get(x509.CreateCertificate(rand.Reader, &d.leaf, &d.issuer, d.key.Public(), issuerKey))(t),
		must.Get(x509.CreateCertificate(rand.Reader, &d.issuer, &d.issuer, issuerKey.Public(), issuerKey))(t),
	} {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	chain = filepath.Join(t.TempDir(), "chain.pem")
	key = filepath.Join(t.TempDir(), "key.pem")
	must.Succeed(t, os.WriteFile(chain, text, 0o600))
	private := must.Get(x509.MarshalPKCS8PrivateKey(d.key))(t)
	must.Succeed(t, os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	return chain, key
}

func open(t *testing.T, spoil func(*draft)) (*Files, *strings.Builder) {
	chain, key := write(t, spoil)
	log := new(strings.Builder)
	return must.Get(Open(chain, key, slog.New(slog.NewTextHandler(log, nil))))(t), log
}

func TestACertificateThatLoadsMayStillBeRefused(t *testing.T) {
	good, log := open(t, func(*draft) {})
	must.Succeed(t, good.CheckPrivate(host))
	if good.CheckPublic(host) == nil || log.Len() > 0 {
		t.Errorf("an issuer that nobody knows passed, or the log says %q", log)
	}
	yesterday := time.Now().AddDate(0, 0, -1)
	for want, spoil := range map[string]func(*draft){
		"it expired on": func(d *draft) { d.leaf.NotAfter = yesterday },
		"is before":     func(d *draft) { d.leaf.NotBefore = time.Now().Add(time.Hour) },
		"is after":      func(d *draft) { d.issuer.NotAfter = yesterday },
		"is not for": func(d *draft) {
			d.leaf = x509.Certificate{Subject: pkix.Name{CommonName: host}, NotAfter: d.leaf.NotAfter}
		},
		"key usage":     func(d *draft) { d.leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
		"browsers take": func(d *draft) { d.key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) },
		"whole chain":   func(d *draft) { d.issuer.IsCA = false },
	} {
		files, _ := open(t, spoil)
		if err := files.CheckPrivate(host); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
}

func TestARenewalCountsOnlyOnceBothFilesAreThere(t *testing.T) {
	files, log := open(t, func(d *draft) { d.leaf.NotAfter = time.Now().AddDate(0, 0, 10) })
	if !strings.Contains(log.String(), "expires on") {
		t.Errorf("with ten days left the log says %q", log)
	}
	old := files.Leaf()
	chain, key := write(t, func(*draft) {})

	must.Succeed(t, os.Rename(chain, files.chain))
	files.read = time.Time{}
	if !files.Leaf().Equal(old) || !strings.Contains(log.String(), "keeping the old certificate") {
		t.Errorf("half a renewal was taken, or the log says only %q", log)
	}
	must.Succeed(t, os.Rename(key, files.key))
	files.read = time.Time{}
	if files.SecondsLeft() < WarnWithin.Seconds() {
		t.Error("the renewal was not taken")
	}
}

func TestAnIssuerThatEndsFirstIsWarnedOf(t *testing.T) {
	files, log := open(t, func(d *draft) { d.issuer.NotAfter = time.Now().AddDate(0, 0, 10) })
	if !strings.Contains(log.String(), "an issuer whose own certificate expires on") || files.SecondsLeft() > WarnWithin.Seconds() {
		t.Errorf("%.0f s are left, and the log says %q", files.SecondsLeft(), log)
	}
}

func TestFilesAreReadAsNotepadSavesThem(t *testing.T) {
	chain, key := write(t, func(*draft) {})
	for _, path := range []string{chain, key} {
		text := string(must.Get(os.ReadFile(path))(t))
		must.Succeed(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")), 0o600))
	}
	log := slog.New(slog.DiscardHandler)
	must.Succeed(t, must.Get(Open(chain, key, log))(t).CheckPrivate(host))
	must.Succeed(t, os.WriteFile(key, []byte("\xff\xfe-\x00-\x00"), 0o600))
	if _, err := Open(chain, key, log); err == nil || !strings.Contains(err.Error(), "key.pem: this is not UTF-8") {
		t.Errorf("a key in UTF-16 gives %v", err)
	}
}
