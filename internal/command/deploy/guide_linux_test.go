package deploy_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/pquerna/otp/totp"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
)

const (
	// checkoutVariable names the built checkout, for the test's second run of itself, inside the namespaces.
	checkoutVariable = "WICK_GUIDE_CHECKOUT"
	// mostCommands is the most that the guide's six steps may take.
	mostCommands = 25

	home   = "/run/home"
	folder = home + "/tipline"
)

var (
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	hereText   = regexp.MustCompile(`(?s)<<END\n.*?\nEND`)
)

// A manual is the commands of docs/deploy.md.
type manual struct {
	steps  string              // the six that set everything up
	blocks map[string][]string // the rest, by their headings, until they have been run
}

func readManual(t *testing.T) manual { return readCommands(t, "../../../docs/deploy.md") }

func readCommands(t *testing.T, page string) manual {
	text := renamed(string(must.Get(os.ReadFile(page))(t)))
	m := manual{blocks: map[string][]string{}}
	for _, section := range strings.Split(text, "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		for _, block := range shellBlock.FindAllStringSubmatch(section, -1) {
			if unicode.IsDigit(rune(heading[0])) {
				m.steps += block[1]
			} else {
				m.blocks[heading] = append(m.blocks[heading], block[1])
			}
		}
	}
	return m
}

func renamed(text string) string { return strings.ReplaceAll(text, "example.org", testnet.WebDomain) }

// follow runs the next blocks under a heading, and checks which nodes that starts or restarts.
func (m manual) follow(t *testing.T, heading string, blocks int, starts string) {
	t.Helper()
	began := time.Now()
	script := strings.Join(m.blocks[heading][:blocks], "")
	m.blocks[heading] = m.blocks[heading][blocks:]
	out := do(t, ": >/run/machines/started\nset -x\n"+script)
	t.Logf("%s, in %v:\n%s", heading, time.Since(began).Round(time.Second), out)
	started := strings.ReplaceAll(do(t, "xargs </run/machines/started"), "."+testnet.WebDomain, "")
	if strings.TrimSpace(started) != starts {
		t.Errorf("%s started %q, and should have started %q", heading, started, starts)
	}
}

// followTwice follows the block of a restore, whose first run says when the log ends.
func (m manual) followTwice(t *testing.T, heading, starts string) {
	t.Helper()
	block := m.blocks[heading][0]
	m.blocks[heading][0] = "died=$({\n" + block + `} 2>&1 | sed -n 's/.*add --died \([^ ]*Z\).*/\1/p')` + "\n" + block
	m.follow(t, heading, 1, starts)
}

// do runs a script in the administrator's folder.
func do(t *testing.T, script string) string {
	t.Helper()
	return shell(t, folder, renamed(script))
}

func TestTheGuideIsShort(t *testing.T) {
	count := strings.Count(hereText.ReplaceAllString(readManual(t).steps, ""), "\n")
	t.Logf("%d commands", count)
	if count > mostCommands {
		t.Errorf("the guide takes %d commands", count)
	}
}

// TestTheGuide builds the programs, and runs itself again in namespaces of its own. Nothing that
// it starts or writes there outlasts it.
func TestTheGuide(t *testing.T) {
	if checkout := os.Getenv(checkoutVariable); checkout != "" {
		followGuide(t, checkout)
		return
	}
	t.Parallel()
	followApart(t, buildCheckout(t, "../../.."))
}

func requireNamespaces(t *testing.T) {
	if out, err := exec.Command("unshare", "--mount", "--net", "--pid", "--fork", "ip", "link", "add", "probe", "type", "veth").CombinedOutput(); err != nil {
		t.Skipf("it needs root, namespaces and iproute2: %v %s", err, out)
	}
}

