//go:build !js

package web

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"sync/atomic"
)

// This file is WebSocket's framing (RFC 6455, section 5), as a stream of bytes. It is written here
// because a poller reads whatever has come and never waits, and so needs a reader that can stop
// at any byte and go on later.

// The bits of a frame's first two bytes.
const (
	wsFinal    = 0x80
	wsReserved = 0x70
	wsOpcode   = 0x0f
	wsMasked   = 0x80
	wsLength   = 0x7f
)

// The opcodes that a link accepts.
const (
	wsContinuation = 0
	wsBinary       = 2
	wsClose        = 8
	wsPing         = 9
	wsPong         = 10
)

const (
	wsMaxShort  = 125 // the longest length that fits the second byte, and the longest control frame
	wsLength16  = 126 // the length follows, in two bytes
	wsLength64  = 127 // or in eight
	wsMaskSize  = 4
	wsMaxHeader = 2 + 8 + wsMaskSize
)

var errWebSocket = errors.New("web: malformed WebSocket frame")

// A webSocket is a stream of bytes in binary frames. One goroutine may read while another writes.
type webSocket struct {
	net.Conn           // the outer TLS, or the socket if there is none
	raw      io.Closer // the socket
	client   bool      // a client masks its frames, and a server does not

	// The frame that is being read.
	header  [wsMaxHeader]byte
	have    int    // the bytes of the header read so far
	length  uint64 // of the payload
	taken   uint64 // the bytes of the payload read so far
	control []byte // the payload so far, of a ping or a pong

	// The last ping is answered along with the next write, so that pings cannot make work or backlog.
	ping atomic.Pointer[[]byte]
}

// Read keeps its place across errors.
func (w *webSocket) Read(p []byte) (int, error) {
	for len(p) > 0 {
		if err := w.readHeader(); err != nil {
			return 0, err
		}
		opcode := w.header[0] & wsOpcode
		n, err := w.readPayload(p)
		complete := w.taken == w.length
		if complete {
			w.have = 0
		}
		switch opcode {
		case wsBinary, wsContinuation:
			if n > 0 {
				return n, err
			}
		case wsPing:
			w.control = append(w.control, p[:n]...)
			if complete {
				payload := bytes.Clone(w.control)
				w.ping.Store(&payload)
			}
		case wsPong:
		case wsClose:
			return 0, io.EOF
		default:
			return 0, errWebSocket
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// headerSize is the length of the header, as far as its bytes so far tell.
func (w *webSocket) headerSize() int {
	size := 2
	if w.have < size {
		return size
	}
	switch w.header[1] & wsLength {
	case wsLength16:
		size += 2
	case wsLength64:
		size += 8
	}
	if w.header[1]&wsMasked != 0 {
		size += wsMaskSize
	}
	return size
}

// readHeader reads and checks a frame's header, unless that has been done.
func (w *webSocket) readHeader() error {
	if w.have == w.headerSize() {
		return nil
	}
	for w.have < w.headerSize() {
		n, err := w.Conn.Read(w.header[w.have:w.headerSize()])
		w.have += n
		if err != nil && w.have < w.headerSize() {
			return err
		}
	}
	w.taken = 0
	w.control = w.control[:0]
	w.length = uint64(w.header[1] & wsLength)
	switch w.length {
	case wsLength16:
		w.length = uint64(binary.BigEndian.Uint16(w.header[2:]))
	case wsLength64:
		w.length = binary.BigEndian.Uint64(w.header[2:])
	}
	masked := w.header[1]&wsMasked != 0
	longControl := w.header[0]&wsOpcode >= wsClose && w.length > wsMaxShort
	if w.header[0]&wsReserved != 0 || masked == w.client || longControl {
		return errWebSocket
	}
	return nil
}

// readPayload reads some of what is left of the frame.
func (w *webSocket) readPayload(p []byte) (int, error) {
	left := w.length - w.taken
	if left == 0 {
		return 0, nil
	}
	n, err := w.Conn.Read(p[:min(uint64(len(p)), left)])
	if !w.client {
		applyMask(p[:n], [wsMaskSize]byte(w.header[w.have-wsMaskSize:]), w.taken)
	}
	w.taken += uint64(n)
	return n, err
}

// applyMask masks or unmasks the bytes that lie at an offset in a payload.
func applyMask(p []byte, mask [wsMaskSize]byte, offset uint64) {
	for i := range p {
		p[i] ^= mask[(offset+uint64(i))%wsMaskSize]
	}
}

func (w *webSocket) Write(p []byte) (int, error) {
	b := make([]byte, 0, wsMaxHeader+len(p))
	ping := w.ping.Swap(nil)
	if ping != nil {
		b = w.appendFrame(b, wsPong, *ping)
	}
	b = w.appendFrame(b, wsBinary, p)
	if _, err := w.Conn.Write(b); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *webSocket) appendFrame(b []byte, opcode byte, payload []byte) []byte {
	var masked byte
	if w.client {
		masked = wsMasked
	}
	b = append(b, wsFinal|opcode)
	switch length := len(payload); {
	case length <= wsMaxShort:
		b = append(b, masked|byte(length))
	case length <= math.MaxUint16:
		b = binary.BigEndian.AppendUint16(append(b, masked|wsLength16), uint16(length))
	default:
		b = binary.BigEndian.AppendUint64(append(b, masked|wsLength64), uint64(length))
	}
	if !w.client {
		return append(b, payload...)
	}
	var mask [wsMaskSize]byte
	rand.Read(mask[:])
	b = append(b, mask[:]...)
	b = append(b, payload...)
	applyMask(b[len(b)-len(payload):], mask, 0)
	return b
}

// Close says no farewell, which could block: see [link.Conn.Close].
func (w *webSocket) Close() error { return w.raw.Close() }
