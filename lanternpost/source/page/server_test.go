package page

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

// The pages themselves are played in a browser, in lanternpost/browsertest.
func TestOnlyTheSourceCanDriveThePage(t *testing.T) {
	s, err := Listen(source.New(t.TempDir(), nil), 0, "")
	if err != nil {
		t.Fatal(err)
	}
	defer s.listener.Close()
	origin := "http://" + s.listener.Addr().String()
	for _, c := range []struct {
		name, method, url, header, value string
		want                             int
	}{
		{"the source", "GET", s.URL(), "", "", http.StatusOK},
		{"the source's form", "POST", s.URL() + "lock", "Sec-Fetch-Site", "same-origin", http.StatusSeeOther},
		{"another user", "GET", origin + "/", "", "", http.StatusNotFound},
		{"another user, guessing", "POST", origin + s.root[:len(s.root)-1] + "0/erase", "", "", http.StatusNotFound},
		{"a rebound name", "GET", strings.Replace(s.URL(), "127.0.0.1", "site.example", 1), "", "", http.StatusNotFound},
		{"another site", "POST", s.URL() + "erase", "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		{"another port", "POST", s.URL() + "erase", "Sec-Fetch-Site", "same-site", http.StatusForbidden},
		{"another site, in an old browser", "POST", s.URL() + "erase", "Origin", "http://site.example", http.StatusForbidden},
		{"a link", "GET", s.URL() + "erase", "", "", http.StatusMethodNotAllowed},
	} {
		r := httptest.NewRequest(c.method, c.url, nil)
		w := httptest.NewRecorder()
		r.Header.Set(c.header, c.value)
		s.handler().ServeHTTP(w, r)
		if w.Code != c.want {
			t.Errorf("%s: status %d, want %d", c.name, w.Code, c.want)
		}
		if w.Code >= 400 && strings.Contains(w.Body.String()+w.Header().Get("Location"), s.root) {
			t.Errorf("%s was told the address", c.name)
		}
	}
}

func TestStoppingWithSomethingUnsentIsAnError(t *testing.T) {
	virtual.Test(t, testStoppingWithSomethingUnsentIsAnError)
}

func testStoppingWithSomethingUnsentIsAnError(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	client := source.New(t.TempDir(), r.Network)
	client.NeedsLink = true // for one stretch fewer
	must.Succeed(t, client.Enter(t.Context(), source.Entrance{Address: r.Address}.Draw()))
	r.Stop(0)
	must.Succeed(t, client.Send(t.Context(), "", "a tip"))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if err := must.Get(Listen(client, 0, ""))(t).Serve(stopped); err != source.ErrUnsent {
		t.Errorf("got %v", err)
	}
}

func TestErasingLocksAProgramThatHasNoTabOpen(t *testing.T) {
	virtual.Test(t, testErasingLocksAProgramThatHasNoTabOpen)
}

func testErasingLocksAProgramThatHasNoTabOpen(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	client := source.New(dir, r.Network)
	client.NeedsLink = true
	must.Succeed(t, client.Enter(t.Context(), source.Entrance{Address: r.Address, Constant: true}.Draw()))
	server := must.Get(Listen(client, 0, ""))(t)
	serving, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- server.Serve(serving) }()
	defer func() {
		stop()
		if <-stopped == nil {
			t.Error("it stopped as if all had arrived, which it can no longer tell")
		}
	}()
	if !client.Padded() {
		t.Fatal("it has no connections to hang up")
	}
	must.Succeed(t, source.New(dir, nil).Erase())
	testnet.Eventually(t, "it hangs up", func() bool { return !client.Padded() })
}
