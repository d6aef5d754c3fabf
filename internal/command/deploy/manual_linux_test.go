package deploy_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// pretend runs a block of the manual as an operator's shell would, which goes on after a failure. It returns what was run.
// Its home and the machine's /root are folders, and the commands do nothing, but for `wick cluster replace`, which fails.
func pretend(t *testing.T, before, block string) string {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(dir+"/block", []byte(strings.NewReplacer("/media/root/", "root/", "/root/", "root/").Replace(block)), 0o600))
	return shell(t, dir, `
		export HOME=$PWD
		mkdir -p bin root/backup
		touch done hosts.toml root/root.key
		echo 'shift; PATH=$PWD/bin:$PATH sh -c "$*"' >bin/ssh
		for name in scp wick lanternpost-desk install.sh; do echo "echo $name >>done; [ \"\${2:-}\" != replace ]" >bin/$name; done
		sed -i '1i [ "$2" != answer ] || { shift 3; exec "$@"; }' bin/wick
		chmod +x bin/*
		cp bin/install.sh .
		`+before+`
		PATH=$PWD/bin:$PATH sh block >/dev/null 2>&1 || true
		xargs <done`)
}

func TestTheManualCopiesNoBackupOverAnother(t *testing.T) {
	t.Parallel()
	block := readManual(t).blocks["Back up and restore"][2]
	if done := pretend(t, "", block); done != "install.sh scp lanternpost-desk install.sh\n" {
		t.Errorf("on a new machine it runs %s", done)
	}
	if done := pretend(t, "touch root/backup/spool.backup", block); done != "install.sh\n" {
		t.Errorf("on a machine that has a backup it runs %s", done)
	}
}

func TestTheManualFetchesNoBackupOverAnother(t *testing.T) {
	t.Parallel()
	blocks := readManual(t).blocks
	for name, block := range map[string]string{"backup": blocks["Back up and restore"][0], "salvage": blocks["When most disks are gone"][0]} {
		for _, end := range []string{"true", "false"} {
			before := `
				mkdir ` + name + `
				echo whole >` + name + `/spool.backup
				echo 'mkdir -p "$3/${2#*:}"; echo part >"$3/${2#*:}/spool.backup"; ` + end + `' >bin/scp`
			done := pretend(t, before, block+"cat */spool.backup */*/spool.backup >done\n")
			if !strings.Contains(done, "whole") || !strings.Contains(done, "part") {
				t.Errorf("after a %s whose copy ends with %s, there is only: %s", name, end, done)
			}
		}
	}
}

func TestTheManualKeepsTheBackupThatAnotherFileReplaces(t *testing.T) {
	t.Parallel()
	text := must.Get(os.ReadFile("../../../docs/deploy.md"))(t)
	command := regexp.MustCompile("To restore such a file[^`]*`([^`]*)`").FindSubmatch(text)[1]
	shell(t, t.TempDir(), "echo whole >spool.backup; echo part >FILE; "+string(command)+"; grep part spool.backup; grep whole spool.*")
}

func TestTheManualInstallsNoDeskWhoseReplacementWasRefused(t *testing.T) {
	t.Parallel()
	if done := pretend(t, "", readManual(t).blocks["Replace a desk"][0]); done != "wick wick\n" {
		t.Errorf("it runs %s", done)
	}
}
