package store

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// stallTimeout gives up on a connection that has stopped moving. It is
	// etcd's own figure: its streams beat three times as often.
	stallTimeout = 5 * time.Second
	// maxIdleConns to each node is enough for etcd's four senders and its probes.
	maxIdleConns = 8
	// maxCalls may be under way to one node: one for each session that it has.
	maxCalls = 50_000
	// maxJSON is far above a report on five members.
	maxJSON = 64 << 10
)

var errStranger = errors.New("the other end has a different cluster key, or is in another cell")

// peers is the only way from one node to another, for etcd and for us: HTTP
// inside TLS 1.3, where both ends prove that they hold the cluster's key.
type peers struct {
	tls      *tls.Config
	requests *http.Transport // ours, which each bring a deadline
	calls    *http.Transport // HTTP/2, so that no burst of calls, or of giving up, costs a handshake
	streams  *http.Transport // etcd's endless responses
	messages *http.Transport // etcd's other requests
}

func newPeers(cfg Config) (*peers, error) {
	if cfg.Key == [32]byte{} {
		return nil, errors.New("the cluster has no key: make one with `wick keygen --service`, and give it to every node")
	}
	key := ed25519.NewKeyFromSeed(cfg.derive("links"))
	public := key.Public().(ed25519.PublicKey)
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, key)
	if err != nil {
		return nil, err
	}
	p := &peers{tls: &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // there is no chain: the key itself is pinned
		VerifyConnection: func(c tls.ConnectionState) error {
			if len(c.PeerCertificates) == 0 || !public.Equal(c.PeerCertificates[0].PublicKey) {
				return errStranger
			}
			return nil
		},
	}}
	multiplexed := p.tls.Clone()
	multiplexed.NextProtos = []string{"h2"}
	p.requests, p.messages = transport(cfg, p.tls, false), transport(cfg, p.tls, false)
	p.streams, p.calls = transport(cfg, p.tls, true), transport(cfg, multiplexed, false)
	p.tls = multiplexed // a client that names no protocol gets HTTP/1
	p.calls.ForceAttemptHTTP2, p.calls.MaxConnsPerHost = true, 1
	p.calls.HTTP2 = &http.HTTP2Config{SendPingTimeout: tryFor, PingTimeout: stallTimeout}
	p.streams.DisableKeepAlives = true
	p.messages.ResponseHeaderTimeout = stallTimeout
	return p, nil
}

func transport(cfg Config, secure *tls.Config, timeReads bool) *http.Transport {
	return &http.Transport{
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     stallTimeout, // so that few outlive a partition
		DisableCompression:  true,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, stallTimeout/2)
			defer cancel()
			raw, err := cfg.Dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			conn := tls.Client(timedConn{raw, timeReads}, secure)
			if err := conn.HandshakeContext(ctx); err != nil {
				raw.Close()
				return nil, err
			}
			return conn, nil
		},
	}
}

func (p *peers) secure(l net.Listener) net.Listener { return tls.NewListener(timedListener{l}, p.tls) }

func (p *peers) close() {
	p.requests.CloseIdleConnections()
	p.calls.CloseIdleConnections()
	p.messages.CloseIdleConnections()
}

// A timedConn fails a write that stalls, and if asked a read.
type timedConn struct {
	net.Conn
	timeReads bool
}

func (c timedConn) Read(b []byte) (int, error) {
	if c.timeReads {
		c.SetReadDeadline(time.Now().Add(stallTimeout))
	}
	return c.Conn.Read(b)
}

func (c timedConn) Write(b []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(b)
}

type timedListener struct{ net.Listener }

func (l timedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return timedConn{Conn: c}, nil
}

// A refusal is another node's considered answer, as opposed to a failure to reach it.
type refusal string

func (r refusal) Error() string { return string(r) }

func refuse(w http.ResponseWriter, err error) {
	w.WriteHeader(http.StatusConflict)
	io.WriteString(w, err.Error())
}

// post sends a request, and returns the body of a successful response.
func post(ctx context.Context, via *http.Transport, address, path string, body []byte) (io.ReadCloser, error) {
	return postStream(ctx, via, address, path, bytes.NewReader(body))
}

func postStream(ctx context.Context, via *http.Transport, address, path string, body io.Reader) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+"/wick/"+path, body)
	if err != nil {
		return nil, err
	}
	resp, err := via.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, maxJSON))
	if err == nil && resp.StatusCode == http.StatusConflict {
		return nil, refusal(text)
	}
	return nil, fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(text))
}

func exchange(ctx context.Context, via *http.Transport, address, path string, request []byte) ([]byte, error) {
	body, err := post(ctx, via, address, path, request)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maxCall))
}

type none struct{}

func askJSON[Out any](ctx context.Context, p *peers, address, path string, in any) (out Out, err error) {
	text, err := json.Marshal(in)
	if err == nil {
		text, err = exchange(ctx, p.requests, address, path, text)
	}
	if err == nil {
		err = json.Unmarshal(text, &out)
	}
	return out, err
}

func serveJSON[In, Out any](answer func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		var in In
		var out Out
		text, err := readBody(req, maxJSON)
		if err == nil {
			err = json.Unmarshal(text, &in)
		}
		if err == nil {
			out, err = answer(req.Context(), in)
		}
		if err != nil {
			refuse(w, err)
			return
		}
		json.NewEncoder(w).Encode(out)
	}
}
