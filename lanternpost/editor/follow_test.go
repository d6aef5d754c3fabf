package editor

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

// A hooked is the desks, with something done before each fetch, and after each answer about changes.
type hooked struct {
	Desks
	fetching, told func()
}

func (h hooked) Logs(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	h.fetching()
	return h.Desks.Logs(ctx, wanted)
}

func (h hooked) Changes(ctx context.Context, cursor string) (filing.Changes, error) {
	defer h.told()
	return h.Desks.Changes(ctx, cursor)
}

func (l *laptop) restartWith(desks Desks) {
	l.stop()
	l.desks = &liar{Desks: desks}
	l.start()
}

// surelyLacks reports that a search finds nothing, and calls itself complete.
func (l *laptop) surelyLacks(word string) bool {
	page := must.Get(l.program.List(l.context(), screens.ListRequest{Query: screens.Query{Search: word}, Limit: 1}))(l.t)
	return len(page.Rows) == 0 && page.Whole()
}

// explains waits until a search by the API gives a reason for finding nothing. Meanwhile it must not call itself complete.
func (l *laptop) explains(word, reason string) {
	l.t.Helper()
	l.awaits("the search says "+reason, func() bool {
		answer := string(l.call(200, "GET", "/api/conversations?q="+word, nil))
		if !strings.Contains(answer, `"incomplete":true`) && !strings.Contains(answer, `"silent"`) {
			l.t.Fatalf("the search calls itself complete: %s", answer)
		}
		return strings.Contains(answer, reason)
	})
}

func TestAClosedDocumentMakesNoSearchMiss(t *testing.T) {
	virtual.Test(t, testAClosedDocumentMakesNoSearchMiss)
}

func testAClosedDocumentMakesNoSearchMiss(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	mara.say(s)
	omar := mara.hire("omar", false)
	var searching, missed atomic.Bool
	omar.restartWith(hooked{omar.desks.Desks, func() {
		if searching.Load() && omar.surelyLacks("harbour") {
			missed.Store(true)
		}
	}, func() {}})
	mara.reply(s, "harbour")
	omar.lists("q=harbour", "harbour")
	searching.Store(true)
	for i := range 5 {
		mara.reply(s, fmt.Sprint("more ", i))
		omar.lists("q=harbour", fmt.Sprint("more ", i))
	}
	searching.Store(false)
	if missed.Load() {
		t.Error("a search misses a word that it has found before, and calls itself complete")
	}
}

func TestASearchWithoutTheKeysIsNotCalledComplete(t *testing.T) {
	virtual.Test(t, testASearchWithoutTheKeysIsNotCalledComplete)
}

func testASearchWithoutTheKeysIsNotCalledComplete(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	mara.tip(0, "harbour")
	omar := mara.hire("omar", false)
	omar.explains("harbour", "a key that you do not have")
	omar.lists("", "")
	mara.call(204, "POST", "/api/keys/share", object{"name": "omar", "code": omar.keys().Code})
	omar.lists("q=harbour", "harbour")
	omar.lists("q=nowhere")
}

// A program that wakes may answer a request before its follower has run, so here only the follower stands still.
func TestAProgramThatWasPausedKnowsThatItIsBehind(t *testing.T) {
	virtual.Test(t, testAProgramThatWasPausedKnowsThatItIsBehind)
}

func testAProgramThatWasPausedKnowsThatItIsBehind(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	var paused atomic.Bool
	mara.restartWith(hooked{mara.desks.Desks, func() {}, func() {
		if paused.Load() {
			<-t.Context().Done()
		}
	}})
	mara.awaitReady()
	paused.Store(true)
	mara.tip(0, "harbour")
	if mara.surelyLacks("harbour") {
		t.Error("an old search calls itself complete")
	}
	mara.lists("q=harbour", "harbour")
}

func TestAReplacedKeysProgramDropsWhatIsDeleted(t *testing.T) {
	virtual.Test(t, testAReplacedKeysProgramDropsWhatIsDeleted)
}

func testAReplacedKeysProgramDropsWhatIsDeleted(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	first := mara.hire("omar", true)
	s := w.tip(0, "harbour")
	first.lists("", "harbour")
	mara.hire("omar", true)
	w.awaits("the first key is former", func() bool { return first.program.keyring.Load().checkReader(first.program.me.Identity()) == errFormer })
	first.join()
	mara.call(204, "DELETE", path(s)+"?version="+mara.version(s), nil)
	w.awaits("it has left the list", func() bool {
		_, answer, err := first.try("GET", "/api/conversations", nil)
		return err == nil && !bytes.Contains(answer, []byte("harbour"))
	})
	w.awaits("it has left the index", first.hasDropped(s))
}

func TestADocumentComesBackWithEachRestore(t *testing.T) {
	virtual.Test(t, testADocumentComesBackWithEachRestore)
}

func testADocumentComesBackWithEachRestore(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	s := w.tip(0, "tip")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	w.say(s)
	s.Close()
	first := w.EndLog(0)
	second := w.EndLog(0)
	first()
	w.startDesk()
	mara.reads(s, "tip", "ledger.txt")
	mara.call(204, "DELETE", path(s)+"/documents/1?version="+mara.version(s), nil)
	mara.lists("q=ledger")
	second()
	w.startDesk()
	w.awaits("the program and the desk agree on the document", func() bool {
		status, answer, _ := mara.try("GET", path(s), nil)
		return status == 200 && bytes.Contains(answer, []byte(`"deleted":true`)) == w.history(s)[1].Document.Deleted
	})
}
