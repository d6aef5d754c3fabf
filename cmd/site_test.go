//go:build slowbugs

package cmd

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pquerna/otp/totp"

	"example.org/wick"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
)

// A site is a running newsroom with one desk in each cell, and two buckets.
type site struct {
	*newsroom
	desks []*desk
}

func openSite(t *testing.T, cells int) *site {
	w := &site{newsroom: &newsroom{t: t, bin: t.TempDir(), dir: t.TempDir()}}
	must.Succeed(t, child.Build(".", w.bin, nil, "./wick", "./lanternpost-desk"))
	w.address = must.Get(wick.ParseAddress(w.run("wick", "keygen", "--service", "root.key")))(t)
	const onRoster = 2 // so a lone desk can have an heir
	w.net = testnet.Start(t, testnet.Options{Authorities: 1, Intakes: onRoster / cells, Cells: cells, Service: w.address})
	for cell := range cells {
		d := w.layDesk(cell, cell)
		w.run("wick", "key", "certify", "root.key", "service.key", "--add", d.identity)
		if cell > 0 {
			w.run("wick", "key", "cells", "root.key", "service.key", "--add", fmt.Sprint(cell))
		}
		w.desks = append(w.desks, d)
	}
	for _, d := range w.desks {
		w.run("wick", "cluster", "create", d.intakeFile)
	}
	w.start(w.desks...)
	w.awaitWell()
	return w
}

func (w *site) read(name string) string { return string(must.Get(os.ReadFile(w.path(name)))(w.t)) }
func (w *site) write(name, text string) {
	must.Succeed(w.t, os.WriteFile(w.path(name), []byte(text), 0o600))
}

func (w *site) layDesk(node, cell int) *desk {
	d := w.desk(node, "service.key")
	w.write(d.intakeFile, w.read(d.intakeFile)+fmt.Sprintf("cell=%d\n", cell))
	return d
}

// spareDesk has a copy of the first desk's files, with addresses, a spool and a bucket of its own.
func (w *site) spareDesk() *desk {
	first := w.desks[0]
	host, _, _ := strings.Cut(first.cluster, ":")
	own := strings.NewReplacer(w.node(0).Address, host+":17100", first.cluster, host+":15100", host+":16000", host+":16100",
		"spool-0", "spool-spare", "/live", "/spare", first.intakeFile, "intake-spare.toml")
	d := &desk{w: w.newsroom, file: "desk-spare.toml", intakeFile: "intake-spare.toml", url: own.Replace(first.url)}
	w.write(d.file, own.Replace(w.read(first.file)))
	w.write(d.intakeFile, own.Replace(w.read(first.intakeFile)))
	return d
}

func (w *site) awaitWell() {
	for _, d := range w.desks {
		testnet.Eventually(w.t, "a desk to be well", func() bool {
			return editor{desk: d}.status("GET", "/healthz") == http.StatusOK && w.try("wick", "cluster", "status", d.intakeFile) == nil
		})
	}
}

func (w *site) backUp() { w.run("lanternpost-desk", "backup", w.desks[0].file, "backup") }

// restore rebuilds a desk's cell from the log, and takes its end for the time at which the cell stopped.
func (w *site) restore(d *desk) {
	args := []string{"key", "answer", "root.key", w.command("lanternpost-desk").Path, "restore", "--root=-", d.file}
	said, _ := w.command("wick", args...).CombinedOutput()
	died := regexp.MustCompile(`--died (\S+Z)`).FindSubmatch(said)
	if died == nil {
		w.t.Fatalf("the restore says: %s", said)
	}
	w.run("wick", append(args, "--died", string(died[1]))...)
}

// loseSpool stops the first desk, and moves its spool to spool-lost.
func (w *site) loseSpool() {
	w.desks[0].stop()
	must.Succeed(w.t, os.Rename(w.path("spool-0"), w.path("spool-lost")))
}

func (w *site) revoke() {
	w.run("wick", "key", "revoke", "root.key", "service.key", "--above", "0", "--keep-all")
}

// tip has a new source send a document to a cell. It returns the conversation's path in the API.
func (w *site) tip(cell wick.Cell) string {
	ctx := testservice.Context(w.t)
	network := must.Get(wick.LoadNetwork(w.net.NetworkFile))(w.t)
	cfg := lanternpost.Config{Wick: wick.Config{Network: network, Proxy: wick.NoProxy, Dir: w.t.TempDir(), Cell: &cell, Pacing: wick.Fast}}
	source := must.Get(lanternpost.Open(ctx, w.address, cfg))(w.t)
	defer source.Close()
	must.Succeed(w.t, source.WaitReady(ctx))
	must.Get(source.Upload(ctx, "", "minutes", strings.NewReader("secret")))(w.t)
	must.Succeed(w.t, source.WaitSent(ctx))
	return "/api/conversations/" + source.ID().String()
}

// hire returns a new administrator, who is signed in.
func (w *site) hire(d *desk, name string) editor {
	const secret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	path := strings.TrimPrefix(w.run("lanternpost-desk", "invite", d.file, name, "--admin"), d.url)
	form := url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {must.Get(totp.GenerateCode(secret, time.Now()))(w.t)}}
	response := must.Get(editor{desk: d}.request("POST", path, form))(w.t)
	if len(response.Cookies()) != 1 {
		w.t.Fatalf("joining gave %s", response.Status)
	}
	return editor{desk: d, token: response.Cookies()[0].Value}
}

// request follows no redirection, and drops the answer's body.
func (e editor) request(method, path string, form url.Values) (*http.Response, error) {
	t := e.desk.w.t
	request := must.Get(http.NewRequestWithContext(testservice.Context(t), method, e.desk.url+path, strings.NewReader(form.Encode())))(t)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	request.Header.Set("Authorization", "Bearer "+e.token)
	request.AddCookie(&http.Cookie{Name: "lanternpost-desk", Value: e.token})
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body.Close()
	}
	return response, err
}

// status is zero if the desk does not run.
func (e editor) status(method, path string) int {
	response, err := e.request(method, path, nil)
	if err != nil {
		return 0
	}
	return response.StatusCode
}

// want fails with the words of what has gone wrong only if the status is the wrong one.
func (e editor) want(path string, right, wrong int, words string) {
	t := e.desk.w.t
	t.Helper()
	switch status, answer := e.call("GET", path, nil); status {
	case right:
	case wrong:
		t.Error(words)
	default:
		t.Errorf("GET %s gave %d: %s", path, status, answer)
	}
}

// ever reports whether something that should never happen does, in the time that news takes to reach every desk.
func ever(happens func() bool) bool {
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if happens() {
			return true
		}
	}
	return false
}
