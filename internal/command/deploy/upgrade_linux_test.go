package deploy_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
)

// TestUpgradeByTheGuide sets a tip line up by the earlier release's guide, and follows docs/upgrades.md.
func TestUpgradeByTheGuide(t *testing.T) {
	if checkout := os.Getenv(checkoutVariable); checkout != "" {
		followUpgrade(t, checkout)
		return
	}
	t.Parallel()
	if exec.Command("git", "cat-file", "-e", fixture.Level4).Run() != nil {
		t.Skip("this copy has no history that holds", fixture.Level4)
	}
	checkout := buildCheckout(t, "../../..")
	source := t.TempDir()
	shell(t, "../../..", "git archive "+fixture.Level4+" | tar -x -C "+source)
	earlier := buildCheckout(t, source)
	shell(t, source, "cp docs/deploy.md "+earlier+"/docs/ && go build -o "+earlier+"/ ./cmd/lanternpost")
	must.Succeed(t, os.Symlink(earlier, checkout+"/earlier"))
	followApart(t, checkout)
}

// earlierSource sends a document with the earlier release's program, which is in the present folder.
const earlierSource = `
	printf 'the minutes' >~/minutes.txt
	: >~/said
	{
		echo
		timeout 60 sh -c "until grep -q -E '^    [a-z -]+$' ~/said; do sleep 0.1; done"
		printf '%s\n' '' "$(grep -E '^    [a-z -]+$' ~/said)" "/send $HOME/minutes.txt" yes
	} | LC_ALL=C timeout 120 ./lanternpost chat --slow-link --network ~/tipline/network.toml \
		"$(lanternpost-desk address ~/tipline/machines/desk1.*/etc/desk.toml)" >~/said`

func followUpgrade(t *testing.T, checkout string) {
	earlier := checkout + "/earlier"
	steps := readCommands(t, "../../../docs/upgrades.md").blocks["To a new level"]
	makeInternet(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(shell(t, "/run/machines", "tail -n 8 desk*/log"))
		}
	})
	wantSaid := func(said, want string) {
		t.Helper()
		if !strings.Contains(said, want) {
			t.Errorf("%q is not in:\n%s", want, said)
		}
	}
	shell(t, earlier, readCommands(t, earlier+"/docs/deploy.md").steps)
	shell(t, earlier, earlierSource)

	wantSaid(do(t, "! "+checkout+"/dist/linux-amd64/wick network init"), "wick key cells")
	shell(t, checkout, steps[0])
	do(t, steps[2]) // which is for level 4
	wantSaid(do(t, "! wick network init"), "[[desk.mirror]]")
	do(t, `sed -i 's|^.desk.bucket.|[[desk.mirror]]\nurl = "https://objects.example.org/tips-mirror"\ncredentials = "bucket.key"\n&|' hosts.toml`)
	wantSaid(do(t, "wick network init; ! sh install.sh desk1.example.org"), "wick-convert spool") // which has stopped nothing
	t.Log(do(t, "set -x\n"+steps[1]))
	sendDocument(t, must.Get(wick.LoadNetwork(folder+"/network.toml"))(t), 1)
	openDocuments(t, "desk3", 2)
	wantSaid(do(t, "sh install.sh desk1.example.org"), "needs no restart")

	sealing := readManual(t).blocks["Sealing an existing newsroom"]
	wantSaid(do(t, "set -x\n"+sealing[0]), "sources are told that they were not until")
	program := rejoinProgram(t, "desk1")
	do(t, sealing[1])
	awaitReady(t, program)
	sendDocument(t, must.Get(wick.LoadNetwork(folder+"/network.toml"))(t), 2)
	readNames(t, program, "verified plain plain")
	wantSaid(do(t, sealing[2]), "Conversations sealed: 2.")
	do(t, "rm ~/.lanternpost-editor/index")
	readNames(t, rejoinProgram(t, "desk2"), "verified stored stored")
	openDocuments(t, "desk3", 3)
}
