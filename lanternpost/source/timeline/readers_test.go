package timeline

import (
	"strings"
	"testing"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/words"
)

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
	item := Items(words.English, Facts{History: []lanternpost.Entry{{Seal: sealing.Former, Doubted: []byte("go on")}}, Status: status})[0]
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
		for i, item := range Items(words.English, Facts{History: history, Status: lanternpost.Status{Withheld: withheld}}) {
			if strings.Contains(item.Caution, "shown twice") != (withheld && i == 2) {
				t.Errorf("if the history is withheld: %t, reply %d has the caution %q", withheld, i, item.Caution)
			}
		}
	}
}
