package timeline

import (
	"strings"
	"testing"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/words"
)

func TestEachVerdictAndFlawHasItsNotice(t *testing.T) {
	type entry = lanternpost.Entry
	type status = lanternpost.Status
	restored := status{Restored: time.Now(), RestoredAt: 1}
	masthead := lanternpost.Masthead{Sealing: new(lanternpost.Sealing)}
	for _, c := range []struct {
		entry
		status
		notice string
		tone   Tone
	}{
		{entry{Seal: sealing.Forged}, status{}, "damaged or forged", Bad},
		{entry{Seal: sealing.NoKey}, status{}, "a key that you do not have", ""},
		{entry{Seal: sealing.Former}, status{}, "no longer has this conversation", ""},
		{entry{Seal: sealing.Plain, Text: []byte("words")}, status{}, "did not seal messages until", ""},
		{entry{Seal: sealing.Verified, Order: sealing.Missing}, status{}, "Something is missing", Bad},
		{entry{Seal: sealing.Verified, Order: sealing.Missing}, status{Withheld: true}, "not shown here", ""},
		{entry{Seal: sealing.Verified, Order: sealing.Moved}, status{Withheld: true}, "out of order.", Bad},
		{entry{Seal: sealing.Verified, Order: sealing.Moved}, restored, "was restored", ""},
		{entry{Seal: sealing.Verified, Order: sealing.Repeated}, restored, "more than once", Bad},
	} {
		items := withNotices(words.English, Facts{History: []entry{c.entry}, Masthead: masthead, Status: c.status}, []Item{{Text: "words"}})
		shown := len(items) > 1 && items[1].Text == "words"
		if !items[0].Notice || !strings.Contains(items[0].Text, c.notice) || items[0].Tone != c.tone || shown != c.Seal.Good() {
			t.Errorf("for %q it shows %+v", c.notice, items)
		}
		if shown && (items[1].Caution != "") != (c.Seal == sealing.Plain) {
			t.Errorf("for %q the caution is %q", c.notice, items[1].Caution)
		}
	}
}

func TestAFormerEditorsFileIsNamedOnRequest(t *testing.T) {
	e := lanternpost.Entry{Kind: lanternpost.FromEditor, Seal: sealing.Former, Document: new(lanternpost.Document), Doubted: []byte("form.pdf")}
	if item := Items(words.English, Facts{History: []lanternpost.Entry{e}})[0]; !strings.Contains(item.Doubted, "a file, form.pdf") || item.File.Fetchable {
		t.Errorf("it shows %+v", item)
	}
}
