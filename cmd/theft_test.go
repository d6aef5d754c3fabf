package cmd

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pquerna/otp/totp"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// TestATheft follows "After a theft" in docs/deploy.md with the real programs. The thief takes one of
// three nodes, with its disk and its keys, and runs it.
func TestATheft(t *testing.T) {
	w := newNewsroom(t)
	ours := []*desk{w.desk(0, "service.key", 1, 2), w.desk(1, "service.key", 0, 2), w.desk(2, "service.key", 0, 1)}
	w.run("wick", "key", "certify", "root.key", "service.key", "--add", ours[0].identity, "--add", ours[1].identity, "--add", ours[2].identity)
	for _, d := range ours {
		w.run("wick", "cluster", "create", d.intakeFile)
	}
	w.start(ours...)
	mara := ours[0].enrol(w.run("lanternpost-desk", "invite", ours[0].file, "mara", "--admin"), "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567")

	away := w.source("phone")
	awayCodename := away.begin()
	away.say("a quiet tip")
	away.expect("Saved by the newsroom")
	quiet := mara.await("/api/conversations", `"id":"([0-9a-f]{32})"`)
	away.stop()

	source := w.source("laptop")
	codename := source.begin()
	source.say("the first tip")
	source.expect("Saved by the newsroom")
	conversation := mara.await("/api/conversations?q=first", `"id":"([0-9a-f]{32})"`)
	mara.reply(conversation, "thank you")
	source.expect("thank you")
	mara.await("/api/conversations/"+conversation, `"delivery":"(saved)"`)
	source.stop()

	// To check a sign-in, a node must catch up. So its disk has all of the above.
	editor{desk: ours[2], token: mara.token}.await("/api/conversations/"+conversation, `(thank you)`)
	ours[2].stop()
	must.Succeed(t, os.WriteFile(w.path("stolen.key"), must.Get(os.ReadFile(w.path("service.key")))(t), 0o600))
	w.run("wick", "cluster", "salvage", ours[2].intakeFile, "stolen.backup", "--accept-loss")
	must.Succeed(t, os.RemoveAll(w.path("spool-2")))
	thief := w.desk(2, "stolen.key")
	w.run("wick", "cluster", "restore", thief.intakeFile, "stolen.backup")

	// The newsroom takes the node out of its cluster and stops. Until it revokes, the thief is the service.
	w.run("wick", "cluster", "remove", ours[0].intakeFile, ours[2].cluster)
	ours[0].stop()
	ours[1].stop()
	w.startHeedless(thief)
	w.awaitWorking(2)
	source = w.source("laptop")
	source.say(codename)
	posing := thief.enrol(w.run("lanternpost-desk", "invite", thief.file, "mara"), "BCDEFGHIJKLMNOPQRSTUVWXYZ234567A") // his restore has suspended her account
	posing.await("/api/conversations/"+conversation, `"source":"(connected)"`)
	source.expect("The newsroom was restored") // which the thief has had to do
	// Once this is saved nothing of his is owed an answer, so he spends no blocks on it after the revocation.
	posing.reply(conversation, "nothing has changed")
	posing.await("/api/conversations/"+conversation, `nothing has changed"[^}]*"delivery":"(saved)"`)

	// One node publishes the revocation, though its cluster cannot start without the other.
	spare := w.desk(3, "service.key", 0, 1)
	advice := w.run("wick", "key", "revoke", "root.key", "service.key", "--above", "0", "--remove", thief.identity, "--add", spare.identity)
	if !strings.Contains(advice, "TLS key") {
		t.Errorf("the revocation does not name what it leaves to the thief: %s", advice)
	}
	early := w.desk(0, "service.key", 1)
	early.launch()
	w.net.Await(t, func(v *directory.View) bool { return v.Refusal(w.node(2).ID) == directory.ErrRevoked })
	w.desk(1, "service.key", 0).launch()
	testnet.Eventually(t, "the cluster to take a node", func() bool { return w.try("wick", "cluster", "add", early.intakeFile, spare.cluster) == nil })
	w.start(spare)
	w.awaitWorking(0, 1, 3)
	thief.process.expect("its keys are revoked")

	// Nothing that the thief has opens the cluster or the desk.
	intruder := w.desk(4, "stolen.key", 0, 1, 3)
	w.mustFail("wick", "cluster", "backup", intruder.intakeFile, "later.backup")
	joining := w.launch("wick", "cluster", "add", intruder.intakeFile, intruder.cluster) // it is slow to give up
	w.run("wick", "cluster", "backup", early.intakeFile, "later.backup")
	w.mustFail("wick", "cluster", "restore", intruder.intakeFile, "later.backup")
	mara.desk = early
	forged := strings.Replace(w.run("lanternpost-desk", "invite", thief.file, "mallory", "--admin"), thief.url, "", 1)
	mara.refused("GET", "/api/conversations", nil)
	mara.refused("POST", "/api/login", mara.credentials(time.Now().Add(30*time.Second)))
	mara.refused("GET", forged, nil)

	// A source that has heard from the thief is told that its session is over. It carries on in another, and takes nothing more from the thief.
	mara = early.enrol(w.run("lanternpost-desk", "invite", early.file, "mara", "--admin"), "234567ABCDEFGHIJKLMNOPQRSTUVWXYZ")
	source.expect("This session has ended")
	source.say("/reconnect")
	source.say("the second tip")
	mara.await("/api/conversations/"+conversation, `(the second tip)`)
	posing.reply(conversation, "meet me at midnight")
	posing.await("/api/conversations/"+conversation, `"delivery":"(sent)"`)
	mara.reply(conversation, "we are still here")
	source.expect("we are still here")
	mara.await("/api/conversations/"+conversation, `"returns":(1)`)
	source.stop()
	if _, seen := posing.call("GET", "/api/conversations/"+conversation, nil); strings.Contains(seen, "second tip") || source.said("midnight") {
		t.Errorf("the thief has %s, and the source saw %s", seen, source.output())
	}

	// One that has not carries on in the same session, whose keys and blocks the thief has.
	away = w.source("phone")
	away.say(awayCodename)
	away.say("the second quiet tip")
	mara.await("/api/conversations/"+quiet, `(the second quiet tip)`)
	posing.reply(quiet, "meet me at midnight")
	mara.reply(quiet, "we are still here")
	away.expect("we are still here")
	mara.await("/api/conversations/"+quiet, `"returns":(0)`)
	away.stop()
	if _, seen := posing.call("GET", "/api/conversations/"+quiet, nil); strings.Contains(seen, "second quiet tip") || away.said("midnight") || away.said("restored") {
		t.Errorf("the thief has %s, and the source saw %s", seen, away.output())
	}

	// The codename still works, in a new session.
	elsewhere := w.source("library")
	elsewhere.say(codename)
	elsewhere.say("yes") // with no proxy
	elsewhere.expect("the first tip")
	elsewhere.expect("we are still here")
	elsewhere.say("the third tip")
	mara.await("/api/conversations/"+conversation, `(the third tip)`)
	joining.expect("wick: ")
}