// buildCheckout returns a folder with what the guide needs of a checkout: its programs, and its files for deploying.
func buildCheckout(t *testing.T, source string) string {
	requireNamespaces(t)
	checkout := t.TempDir()
	dist := filepath.Join(checkout, "dist", "linux-"+runtime.GOARCH)
	shell(t, source, fmt.Sprintf(`
		go build -o %[2]s/ ./cmd/wick ./cmd/wick-node $(ls -d ./cmd/wick-convert 2>/dev/null) ./cmd/lanternpost-desk ./cmd/lanternpost-page
		[ ! -e cmd/lanternpost-editor ] || go build -o %[2]s/ ./cmd/lanternpost-editor
		GOOS=js GOARCH=wasm GOFLAGS=-trimpath go build -o %[2]s/lanternpost.wasm ./cmd/lanternpost-wasm
		cp "$(go env GOROOT)/lib/wasm/wasm_exec.js" %[2]s/
		[ -e %[1]s/dist/linux-amd64 ] || ln -s %[2]s %[1]s/dist/linux-amd64
		mkdir %[1]s/docs
		cp -r docs/deploy %[1]s/docs/`, checkout, dist))
	return checkout
}

func followApart(t *testing.T, checkout string) {
	out, err := child.RunApart(t.Context(), []string{checkoutVariable + "=" + checkout}, child.Self(), "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=20m")
	t.Logf("%s", out)
	must.Succeed(t, err)
}

// shell runs a script that must succeed, and returns what it prints.
func shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", "alias lanternpost-editor=typing\n"+script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	return string(out)
}

var bucket = s3mem.New()

func emptyBuckets(t *testing.T) {
	for _, name := range []string{"tips", "tips-mirror"} {
		must.Succeed(t, errors.Join(bucket.ForceDeleteBucket(name), bucket.CreateBucket(name)))
	}
}

// makeInternet gives every host of the guide an address, and serves the bucket.
func makeInternet(t *testing.T, more ...string) {
	shell(t, ".", `
		mount -t proc proc /proc
		mount -t tmpfs -o mode=755 tmpfs /run
		mount -t tmpfs tmpfs /media
		mkdir /media/root /media/spare /media/editors `+home+`
		cp -a /etc /run/etc
		mount --bind /run/etc /etc
		cp -r testdata/stand-ins /run/
		ip link set lo up
		ip link add internet address 02:00:00:00:00:01 up type bridge
		ip address add 192.0.2.1/24 dev internet`)
	hosts := "127.0.0.1 localhost\n192.0.2.1 s3." + testnet.WebDomain + " objects." + testnet.WebDomain + "\n"
	listed := shell(t, "../../../docs", "cat deploy.md deploy/hosts.toml") + quoteHosts(append(more, "gate3"))
	for _, name := range regexp.MustCompile(`["@](\w+)\.example\.`).FindAllStringSubmatch(listed, -1) {
		if !strings.Contains(hosts, " "+name[1]+".") {
			hosts += fmt.Sprintf("192.0.2.%d %s.%s\n", strings.Count(hosts, "\n"), name[1], testnet.WebDomain)
		}
	}
	must.Succeed(t, os.WriteFile("/etc/hosts", []byte(hosts), 0o644))
	web := testnet.WriteCertificate(t, "/run")
	shell(t, ".", "install -D -m 644 /run/certificate.pem /etc/ssl/certs/guide.pem")

	must.Succeed(t, errors.Join(bucket.CreateBucket("tips"), bucket.CreateBucket("tips-mirror")))
	go http.ListenAndServeTLS("192.0.2.1:443", web.Certificate, web.Key, gofakes3.New(bucket).Server())

	t.Setenv("PATH", "/run/stand-ins:"+home+"/tipline/dist/linux-amd64:"+os.Getenv("PATH"))
	t.Setenv("HOME", home)
	t.Setenv("EDITOR", "editor")
	for _, name := range []string{"SSL_CERT_DIR", "HTTPS_PROXY", "https_proxy"} {
		t.Setenv(name, "")
	}
}

