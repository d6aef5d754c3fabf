package deploy_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/child"
	"example.org/wick/internal/must"
	"example.org/wick/internal/testnet"
	"example.org/wick/lanternpost"
)

const (
	// checkoutVariable names the built checkout, for the test's second run of itself, inside the namespaces.
	checkoutVariable = "WICK_GUIDE_CHECKOUT"
	// mostCommands is the most that the guide's six steps may take.
	mostCommands = 25

	home = "/run/home"
)

var (
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	hereText   = regexp.MustCompile(`(?s)<<END\n.*?\nEND`)
)

// guide returns the commands of docs/deploy.md: those of its six steps, and the rest.
func guide(t *testing.T) (steps, rest string) {
	text := string(must.Get(os.ReadFile("../../docs/deploy.md"))(t))
	text = strings.ReplaceAll(text, "example.org", testnet.WebDomain)
	commands := func(text string) (script string) {
		for _, block := range shellBlock.FindAllStringSubmatch(text, -1) {
			script += block[1]
		}
		return script
	}
	steps, rest, _ = strings.Cut(text, "## Watch it")
	return commands(steps), commands(rest)
}

func TestTheGuideIsShort(t *testing.T) {
	steps, _ := guide(t)
	count := strings.Count(hereText.ReplaceAllString(steps, ""), "\n")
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
	if out, err := exec.Command("unshare", "--mount", "--net", "--pid", "--fork", "ip", "link", "add", "probe", "type", "veth").CombinedOutput(); err != nil {
		t.Skipf("it needs root, namespaces and iproute2: %v %s", err, out)
	}
	checkout := t.TempDir()
	dist := filepath.Join(checkout, "dist", "linux-"+runtime.GOARCH)
	shell(t, "../..", fmt.Sprintf(`
		go build -o %[2]s/ ./cmd/wick ./cmd/wick-node ./cmd/lanternpost-desk ./cmd/lanternpost-page
		GOOS=js GOARCH=wasm GOFLAGS=-trimpath go build -o %[2]s/lanternpost.wasm ./cmd/lanternpost-wasm
		cp "$(go env GOROOT)/lib/wasm/wasm_exec.js" %[2]s/
		[ -e %[1]s/dist/linux-amd64 ] || ln -s %[2]s %[1]s/dist/linux-amd64
		mkdir %[1]s/docs
		cp -r docs/deploy %[1]s/docs/`, checkout, dist))

	out, err := child.RunApart(t.Context(), []string{checkoutVariable + "=" + checkout}, child.Self(), "-test.run=^TestTheGuide$", "-test.v", "-test.timeout=8m")
	t.Logf("%s", out)
	must.Succeed(t, err)
}

// shell runs a script that must succeed, and returns what it prints.
func shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	return string(out)
}

// makeInternet gives every host of the guide an address, and serves the bucket.
func makeInternet(t *testing.T, script string) {
	shell(t, ".", `
		mount -t proc proc /proc
		mount -t tmpfs -o mode=755 tmpfs /run
		mount -t tmpfs tmpfs /media
		mkdir /media/root /media/editors `+home+`
		cp -a /etc /run/etc
		mount --bind /run/etc /etc
		cp -r testdata/stand-ins /run/
		ip link set lo up
		ip link add internet address 02:00:00:00:00:01 up type bridge
		ip address add 192.0.2.1/24 dev internet`)
	hosts := "127.0.0.1 localhost\n192.0.2.1 s3." + testnet.WebDomain + "\n"
	listed := script + string(must.Get(os.ReadFile("../../docs/deploy/hosts.toml"))(t))
	for _, name := range regexp.MustCompile(`"(\w+)\.example\.`).FindAllStringSubmatch(listed, -1) {
		if !strings.Contains(hosts, " "+name[1]+".") {
			hosts += fmt.Sprintf("192.0.2.%d %s.%s\n", strings.Count(hosts, "\n"), name[1], testnet.WebDomain)
		}
	}
	must.Succeed(t, os.WriteFile("/etc/hosts", []byte(hosts), 0o644))
	web := testnet.WriteCertificate(t, "/run")
	shell(t, ".", "install -D -m 644 /run/certificate.pem /etc/ssl/certs/guide.pem")

	bucket := s3mem.New()
	must.Succeed(t, bucket.CreateBucket("tips"))
	go http.ListenAndServeTLS("192.0.2.1:443", web.Certificate, web.Key, gofakes3.New(bucket).Server())

	t.Setenv("PATH", "/run/stand-ins:"+home+"/tipline/dist/linux-amd64:"+os.Getenv("PATH"))
	t.Setenv("HOME", home)
	t.Setenv("EDITOR", "editor")
	for _, name := range []string{"SSL_CERT_DIR", "HTTPS_PROXY", "https_proxy"} {
		t.Setenv(name, "")
	}
}