// startHeedless runs a desk as a thief would build it, to go on serving once its keys are revoked.
func (w *newsroom) startHeedless(d *desk) {
	heedless := map[string]string{}
	for name, cut := range map[string][2]string{
		"../lanternpost/desk/staff.go": {"d.node.Revoked()", "false"},
		"../intake/superseded.go":      {"Superseded() string {", `Superseded() string { return "";`},
	} {
		file := must.Get(filepath.Abs(name))(w.t)
		heedless[file] = strings.ReplaceAll(string(must.Get(os.ReadFile(file))(w.t)), cut[0], cut[1])
	}
	must.Succeed(w.t, child.Build(".", filepath.Join(w.bin, "thief"), heedless, "./lanternpost-desk"))
	d.process = w.launch("thief/lanternpost-desk", "run", d.file)
	d.expect("the desk is open")
}

// A newsroom is the programs, a folder for all their files, and a network with room for five intake nodes.
type newsroom struct {
	t        *testing.T
	bin, dir string
	address  wick.Address
	net      *testnet.Net
	store    string // the buckets' URL, once there is a desk
}

func newNewsroom(t *testing.T) *newsroom {
	w := &newsroom{t: t, bin: t.TempDir(), dir: t.TempDir()}
	must.Succeed(t, child.Build(".", w.bin, nil, "./wick", "./lanternpost", "./lanternpost-desk"))
	w.address = must.Get(wick.ParseAddress(w.run("wick", "keygen", "--service", "root.key")))(t)
	w.net = testnet.Start(t, testnet.Options{Authorities: 3, Intakes: 5, Service: w.address, Hold: 20 * time.Millisecond})
	return w
}