func followGuide(t *testing.T, checkout string) {
	m := readManual(t)
	makeInternet(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(shell(t, "/run/machines", "tail -n 8 desk*/log"))
		}
	})
	// Of five authorities the administrator would hold a majority, and need nobody's approval. The other tests have five.
	three := strings.Replace(m.steps, "$EDITOR hosts.toml\n", `$EDITOR hosts.toml; sed -i 's/, "[^"]*:4701"//g' hosts.toml`+"\n", 1)
	t.Log(shell(t, checkout, "set -x\n"+three))
	first := must.Get(wick.LoadNetwork(folder + "/network.toml"))(t)
	checkMonitoring(t, func() map[string]string { return scrape(t) })
	program := joinProgram(t)
	awaitReady(t, program)
	sendDocument(t, first, 1)
	readNames(t, program, "verified")
	m.follow(t, "See the desks' state", 1, "")

	do(t, `
		sed -i 's/"gate2.example.org"/&, "gate3.example.org"/' hosts.toml
		ssh root@gate3.example.org certbot -d gate3.example.org`)
	m.follow(t, "Change something", 1, "gate3 desk1 desk2 desk3")

	m.follow(t, "Change something", 1, "")

	wipe(t, "desk3")
	m.follow(t, "Replace a desk", 1, "desk4 desk1 desk2")
	openDocuments(t, "desk4", 1)

	m.follow(t, "Replace a desk", 1, "desk6 desk7 desk1 desk2 desk4")
	openDocuments(t, "desk7", 1)
	m.follow(t, "Replace a desk", 1, "desk1 desk2 desk4")
	wipe(t, "desk6", "desk7")

	m.follow(t, "Joining someone else's network", 3, "auth4 relay2c")
	m.follow(t, "Replacing an authority", 3, "auth1")
	// Nobody has sent the guest's relay the second replacement.
	testnet.Eventually(t, "a relay to save both replacements", func() bool {
		return strings.Count(do(t, "ssh root@relay2c.example.org cat /etc/wick/public/network.toml"), "[[replacement]]") == 2
	})

	m.follow(t, "Back up and restore", 1, "")
	wipe(t, "desk1", "desk2", "desk4")
	m.followTwice(t, "Back up and restore", "desk1 desk2 desk4")
	wipe(t, "desk1", "desk2", "desk4")
	emptyBuckets(t)
	m.follow(t, "Back up and restore", 1, "desk1 desk2 desk4")
	openDocuments(t, "desk2", 1)

	emptyBuckets(t)
	m.follow(t, "The archives", 1, "")
	openDocuments(t, "desk2", 1)
	must.Succeed(t, bucket.CreateBucket("tips2"))
	m.follow(t, "The archives", 1, "desk1 desk2 desk4")
	testnet.Eventually(t, "the new bucket to be filled", func() bool {
		_, err := bucket.HeadObject("tips2", "mark/0")
		return err == nil
	})
	must.Succeed(t, errors.Join(bucket.ForceDeleteBucket("tips"), bucket.ForceDeleteBucket("tips-mirror"), bucket.CreateBucket("tips-mirror")))
	openDocuments(t, "desk2", 1)

	sendDocument(t, first, 2) // which is in no backup
	do(t, "ssh root@desk1.example.org systemctl stop lanternpost-desk")
	wipe(t, "desk2", "desk4")
	m.follow(t, "When most disks are gone", 1, "")
	do(t, "ssh root@desk1.example.org mv /var/lib/wick/spool /var/lib/wick/kept")
	m.followTwice(t, "When most disks are gone", "desk1 desk2 desk4")
	openDocuments(t, "desk4", 2)

	// The stolen desk gives way to a clean machine, which must be filled by its peers and found no cluster of its own.
	wipe(t, "desk2")
	do(t, "cp service.key ~/stolen.key")
	// The thief has taken the bucket's mark too, which must hold up neither the revocation nor a later install.
	mark := must.Get(bucket.GetObject("tips2", "mark/0", nil))(t)
	must.Get(bucket.DeleteObject("tips2", "mark/0"))(t)
	must.Get(bucket.DeleteObject("tips-mirror", "mark/0"))(t)
	m.follow(t, "After a theft", 1, "desk1 desk2 desk4")
	do(t, "sh install.sh desk1.example.org")
	must.Get(bucket.PutObject("tips2", "mark/0", mark.Metadata, mark.Contents, mark.Size, nil))(t)
	sendDocument(t, first, 3)
	openDocuments(t, "desk2", 3)
	readNames(t, rejoinProgram(t, "desk2"), "verified verified verified")

	m.follow(t, "Cells", 1, "desk5 desk1 desk2 desk4")
	m.follow(t, "Cells", 2, "desk5")
	do(t, "ssh root@desk1.example.org 'wick cluster open /etc/wick/intake.toml 1 && wick cluster close /etc/wick/intake.toml 1'")
	testnet.Eventually(t, "the closed cell to be retired", func() bool { return exec.Command("sh", "-ec", m.blocks["Cells"][0]).Run() == nil })
	m.blocks["Cells"] = m.blocks["Cells"][1:]
	wipe(t, "desk5")
	do(t, "head -c -$(wc -c <~/cell1/stanza.toml) hosts.toml >rest && mv rest hosts.toml")
	m.follow(t, "Cells", 1, "desk1 desk2 desk4")
	checkMistakes(t)
	delete(m.blocks, "Three sites")                  // see TestALostSiteIsReplaced
	delete(m.blocks, "Sealing an existing newsroom") // see TestUpgradeByTheGuide
	for heading, left := range m.blocks {
		if len(left) > 0 {
			t.Errorf("%d blocks under %q have not been run", len(left), heading)
		}
	}
}

