package deploy_test

import (
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
)

// TestTheGuideFromThePackage installs the Debian package over a /usr of its own, which all its machines share.
func TestTheGuideFromThePackage(t *testing.T) {
	checkout := os.Getenv(checkoutVariable)
	if checkout == "" {
		t.Parallel()
		if _, err := exec.LookPath("dpkg"); err != nil {
			t.Skip("there is no dpkg")
		}
		checkout = buildCheckout(t, "../../..")
		shell(t, "../../..", "make package FROM="+checkout+"/dist/linux-"+runtime.GOARCH)
		followApart(t, checkout)
		return
	}
	page := string(must.Get(os.ReadFile("../../../docs/deploy.md"))(t))
	first := regexp.MustCompile("In place of step 1, run `(.*)`").FindStringSubmatch(page)[1]
	steps := readManual(t).steps
	steps = steps[strings.Index(steps, "$EDITOR"):]
	install := "dpkg --install " + checkout + "/dist/wick-linux-" + runtime.GOARCH + ".deb"

	makeInternet(t)
	shell(t, "/", `
		for folder in /usr /var/lib/dpkg /var/log; do
			mkdir -p /run/upper$folder /run/work$folder
			mount -t overlay -o lowerdir=$folder,upperdir=/run/upper$folder,workdir=/run/work$folder overlay $folder
		done
		`+install)
	t.Log(shell(t, home, first+"\n"+steps))
	awaitReady(t, joinProgram(t))
	network := must.Get(wick.LoadNetwork(folder + "/network.toml"))(t)
	sendDocument(t, network, 1)
	checkExpiries(t)
	if said := do(t, "ssh root@desk1.example.org lanternpost-desk --version"); !regexp.MustCompile(`^lanternpost-desk \S+\n$`).MatchString(said) {
		t.Errorf("its version is %q", said)
	}

	do(t, `ssh root@desk1.example.org '$(sed -n s/^ExecStart=//p /lib/systemd/system/lanternpost-backup.service) && test -s /root/backup/spool.backup'`)

	// Installing it again restarts nothing until install.sh does, which also takes away a program from before the package.
	started := do(t, `
		: >/run/machines/started
		dpkg-deb --control `+checkout+`/dist/*.deb /run/control
		ssh root@desk2.example.org /run/control/postinst configure
		ssh root@relay1a.example.org cp /bin/false /usr/local/bin/wick-node
		test ! -s /run/machines/started
		sh install.sh relay1a.example.org desk1.example.org desk2.example.org >/dev/null
		xargs </run/machines/started`)
	if want := renamed("relay1a.example.org desk2.example.org\n"); started != want {
		t.Errorf("install.sh started %q, and should have started %q", started, want)
	}
	openDocuments(t, "desk2", 1)

	do(t, "dpkg --purge wick && test ! -e /usr/lib/wick && test ! -L /usr/bin/wick")
}

// checkExpiries is for a line that has just been set up.
func checkExpiries(t *testing.T) {
	listed := do(t, "wick network expiries && ! wick network expiries --days 31")
	t.Log(listed)
	for row, want := range map[string]int{
		`(29|30) +ok +the key list`: 1, `(29|30) +due +the key list`: 1, `(89|90) +ok +the certificate of desk`: 6,
		`89 +ok +the web certificate of wss://gate`: 4, `819 +ok +the editors' certificate of desk`: 6,
	} {
		if got := len(regexp.MustCompile(row).FindAllString(listed, -1)); got != want {
			t.Errorf("%d rows have %s", got, row)
		}
	}
}
