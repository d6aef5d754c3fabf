//go:build slowbugs

package cmd

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

func TestARehearsalsDeskLeavesTheLiveNewsroomAlone(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1222", "the rehearsal has suspended a live editor") {
		return
	}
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
	if known.Bug(t, "1233", "is missing from the archive") {
		return
	}
	w := openSite(t, 2)
	w.backUp()
	w.tip(1)
	if said, err := w.command("lanternpost-desk", "restore", "--rehearse", w.spareDesk().file, "backup").CombinedOutput(); err != nil {
		t.Errorf("the rehearsal fails: %s", said)
	}
}

func TestANamesNextHolderInheritsNothingAfterARevocationAndARestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1224", "the second bo reads the first one's conversation") {
		return
	}
	w := openSite(t, 1)
	d := w.desks[0]
	ada := w.hire(d, "ada")
	conversation := w.tip(0)
	first := w.hire(d, "bo")
	first.do("PATCH", conversation, map[string]any{"editors": []string{"bo"}})
	w.backUp()
	must.Get(ada.request("POST", "/people", url.Values{"remove": {"bo"}}))(t)
	first.refused("GET", conversation, nil)
	w.hire(d, "bo").want(conversation, 404, 200, "bo was not removed")

	w.loseSpool()
	w.revoke()
	w.run("lanternpost-desk", "restore", "--take-over", d.file, "backup")
	w.start(d)
	// Until it is ready it may yet suspend everyone, which voids all earlier invitations.
	testnet.Eventually(t, "the desk to be ready", func() bool { return ada.status("GET", "/readyz") == http.StatusOK })
	w.hire(d, "bo").want(conversation, 404, 200, "the second bo reads the first one's conversation")
}

func TestASignOutHoldsAfterARestoreToABucketThatAMoveHadBegunToFill(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1059", "the ended sign-in works again") {
		return
	}
	w := openSite(t, 1)
	d := w.desks[0]
	ada := w.hire(d, "ada")
	w.backUp()
	w.write("old.toml", w.read(d.file))
	moved := w.layDesk(0, 0, "spare")
	if said, _ := w.command("lanternpost-desk", "move", "old.toml", moved.file).CombinedOutput(); !strings.Contains(string(said), "run this again") {
		t.Fatalf("the move says %s", said)
	}
	ada.do("POST", "/api/logout", nil)

	w.loseSpool()
	w.run("lanternpost-desk", "restore", "--take-over", moved.file, "backup")
	w.start(moved)
	ada.want("/api/conversations", 401, 200, "the ended sign-in works again")
}

func TestADeskThatKnowsItsKeysAreRevokedAdmitsNobodyByThem(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1227", "the revoked desk takes") {
		return
	}
	w := openSite(t, 2)
	late := w.desks[1]
	ada := w.hire(late, "ada")
	late.stop()
	w.desks[0].stop()
	w.write("revoked.key", w.read("service.key"))
	w.write(late.intakeFile, strings.Replace(w.read(late.intakeFile), "service.key", "revoked.key", 1))
	w.revoke()
	w.start(w.desks[0])
	w.net.Await(t, func(v *directory.View) bool { return v.Charter(w.address).Revocations == 1 })

	late.launch()
	late.expect("its keys are revoked")
	invitation := strings.TrimPrefix(w.run("lanternpost-desk", "invite", late.file, "mallory", "--admin"), late.url)
	for what, path := range map[string]string{"an earlier sign-in": "/api/conversations", "an invitation by the revoked key": invitation} {
		if ada.status("GET", path) == http.StatusOK {
			t.Error("the revoked desk takes", what)
		}
	}
}

func TestABackupsFolderGivesUpWhatIsDeletedThoughACellWasOnceDown(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1230", "the folder keeps spool.next.incomplete") {
		return
	}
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
	if known.Bug(t, "1231", "the superseded desk goes on confirming replies") {
		return
	}
	w := openSite(t, 1)
	old := w.desks[0]
	ada := w.hire(old, "ada")
	conversation := w.tip(0)
	w.backUp()
	must.Succeed(t, old.child.Pause())
	w.awaitWorking()

	heir := w.layDesk(1, 0, "live")
	w.run("wick", "key", "certify", "root.key", "service.key", "--add", heir.identity)
	w.run("lanternpost-desk", "restore", heir.file, "backup")
	w.start(heir)
	w.run("lanternpost-desk", "take-over", heir.file)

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

func TestASweepRemovesNothingForAnotherCellThatHasNotTakenOver(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1232", "the sweep has removed the document") {
		return
	}
	w := openSite(t, 2)
	first := w.desks[0]
	ada := w.hire(first, "ada")
	w.backUp()
	conversation := w.tip(0)
	ada.do("GET", conversation+"/documents/0", nil)
	w.loseSpool()
	w.run("lanternpost-desk", "restore", first.file, "backup")
	w.start(first)
	testnet.Eventually(t, "both cells to serve", func() bool { return w.try("wick", "cluster", "backup", w.desks[1].intakeFile, "both") == nil })
	w.try("lanternpost-desk", "sweep", w.desks[1].file, "swept") // it may refuse

	first.stop()
	must.Succeed(t, os.RemoveAll(w.path("spool-0")))
	must.Succeed(t, os.Rename(w.path("spool-lost"), w.path("spool-0")))
	w.start(first)
	ada.await(conversation, `(minutes)`)
	ada.want(conversation+"/documents/0", 200, 400, "the sweep has removed the document")
}
