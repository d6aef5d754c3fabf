package migrate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

// checkNarrowed fails unless a note and the findings both tell of a change, or neither does and there was none.
func checkNarrowed(t *testing.T, name string, was, is conversation.Head, findings string, narrowed bool) {
	t.Helper()
	noted := is.Count[lanternpost.Note] > was.Count[lanternpost.Note]
	if noted != narrowed || strings.Contains(findings, is.ID.String()) != narrowed || (is.Version() != was.Version()) != narrowed {
		t.Errorf("%s: it has a note: %t, and the findings: %s", name, noted, findings)
	}
	if is.PlainEnd != was.PlainEnd || is.Over != was.Over {
		t.Errorf("%s: the head was %+v, and is %+v", name, was, is)
	}
}

func TestARestrictionThatAChoiceOfTeamLiftedHoldsAgain(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level6Sealed)
	for name, c := range map[string]struct {
		hold        string
		notes       int
		since, want []string
	}{
		"it is the team's":       {`{"End":1,"Editors":["ann","zoe"]}`, 1, nil, []string{"ann", "zoe"}},
		"it is restricted again": {`{"End":1,"Editors":["ann","zoe"]}`, 1, []string{"ann", "bea"}, []string{"ann"}},
		"nobody is in both":      {`{"End":1,"Editors":["zoe"]}`, 1, []string{"bea"}, []string{conversation.Salvaged}},
		"the record is damaged":  {`{"End`, 1, nil, []string{conversation.Salvaged}},
		"it has no note":         {`{"End":1,"Editors":["zoe"]}`, 0, nil, nil},
	} {
		var was conversation.Head
		h, findings := convertSpoilt(t, w, 6, "to-courts", func(b *thread) {
			b.Put(holdKey, []byte(c.hold))
			b.Editors = c.since
			b.Count[lanternpost.Note] = c.notes
			was = b.Head
		})
		if !slices.Equal(h.Editors, c.want) || !slices.Equal(h.Teams, was.Teams) {
			t.Errorf("%s: it is kept to %q, in the teams %v", name, h.Editors, h.Teams)
		}
		checkNarrowed(t, name, was, h, findings, c.notes > 0)
	}
}

func TestATeamsConversationIsKeptToThatTeam(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level5Sealed)
	const courts = 1
	const ended = 9
	asItIs := func(*thread) {}
	for name, c := range map[string]struct {
		teams, want []uint16
		spoil       func(*thread)
	}{
		"its team has a member":           {[]uint16{0, courts}, []uint16{courts}, asItIs},
		"it has an heir":                  {[]uint16{0, ended}, []uint16{0, ended}, asItIs},
		"its signer had no source's key":  {[]uint16{0, ended}, []uint16{ended}, dropWraps},
		"its signer had the introduction": {[]uint16{0, ended}, []uint16{ended}, func(b *thread) { b.Spoken = false }},
		"it is from before sealing":       {[]uint16{0, courts}, []uint16{0, courts}, func(b *thread) { b.PlainEnd = 1 }},
		"its source has chosen nobody":    {[]uint16{0}, []uint16{0}, asItIs},
	} {
		var was conversation.Head
		h, findings := convertSpoilt(t, w, 5, "restricted", func(b *thread) {
			b.Teams = slices.Clone(c.teams)
			b.Editors = []string{"zoe"}
			c.spoil(b)
			was = b.Head
		})
		if !slices.Equal(h.Teams, c.want) || h.OpenTo("zoe", nil) != (c.want[0] == 0) {
			t.Errorf("%s: it has the teams %v", name, h.Teams)
		}
		checkNarrowed(t, name, was, h, findings, len(c.want) < len(c.teams))
	}
}

func TestANamesNextHolderKeepsOnlyWhatIsSurelyTheirs(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level6)
	joined := now.AddDate(0, 0, -2)
	restrictedAt := func(at time.Time) func(*thread) {
		return func(b *thread) { b.Put(restrictionKey, fmt.Appendf(nil, `{"Time":%q}`, at.Format(time.RFC3339))) }
	}
	for name, c := range map[string]struct {
		tag         string
		spoil       func(*thread)
		named, want []string
		own         bool // the assignment and the mark as read stay
	}{
		"it is shared":              {"", func(*thread) {}, []string{"ann", "zoe"}, []string{"ann"}, false},
		"it is the name's alone":    {"", restrictedAt(joined.Add(-time.Hour)), []string{"zoe"}, []string{conversation.Salvaged}, false},
		"it is open":                {"", func(*thread) {}, nil, nil, false},
		"it was restricted since":   {"", restrictedAt(joined.Add(time.Hour)), []string{"zoe"}, []string{"zoe"}, false},
		"it began since":            {"", func(b *thread) { b.Opened = joined.Add(time.Hour) }, []string{"zoe"}, []string{"zoe"}, true},
		"the next holder has a tag": {"a", func(*thread) {}, []string{"zoe"}, []string{"zoe"}, true},
	} {
		var was conversation.Head
		account := func(w *rewrite.Rewrite) error {
			putJSON(w, "account/z", account{Name: "zoe", Tag: c.tag, Removals: 1, Changed: joined})
			return nil
		}
		h, findings := convertSpoilt(t, w, 6, "answered", func(b *thread) {
			b.Editors = slices.Clone(c.named)
			b.Assignee = "zoe"
			b.Read = map[string]int{"zoe": b.Arrived, "ann": b.Arrived}
			c.spoil(b)
			was = b.Head
		}, rewrite.Step{Level: 7, Do: account})
		if !slices.Equal(h.Editors, c.want) || (h.Assignee == "zoe") != c.own || (h.Unread("zoe") == 0) != c.own || h.Unread("ann") != 0 {
			t.Errorf("%s: it is %+v", name, h.Summary)
		}
		checkNarrowed(t, name, was, h, findings, !c.own)
	}
}
