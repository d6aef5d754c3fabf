// Package certfile looks after an ordinary TLS certificate and its key, in two PEM files: a gateway's for the web, or a desk's.
// It follows their renewals, and says whether clients will accept them, and for how much longer.
package certfile

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// WarnWithin is half of what is left when certbot renews a certificate of 90 days.
	WarnWithin = 15 * 24 * time.Hour
	// rereadAfter is how long a certificate is used before its files are read again.
	rereadAfter  = time.Second
	leastRSABits = 2048
)

// Files are a certificate's, and follow them, so that a renewal needs no restart.
type Files struct {
	chain, key string
	log        *slog.Logger
	warnings   rate.Sometimes

	mu      sync.Mutex
	current *tls.Certificate
	read    time.Time
	failing bool
}

// Open reads a chain of certificates, and the key of the first.
func Open(chain, key string, log *slog.Logger) (*Files, error) {
	pair, err := tls.LoadX509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	f := &Files{chain: chain, key: key, log: log, warnings: rate.Sometimes{Interval: time.Hour}, current: &pair, read: time.Now()}
	f.warn()
	return f, nil
}

// Get is a [tls.Config.GetCertificate]. It keeps to the last good pair while the files are unreadable, or only one has been replaced.
func (f *Files) Get(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.latest(), nil }

func (f *Files) latest() *tls.Certificate {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.read) < rereadAfter {
		return f.current
	}
	f.read = time.Now()
	fresh, err := tls.LoadX509KeyPair(f.chain, f.key)
	if err == nil {
		f.current = &fresh
	} else if !f.failing {
		f.log.Warn("keeping the old certificate", "file", f.chain, "error", err)
	}
	f.failing = err != nil
	f.warn()
	return f.current
}

func (f *Files) warn() {
	if advice := Advice(f.current.Leaf, time.Now()); advice != "" {
		f.warnings.Do(func() { f.log.Warn("the TLS certificate "+advice, "file", f.chain) })
	}
}

// Leaf returns the certificate that is in use.
func (f *Files) Leaf() *x509.Certificate { return f.latest().Leaf }

// SecondsLeft is for a metric.
func (f *Files) SecondsLeft() float64 { return time.Until(f.Leaf().NotAfter).Seconds() }

// Advice completes a sentence about a certificate that has ended or soon will. It is empty otherwise.
func Advice(leaf *x509.Certificate, now time.Time) string {
	day := leaf.NotAfter.UTC().Format(time.DateOnly)
	switch left := leaf.NotAfter.Sub(now); {
	case left < 0:
		return "expired on " + day + ": renew it"
	case left < WarnWithin:
		return "expires on " + day + ": renew it"
	}
	return ""
}

// CheckPublic fails unless a browser that trusts what this machine does would accept the certificate for a host.
func (f *Files) CheckPublic(host string) error { return f.check(host, false) }

// CheckPrivate is CheckPublic for browsers that have been told to trust the last certificate of the chain.
func (f *Files) CheckPrivate(host string) error { return f.check(host, true) }

func (f *Files) check(host string, private bool) error {
	pair := f.latest()
	if time.Now().After(pair.Leaf.NotAfter) {
		return fmt.Errorf("it expired on %s", pair.Leaf.NotAfter.UTC().Format(time.DateOnly))
	}
	if host != "" && pair.Leaf.VerifyHostname(host) != nil {
		return fmt.Errorf("it is not for %s", host)
	}
	if !browsersTake(pair.Leaf.PublicKey) {
		return errors.New("browsers take only a key of P-256, of P-384, or of RSA with 2048 bits or more")
	}
	options := x509.VerifyOptions{Intermediates: x509.NewCertPool()}
	for _, der := range pair.Certificate {
		c, err := x509.ParseCertificate(der)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(c)
		if private {
			options.Roots = x509.NewCertPool()
			options.Roots.AddCert(c)
		}
	}
	_, err := pair.Leaf.Verify(options)
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown {
		return fmt.Errorf("%w (the file must have the whole chain, in order, as fullchain.pem does)", err)
	}
	return err
}

func browsersTake(key any) bool {
	switch key := key.(type) {
	case *ecdsa.PublicKey:
		return key.Curve == elliptic.P256() || key.Curve == elliptic.P384()
	case *rsa.PublicKey:
		return key.N.BitLen() >= leastRSABits
	}
	return false
}
