package deploy_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
)

// siteOf returns the machines of a site, from 1.
func siteOf(n int) []string {
	return strings.Fields(fmt.Sprintf("auth%[1]d desk%[1]d gate%[1]d relay1%[2]c relay2%[2]c relay3%[2]c", n, 'a'+n-1))
}

func quoteHosts(names []string) string {
	return `"` + strings.Join(names, `.example.org", "`) + `.example.org"`
}

func TestALostSiteIsReplaced(t *testing.T) {
	checkout := os.Getenv(checkoutVariable)
	if checkout == "" {
		t.Parallel()
		followApart(t, buildCheckout(t, "../../.."))
		return
	}
	m := readManual(t)
	makeInternet(t, slices.Concat(siteOf(3), siteOf(4))...)
	t.Log(shell(t, checkout, "set -x\n"+m.steps))
	awaitReady(t, joinProgram(t))
	sites := `operator = "the-paper"\n[sites]\n`
	for i, name := range []string{"north", "south", "west"} {
		sites += fmt.Sprintf(`%s = [%s]\n`, name, quoteHosts(siteOf(i+1)))
	}
	t.Log(do(t, `
		sed -i -E 's/"(relay.)b.example.org"/&, "\1c.example.org"/; s/"gate2.example.org"/&, "gate3.example.org"/' hosts.toml
		sed -i 's/^.desk.$/`+sites+`&/' hosts.toml
		ssh root@gate3.example.org certbot -d gate3.example.org
		wick network init
		sh install.sh
		wick network status --wait 2m`))
	before := must.Get(wick.LoadNetwork(folder + "/network.toml"))(t)
	sendDocument(t, before, 1)

	for i, lost := range siteOf(3) {
		do(t, fmt.Sprintf(`
			ssh root@%[1]s.example.org ip link set eth0 down
			mv /run/machines/%[1]s.example.org/pid ~/lost-%[1]s # so that ssh fails
			sed -i s/%[1]s/%[2]s/ hosts.toml`, lost, siteOf(4)[i]))
	}
	sendDocument(t, before, 2)
	do(t, "sed -i s/^west/east/ hosts.toml")
	t.Log(do(t, "set -x\n"+strings.Join(m.blocks["Three sites"], "")))

	do(t, "ssh root@desk1.example.org 'wick cluster status /etc/wick/intake.toml --serving && systemctl stop lanternpost-desk'")
	sendDocument(t, before, 3)
	openDocuments(t, "desk4", 3)
}
