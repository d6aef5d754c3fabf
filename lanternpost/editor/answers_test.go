package editor

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/pquerna/otp/totp"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/bundle/unpack"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
)

// exportsWhole reports that an export is given, and opens with no complaint.
func (l *laptop) exportsWhole(s *rig.Source) bool {
	status, export, err := l.try("GET", path(s)+"/export", nil)
	if status != 200 || err != nil {
		return false
	}
	file := filepath.Join(l.t.TempDir(), "export")
	must.Succeed(l.t, os.WriteFile(file, export, 0o600))
	report, err := unpack.Open(l.t.Context(), file, file+"-opened", unpack.Options{Keys: []age.Identity{l.documents}, Room: 1 << 30})
	return err == nil && report.Gaps() == nil
}

func TestAnExportWithoutTheKeysIsNotCalledWhole(t *testing.T) {
	virtual.Test(t, testAnExportWithoutTheKeysIsNotCalledWhole)
}

func testAnExportWithoutTheKeysIsNotCalledWhole(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	omar := mara.hire("omar", false)
	omar.reads(s, "no_key")
	if omar.exportsWhole(s) {
		t.Error("an export with no text is called whole")
	}
}

func TestAnExportOfLostEntriesIsNotCalledWhole(t *testing.T) {
	virtual.Test(t, testAnExportOfLostEntriesIsNotCalledWhole)
}

func testAnExportOfLostEntriesIsNotCalledWhole(t *testing.T) {
	w, store := folding(t)
	w.documents = w.Seal()
	w.startDesk()
	mara := w.laptop("mara").join()
	mara.api = w.url
	s := w.tip(0, padding)
	w.folds(s)
	if !mara.exportsWhole(s) {
		t.Fatal("a sound export fails")
	}
	store.lost.Store(true)
	if mara.exportsWhole(s) {
		t.Error("an export of lost entries is called whole")
	}
}

func TestASetUpThatIsRefusedMakesNoAccount(t *testing.T) {
	virtual.Test(t, testASetUpThatIsRefusedMakesNoAccount)
}

func testASetUpThatIsRefusedMakesNoAccount(t *testing.T) {
	mara := inCells(t, 1).laptop("mara").join()
	invitation := strings.TrimPrefix(must.Get(desk.Key{1}.Invite("omar", false, time.Now()))(t), "/join/")
	joining := screens.Joining{Invitation: invitation, Secret: authenticator, Code: must.Get(totp.GenerateCode(authenticator, time.Now()))(t)}
	joining.Passphrase = accountPassphrase
	if _, err := mara.program.Join(t.Context(), joining); err == nil {
		t.Fatal("one folder serves two accounts")
	}
	if must.Get(mara.program.People(mara.context()))(t).Roster.Has("omar") {
		t.Error("the refused set-up has made the account")
	}
}

func TestAClosedParentIsNotCalledMissing(t *testing.T) {
	virtual.Test(t, testAClosedParentIsNotCalledMissing)
}

func testAClosedParentIsNotCalledMissing(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0)
	mara.reply(s, "before")
	omar := mara.hire("omar", false)
	mara.reply(s, "after")
	omar.lists("q=after", "after")
	if bytes.Contains(omar.call(200, "GET", path(s), nil), []byte(`"order":"missing"`)) {
		t.Error("an entry is said to be missing, though the desk has given all")
	}
}

func TestAReplyCanBeRepeatedThroughAnotherFolder(t *testing.T) {
	virtual.Test(t, testAReplyCanBeRepeatedThroughAnotherFolder)
}

func testAReplyCanBeRepeatedThroughAnotherFolder(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	omar := mara.hire("omar", true)
	s := mara.tip(0, "tip")
	reply := object{"id": "a", "text": "go on"}
	first := omar.call(200, "POST", path(s)+"/messages", reply)
	omar = mara.hire("omar", true)
	status, second, err := omar.try("POST", path(s)+"/messages", reply)
	if status == 409 {
		t.Fatalf("the same reply is said to clash: %s", second)
	}
	if err != nil || !bytes.Equal(first, second) {
		t.Errorf("it gave %s, and then %s, %v", first, second, err)
	}
	omar.call(409, "POST", path(s)+"/messages", object{"id": "a", "text": "stop"})
	omar.call(409, "POST", path(s)+"/messages", object{"id": "a", "text": "go on", "note": true})
	batch := object{"messages": []object{{"id": "b", "text": "two"}, reply, {"id": "c", "text": "three"}}}
	if got := mara.call(200, "POST", path(s)+"/batch", batch); !bytes.Contains(got, []byte("[2,1,3]")) {
		t.Errorf("a batch with the repeat gives %s", got)
	}
}

func TestASourceHasOneFingerprintOrNone(t *testing.T) {
	virtual.Test(t, testASourceHasOneFingerprintOrNone)
}

func testASourceHasOneFingerprintOrNone(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	mara.hire("omar", true)
	mara.staff("Omar", "omar")
	s := w.tip(0)
	w.awaits("mara has the source's key", func() bool { return mara.sees(s).Fingerprint != lanternpost.ID{} })
	fingerprint := mara.sees(s).Fingerprint
	w.chooses(s, 1)
	w.say(s, "for omar")
	w.awaits("mara has dropped it", func() bool { return mara.program.index.Row(s.ID) == nil })
	must.Succeed(t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
	mara.stranded("[{/1 team 1 1 [mara]}]")
	must.Succeed(t, mara.handOver("/1", "mara"))
	if shown := mara.sees(s).Fingerprint; shown != fingerprint && shown != (lanternpost.ID{}) {
		t.Error("the source is shown under another fingerprint")
	}
}

func TestOneChangeCanRespellALabel(t *testing.T) {
	virtual.Test(t, testOneChangeCanRespellALabel)
}

func testOneChangeCanRespellALabel(t *testing.T) {
	w := inCells(t, 1)
	mara := w.laptop("mara").join()
	mara.api = w.url
	s := w.tip(0, "tip")
	mara.call(204, "PATCH", path(s), object{"label": "fifa"})
	mara.call(204, "PATCH", path(s)+"?version="+mara.version(s), object{"unlabel": "fifa", "label": "FIFA"})
	if labels := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Labels; !slices.Equal(labels, []string{"FIFA"}) {
		t.Errorf("the labels are %q", labels)
	}
}
