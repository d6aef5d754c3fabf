package source

import (
	"strings"
	"testing"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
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
		items := new(Client).items([]entry{c.entry}, []Item{{Text: "words"}}, masthead, c.status)
		shown := len(items) > 1 && items[1].Text == "words"
		if !items[0].Notice || !strings.Contains(items[0].Text, c.notice) || items[0].Tone != c.tone || shown != c.Seal.Good() {
			t.Errorf("for %q it shows %+v", c.notice, items)
		}
		if shown && (items[1].Caution != "") != (c.Seal == sealing.Plain) {
			t.Errorf("for %q the caution is %q", c.notice, items[1].Caution)
		}
	}
}

func TestANameMeansOneTeamOrNone(t *testing.T) {
	r := Readers{Teams: []Choice{{0, "All the editors"}, {1, "Courts"}, {2, "courts"}, {3, "1"}, {4, "Health"}, {5, "All the editors"}}}
	for typed, want := range map[string]any{
		"Courts": uint16(1), "courts": uint16(2), "HEALTH": uint16(4), "2": uint16(2), `"1"`: uint16(3),
		"COURTS": ErrAmbiguousTeam, "1": ErrAmbiguousTeam, "All the editors": ErrAmbiguousTeam, "Sport": lanternpost.ErrNoSuchTeam,
	} {
		number, err := r.Find(typed, strings.Trim(typed, `"`))
		if want != number && want != err {
			t.Errorf("%s gives %d and %v, not %v", typed, number, err, want)
		}
	}
}

func TestAnExpiredListMakesNoStrangerOfAnEditor(t *testing.T) {
	status := lanternpost.Status{Readers: &lanternpost.Readers{Expired: true}}
	item := new(Client).items([]lanternpost.Entry{{Seal: sealing.Former, Doubted: []byte("go on")}}, []Item{{}}, lanternpost.Masthead{}, status)[0]
	if !strings.Contains(item.Text, "cannot be checked until") || item.Doubted != "go on" {
		t.Errorf("it shows %+v", item)
	}
}

func TestAReplyThatAnUpgradeMayHaveRepeatedSaysSo(t *testing.T) {
	reply := func(id lanternpost.EntryID, text string) lanternpost.Entry {
		return lanternpost.Entry{Kind: lanternpost.FromEditor, EntryID: id, Text: []byte(text)}
	}
	const old = 1 << 63
	history := []lanternpost.Entry{reply(old+1, "yes"), reply(old+2, "no"), reply(old+3, "yes"), reply(4, "yes")}
	for _, withheld := range []bool{true, false} {
		for i, item := range new(Client).items(history, make([]Item, len(history)), lanternpost.Masthead{}, lanternpost.Status{Withheld: withheld}) {
			if strings.Contains(item.Caution, "shown twice") != (withheld && i == 2) {
				t.Errorf("if the history is withheld: %t, reply %d has the caution %q", withheld, i, item.Caution)
			}
		}
	}
}
