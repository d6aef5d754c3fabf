package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/client/proxy"
	"example.org/wick/lanternpost/desk/remote"
	"example.org/wick/lanternpost/editor"
	"example.org/wick/lanternpost/source/link"
)

// addressFile, in the folder, tells scripts where the running program is.
const addressFile = "address"

type runCmd struct {
	Address    string   `help:"The newsroom's address. Get it from a colleague, and never from a desk. This and the next four are remembered."`
	Network    string   `type:"path" placeholder:"FILE" help:"The network file. Get it from a colleague too."`
	Desk       []string `placeholder:"URL" help:"A desk, such as https://desk1.example.org:8443. Repeat this for the others, to go on when one is down."`
	CA         string   `name:"ca" placeholder:"FILE" help:"The desks' certificates, or their signer's, as PEM. By default, or with none, this computer's authorities."`
	Proxy      string   `placeholder:"URL" help:"A SOCKS5 or HTTP proxy for every connection, or none. By default, ALL_PROXY."`
	Port       uint16   `help:"The port on this computer. By default a free one is chosen."`
	Invitation string   `placeholder:"LINK" help:"Your invitation, if you have yet to set up your account."`
}

func (r runCmd) Run(ctx context.Context, c *commands) error {
	_, invitation, invited := strings.Cut(strings.TrimSpace(r.Invitation), "/join/")
	if r.Invitation != "" && !invited {
		return errors.New("that is not an invitation, which has /join/ in it: copy all of it")
	}
	folder, err := c.unlock(ctx)
	if err != nil {
		return err
	}
	defer folder.Close()
	program, err := r.open(folder)
	if err != nil {
		return err
	}
	return cmp.Or(r.serve(ctx, program, filepath.Join(c.Dir, addressFile), invitation), program.Close())
}

func (r runCmd) serve(ctx context.Context, program *editor.Program, addressPath, invitation string) error {
	server, err := program.Listen(r.Port)
	if err == nil {
		err = durable.WriteFile(addressPath, []byte(server.API()+"\n"), 0o600)
	}
	if err != nil {
		return err
	}
	defer durable.Remove(addressPath)
	fmt.Printf("pages: %s\napi: %s\n", server.Pages(), server.API())
	if invitation != "" {
		fmt.Printf("set up your account at: %sjoin/%s\n", server.Pages(), url.PathEscape(invitation))
	}
	fmt.Fprintln(os.Stderr, "Open the pages in your browser. They work only on this computer, and until you stop this program with Ctrl-C.")
	return server.Serve(ctx)
}

// open takes each setting from its flag, or else from the folder, and remembers them once they have proved sound.
func (r runCmd) open(folder *editor.Folder) (*editor.Program, error) {
	s, address := folder.Settings()
	s = editor.Settings{Desks: s.Desks, Network: cmp.Or(r.Network, s.Network), CA: s.CA, Proxy: cmp.Or(r.Proxy, s.Proxy)}
	if r.CA == "none" {
		s.CA = ""
	} else if r.CA != "" {
		s.CA = kong.ExpandPath(r.CA)
	}
	if len(r.Desk) > 0 {
		s.Desks = r.Desk
	}
	if r.Address != "" {
		given, err := link.Read(r.Address)
		if err != nil {
			return nil, fmt.Errorf("--address: %w", err)
		}
		address = given
	}
	if address == (wick.Address{}) || s.Network == "" || len(s.Desks) == 0 {
		return nil, errors.New("the first run needs --address, --network and --desk: ask a colleague for them")
	}
	network, err := wick.LoadNetwork(s.Network)
	if err != nil {
		return nil, err
	}
	desks, err := desksOf(s)
	if err == nil {
		err = folder.Remember(s, address)
	}
	if err != nil {
		return nil, err
	}
	return editor.New(folder, editor.Config{Address: address, Desks: desks}.Through(wick.Config{Network: network, Proxy: s.Proxy}))
}

func desksOf(s editor.Settings) (*remote.Client, error) {
	var desks []string
	for _, typed := range s.Desks {
		desk, err := url.Parse(strings.TrimSpace(typed))
		if err != nil || desk.Host == "" || desk.Scheme != "https" && (desk.Scheme != "http" || !net.ParseIP(desk.Hostname()).IsLoopback()) {
			return nil, fmt.Errorf("--desk %s: give an address such as https://desk1.example.org:8443", typed)
		}
		desks = append(desks, desk.Scheme+"://"+desk.Host)
	}
	route, err := proxy.Choose(s.Proxy)
	if err != nil {
		return nil, err
	}
	roots, err := loadRoots(s.CA)
	const silence = 3 * time.Second // after which a desk is pinged, or counts as down
	calls := &http.Transport{
		DialContext: route.Dialer((&net.Dialer{Timeout: silence}).DialContext), TLSHandshakeTimeout: 2 * silence,
		TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: silence, PingTimeout: 2 * silence},
		MaxIdleConnsPerHost: 1024, IdleConnTimeout: time.Minute,
	}
	// A download cannot go on at another desk, so it waits out a gap. Dialling afresh still finds a dead desk at once.
	downloads := calls.Clone()
	downloads.HTTP2.PingTimeout = 2 * time.Minute
	downloads.DisableKeepAlives = true
	return remote.NewClient(calls, desks).WithDownloads(downloads), err
}

// loadRoots returns nil, which is this computer's own, if there is no file.
func loadRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	text, err := settings.ReadText(path)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s has no certificate in the PEM format: ask your operator for the desks'", path)
	}
	return roots, err
}
