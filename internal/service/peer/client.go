package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/wick/internal/base/porch"
)

const (
	// StallTimeout gives up on a connection that has stopped moving. It is
	// etcd's own figure: its streams beat three times as often.
	StallTimeout = 5 * time.Second
	// syncTimeout lets a disk of 20 MB/s sync the largest spool.
	syncTimeout = 5 * time.Minute
	// maxIdleConns to each node is enough for etcd's four senders and its probes.
	maxIdleConns = 8
	// maxCalls may be under way to one node: one for each session that it has.
	maxCalls = 50_000
	// requestBuffer holds most batches of packets or blocks. For a longer request, net/http makes a buffer each time.
	requestBuffer = 64 << 10
	// maxErrorText is far above any error's.
	maxErrorText = 64 << 10
	// checkIdleAfter is how long the shared connection may be silent before it is tested.
	checkIdleAfter = time.Second
)

// ErrStranger means that the other end does not hold the key.
var ErrStranger = errors.New("the other end has a different cluster key, or is in another cell")

// A Dial opens a connection, as a net.Dialer does.
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

// A Client is the only way to a cell's nodes, for etcd and for us: HTTP
// inside TLS 1.3, where both ends prove that they hold the cell's key.
type Client struct {
	Streams  *http.Transport // for endless responses, which must keep moving
	Spools   *http.Transport // for a whole database, which is synced before it is answered
	Messages *http.Transport // for etcd's other requests

	tls      *tls.Config
	requests *http.Transport // ours, which each bring a deadline
	pipes    *http.Transport // for pipelines
	calls    *http.Transport // HTTP/2, so that no burst of calls, or of giving up, costs a handshake

	open      context.Context // ends with Close
	close     context.CancelFunc
	mu        sync.Mutex
	pipelines map[lane]*pipeline // the latest in each
}

// NewClient takes the 32 bytes from which a cell's nodes make their key for TLS.
func NewClient(seed []byte, dial Dial) (*Client, error) {
	key := ed25519.NewKeyFromSeed(seed)
	public := key.Public().(ed25519.PublicKey)
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, key)
	if err != nil {
		return nil, err
	}
	p := &Client{tls: &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // there is no chain: the key itself is pinned
		VerifyConnection: func(c tls.ConnectionState) error {
			if len(c.PeerCertificates) == 0 || !public.Equal(c.PeerCertificates[0].PublicKey) {
				return ErrStranger
			}
			return nil
		},
	}}
	p.open, p.close = context.WithCancel(context.Background())
	p.pipelines = map[lane]*pipeline{}
	multiplexed := p.tls.Clone()
	multiplexed.NextProtos = []string{"h2"}
	p.requests = transport(dial, p.tls, false)
	p.Messages = transport(dial, p.tls, false)
	p.Spools = transport(dial, p.tls, false)
	p.Streams = transport(dial, p.tls, true)
	p.pipes = transport(dial, p.tls, true)
	p.calls = transport(dial, multiplexed, false)
	p.tls = multiplexed // a client that names no protocol gets HTTP/1
	p.calls.ForceAttemptHTTP2 = true
	p.calls.MaxConnsPerHost = 1
	p.calls.HTTP2 = &http.HTTP2Config{SendPingTimeout: checkIdleAfter, PingTimeout: StallTimeout}
	p.requests.WriteBufferSize = requestBuffer
	p.pipes.WriteBufferSize = requestBuffer
	p.pipes.DisableKeepAlives = true
	p.Streams.DisableKeepAlives = true
	p.Spools.DisableKeepAlives = true
	p.Spools.ExpectContinueTimeout = syncTimeout
	p.Spools.ResponseHeaderTimeout = syncTimeout
	p.Messages.ResponseHeaderTimeout = StallTimeout
	return p, nil
}

func transport(dial Dial, secure *tls.Config, timeReads bool) *http.Transport {
	return &http.Transport{
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     StallTimeout, // so that few outlive a partition
		DisableCompression:  true,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, StallTimeout/2)
			defer cancel()
			raw, err := dial(ctx, network, address)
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

// maxHandshakes is the most connections that have yet to make a request. A stranger's can hold a certificate of 256 KiB.
const maxHandshakes = 1024

// NewServer returns a server for a node. Give it a listener from [Client.Secure].
func NewServer(handler http.Handler, log *slog.Logger) *http.Server {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			porch.LetIn(r) // its handshake has shown the key
			handler.ServeHTTP(w, r)
		}),
		ReadHeaderTimeout: StallTimeout, // covers a stranger's handshake too
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxCalls, SendPingTimeout: StallTimeout, PingTimeout: StallTimeout},
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	porch.Guard(server, maxHandshakes)
	return server
}

// Secure returns a listener that lets in only those who hold the client's key.
func (p *Client) Secure(l net.Listener) net.Listener { return tls.NewListener(timedListener{l}, p.tls) }

// Close releases the connections.
func (p *Client) Close() {
	p.close()
	p.requests.CloseIdleConnections()
	p.calls.CloseIdleConnections()
	p.Messages.CloseIdleConnections()
}

// A timedConn fails a write that stalls, and if asked a read.
type timedConn struct {
	net.Conn
	timeReads bool
}

func (c timedConn) Read(b []byte) (int, error) {
	if c.timeReads {
		c.SetReadDeadline(time.Now().Add(StallTimeout))
	}
	return c.Conn.Read(b)
}

func (c timedConn) Write(b []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(StallTimeout))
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

// Shared returns the way to a node for many small calls, which share one connection.
func (p *Client) Shared(address string) Send { return route{p.calls, address}.send }

// Apart returns a way to a node on which a call has a connection to itself, and so waits behind no other.
func (p *Client) Apart(address string) Send { return route{p.requests, address}.send }

// Open asks a node for a stream that may pause for as long as ctx lasts.
func (p *Client) Open(ctx context.Context, address string, s Stream, request io.Reader) (io.ReadCloser, error) {
	return route{p.requests, address}.post(ctx, string(s), request)
}

// Follow asks a node for a stream that fails if it stalls.
func (p *Client) Follow(ctx context.Context, address string, s Stream) (io.ReadCloser, error) {
	return route{p.Streams, address}.post(ctx, string(s), nil)
}

// A route is one kind of connection to one node.
type route struct {
	via     *http.Transport
	address string
}

func (r route) send(ctx context.Context, method string, request []byte) ([]byte, error) {
	body, err := r.post(ctx, method, bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.TeeReader(io.LimitReader(body, MaxBody), inflowOf(ctx)))
}

// post sends a request, and returns the body of a successful response.
func (r route) post(ctx context.Context, method string, body io.Reader) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.address, body)
	if err != nil {
		return nil, err
	}
	req.URL.Path = pathOf(method)
	attachTicket(req)
	resp, err := r.via.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, maxErrorText))
	code, _ := strconv.Atoi(resp.Header.Get(codeHeader))
	if err == nil && code != 0 {
		return nil, errorFrom(r.address, Code(code), text)
	}
	return nil, fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(text))
}

// errorFrom returns another node's error. It names that node, or whoever reads it may replace the caller's sound disk.
func errorFrom(address string, code Code, text []byte) *Error {
	return &Error{code, strings.ReplaceAll(string(text), "this node's copy", "the copy at "+address)}
}
