package cmd

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/pquerna/otp/totp"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
)

// TestASealedNewsroom follows docs/editor.md with the real programs.
func TestASealedNewsroom(t *testing.T) {
	w := newNewsroom(t)
	must.Succeed(t, child.Build(".", w.bin, nil, "./lanternpost-editor"))
	must.Succeed(t, os.WriteFile(w.path("passphrase"), []byte("\ufeffas Notepad would save it\r\n"), 0o600))
	w.run("lanternpost-editor", inFolder("mara", "init")...)
	enrolment := w.run("lanternpost-editor", inFolder("mara", "enrolment-key")...)
	masthead := fmt.Sprintf("name = 'The Courier'\nno_spare_key = true\nrecipients = [%q]\nenrolment = %q\nrecovery = %q\n",
		must.Get(age.GenerateX25519Identity())(t).Recipient(), enrolment, w.run("lanternpost-editor", "recovery-key", "recovery.key"))
	must.Succeed(t, os.WriteFile(w.path("masthead.toml"), []byte(masthead), 0o600))
	w.run("lanternpost-desk", "masthead", "masthead.toml", "root.key")
	desks := []*desk{w.desk(0, "service.key", 1, 2), w.desk(1, "service.key", 0, 2), w.desk(2, "service.key", 0, 1)}
	w.run("wick", "key", "certify", "root.key", "service.key", "--add", desks[0].identity, "--add", desks[1].identity, "--add", desks[2].identity)
	for _, d := range desks {
		w.run("wick", "cluster", "create", d.intakeFile)
	}
	w.start(desks...)

	mara := w.getStarted("mara", "mara", desks)
	mara.await("/api/keys", `"ready":(true)`)
	source := w.source("phone")
	source.begin()
	source.say("the harbour contract")
	source.expect("Saved by the newsroom")
	id := mara.await("/api/conversations?q=harbour", `"id":"([0-9a-f]{32})"`)
	conversation := "/api/conversations/" + id
	mara.do("POST", conversation+"/messages", map[string]string{"id": "first", "text": "tell us more"})
	source.expect("tell us more")
	if status, seen := (editor{desk: desks[1], token: mara.token}).call("GET", conversation, nil); status != 200 || strings.Contains(seen, "harbour") || strings.Contains(seen, "tell us") {
		t.Errorf("the desk itself gives %d: %s", status, seen)
	}

	hire := func(folder string) editor {
		w.run("lanternpost-editor", inFolder(folder, "init")...)
		omar := w.getStarted("omar", folder, desks)
		mara.do("POST", "/api/keys/enrol", map[string]any{"name": "omar", "code": omar.await("/api/keys", `"code":"(.*?)"`), "earlier": true})
		omar.await("/api/keys", `"ready":(true)`)
		return omar
	}
	omar := hire("omar")
	omar.do("PATCH", conversation, map[string]any{"editors": []string{"omar"}})
	omar.reply(id, "only I read this")
	source.expect("only I read this")
	source.say("the minister signed")
	omar.await(conversation, `(the minister signed)`)

	// His laptop is lost, and the safe gives the conversation back.
	omar.desk.stop()
	omar = hire("omar-again")
	omar.await(conversation, `"seal":"(no_key)"`)
	must.Succeed(t, os.WriteFile(w.path("request"), []byte(omar.do("GET", "/api/keys/request", nil)), 0o600))
	w.run("lanternpost-editor", "recover", "--key", "recovery.key", "--enrolment-key", enrolment, "--code", omar.await("/api/keys", `"code":"(.*?)"`), "request", "answer")
	omar.do("POST", "/api/keys/answer", json.RawMessage(must.Get(os.ReadFile(w.path("answer")))(t)))
	omar.await(conversation, `(the minister signed)`)

	// His program and its first desk are killed.
	omar.desk.stop()
	desks[0].stop()
	omar.desk = w.program("omar-again")
	omar.reply(id, "I am back")
	source.expect("I am back")
	omar.await("/api/conversations?q=minister", `"preview":"(I am back)"`)

	// No desk can keep him from being removed.
	mara.desk.stop()
	w.run("lanternpost-editor", inFolder("mara", "remove", "omar", "list")...)
	charters := filepath.Join(filepath.Dir(w.net.NetworkFile), "charters")
	must.Succeed(t, os.MkdirAll(charters, 0o755))
	must.Succeed(t, os.Rename(w.path("list"), filepath.Join(charters, "list")))
	omar.await("/api/keys", `"enrolled":(false)`)
}

func inFolder(folder string, args ...string) []string {
	return append([]string{"--dir", folder, "--passphrase-file", "passphrase"}, args...)
}

// program starts an editor's, which to a script is a desk.
func (w *newsroom) program(folder string, args ...string) *desk {
	p := w.launch("lanternpost-editor", inFolder(folder, args...)...)
	p.expect("Open the pages")
	return &desk{process: p, w: w, url: strings.TrimSpace(string(must.Get(os.ReadFile(w.path(folder + "/address")))(w.t)))}
}

// getStarted sets up an account through a program's pages.
func (w *newsroom) getStarted(name, folder string, desks []*desk) editor {
	const secret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	args := []string{"run", "--address", w.address.String(), "--network", w.net.NetworkFile, "--invitation", w.run("lanternpost-desk", "invite", desks[0].file, name)}
	for _, d := range desks {
		args = append(args, "--desk", d.url)
	}
	program := w.program(folder, args...)
	form := url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {must.Get(totp.GenerateCode(secret, time.Now()))(w.t)}}
	request := must.Get(http.NewRequest("POST", regexp.MustCompile(`http://\S+/join/\S+`).FindString(program.output()), strings.NewReader(form.Encode())))(w.t)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	request.URL.Host = "127.0.0.1:" + request.URL.Port() // as a browser resolves it
	response := must.Get(http.DefaultTransport.RoundTrip(request))(w.t)
	response.Body.Close()
	if len(response.Cookies()) != 1 {
		w.t.Fatalf("joining gave %s", response.Status)
	}
	return editor{desk: program, token: response.Cookies()[0].Value}
}

func (e editor) do(method, path string, body any) string {
	e.desk.w.t.Helper()
	status, answer := e.call(method, path, body)
	if status >= 300 {
		e.desk.w.t.Fatalf("%s %s gave %d: %s", method, path, status, answer)
	}
	return answer
}
