package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"example.org/wick/internal/base/durable"
)

// certificateLifetime is just under the longest that Apple's systems accept.
const certificateLifetime = 820 * 24 * time.Hour

type certificateCmd struct{ configArg }

func (c certificateCmd) Run() error {
	cfg, err := loadConfig(c.Config)
	if err != nil {
		return err
	}
	if cfg.Certificate == "" {
		return fmt.Errorf("%s: first set certificate and certificate_key to where the files should go", c.Config)
	}
	for _, path := range []string{cfg.Certificate, cfg.CertificateKey} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s already exists: move it away first if you mean to replace it", path)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	now := time.Now()
	host := cfg.host()
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: host}, NotBefore: now.Add(-time.Hour), NotAfter: now.Add(certificateLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	err = errors.Join(
		durable.Create(cfg.CertificateKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600),
		durable.Create(cfg.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644),
	)
	if err == nil {
		fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate)), " ", ":")
		fmt.Printf("Wrote a certificate for %s. Have editors check its SHA-256 fingerprint before they trust it:\n%s\n", host, fingerprint)
	}
	return err
}
