package hostile

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// Stall begins handshakes at an authority, and stops each near the end of a certificate of 256 KiB.
// It returns the share that are still open, and so buffered, a moment later. Unless limited, the
// listener is TLS as it comes.
func Stall(t testnet.T, handshakes int, limited bool) float64 {
	g := newTroupe(t)
	var address string
	if limited {
		address = testnet.Start(t, testnet.Options{Relays: 1, Authorities: 1}).Authorities[0].Address
	} else {
		address = listenPlainly(t, g)
	}
	huge := &tls.Certificate{Certificate: [][]byte{make([]byte, 262_000)}, PrivateKey: blankCertificate(t).PrivateKey}
	config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return huge, nil }}
	var open atomic.Int64
	var wg sync.WaitGroup
	for range handshakes {
		c := must.Get(net.Dial("tcp", address))(t)
		wg.Go(func() {
			defer c.Close()
			tls.Client(&stallingConn{Conn: c, room: 250_000}, config).Handshake()
			c.SetReadDeadline(time.Now().Add(arrival))
			open.Add(int64(number(staysOpen(c))))
		})
	}
	wg.Wait()
	return float64(open.Load()) / float64(handshakes)
}

// A stallingConn drops whatever is written beyond its room.
type stallingConn struct {
	net.Conn
	room int
}

func (c *stallingConn) Write(p []byte) (int, error) {
	n := min(len(p), c.room)
	c.room -= n
	_, err := c.Conn.Write(p[:n])
	return len(p), err
}

func staysOpen(c net.Conn) bool {
	_, err := io.Copy(io.Discard, c)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func listenPlainly(t testnet.T, g *troupe) string {
	config := &tls.Config{Certificates: []tls.Certificate{blankCertificate(t)}, ClientAuth: tls.RequestClientCert}
	ln := must.Get(tls.Listen("tcp", "127.0.0.1:0", config))(t)
	context.AfterFunc(g.ctx, func() { ln.Close() })
	g.Go(func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			g.Go(func() {
				defer c.Close()
				io.Copy(io.Discard, c)
			})
		}
	})
	return ln.Addr().String()
}

func blankCertificate(t testnet.T) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil) // the system's generator never fails
	blank := new(x509.Certificate)
	der := must.Get(x509.CreateCertificate(rand.Reader, blank, blank, public, private))(t)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
}
