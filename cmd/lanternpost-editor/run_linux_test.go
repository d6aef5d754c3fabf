package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor"
	"example.org/wick/lanternpost/source/link"
)

func TestTheAddressIsTakenAsItIsPublished(t *testing.T) {
	virtual.Test(t, testTheAddressIsTakenAsItIsPublished)
}

func testTheAddressIsTakenAsItIsPublished(t *testing.T) {
	folder, r := firstRun(t)
	must.Succeed(t, tryOpening(r, folder))
	_, address := folder.Settings()
	_, r.Address, _ = strings.Cut(must.Get(link.Make("https://tips.example.net/", address))(t), "#")
	if err := tryOpening(r, folder); err != nil {
		t.Fatalf("the published address is refused: %v", err)
	}
	if _, taken := folder.Settings(); taken != address {
		t.Errorf("it is taken for %v", taken)
	}
}

func TestTheComputersAuthoritiesAreTrustedOnceCAIsNone(t *testing.T) {
	server := virtual.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}\n") }))
	defer server.Close()
	save := func(certificate []byte) string {
		file := filepath.Join(t.TempDir(), "desks.pem")
		must.Succeed(t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
		return file
	}
	t.Setenv("SSL_CERT_FILE", save(server.Certificate().Raw))
	folder, r := firstRun(t)
	r.Desk = []string{server.URL}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	r.CA = save(must.Get(x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key))(t))
	must.Succeed(t, tryOpening(r, folder))
	r.CA = "none"
	must.Succeed(t, tryOpening(r, folder))
	remembered, _ := folder.Settings()
	_, err := must.Get(desksOf(remembered))(t).Who(t.Context())
	if strings.Contains(fmt.Sprint(err), "unknown authority") {
		t.Fatal("the earlier file is still all that is trusted")
	}
	must.Succeed(t, err)
}

func TestADownloadOutlastsAShortGap(t *testing.T) {
	t.Parallel()
	var gap sync.RWMutex
	begun := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, "{}\nthe ")
		http.NewResponseController(w).Flush()
		<-begun
		io.WriteString(w, "figures")
	}))
	server.Listener = gappyListener{server.Listener, &gap}
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	ca := filepath.Join(t.TempDir(), "desks.pem")
	must.Succeed(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	desks := must.Get(desksOf(editor.Settings{Desks: []string{server.URL}, CA: ca, Proxy: "none"}))(t)
	_, content, err := desks.Document(t.Context(), screens.Part{})
	gap.Lock()
	time.AfterFunc(12*time.Second, gap.Unlock)
	close(begun)
	must.Succeed(t, err)
	defer content.Close()
	if got, err := io.ReadAll(content); err != nil || string(got) != "the figures" {
		t.Errorf("the download is cut after %q: %v", got, err)
	}
}

// firstRun returns a new folder, and flags with which it opens.
func firstRun(t *testing.T) (*editor.Folder, runCmd) {
	const passphrase = "five other words for the folder"
	dir := t.TempDir()
	must.Succeed(t, editor.Create(dir, passphrase))
	folder := must.Get(editor.Unlock(dir, passphrase))(t)
	t.Cleanup(func() { folder.Close() })
	service := testservice.New(t, testnet.Options{Relays: 3}, intake.Config{})
	return folder, runCmd{Address: service.Address.String(), Network: service.Net.NetworkFile, Desk: []string{"https://127.0.0.1"}, Proxy: "none"}
}

func tryOpening(r runCmd, folder *editor.Folder) error {
	program, err := r.open(folder)
	if err != nil {
		return err
	}
	return program.Close()
}

// A gappyListener's connections send nothing while gap is locked.
type gappyListener struct {
	net.Listener
	gap *sync.RWMutex
}

func (l gappyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return gappyConn{conn, l.gap}, err
}

type gappyConn struct {
	net.Conn
	gap *sync.RWMutex
}

func (c gappyConn) Write(p []byte) (int, error) {
	c.gap.RLock()
	defer c.gap.RUnlock()
	return c.Conn.Write(p)
}
