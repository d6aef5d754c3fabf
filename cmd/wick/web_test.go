package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// A wiretap is an HTTP proxy that keeps all that passes through it.
type wiretap struct {
	net.Listener
	tunnels sync.WaitGroup

	mu       sync.Mutex
	requests []string
	streams  [][]byte // each way of each tunnel
}

func startWiretap(t *testing.T) *wiretap {
	w := &wiretap{Listener: must.Get(netio.Listen("tcp", "127.0.0.1:0"))(t)}
	w.tunnels.Go(func() {
		for {
			client, err := w.Accept()
			if err != nil {
				return
			}
			w.tunnels.Go(func() { w.serve(client) })
		}
	})
	return w
}

func (w *wiretap) serve(client net.Conn) {
	defer client.Close()
	var head strings.Builder
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(client, &head)))
	if err != nil {
		return
	}
	w.mu.Lock()
	w.requests = append(w.requests, head.String())
	w.mu.Unlock()
	if request.Header.Get("Proxy-Authorization") != "Basic bmFtZTpzZWNyZXQ=" {
		io.WriteString(client, "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
		return
	}
	gateway, err := net.Dial("tcp", net.JoinHostPort(testnet.WebHost(request.Host).String(), request.URL.Port()))
	if err != nil {
		return
	}
	io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	w.tunnels.Go(func() { w.pass(client, gateway) })
	w.pass(gateway, client)
}

func (w *wiretap) pass(to, from net.Conn) {
	var seen bytes.Buffer
	io.Copy(to, io.TeeReader(from, &seen))
	to.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.streams = append(w.streams, seen.Bytes())
}

// inTheClear returns the TLS records of a stream that are not encrypted. Anything else fails the test.
func inTheClear(t *testing.T, stream []byte) (plain []byte) {
	const (
		header       = 5
		changeCipher = 20
		handshake    = 22
		encrypted    = 23
	)
	for len(stream) >= header {
		end := min(header+int(binary.BigEndian.Uint16(stream[3:])), len(stream))
		switch stream[0] {
		case changeCipher, handshake:
			plain = append(plain, stream[:end]...)
		case encrypted:
		default:
			t.Fatalf("this is not TLS: %q", stream[:end])
		}
		stream = stream[end:]
	}
	return plain
}

func TestThroughAnHTTPProxyNothingInTheClearNamesWick(t *testing.T) {
	t.Parallel()
	web := testnet.WriteCertificate(t, t.TempDir())
	network := testnet.Start(t, testnet.Options{Relays: 1, Web: web})
	tap := startWiretap(t)
	// Only the proxy can resolve the gateways' names, so an answer shows that it was used.
	// On a slow machine the answers can come after ping has stopped waiting. Any other failure counts.
	testnet.Eventually(t, "a ping to come back", func() bool {
		ping := exec.CommandContext(t.Context(), "wick", "ping", network.NetworkFile, "-c", "5")
		ping.Env = append(os.Environ(), "SSL_CERT_FILE="+web.Certificate, "ALL_PROXY=http://name:secret@"+tap.Addr().String())
		output, err := ping.CombinedOutput()
		t.Logf("%s", output)
		if err != nil && !bytes.Contains(output, []byte("no ping came back")) {
			t.Fatal(err)
		}
		return err == nil && bytes.Contains(output, []byte("4096 bytes"))
	})
	tap.Close()
	tap.tunnels.Wait()

	plain := []byte(strings.Join(tap.requests, ""))
	for _, stream := range tap.streams {
		plain = append(plain, inTheClear(t, stream)...)
	}
	if !bytes.Contains(plain, []byte("http/1.1")) {
		t.Error("the tap did not see the outer ALPN name, and so would not see the link's")
	}
	if bytes.Contains(plain, []byte("wick")) || bytes.Contains(plain, []byte("Wick")) {
		t.Errorf("Wick is named in %q", plain)
	}
}
