//go:build slowbugs

package editor

import (
	"bytes"
	"errors"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
)

func TestASourceWithNoHistoryIsAskedOnceTheirTeamHasEnded(t *testing.T) {
	t.Parallel()
	w := inCells(t, 1)
	mara := w.enrolling()
	mara.hire("omar", true)
	mara.staff("Legal", "omar")
	s := w.Begin()
	must.Succeed(t, s.WithholdHistory(t.Context()))
	w.chooses(s, 1)
	w.say(s, "tip")
	mara.staff("Legal")
	s = w.returns(s, 1)
	_, err := s.Send(t.Context(), "", []byte("my name"))
	if err == nil {
		t.Fatal("the source writes to all editors, unasked")
	}
	if !errors.Is(err, lanternpost.ErrChooseTeam) {
		t.Error(err)
	}
}

func TestAReplacedKeysProgramDropsWhatIsDeleted(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1067", "the index keeps the deleted conversation") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	first := mara.hire("omar", true)
	s := w.tip(0, "harbour")
	first.lists("", "harbour")
	mara.hire("omar", true)
	w.awaits("the first key is former", func() bool { return first.program.keyring.Load().checkReader(first.program.me.Identity()) == errFormer })
	first.join()
	mara.call(204, "DELETE", path(s)+"?version="+mara.version(s), nil)
	w.settles("the deleted conversation is still listed", func() bool {
		_, answer, err := first.try("GET", "/api/conversations", nil)
		return err == nil && !bytes.Contains(answer, []byte("harbour"))
	})
	w.settles("the index keeps the deleted conversation", first.hasDropped(s))
}

func TestASourceHasOneFingerprintOrNone(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1085", "the source is shown under another fingerprint") {
		return
	}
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
