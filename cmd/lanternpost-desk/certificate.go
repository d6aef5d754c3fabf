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
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/wick/intake"
	"example.org/wick/internal/base/certfile"
	"example.org/wick/internal/base/durable"
)

// certificateLifetime is just under the longest that Apple's systems accept.
const certificateLifetime = 820 * 24 * time.Hour

const certificateRemedy = "put a good one there, or make one with `lanternpost-desk certificate`"

// certificate returns nil if the desk goes without TLS.
func (c config) certificate(log *slog.Logger) (*certfile.Files, error) {
	if c.Certificate == "" {
		return nil, nil
	}
	files, err := certfile.Open(c.Certificate, c.CertificateKey, log)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, certificateRemedy)
	}
	return files, nil
}

func showCertificate(node *intake.Node, files *certfile.Files) error {
	if files == nil {
		return nil
	}
	opts := prometheus.GaugeOpts{Name: "wick_tls_certificate_seconds_left", Help: "Until browsers refuse this desk's certificate."}
	return node.Register(prometheus.NewGaugeFunc(opts, files.SecondsLeft))
}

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
	for _, name := range cfg.hosts() {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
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
