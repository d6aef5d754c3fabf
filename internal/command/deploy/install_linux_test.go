package deploy_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// pretendMachines lays out install.sh with two relays and two desks, which all run and need a restart. Their ssh does nothing but
// note what it is asked to change, in the file done, and first runs the script in the file fault.
const pretendMachines = `
	mkdir -p bin keys dist/linux-amd64
	cd dist/linux-amd64 && touch wick wick-convert wick-node lanternpost-desk && cd ../..
	touch service.key done
	for host in relay1 relay2 desk1 desk2; do
		mkdir -p machines/$host/etc
		echo $host >>machines/order
		printf %s ${host%?} >machines/$host/role
		touch keys/$host.key machines/$host/etc/identity.key machines/$host/etc/service.key $host.runs
	done
	echo : >bin/sleep
	cat >bin/ssh <<'END'
#!/bin/sh
[ "$1" != -n ] && cat >/dev/null || shift
host=${1#root@}
. ./fault
case "$*" in
*uname*) echo x86_64 ;;
*is-active*) [ -e $host.runs ] ;;
*"test -e /var/lib/wick/spool") [ -e $host.spool ] ;;
*"systemctl start"*) echo start $host >>done ;;
*"systemctl restart"*) echo restart $host >>done ;;
*"cluster create"*) echo found $host >>done ;;
esac
END
	chmod +x bin/*
`

func TestInstallGoesNoFurtherThanAFault(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, fault, done string }{
		"none": {done: "restart relay1 restart relay2 restart desk1 restart desk2"},
		"a connection is refused when it asks whether a node runs": {
			fault: `case "$*" in *relay1*is-active*) [ -e refused ] || { touch refused; exit 255; } esac`,
		},
		"or whether it needs a restart": {fault: `case "$*" in *relay1*"test -e"*) exit 255; esac`},
		"a setting stops each node": {
			fault: `case "$*" in *"systemctl restart"*) rm $host.runs; esac`, done: "restart relay1",
		},
		"and it is run again":                  {before: "rm relay1.runs", done: "start relay1"},
		"a new desk's name is mistyped":        {before: "rm desk?.runs", fault: "[ $host != desk2 ] || exit 255"},
		"a copy from before the first install": {before: "rm desk?.runs", fault: `case "$*" in *"check --new"*) exit 1; esac`, done: "restart relay1 restart relay2"},
		"with no archive, and one disk left":   {before: "rm desk?.runs; touch desk2.spool", done: "restart relay1 restart relay2"},
		"init has not followed a revocation":   {before: "echo revoked >service.key"},
		"or the deletion of a stolen identity": {before: "rm keys/desk2.key"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			script := must.Get(os.ReadFile("../../../docs/deploy/install.sh"))(t)
			must.Succeed(t, errors.Join(os.WriteFile(dir+"/install.sh", script, 0o600), os.WriteFile(dir+"/fault", []byte(c.fault), 0o600)))
			shell(t, dir, pretendMachines+c.before)
			said, err := exec.Command("sh", "-c", `PATH=$0/bin:$PATH sh $0/install.sh --new`, dir).CombinedOutput()
			done := strings.Join(strings.Fields(string(must.Get(os.ReadFile(filepath.Join(dir, "done")))(t))), " ")
			if (err == nil) != (name == "none") || done != c.done {
				t.Errorf("it has done %q, and gives %v:\n%s", done, err, said)
			}
		})
	}
}

// The stand-ins' desks have no spool and no archive, whether they are new or have lost both.
func TestACopyOfTheFolderFoundsNoCellAgainThatHasLostEverything(t *testing.T) {
	t.Parallel()
	for made, back := range map[string]string{"before": "rm founders", "during": "echo desk2 >founders"} {
		dir := t.TempDir()
		script := must.Get(os.ReadFile("../../../docs/deploy/install.sh"))(t)
		fault := `case "$*" in *"systemctl start"*) touch $host.runs; esac`
		must.Succeed(t, errors.Join(os.WriteFile(dir+"/install.sh", script, 0o600), os.WriteFile(dir+"/fault", []byte(fault), 0o600)))
		shell(t, dir, pretendMachines+`
			rm desk?.runs
			PATH=$PWD/bin:$PATH
			sh install.sh --new
			grep found done
			rm desk?.runs
			`+back+`
			: >done
			sh install.sh || true`)
		if done := must.Get(os.ReadFile(dir + "/done"))(t); strings.Contains(string(done), "found") {
			t.Errorf("a copy from %s the first install has made an empty cluster:\n%s", made, done)
		}
	}
}

// With the same files on its disk, the next would die at its next start, and take the majority with it.
func TestInstallSendsNoSecondNodeWhatHasStoppedTheFirst(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"relay", "desk"} {
		dir := t.TempDir()
		script := must.Get(os.ReadFile("../../../docs/deploy/install.sh"))(t)
		fault := `case "$*" in
			*setup.sh*) touch $host.sent ;;
			*` + role + `1*"systemctl restart"*) rm $host.runs ;;
			*"wick cluster"*) [ -e desk1.runs ] || exit 1 ;;
		esac`
		must.Succeed(t, errors.Join(os.WriteFile(dir+"/install.sh", script, 0o600), os.WriteFile(dir+"/fault", []byte(fault), 0o600)))
		shell(t, dir, pretendMachines+"touch founders")
		for _, run := range []string{"first", "second"} {
			said, err := exec.Command("sh", "-c", `PATH=$0/bin:$PATH sh $0/install.sh`, dir).CombinedOutput()
			if sent := must.Get(filepath.Glob(dir + "/" + role + "?.sent"))(t); err == nil || len(sent) != 1 {
				t.Errorf("the %s run leaves %q, and gives %v:\n%s", run, sent, err, said)
			}
		}
	}
}

func TestInstallExcusesOnlyAGuestThatWaitsForTheRoster(t *testing.T) {
	t.Parallel()
	const noView = "it has yet to get a view of the mix network"
	for _, c := range []struct {
		before, why string
		exit        string
	}{{"touch stanza.toml", noView, "3"}, {"touch stanza.toml", "its certificate has run out", "1"}, {"", noView, "1"}} {
		dir := t.TempDir()
		script := must.Get(os.ReadFile("../../../docs/deploy/install.sh"))(t)
		fault := `case "$*" in *"cluster status"*) echo serves no source, since ` + c.why + `; exit 1; esac`
		must.Succeed(t, errors.Join(os.WriteFile(dir+"/install.sh", script, 0o600), os.WriteFile(dir+"/fault", []byte(fault), 0o600)))
		shell(t, dir, pretendMachines+c.before)
		said, err := exec.Command("sh", "-c", `PATH=$0/bin:$PATH sh $0/install.sh`, dir).CombinedOutput()
		if err == nil || err.Error() != "exit status "+c.exit || !strings.Contains(string(said), "serves no source") {
			t.Errorf("with %+v it gives %v:\n%s", c, err, said)
		}
	}
}
