package peer

import (
	"log/slog"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

func TestStrangersHandshakesAreFew(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := NewServer(http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	server.ReadHeaderTimeout = 0 // so that only their number can end one
	go server.Serve(l)
	defer server.Close()
	var conns []net.Conn
	for range maxHandshakes + 1 {
		conns = append(conns, must.Get(net.Dial("tcp", l.Addr().String()))(t))
		defer conns[len(conns)-1].Close()
	}
	conns[0].SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := conns[0].Read(make([]byte, 1)); os.IsTimeout(err) {
		t.Error("the oldest is kept")
	}
}