func followGuide(t *testing.T, checkout string) {
	steps, rest := guide(t)
	makeInternet(t, steps+rest)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(shell(t, "/run/machines", "tail -n 8 */log"))
		}
	})
	const folder = home + "/tipline"
	t.Log(shell(t, checkout, "set -x\n"+steps))
	first := must.Get(wick.LoadNetwork(folder + "/network.toml"))(t)
	checkMonitoring(t, func() map[string]string { return scrape(t, folder) })

	shell(t, folder, ": >/run/machines/started")
	// The stolen desk gives way to a clean machine, which must be filled by its peers and found no cluster of its own.
	wipe := "ssh root@desk2." + testnet.WebDomain + " 'systemctl stop lanternpost-desk && rm -r /var/lib/wick /etc/wick'\n"
	t.Log(shell(t, folder, "set -x\n"+strings.Replace(rest, "stolen=", wipe+"stolen=", 1)))
	started := strings.ReplaceAll(shell(t, folder, "xargs </run/machines/started"), "."+testnet.WebDomain, "")
	if want := "desk1 desk2 desk3 auth4 relay2c auth1 desk1 desk2 desk3\n"; started != want {
		t.Errorf("the later commands started %s, and should have started only %s", started, want)
	}
	// Nobody has sent the guest's relay the second replacement.
	testnet.Eventually(t, "a relay to save both replacements", func() bool {
		file := shell(t, folder, "ssh root@relay2c."+testnet.WebDomain+" cat /etc/wick/public/network.toml")
		return strings.Count(file, "[[replacement]]") == 2
	})
	awaitCluster(t, "desk2."+testnet.WebDomain)
	sendDocument(t, first)
	checkBadSettingsChangeNothing(t, folder)
}

func awaitCluster(t *testing.T, desk string) {
	testnet.Eventually(t, "the desks to serve", func() bool {
		return exec.Command("ssh", "root@"+desk, "wick cluster status /etc/wick/intake.toml").Run() == nil
	})
}

// sendDocument is a source that has only the first network file, most of whose authorities are gone.
func sendDocument(t *testing.T, network *wick.Network) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	receipts := make(chan lanternpost.Entry, 1)
	cfg := lanternpost.Config{
		Wick:   wick.Config{Network: network, Dir: home + "/source", Proxy: wick.NoProxy, Web: true},
		Secret: lanternpost.Secret{1},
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

func checkBadSettingsChangeNothing(t *testing.T, folder string) {
	desk := "desk1." + testnet.WebDomain
	out := shell(t, folder, `
		ssh root@`+desk+` cat /etc/wick/desk.toml >before
		sed -i s/keep_days/keep_daze/ hosts.toml
		wick network init
		sh install.sh `+desk+` && exit 1
		ssh root@`+desk+` cat /etc/wick/desk.toml | cmp - before
		ssh root@`+desk+` systemctl is-active lanternpost-desk`)
	if !strings.Contains(out, `unknown key "keep_daze"; remove it, or check its spelling`) {
		t.Errorf("a misspelt setting gave:\n%s", out)
	}
}

// scrape returns the metrics of each machine in the folder.
func scrape(t *testing.T, folder string) map[string]string {
	pages := make(map[string]string)
	for host := range strings.FieldsSeq(shell(t, folder, "cat machines/order")) {
		if strings.HasPrefix(host, "desk") {
			awaitCluster(t, host)
		}
		pages[host] = shell(t, folder, "ssh root@"+host+" curl -sSf http://127.0.0.1:9470/metrics")
	}
	return pages
}
