//go:build slowbugs

package editor

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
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

func TestATeamAnswersASourceWhoseOnlyDocumentWasCancelled(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1208", "a member with every key cannot answer") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	mara.staff("Legal", "mara")
	mara.stop()
	s := w.tip(1)
	document := must.Get(s.Upload(t.Context(), "", "ledger", bytes.NewReader(make([]byte, 32<<20))))(t)
	w.awaits("it is offered", func() bool { return len(w.history(s)) == 1 })
	must.Succeed(t, s.Cancel(t.Context(), document.Position))
	w.awaits("it is cancelled", func() bool { return w.history(s)[0].Document.Cancelled })
	s.Close()
	mara.start()
	status, answer, err := mara.awaitReady().try("POST", path(s)+"/messages", object{"id": "a", "text": "go on"})
	if status == 409 {
		t.Fatalf("a member with every key cannot answer: %s", answer)
	}
	if status != 200 {
		t.Errorf("the reply gives %d, %v", status, err)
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

func TestTheSafesHandOverOutlastsItsKey(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1022", "the heir cannot read the returning source") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	s := mara.hire("omar", true).sharedTip("omar")
	must.Succeed(t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
	must.Succeed(t, mara.handOver("omar", "mara"))
	mara.sees(s)
	mara.recover(true)
	mara.reply(s, "I have taken over")
	w.hears(s, "I have taken over")
	w.say(s, "good")
	serial := mara.keys().Serial
	w.recovery = sealing.NewSeed()
	w.name(mara)
	w.awaits("the list is renewed", func() bool { return mara.keys().Serial > serial })
	s = w.returns(s, 1)
	w.hears(s, "good")
	w.say(s, "my name")
	w.settles("the heir cannot read the returning source", mara.canRead(s, "my name"))
}

func TestAKeyThatCameAndWentIsAnnounced(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1027", "the key is never announced") {
		return
	}
	mara := inCells(t, 1).enrolling()
	omar := mara.hire("omar", true)
	omar.stop()
	mara.hire("kim", true)
	mara.call(204, "POST", "/api/keys/remove", object{"name": "kim"})
	omar.start()
	omar.settles("the key is never announced", func() bool { return strings.Contains(fmt.Sprint(omar.keys().Notices), "kim") })
}

func TestEnrollingWithThePastGivesItOrSaysSo(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1028", "the enrolment is confirmed, and gives no past") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	s := w.tip(0, "tip")
	omar := w.laptop("omar").join()
	for size := 1000; size > 0; {
		var more filing.KeyStore
		for range size {
			more.Wraps = append(more.Wraps, filing.Wrap{Key: sealing.KeyID([]byte(rand.Text()))})
		}
		if mara.desks.AddToKeyStore(mara.context(), more) != nil {
			size /= 2
		}
	}
	status, _, err := mara.try("POST", "/api/keys/enrol", object{"name": "omar", "code": omar.keys().Code, "earlier": true})
	must.Succeed(t, err)
	if status == 204 {
		omar.awaitReady().settles("the enrolment is confirmed, and gives no past", omar.canRead(s, "tip"))
	}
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

func TestTheSafeNamesAnEarlierConversationAsTheInboxDoes(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1090", "the safe has another name") {
		return
	}
	mara, omar, s := withEarlierSource(t)
	omar.restrict(s, "omar")
	mara.awaits("the desk has the list", func() bool { return mara.Rooms[0].Node().Card().DelegatedSerial == mara.keys().Serial })
	must.Get(mara.Rooms[0].SealStored(t.Context()))(t)
	omar = mara.hire("omar", true)
	nickname := omar.sees(s).Nickname()
	report := fmt.Sprint(omar.recover(false))
	if !strings.Contains(report, s.ID.String()) {
		t.Fatalf("the safe reports %s", report)
	}
	if !strings.Contains(report, nickname) {
		t.Errorf("the safe has another name for %s: %s", nickname, report)
	}
}
