package web

import (
	"context"
	"errors"
	"net"
	"syscall/js"
	"time"

	"example.org/wick/internal/network/link"
)

const (
	// A browser's WebSocket has no flow control for its user, in either direction. So writing waits
	// while maxUnsent bytes have not left, as it would for a kernel's buffer, and a gateway that gets
	// maxUnread messages, or maxUnreadBytes, ahead of the reader is hung up on.
	maxUnsent      = 64 << 10
	unsentPoll     = 10 * time.Millisecond
	maxUnread      = 4096
	maxUnreadBytes = 16 << 20
)

var errNoSocket = errors.New("the browser could not open a WebSocket")

// InBrowser says that the web is the only way to a gateway.
const InBrowser = true

// Dialer returns a DialFunc whose addresses are on the web. In a browser there is no
// other socket to be had, and the browser's own proxy settings apply.
func Dialer(link.DialFunc) link.DialFunc { return dialBrowser }

// A browserSocket joins a WebSocket to one end of a pipe, whose other end is the net.Conn.
type browserSocket struct {
	socket js.Value
	pipe   net.Conn
	life   context.Context
	end    context.CancelFunc

	unread      chan []byte
	unreadBytes int // a browser runs one goroutine at a time
}

// A browserConn ends its socket when it is closed, even one that is waiting to send.
type browserConn struct {
	net.Conn
	end context.CancelFunc
}

func (c browserConn) Close() error {
	c.end()
	return c.Conn.Close()
}

func dialBrowser(ctx context.Context, _, address string) (_ net.Conn, err error) {
	defer func() {
		if recover() != nil { // the constructor throws if the browser forbids the address
			err = errNoSocket
		}
	}()
	s := &browserSocket{socket: js.Global().Get("WebSocket").New(address), unread: make(chan []byte, maxUnread)}
	s.socket.Set("binaryType", "arraybuffer")
	s.life, s.end = context.WithCancel(context.Background())
	var conn net.Conn
	conn, s.pipe = net.Pipe()
	opened := make(chan struct{})
	s.on("onopen", func(js.Value) { close(opened) })
	s.on("onmessage", s.receive)
	s.on("onclose", func(js.Value) { s.end() })
	context.AfterFunc(s.life, func() {
		s.pipe.Close()
		s.socket.Call("close")
	})

	select {
	case <-opened:
		go s.deliver()
		go s.send()
		return browserConn{conn, s.end}, nil
	case <-s.life.Done():
		return nil, errNoSocket
	case <-ctx.Done():
		s.end()
		return nil, ctx.Err()
	}
}

// on handles one of the socket's events until its life ends. handle must not block.
func (s *browserSocket) on(event string, handle func(js.Value)) {
	f := js.FuncOf(func(_ js.Value, args []js.Value) any {
		handle(args[0])
		return nil
	})
	s.socket.Set(event, f)
	context.AfterFunc(s.life, func() {
		s.socket.Set(event, js.Null())
		f.Release()
	})
}

func (s *browserSocket) receive(event js.Value) {
	data := event.Get("data")
	if data.Type() != js.TypeObject { // text
		s.end()
		return
	}
	size := data.Get("byteLength").Int()
	s.unreadBytes += size
	if s.unreadBytes > maxUnreadBytes || len(s.unread) == maxUnread {
		s.end()
		return
	}
	message := make([]byte, size)
	js.CopyBytesToGo(message, js.Global().Get("Uint8Array").New(data))
	s.unread <- message
}

func (s *browserSocket) deliver() {
	for {
		select {
		case message := <-s.unread:
			s.pipe.Write(message) // if it fails, so does send
			s.unreadBytes -= len(message)
		case <-s.life.Done():
			return
		}
	}
}

func (s *browserSocket) send() {
	defer s.end()
	buffer := make([]byte, maxUnsent)
	for {
		n, err := s.pipe.Read(buffer)
		if err != nil {
			return
		}
		message := js.Global().Get("Uint8Array").New(n)
		js.CopyBytesToJS(message, buffer[:n])
		s.socket.Call("send", message)
		for s.socket.Get("bufferedAmount").Int() > maxUnsent && s.life.Err() == nil {
			time.Sleep(unsentPoll)
		}
	}
}