// wipe leaves of each machine no file of Wick's.
func wipe(t *testing.T, desks ...string) {
	for _, desk := range desks {
		do(t, "ssh root@"+desk+".example.org 'systemctl stop lanternpost-desk && rm -rf /var/lib/wick /etc/wick /usr/local/bin/* /root/*'")
	}
}

// sendDocument is a source that has only the first network file, although most of its authorities may be gone.
func sendDocument(t *testing.T, network *wick.Network, source byte) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	receipts := make(chan lanternpost.Entry, 1)
	cfg := lanternpost.Config{
		Wick:   wick.Config{Network: network, Dir: fmt.Sprint(home, "/source", source), Proxy: wick.NoProxy, Web: true},
		Secret: lanternpost.Secret{source},
		Events: lanternpost.Events{Receipt: func(e lanternpost.Entry) { receipts <- e }},
	}
	address := must.Get(intake.KeyAddress("/media/root/root.key"))(t)
	conversation := must.Get(lanternpost.Open(ctx, address, cfg))(t)
	defer conversation.Close()
	must.Get(conversation.Upload(ctx, "1", "minutes.txt", strings.NewReader("the minutes")))(t)
	select {
	case receipt := <-receipts:
		if !receipt.Document.Sealed || receipt.Document.Verdict != lanternpost.Verified {
			t.Errorf("the receipt is %+v", receipt.Document)
		}
	case <-ctx.Done():
		t.Fatal("no receipt came")
	}
}

// openDocuments has a new editor download every source's document from a desk, and open it with the editors' stick.
func openDocuments(t *testing.T, desk string, want int) {
	get := signIn(t, renamed(desk+".example.org"))
	var inbox struct{ Conversations []struct{ ID string } }
	testnet.Eventually(t, "the inbox to have every conversation", func() bool {
		return json.Unmarshal(get("conversations"), &inbox) == nil && len(inbox.Conversations) == want
	})
	for _, c := range inbox.Conversations {
		must.Succeed(t, os.WriteFile(home+"/download", get("conversations/"+c.ID+"/documents/0"), 0o600))
		if text := do(t, "age -d -i /media/editors/documents.key ~/download"); text != "the minutes" {
			t.Errorf("a document says %q", text)
		}
	}
}

// signIn makes an account, and returns a way to ask the desk's API.
func signIn(t *testing.T, host string) (get func(route string) []byte) {
	name := "e" + strings.ToLower(rand.Text()[:8]) // a name begins with a letter
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	invitation := do(t, "ssh root@"+host+" lanternpost-desk invite /etc/wick/desk.toml "+name+" 2>/dev/null")
	return join(t, client, name, invitation, "https://"+host+":8443")
}

