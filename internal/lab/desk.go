package lab

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/newsroom"
)

const (
	// deskFile holds the certificate that all the desks of a plan share, and its key.
	deskFile = "desk.pem"
	// deskName is the name on that certificate, whatever a desk's host is called.
	deskName = "desk.invalid"
	// deskCertificateLifetime outlasts any use of a plan.
	deskCertificateLifetime = 365 * 24 * time.Hour
)

// deskKey signs the editors' invitations.
func (l *Layout) deskKey() desk.Key { return sha256.Sum256([]byte(l.Token + " desk")) }

func (l *Layout) writeDeskCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	now := time.Now()
	template := &x509.Certificate{DNSNames: []string{deskName}, NotBefore: now.Add(-time.Hour), NotAfter: now.Add(deskCertificateLifetime)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...)
	return os.WriteFile(l.path(deskFile), text, 0o600)
}

func (l *Layout) deskCertificate() (tls.Certificate, error) {
	return tls.LoadX509KeyPair(l.path(deskFile), l.path(deskFile))
}

// listenForEditors opens the desk's port with the TLS that lanternpost-desk has.
func (p *process) listenForEditors() (net.Listener, error) {
	certificate, err := p.layout.deskCertificate()
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", p.layout.listenAddress(p.self, deskPort), &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"},
	})
}

// runDesk runs the real desk, on its default settings, until ctx ends or the node stops.
func (p *process) runDesk(ctx context.Context, room *newsroom.Newsroom, listener net.Listener) error {
	d := desk.New(room, desk.Config{Key: p.layout.deskKey(), Hosts: []string{p.layout.Hosts[p.self.Host].Name}})
	g, running := errgroup.WithContext(ctx)
	g.Go(func() error { return d.Serve(running, listener) })
	g.Go(room.Node().Wait)
	<-running.Done()
	err := errors.Join(room.Close(), g.Wait())
	if ctx.Err() != nil {
		return nil
	}
	return err
}
