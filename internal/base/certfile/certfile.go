// Package certfile looks after an ordinary TLS certificate and its key, in two PEM files: a gateway's for the web, or a desk's.
// It follows their renewals, and says whether clients will accept them, and for how much longer.
package certfile

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/base/settings"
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
	pair, err := load(chain, key)
	if err != nil {
		return nil, err
	}
	f := &Files{chain: chain, key: key, log: log, warnings: rate.Sometimes{Interval: time.Hour}, current: &pair, read: time.Now()}
	f.warn()
	return f, nil
}

func load(chain, key string) (tls.Certificate, error) {
	chainText, chainErr := settings.ReadText(chain)
	keyText, keyErr := settings.ReadText(key)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return tls.Certificate{}, fmt.Errorf("%w (both files must be PEM)", err)
	}
	return tls.X509KeyPair(chainText, keyText)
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
	fresh, err := load(f.chain, f.key)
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
	if advice := Advice(chainOf(f.current), time.Now()); advice != "" {
		f.warnings.Do(func() { f.log.Warn("the TLS certificate "+advice, "file", f.chain) })
	}
}

// Leaf returns the certificate that is in use.
func (f *Files) Leaf() *x509.Certificate { return f.latest().Leaf }

// Chain returns that certificate, and then its issuers.
func (f *Files) Chain() []*x509.Certificate { return chainOf(f.latest()) }

func chainOf(pair *tls.Certificate) []*x509.Certificate {
	issuers, _ := x509.ParseCertificates(slices.Concat(pair.Certificate[1:]...)) // a check names one that is damaged
	return append([]*x509.Certificate{pair.Leaf}, issuers...)
}

func firstToEnd(chain []*x509.Certificate) *x509.Certificate {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
}

// End returns when the first of a chain's certificates ends.
func End(chain []*x509.Certificate) time.Time { return firstToEnd(chain).NotAfter }

// SecondsLeft is for a metric. A chain is good only until the first of its certificates ends.
func (f *Files) SecondsLeft() float64 { return time.Until(firstToEnd(f.Chain()).NotAfter).Seconds() }

// Advice completes a sentence about a certificate whose chain has ended or soon will. It is empty otherwise.
func Advice(chain []*x509.Certificate, now time.Time) string {
	first := firstToEnd(chain)
	advice := first.NotAfter.UTC().Format(time.DateOnly) + ": renew it"
	switch left := first.NotAfter.Sub(now); {
	case left < 0:
		advice = "expired on " + advice
	case left < WarnWithin:
		advice = "expires on " + advice
	default:
		return ""
	}
	if first != chain[0] {
		return "has an issuer whose own certificate " + advice
	}
	return advice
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
