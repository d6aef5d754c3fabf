package deploy_test

import (
	"io"
	"os"
	"regexp"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/rigs/must"
)

// The spare has missed two renewals. The cell's folder is given the files that the manual says.
func TestACellThatWasAddedWithTheSpareRootCanBeRenewed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	const bucket = "[desk]\none_archive = true\n[desk.bucket]\nurl = 'https://s3.example.org/tips'\n"
	const others = "authorities = ['a']\nlayer1 = ['r1']\nlayer2 = ['r2']\nlayer3 = ['r3']\ngateways = ['g']\nhold = '1s'\nweb = false\n"
	shell(t, dir, "mkdir -p main/dist main/desk-files cell1")
	hosts := dir + "/main/hosts.toml"
	cell := dir + "/cell1/hosts.toml"
	first := dir + "/first"
	spare := dir + "/spare"
	must.Succeed(t, os.WriteFile(hosts, []byte(others+"desks = ['d1']\n"+bucket), 0o600))
	must.Succeed(t, os.WriteFile(cell, []byte("cell = 1\ndesks = ['d5']\n"+bucket), 0o600))
	must.Get(intake.NewKey(first))(t)
	must.Succeed(t, deploy.Init(hosts, first, io.Discard))
	shell(t, dir, "cp first spare")
	for range 2 {
		must.Succeed(t, deploy.Init(hosts, first, io.Discard))
	}
	for i, block := range readManual(t).blocks["Cells"][:2] { // which add the cell, and renew it
		shell(t, dir+"/main", regexp.MustCompile(`cp .* `).FindString(block)+"../cell1/")
		must.Succeed(t, deploy.Join(cell, spare, io.Discard))
		if i == 0 {
			shell(t, dir, "cat cell1/stanza.toml >>main/hosts.toml")
		}
		must.Succeed(t, deploy.Init(hosts, spare, io.Discard))
	}
}
