package desk

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestStrangersConnectionsMakeWayAndAnEditorsStays(t *testing.T) {
	virtual.Test(t, testStrangersConnectionsMakeWayAndAnEditorsStays)
}

func testStrangersConnectionsMakeWayAndAnEditorsStays(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	listener := must.Get(netio.Listen("tcp", "127.0.0.1:0"))(t)
	go New(o.Rooms[0], o.desks[0].cfg).Serve(t.Context(), listener)
	transport := &http.Transport{DialContext: netio.Dial}
	defer transport.CloseIdleConnections()
	ada.http.Transport = transport
	reused := func() (reused bool) {
		trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { reused = info.Reused }}
		request := must.Get(http.NewRequestWithContext(httptrace.WithClientTrace(t.Context(), trace), "GET", "http://"+listener.Addr().String()+"/people", nil))(t)
		answer := must.Get(ada.http.Do(request))(t)
		defer answer.Body.Close()
		must.Get(io.Copy(io.Discard, answer.Body))(t)
		return reused
	}
	reused()

	// Each is a connection and a request, which waits for its body for a minute.
	closed, hungUp := context.WithCancel(t.Context())
	defer hungUp()
	for range maxPorch/2 + 1 {
		conn := must.Get(netio.Dial(t.Context(), "tcp", listener.Addr().String()))(t)
		defer conn.Close()
		io.WriteString(conn, "POST /login HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 9\r\n\r\n")
		go func() {
			io.Copy(io.Discard, conn)
			hungUp()
		}()
	}
	select {
	case <-closed.Done():
	case <-time.After(50 * time.Second):
		t.Fatal("the desk keeps them all")
	}
	if !reused() {
		t.Error("the editor's connection was closed")
	}
}