// join takes up an invitation, and signs in at a desk or at an editor's program.
func join(t *testing.T, client *http.Client, name, invitation, server string) (get func(route string) []byte) {
	const (
		passphrase = "four unrelated words here"
		secret     = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	)
	code := func(ahead time.Duration) string { return must.Get(totp.GenerateCode(secret, time.Now().Add(ahead)))(t) }
	must.Get(client.PostForm(strings.TrimSpace(invitation), url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {code(0)}}))(t).Body.Close()

	var login struct{ Token string }
	ask := func(method, route, body string) []byte {
		request := must.Get(http.NewRequest(method, server+"/api/"+route, strings.NewReader(body)))(t)
		request.Header.Set("Authorization", "Bearer "+login.Token)
		response := must.Get(client.Do(request))(t)
		defer response.Body.Close()
		answer := must.Get(io.ReadAll(response.Body))(t)
		if response.StatusCode != http.StatusOK {
			t.Logf("%s gave %s: %s", route, response.Status, answer)
		}
		return answer
	}
	credentials := fmt.Sprintf(`{"name": %q, "passphrase": %q, "code": %q}`, name, passphrase, code(30*time.Second))
	must.Succeed(t, json.Unmarshal(ask("POST", "login", credentials), &login))
	return func(route string) []byte { return ask("GET", route, "") }
}

// checkMistakes wants each to fail with advice, and to leave the desk and the folder as they were.
func checkMistakes(t *testing.T) {
	const state = "ssh root@desk1.example.org 'cat /etc/wick/desk.toml && systemctl is-active lanternpost-desk'"
	// No check can see that another program has port 9471, so the relay is started, and stops.
	const takePort = `ssh root@relay1a.example.org 'openssl s_server -accept 127.0.0.1:9471 -nocert -www </dev/null >/dev/null 2>&1 &
		until grep -q :24FF /proc/net/tcp; do kill -0 $! || exit; sleep 0.02; done'; `
	before := do(t, state)
	for script, want := range map[string]string{
		`sed -i s/keep_days/keep_daze/ hosts.toml; wick network init`:                                                              `unknown key "keep_daze"; remove it, or check its spelling`,
		`sed -i 's/^.desk.$/node.metrics = ":99999"\n&/' hosts.toml; wick network init`:                                            "set metrics to a port",
		`echo mine >install.sh; wick network init || ! grep mine install.sh`:                                                       "install.sh was not written by",
		`rm machines/order; wick network init`:                                                                                     "machines was not written by",
		`cp ~/stolen.key service.key; cp ~/stolen.key machines/desk1.example.org/etc/service.key; sh install.sh desk1.example.org`: "from before a revocation",
		`cp /media/root/root.key .; wick key revoke root.key service.key --keep-all; wick network status`:                          "revocation is not published",
		`echo x >machines/desk1.example.org/etc/bucket.key; sh install.sh desk1.example.org`:                                       "the access key, then the secret key",
		`sed -i s/0.0.0.0/192.0.2.201/ machines/relay1a.example.org/etc/relay.toml; sh install.sh relay1a.example.org`:             "cannot listen on 192.0.2.201",
		`sed -i s/9470/4700/ machines/relay1a.example.org/etc/relay.toml; sh install.sh relay1a.example.org`:                       "cannot listen on both",
		takePort + `sed -i s/9470/9471/ machines/relay1a.example.org/etc/relay.toml; sh install.sh relay1a.example.org`:            "wick@relay has stopped",
	} {
		out := do(t, "rm -rf ~/copy && mkdir ~/copy && cp -r *.* machines keys desk-files founders ~/copy && ln -s $PWD/dist ~/copy && cd ~/copy && ! ("+script+")")
		if !strings.Contains(out, want) || do(t, state) != before {
			t.Errorf("%s gave:\n%s", script, out)
		}
	}
}

// scrape returns the metrics of each machine in the folder.
func scrape(t *testing.T) map[string]string {
	pages := make(map[string]string)
	for host := range strings.FieldsSeq(do(t, "cat machines/order")) {
		pages[host] = do(t, "ssh root@"+host+" curl -sSf http://127.0.0.1:9470/metrics")
	}
	return pages
}