func (w *newsroom) path(name string) string  { return filepath.Join(w.dir, name) }
func (w *newsroom) node(i int) *testnet.Node { return w.net.Tiers[directory.IntakeTier][i] }

var environment = []string{"ALL_PROXY=", "all_proxy=", "LC_ALL=C"}

func (w *newsroom) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(w.t.Context(), filepath.Join(w.bin, program), args...)
	cmd.Dir = w.dir
	cmd.Env = append(os.Environ(), environment...)
	return cmd
}

func (w *newsroom) try(program string, args ...string) error {
	return w.command(program, args...).Run()
}

func (w *newsroom) mustFail(program string, args ...string) {
	w.t.Helper()
	if w.try(program, args...) == nil {
		w.t.Fatalf("%s %v worked", program, args)
	}
}

func (w *newsroom) run(program string, args ...string) string {
	w.t.Helper()
	cmd := w.command(program, args...)
	cmd.Stderr = w.t.Output()
	return strings.TrimSpace(string(must.Get(cmd.Output())(w.t)))
}

// awaitWorking waits until sources would send to these nodes, and no others.
func (w *newsroom) awaitWorking(nodes ...int) {
	w.t.Helper()
	w.net.Await(w.t, func(v *directory.View) bool {
		var working []int
		for _, ref := range v.Intakes(w.address) {
			working = append(working, int(ref.Node-w.node(0).ID))
		}
		return slices.Equal(working, nodes)
	})
}

// A process is a program that runs until it is stopped, or the test ends.
type process struct {
	t     *testing.T
	child *child.Process

	mu      sync.Mutex
	written bytes.Buffer
}

func (w *newsroom) launch(program string, args ...string) *process {
	p := &process{t: w.t}
	p.child = &child.Process{Path: filepath.Join(w.bin, program), Args: args, Env: environment, Dir: w.dir, Output: p}
	must.Succeed(w.t, p.child.Start())
	w.t.Cleanup(func() {
		p.stop()
		if w.t.Failed() {
			fmt.Fprintln(w.t.Output(), program, args, "wrote:\n", p.output())
		}
	})
	return p
}

func (p *process) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.written.Write(b)
}

func (p *process) output() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.written.String()
}

func (p *process) stop()                 { p.child.Kill() }
func (p *process) say(line string)       { fmt.Fprintln(p.child, line) }
func (p *process) said(text string) bool { return strings.Contains(p.output(), text) }

func (p *process) expect(text string) {
	p.t.Helper()
	testnet.Eventually(p.t, text, func() bool { return p.said(text) })
}

func (w *newsroom) source(folder string) *process {
	return w.launch("lanternpost", "--dir", folder, "chat", "--network", w.net.NetworkFile, w.address.String())
}

// begin has a source begin a conversation, and returns its codename.
func (p *process) begin() string {
	p.say("")
	p.expect("It is the only way back")
	codename := regexp.MustCompile(`(?m)^    (\S+(?: \S+){6})$`).FindStringSubmatch(p.output())[1]
	p.say("")
	p.say(codename)
	return codename
}

// A desk is one node's files, and its process once it is launched.
type desk struct {
	*process
	w                                        *newsroom
	identity, cluster, url, file, intakeFile string
}

// desk writes the files of a node.
func (w *newsroom) desk(i int, key string, peers ...int) *desk {
	node := w.node(i)
	host, _, _ := net.SplitHostPort(node.Address)
	cluster := func(i int) string { return fmt.Sprintf("%s:%d", host, 15000+i) }
	web := fmt.Sprintf("%s:%d", host, 16000+i)
	d := &desk{
		w: w, identity: node.Identity.String(), cluster: cluster(i), url: "http://" + web,
		file: fmt.Sprint("desk-", i, ".toml"), intakeFile: fmt.Sprint("intake-", i, ".toml"),
	}
	var list string
	for _, peer := range peers {
		list += fmt.Sprintf("%q,", cluster(peer))
	}
	intake := fmt.Appendf(nil, "identity=%q\nnetwork=%q\nlisten=%q\nkey=%q\ndir='spool-%d'\ncluster=%q\npeers=[%s]\n",
		node.Config.Identity, w.net.NetworkFile, node.Address, key, i, d.cluster, list)
	must.Succeed(w.t, os.WriteFile(w.path(d.intakeFile), intake, 0o600))
	must.Succeed(w.t, os.WriteFile(w.path(d.file), fmt.Appendf(nil, "intake=%q\nlisten=%q\n%s", d.intakeFile, web, w.archives(key)), 0o600))
	return d
}

