package cmd

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// Cell 1 is taken whole. It stays on the roster, as deploy.md demands, until there is a machine to restore it on.
func TestACellOutlastsItsDesks(t *testing.T) {
	t.Parallel()
	w := &newsroom{t: t, bin: t.TempDir(), dir: t.TempDir()}
	must.Succeed(t, child.Build(".", w.bin, nil, "./wick", "./lanternpost-desk"))
	w.address = must.Get(wick.ParseAddress(w.run("wick", "keygen", "--service", "root.key")))(t)
	w.net = testnet.Start(t, testnet.Options{Authorities: 3, Intakes: 1, Cells: 2, Service: w.address, Hold: 20 * time.Millisecond})
	desks := []*desk{w.desk(0, "service.key"), w.desk(1, "service.key")}
	w.run("wick", "key", "certify", "root.key", "service.key", "--add", desks[0].identity, "--add", desks[1].identity)
	w.run("wick", "key", "cells", "root.key", "service.key", "--add", "1")
	for cell, d := range desks {
		file := w.path(d.intakeFile)
		must.Succeed(t, os.WriteFile(file, fmt.Appendf(must.Get(os.ReadFile(file))(t), "cell=%d\n", cell), 0o600))
		w.run("wick", "cluster", "create", d.intakeFile)
	}
	w.start(desks...)
	w.awaitWorking(0, 1)
	statusSays := func(well bool, phrase string) {
		t.Helper()
		testnet.Eventually(t, "status to say "+phrase, func() bool {
			said, err := w.command("wick", "cluster", "status", desks[0].intakeFile).CombinedOutput()
			return (err == nil) == well && strings.Contains(string(said), "Cell 0: open") && strings.Contains(string(said), phrase)
		})
	}
	statusSays(true, "Cell 1: open")

	desks[1].stop()
	desks[0].stop()
	w.run("wick", "key", "revoke", "root.key", "service.key", "--above", "0", "--remove", desks[1].identity)
	w.start(desks[0])
	w.net.Await(t, func(v *directory.View) bool { return v.Refusal(w.node(1).ID) == directory.ErrRevoked })
	w.awaitWorking(0)
	statusSays(false, "Cell 1: none of its nodes")
	w.mustFail("lanternpost-desk", "backup", desks[0].file, "backup")

	desks[0].stop()
	must.Succeed(t, os.Remove(w.path("spool-0/cells.json"))) // as on a clean machine
	w.start(desks[0])
	statusSays(false, "Cell 1: none of its nodes")
}
