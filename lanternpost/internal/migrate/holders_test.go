package migrate

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/format"
)

func daysAgo(n int) time.Time { return now.AddDate(0, 0, -n) }

func lineOf(days int, editor, action, detail string) (key string, value []byte) {
	key = fmt.Sprintf("audit/%016xAAAAAAAA", math.MaxInt64-daysAgo(days).UnixNano())
	return key, fmt.Appendf(nil, `{"time":%q,"editor":%q,"action":%q,"detail":%q}`, daysAgo(days).Format(time.RFC3339), editor, action, detail)
}

func putLine(w *rewrite.Rewrite, days int, editor, action, detail string) {
	w.PutEntry(lineOf(days, editor, action, detail))
}

// putBundle folds one line, as a desk would.
func putBundle(t *testing.T, w *rewrite.Rewrite, to archive.Archive, days int, editor, action, detail string) archive.Key {
	name, value := lineOf(days, editor, action, detail)
	var packed bytes.Buffer
	packer := must.Get(flate.NewWriter(&packed, flate.BestSpeed))(t)
	fmt.Fprintf(packer, "%s %s\n", name, value)
	must.Succeed(t, packer.Close())
	key := format.NewDocumentKey()
	must.Succeed(t, to.Put(t.Context(), archive.Key(key).Name(), 0, key.Seal(0, packed.Bytes())))
	putJSON(w, fmt.Sprint(archive.KeptPrefix, days), map[string]any{"Key": archive.Key(key), "Newest": name, "Oldest": name})
	return archive.Key(key)
}

// searchers returns who made each search that is in the spool, by its words.
func searchers(t *testing.T, w *rewrite.Rewrite) map[string]string {
	found := map[string]string{}
	for _, value := range w.Entries("audit/") {
		var line struct{ Editor, Action, Detail string }
		must.Succeed(t, json.Unmarshal(value, &line))
		if line.Action == "searched" {
			found[line.Detail] = line.Editor
		}
	}
	return found
}

// cellWithZoe has an account that was last invited two days ago.
func cellWithZoe(removals int) *rewrite.Rewrite {
	w := cellOf(2, nil)
	w.Era = 1
	putJSON(w, "account/z", account{Name: "zoe", Removals: removals, Changed: daysAgo(2)})
	return w
}

func convertBeside(t *testing.T, w *rewrite.Rewrite, live archive.Archive) error {
	return w.Convert(Steps(t.Context(), new(Archive), &Memos{Live: live})...)
}

func TestANameThatOnlyTheLogShowsToHaveChangedHandsLosesItsConversations(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level6)
	for removed, want := range map[int][]string{3: {"ann"}, 1: {"ann", "zoe"}} { // one after the invitation never took effect
		changeHands := func(w *rewrite.Rewrite) error {
			putJSON(w, "account/z", account{Name: "zoe", Changed: daysAgo(2)})
			putLine(w, removed, "ann", "removed an account", "zoe")
			return nil
		}
		h, _ := convertSpoilt(t, w, 6, "answered", func(b *thread) { b.Editors = []string{"ann", "zoe"} }, rewrite.Step{Level: 7, Do: changeHands})
		if !slices.Equal(h.Editors, want) {
			t.Errorf("with a removal %d days ago, it is kept to %q", removed, h.Editors)
		}
	}
}

func TestAnEarlierHoldersLinesAreNotThePresentOnes(t *testing.T) {
	t.Parallel()
	for removals := range 2 {
		live := archive.Folder(t.TempDir())
		w := cellWithZoe(removals)
		putBundle(t, w, live, 10, "ann", "searched", "another's")
		putBundle(t, w, live, 9, "zoe", "searched", "folded")
		putLine(w, 8, "zoe", "searched", "unfolded")
		putBundle(t, w, live, 7, "ann", "removed an account", "zoe")
		putLine(w, 5, "zoe", "searched", "before a new passphrase")
		putLine(w, 1, "zoe", "searched", "since")
		must.Succeed(t, convertBeside(t, w, live))
		want := map[string]string{"folded": "zoe~earlier", "unfolded": "zoe~earlier", "before a new passphrase": "zoe", "since": "zoe"}
		if got := searchers(t, w); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("with %d removals counted, the searches are %v", removals, got)
		}
		if w.Entry(archive.KeptPrefix+"9") != nil || w.Entry(archive.KeptPrefix+"10") == nil || entryOf[account](w, "account/z").Removed {
			t.Errorf("with %d removals counted, the wrong bundles are left, or the account is gone", removals)
		}
	}
}

func TestARemovalInAnotherCellPartsTheLinesAtTheLastInvitation(t *testing.T) {
	t.Parallel()
	w := cellWithZoe(1)
	w.ListedCells = 2
	putLine(w, 5, "zoe", "searched", "in doubt")
	putLine(w, 1, "zoe", "searched", "since")
	must.Succeed(t, convertBeside(t, w, nil))
	if got := searchers(t, w); got["in doubt"] != "zoe~earlier" || got["since"] != "zoe" || entryOf[account](w, "account/z").Removed {
		t.Errorf("the searches are %v, and the account is %s", got, w.Entry("account/z"))
	}
}

func TestAnAccountIsRemovedIfOtherCellsCannotKnowThatItChangedHands(t *testing.T) {
	t.Parallel()
	w := cellWithZoe(0)
	w.ListedCells = 2
	was := entryOf[account](w, "account/z")
	putLine(w, 7, "ann", "removed an account", "zoe")
	must.Succeed(t, convertBeside(t, w, nil))
	if is := entryOf[account](w, "account/z"); !is.Removed || !is.outranks(was) || !strings.Contains(strings.Join(w.Findings, ""), "Invite its holder again") {
		t.Errorf("the account is %+v, and the findings are %q", is, w.Findings)
	}
}

type archiveThatIsDown struct{ archive.Archive }

func (archiveThatIsDown) Get(context.Context, string, int) ([]byte, error) {
	return nil, fs.ErrPermission
}

func TestABundleThatCannotBeReadIsNotTakenToShowNothing(t *testing.T) {
	t.Parallel()
	live := archive.Folder(t.TempDir())
	for _, found := range []archive.Archive{archiveThatIsDown{live}, archive.Folder(t.TempDir())} {
		w := cellWithZoe(1)
		putBundle(t, w, live, 9, "ann", "removed an account", "zoe")
		putLine(w, 5, "zoe", "searched", "in doubt")
		must.Succeed(t, convertBeside(t, w, found))
		said := strings.Join(w.Findings, "")
		if !strings.Contains(said, "audit log cannot be read") || !strings.Contains(said, "still look like") || searchers(t, w)["in doubt"] == "zoe" {
			t.Errorf("the searches are %v, and the findings %q", searchers(t, w), w.Findings)
		}
	}
}