// archives returns the tables of two buckets. A thief has his own, since a theft's remedy changes their keys.
func (w *newsroom) archives(key string) string {
	if w.store == "" {
		server := httptest.NewServer(gofakes3.New(s3mem.New(), gofakes3.WithAutoBucket(true)).Server())
		w.t.Cleanup(server.Close)
		w.store = server.URL
		must.Succeed(w.t, os.WriteFile(w.path("credentials"), []byte("access\nsecret\n"), 0o600))
	}
	name := "live"
	if key == "stolen.key" {
		name = "thief"
	}
	return fmt.Sprintf("[bucket]\nurl='%s/%s'\n%s[[mirror]]\nurl='%[1]s/%[2]s-mirror'\n%[3]s", w.store, name, "region='here'\ncredentials='credentials'\n")
}

func (d *desk) launch() { d.process = d.w.launch("lanternpost-desk", "run", d.file) }

func (w *newsroom) start(desks ...*desk) {
	w.t.Helper()
	for _, d := range desks {
		d.launch()
	}
	for _, d := range desks {
		d.expect("the desk is open")
	}
}

// An editor is someone who has signed in at a desk.
type editor struct {
	desk          *desk
	secret, token string
}

const passphrase = "four unrelated words here"

func (d *desk) enrol(invitation, secret string) editor {
	t := d.w.t
	t.Helper()
	e := editor{desk: d, secret: secret}
	form := url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {must.Get(totp.GenerateCode(secret, time.Now()))(t)}}
	must.Get(http.PostForm(invitation, form))(t).Body.Close()
	_, answer := e.call("POST", "/api/login", e.credentials(time.Now().Add(30*time.Second))) // a code works only once
	var login struct{ Token string }
	if json.Unmarshal([]byte(answer), &login) != nil || login.Token == "" {
		t.Fatalf("signing in gave %s", answer)
	}
	e.token = login.Token
	return e
}

func (e editor) credentials(at time.Time) map[string]string {
	return map[string]string{"name": "mara", "passphrase": passphrase, "code": must.Get(totp.GenerateCode(e.secret, at))(e.desk.w.t)}
}

func (e editor) call(method, path string, body any) (status int, answer string) {
	t := e.desk.w.t
	text := must.Get(json.Marshal(body))(t)
	request := must.Get(http.NewRequestWithContext(t.Context(), method, e.desk.url+path, bytes.NewReader(text)))(t)
	request.Header.Set("Authorization", "Bearer "+e.token)
	response := must.Get(http.DefaultClient.Do(request))(t)
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body))(t))
}

// await returns the group that a pattern has in the API's answer, once it matches.
func (e editor) await(path, pattern string) string {
	e.desk.w.t.Helper()
	var match []string
	testnet.Eventually(e.desk.w.t, pattern, func() bool {
		time.Sleep(50 * time.Millisecond)
		_, answer := e.call("GET", path, nil)
		match = regexp.MustCompile(pattern).FindStringSubmatch(answer)
		return match != nil
	})
	return match[1]
}

func (e editor) reply(conversation, text string) {
	e.desk.w.t.Helper()
	testnet.Eventually(e.desk.w.t, "the desk to take a reply", func() bool {
		status, _ := e.call("POST", "/api/conversations/"+conversation+"/messages", map[string]string{"id": text, "text": text})
		return status < 300
	})
}

func (e editor) refused(method, path string, body any) {
	e.desk.w.t.Helper()
	status, answer := e.call(method, path, body)
	if status != http.StatusUnauthorized && status != http.StatusForbidden {
		e.desk.w.t.Errorf("%s %s gave %d: %s", method, path, status, answer)
	}
}
