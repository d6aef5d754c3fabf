package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"

	"example.org/wick/internal/base/certfile"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/network/web"
)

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

// OpenCertificate reads the certificate and its key. It returns nil if there is to be none.
func (w *Web) OpenCertificate(log *slog.Logger) (*certfile.Files, error) {
	if w.Certificate == "" {
		return nil, nil
	}
	files, err := certfile.Open(w.Certificate, w.Key, log)
	if err != nil {
		return nil, fmt.Errorf("the certificate and key under [web]: %w", err)
	}
	return files, nil
}

// ListenWeb opens the node's socket for WebSockets. It returns nil if its file asks for none.
func (n *Node) ListenWeb() (*web.Listener, error) {
	table := n.Config.Web
	if table == nil {
		return nil, nil
	}
	files, err := table.OpenCertificate(n.Log)
	if err != nil {
		return nil, err
	}
	ln, err := n.Listen(table.Listen)
	if err != nil {
		return nil, err
	}
	if files == nil {
		return &web.Listener{Listener: ln}, nil
	}
	n.Metrics.Show("wick_tls_certificate_seconds_left", "Until browsers refuse this gateway's certificate.", files.SecondsLeft)
	return &web.Listener{Listener: ln, Certificate: files.Get}, nil
}
