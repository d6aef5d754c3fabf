//go:build slowbugs

package cmd

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

func TestARehearsalsDeskLeavesTheLiveNewsroomAlone(t *testing.T) {
	t.Parallel()
	w := openSite(t, 2)
	ada := w.hire(w.desks[1], "ada")
	conversation := w.tip(0)
	w.backUp()
	spare := w.spareDesk()
	w.run("lanternpost-desk", "restore", "--rehearse", spare.file, "backup")
	spare.launch()
	var confirmed []string
	suspended := ever(func() bool {
		if spare.child.Pid() == 0 { // as its unit does
			spare.launch()
		}
		note := fmt.Sprintf("note %d.", time.Now().UnixNano())
		status, _ := ada.call("POST", conversation+"/messages", map[string]any{"id": note, "text": note, "note": true})
		if status == http.StatusOK {
			confirmed = append(confirmed, note)
		}
		return status == http.StatusUnauthorized
	})
	if suspended {
		t.Fatal("the rehearsal has suspended a live editor")
	}
	spare.stop()
	w.awaitWell()
	for i, note := range confirmed {
		if !strings.Contains(ada.do("GET", fmt.Sprint(conversation, "?from=", i), nil), note) {
			t.Fatalf("%q was confirmed, and is gone", note)
		}
	}
}

func TestARehearsalCallsNoPartOfASoundBackupLost(t *testing.T) {
	t.Parallel()
	w := openSite(t, 2)
	w.backUp()
	w.tip(1)
	if said, err := w.command("lanternpost-desk", "restore", "--rehearse", w.spareDesk().file, "backup").CombinedOutput(); err != nil {
		t.Errorf("the rehearsal fails: %s", said)
	}
}

func TestABackupsFolderGivesUpWhatIsDeletedThoughACellWasOnceDown(t *testing.T) {
	t.Parallel()
	w := openSite(t, 2)
	ada := w.hire(w.desks[0], "ada")
	conversation := w.tip(0)
	w.backUp()
	w.desks[1].stop()
	w.mustFail("lanternpost-desk", "backup", w.desks[0].file, "backup")
	w.start(w.desks[1])
	w.awaitWell()
	w.backUp()
	ada.do("DELETE", conversation+"?version="+ada.await(conversation, `"version":"(.+?)"`), nil)
	w.backUp()
	w.backUp()
	for _, file := range must.Get(os.ReadDir(w.path("backup")))(t) {
		if strings.HasPrefix(file.Name(), "spool") && file.Name() != "spool.backup" {
			t.Errorf("the folder keeps %s, from before the deletion", file.Name())
		}
	}
}

func TestADeskThatARestoreHasSupersededStopsServingEditors(t *testing.T) {
	t.Parallel()
	w := openSite(t, 1)
	old := w.desks[0]
	ada := w.hire(old, "ada")
	conversation := w.tip(0)
	w.backUp()
	must.Succeed(t, old.child.Pause())
	w.awaitWorking()

	heir := w.layDesk(1, 0)
	w.run("wick", "key", "certify", "root.key", "service.key", "--add", heir.identity)
	w.restore(heir)
	w.start(heir)

	must.Succeed(t, old.child.Resume())
	refuses := func() bool {
		if ada.status("GET", "/readyz") == 0 {
			return true
		}
		status, _ := ada.call("POST", conversation+"/messages", map[string]string{"id": fmt.Sprint(time.Now().UnixNano()), "text": "a warning"})
		return status >= 500
	}
	if !known.Soon(refuses) {
		t.Error("the superseded desk goes on confirming replies")
	}
}

func TestASweepRemovesNothingThatARestoredCellHasFromItsLog(t *testing.T) {
	t.Parallel()
	w := openSite(t, 2)
	first := w.desks[0]
	ada := w.hire(first, "ada")
	w.backUp()
	conversation := w.tip(0)
	ada.do("GET", conversation+"/documents/0", nil)
	w.loseSpool()
	w.restore(first)
	w.start(first)
	testnet.Eventually(t, "both cells to serve", func() bool { return w.try("wick", "cluster", "backup", w.desks[1].intakeFile, "both") == nil })
	w.run("lanternpost-desk", "sweep", w.desks[1].file, "swept")
	ada.await(conversation, `(minutes)`)
	ada.want(conversation+"/documents/0", 200, 400, "the sweep has removed the document")
}
