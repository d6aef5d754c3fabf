package proxy

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/wick/internal/client/proxy/proxytest"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/internal/rigs/must"
)

func TestChoose(t *testing.T) {
	const (
		direct  = "directly"
		refused = "refused"
	)
	for _, c := range []struct{ setting, variable, value, want string }{
		{"", "NO_PROXY", "*", direct},
		{"socks5://a:1", "NO_PROXY", "*", "a:1"},
		{"socks5h://name:secret@[::1]:1", "ALL_PROXY", "socks5://b:2", "[::1]:1"},
		{"127.0.0.1:9050", "NO_PROXY", "127.0.0.1", "127.0.0.1:9050"},
		{"", "ALL_PROXY", "socks5://b:2", "b:2"},
		{"", "all_proxy", "SOCKS5H://b:2/", "b:2"},
		{None, "ALL_PROXY", "socks5://b:2", direct},
		{"", "ALL_PROXY", "http://name:secret@b:2", "b:2"},
		{"", "ALL_PROXY", "https://name:secret@b:2", refused},
		{"", "ALL_PROXY", "socks4://b:2", refused},
		{"", "ALL_PROXY", "socks5://b", refused},
		{"", "ALL_PROXY", " ", refused},
		{"socks5://name:secret@:%", "NO_PROXY", "", refused},
		{"", "LD_PRELOAD", "/usr/lib/torsocks/libtorsocks.so", refused},
		{"", "DYLD_INSERT_LIBRARIES", "libproxychains4.dylib", refused},
		{"socks5://a:1", "LD_PRELOAD", "libtorsocks.so", "a:1"},
	} {
		t.Run(c.setting+" "+c.variable+"="+c.value, func(t *testing.T) {
			for _, variable := range []string{"ALL_PROXY", "all_proxy", "LD_PRELOAD"} {
				t.Setenv(variable, "")
			}
			t.Setenv(c.variable, c.value)
			route, err := Choose(c.setting)
			got := cmp.Or(route.Address(), direct)
			if err != nil {
				got = refused + ": " + err.Error()
			}
			if !strings.Contains(got, c.want) || strings.Contains(got, "secret") {
				t.Errorf("got %q, want %q and no password", got, c.want)
			}
		})
	}
}

// answering returns the address of an HTTP proxy that has one answer to everything.
func answering(t *testing.T, status int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
	t.Cleanup(server.Close)
	return server.URL
}

func TestEachFailureIsNamedAndNoneConnectsDirectly(t *testing.T) {
	gateway := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer gateway.Close()
	closed := must.Get(net.ResolveTCPAddr("tcp", loopback.Address()))(t)
	web := httptest.NewUnstartedServer(nil)
	web.Config.ReadTimeout = 1 // or it would wait for the end of a line
	web.Start()
	defer web.Close()

	for _, c := range []struct {
		name, proxy string
		to          net.Addr
		want        error
	}{
		{"no proxy there", closed.String(), gateway.Addr(), link.ErrProxyUnusable},
		{"not SOCKS", web.Listener.Addr().String(), gateway.Addr(), link.ErrProxyUnusable},
		{"no HTTP proxy there", "http://" + closed.String(), gateway.Addr(), link.ErrProxyUnusable},
		{"an HTTP proxy wants a password", answering(t, http.StatusProxyAuthRequired), gateway.Addr(), link.ErrProxyUnusable},
		{"an HTTP proxy forbids it", answering(t, http.StatusForbidden), gateway.Addr(), link.ErrProxyNoPassage},
		{"no gateway there", proxytest.Start(t).URL, closed, link.ErrProxyNoPassage},
	} {
		route := must.Get(Choose(c.proxy))(t)
		_, err := route.Dialer(nil)(t.Context(), "tcp", c.to.String())
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}

	// Connections are accepted in order, so a direct one would come before this.
	last := must.Get(net.Dial("tcp", gateway.Addr().String()))(t)
	defer last.Close()
	first := must.Get(gateway.Accept())(t)
	defer first.Close()
	if first.RemoteAddr().String() != last.LocalAddr().String() {
		t.Error("the gateway was dialled directly")
	}
}

// checking returns a SOCKS5 proxy that refuses every name and password. It answers a request with reply, unless it insists on one.
func checking(t *testing.T, insists bool, reply byte) string {
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { ln.Close() })
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			said := make([]byte, 600)
			conn.Read(said)
			answers := [][]byte{{5, 0}, {5, reply, 0, 1, 0, 0, 0, 0, 0, 0}}
			if offersPassword := said[1] == 2; offersPassword {
				answers = [][]byte{{5, 2}, {1, 1}}
			} else if insists {
				answers = [][]byte{{5, 0xff}, nil}
			}
			conn.Write(answers[0])
			conn.Read(said)
			conn.Write(answers[1])
			conn.Close()
		}
	}()
	return ln.Addr().String()
}

func TestAPasswordIsBlamedOnlyIfOneIsNeededOrWasGiven(t *testing.T) {
	for proxy, want := range map[string]error{
		checking(t, false, 0):                                  nil,
		checking(t, true, 0):                                   link.ErrProxyPassword,
		"name:wrong@" + checking(t, false, 0):                  link.ErrProxyPassword,
		checking(t, false, 2):                                  link.ErrProxyForbids,
		answering(t, http.StatusProxyAuthRequired):             link.ErrProxyPassword,
		answering(t, http.StatusForbidden):                     link.ErrProxyForbids,
		answering(t, http.StatusUnauthorized):                  link.ErrProxyPassword,
		answering(t, http.StatusNetworkAuthenticationRequired): link.ErrProxyPassword,
		answering(t, http.StatusFound):                         link.ErrProxyUnusable,
		answering(t, http.StatusMethodNotAllowed):              link.ErrProxyUnusable,
		answering(t, http.StatusBadGateway):                    link.ErrProxyNoPassage,
	} {
		conn, err := must.Get(Choose(proxy))(t).Dialer(nil)(t.Context(), "tcp", "gateway.example:443")
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", proxy, err, want)
		}
		if err == nil {
			conn.Close()
		}
	}
}
