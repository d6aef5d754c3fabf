//go:build slowbugs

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

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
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
	return err == nil && len(report.Unopened) == 0
}

func TestAnExportWithoutTheKeysIsNotCalledWhole(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1078", "an export with no text is called whole") {
		return
	}
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	omar := mara.hire("omar", false)
	omar.reads(s, "no_key")
	if omar.exportsWhole(s) {
		t.Error("an export with no text is called whole")
	}
}

func TestASetUpThatIsRefusedMakesNoAccount(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1086", "the refused set-up has made the account") {
		return
	}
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
	t.Parallel()
	if known.Bug(t, "1091", "an entry is said to be missing") {
		return
	}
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
	t.Parallel()
	if known.Bug(t, "K28", "the same reply is said to clash") {
		return
	}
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
}

func TestOneChangeCanRespellALabel(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1211", "the labels are") {
		return
	}
	w := inCells(t, 1)
	mara := w.laptop("mara").join()
	mara.api = w.url
	s := w.tip(0, "tip")
	mara.call(204, "PATCH", path(s), object{"label": "fifa"})
	mara.call(204, "PATCH", path(s), object{"unlabel": "fifa", "label": "FIFA"})
	if labels := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Labels; !slices.Equal(labels, []string{"FIFA"}) {
		t.Errorf("the labels are %q", labels)
	}
}
