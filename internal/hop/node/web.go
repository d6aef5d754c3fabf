package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/network/web"
)

// rereadAfter is how long a certificate is used before its files are read again.
const rereadAfter = time.Second

// Web is a gateway's [web] table: where it speaks WebSocket.
type Web struct {
	Listen      string `toml:"listen"`                // host:port, usually 443
	Certificate string `toml:"certificate,omitempty"` // a PEM chain that browsers trust
	Key         string `toml:"key,omitempty"`         // its private key
}

// resolve checks the table, and takes its paths from the folder of the file that it is in.
func (w *Web) resolve(file string) error {
	host, _, _ := net.SplitHostPort(w.Listen)
	switch {
	case !settings.IsAddress(w.Listen):
		return errors.New(`under [web], set listen to a host and port, such as "0.0.0.0:443"`)
	case w.Certificate == "" && w.Key == "" && web.IsLoopback(host):
		return nil // for trying things out
	case w.Certificate == "" || w.Key == "":
		return errors.New("under [web], set certificate and key to the PEM files for the gateway's name")
	}
	w.Certificate = Beside(file, w.Certificate)
	w.Key = Beside(file, w.Key)
	return nil
}

// LoadCertificate reads the certificate and its key. It returns nil if there is to be none.
func (w *Web) LoadCertificate() (*tls.Certificate, error) {
	if w.Certificate == "" {
		return nil, nil
	}
	pair, err := tls.LoadX509KeyPair(w.Certificate, w.Key)
	if err != nil {
		return nil, fmt.Errorf("the certificate and key under [web]: %w", err)
	}
	return &pair, nil
}

// ListenWeb opens the node's socket for WebSockets. It returns nil if its file asks for none.
func (n *Node) ListenWeb() (*web.Listener, error) {
	table := n.Config.Web
	if table == nil {
		return nil, nil
	}
	first, err := table.LoadCertificate()
	if err != nil {
		return nil, err
	}
	ln, err := n.Listen(table.Listen)
	if err != nil {
		return nil, err
	}
	if first == nil {
		return &web.Listener{Listener: ln}, nil
	}
	c := &renewedCertificate{web: table, log: n.Log, current: first, read: time.Now()}
	return &web.Listener{Listener: ln, Certificate: c.get}, nil
}

// A renewedCertificate follows its files, so that a renewal needs no restart.
type renewedCertificate struct {
	web *Web
	log *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	read    time.Time
	failing bool
}

// get keeps to the last good pair while the files are unreadable, or only one has been replaced.
func (c *renewedCertificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) < rereadAfter {
		return c.current, nil
	}
	c.read = time.Now()
	fresh, err := c.web.LoadCertificate()
	if err == nil {
		c.current = fresh
	} else if !c.failing {
		c.log.Warn("keeping the old certificate", "error", err)
	}
	c.failing = err != nil
	return c.current, nil
}
