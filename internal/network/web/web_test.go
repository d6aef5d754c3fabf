//go:build !js

package web

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"testing/iotest"
)

func TestWebAddresses(t *testing.T) {
	for address, good := range map[string]bool{
		"wss://example.org/":          true,
		"wss://example.org:8443/path": true,
		"ws://127.0.0.1:8080/":        true,
		"ws://example.org/":           false,
		"https://example.org/":        false,
		"wss://name@example.org/":     false,
		"wss://a;script-src*/":        false,
		"example.org:443":             false,
	} {
		if _, err := ParseAddress(address); (err == nil) != good {
			t.Errorf("%s: %v", address, err)
		}
	}
}

// A scriptedConn is a socket whose peer has said all that it will.
type scriptedConn struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (c *scriptedConn) Read(p []byte) (int, error)  { return c.in.Read(p) }
func (c *scriptedConn) Write(p []byte) (int, error) { return c.out.Write(p) }

// A drippingReader gives one byte and then runs dry, as a polled socket may.
type drippingReader struct {
	io.Reader
	dry bool
}

func (r *drippingReader) Read(p []byte) (int, error) {
	r.dry = !r.dry
	if r.dry {
		return 0, os.ErrDeadlineExceeded
	}
	return iotest.OneByteReader(r.Reader).Read(p)
}

func readThrough(w *webSocket) ([]byte, error) {
	var got []byte
	for {
		some, err := io.ReadAll(w)
		got = append(got, some...)
		if err != os.ErrDeadlineExceeded {
			return got, err
		}
	}
}

// These are from RFC 6455, section 5.7, with binary in place of text.
var (
	maskedHello = []byte{0x82, 0x85, 0x37, 0xfa, 0x21, 0x3d, 0x7f, 0x9f, 0x4d, 0x51, 0x58}
	maskedPing  = append([]byte{0x89}, maskedHello[1:]...)
)

func TestWebSocketsReaderCanStopAtAnyByte(t *testing.T) {
	client := &webSocket{client: true}
	stream := slices.Concat(maskedHello, maskedPing, maskedPing)
	want := []byte("Hello")
	for _, size := range []int{0, 125, 126, 65535, 65536} {
		payload := bytes.Repeat([]byte{byte(size)}, size)
		stream = client.appendFrame(stream, wsContinuation, payload)
		want = append(want, payload...)
	}
	conn := &scriptedConn{in: &drippingReader{Reader: bytes.NewReader(stream)}}
	server := &webSocket{Conn: conn}
	if got, err := readThrough(server); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes of %d: %v", len(got), len(want), err)
	}
	server.Write([]byte("!"))
	if got := conn.out.String(); got != "\x8a\x05Hello\x82\x01!" {
		t.Errorf("two pings and a write gave %q", got)
	}
}

func TestMalformedWebSocketFrames(t *testing.T) {
	for name, frame := range map[string][]byte{
		"unmasked":    {0x82, 0x01, 'x'},
		"text":        append([]byte{0x81}, maskedHello[1:]...),
		"reserved":    append([]byte{0xc2}, maskedHello[1:]...),
		"a long ping": {0x89, 0xfe, 0xff, 0xff, 0, 0, 0, 0},
	} {
		if got, err := readThrough(&webSocket{Conn: &scriptedConn{in: bytes.NewReader(frame)}}); err != errWebSocket || len(got) > 0 {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func FuzzWebSocket(f *testing.F) {
	f.Add(slices.Concat(maskedPing, maskedHello))
	f.Fuzz(func(t *testing.T, stream []byte) {
		whole, wholeErr := readThrough(&webSocket{Conn: &scriptedConn{in: bytes.NewReader(stream)}})
		drips, dripsErr := readThrough(&webSocket{Conn: &scriptedConn{in: &drippingReader{Reader: bytes.NewReader(stream)}}})
		if !bytes.Equal(whole, drips) || wholeErr != dripsErr {
			t.Errorf("at once it gives %q, %v; a byte at a time %q, %v", whole, wholeErr, drips, dripsErr)
		}
	})
}
