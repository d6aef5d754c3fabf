package migrate

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/conversation"
)

// convertSpoilt converts a fixture's cells, after a change to one source's conversation. It returns that, and all the findings.
func convertSpoilt(t *testing.T, w *fixture.World, level int, source string, spoil func(*thread), first ...rewrite.Step) (h conversation.Head, findings string) {
	for cell := range fixture.Cells {
		m := cellOf(level, backedUp(t, w, cell))
		m.Era, _ = strconv.ParseUint(string(m.Entry(checkedKey)), 16, 64) // as for a spool
		visit := func(do func(*thread)) rewrite.Step {
			return rewrite.Step{Level: 7, Do: func(m *rewrite.Rewrite) error {
				return m.EachSession(func(s *rewrite.Stored) error {
					b := &thread{s, must.Get(conversation.DecodeHead(s.Get(conversation.HeadKey)))(t)}
					if b.Head.ID.String() == w.Sources[source].ID {
						do(b)
						s.Put(conversation.HeadKey, b.Encode())
					}
					return nil
				})
			}}
		}
		steps := slices.Concat(first, []rewrite.Step{visit(spoil)}, Steps(t.Context(), new(Archive), new(Memos)))
		must.Succeed(t, m.Convert(append(steps, visit(func(b *thread) { h = b.Head }))...))
		findings += strings.Join(m.Findings, "\n")
	}
	return h, findings
}

func TestASoundCellOfLevelFiveOrSixHasNothingToReport(t *testing.T) {
	t.Parallel()
	for commit, level := range map[string]int{fixture.Level5: 5, fixture.Level5Sealed: 5, fixture.Level6: 6, fixture.Level6Sealed: 6} {
		h, findings := convertSpoilt(t, fixture.Open(t, commit), level, "long", func(*thread) {})
		if findings != "" || h.Entries < 100 {
			t.Errorf("%s has a conversation of %d entries, and the findings: %s", commit, h.Entries, findings)
		}
	}
}

func TestADocumentThatWasGivenUpCountsOnlyAsMuchAsArrived(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level6)
	for source, want := range map[string]int64{"shredded": 2 * minStored, "uploading": minStored} {
		if h, _ := convertSpoilt(t, w, 6, source, func(b *thread) { b.Head.Stored += 400 << 20 }); h.Stored != want {
			t.Errorf("the documents of %s count for %d", source, h.Stored)
		}
	}
}

func TestOnlyAReplyThatWasSurelyNotShownStaysUnseen(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level5)
	for name, c := range map[string]struct {
		spoil func(*thread)
		want  conversation.Unseen
	}{
		"none was shown":           {func(*thread) {}, conversation.Unseen{}},
		"another device saved one": {func(b *thread) { b.Fresh = 1 }, conversation.Unseen{Seq: 1}},
		"after a restore":          {func(b *thread) { b.Restored = now }, conversation.Unseen{Position: 3}},
		"after seal-stored":        {func(b *thread) { b.Converted = true }, conversation.Unseen{Position: 3}},
		"from before level 5":      {func(b *thread) { b.Recent = widenMarks(make([]byte, 16)) }, conversation.Unseen{Position: 3}},
	} {
		h, _ := convertSpoilt(t, w, 5, "void", func(b *thread) {
			b.Unseen = new(conversation.Unseen)
			c.spoil(b)
		})
		if *h.Unseen != c.want || h.Entries != 3 {
			t.Errorf("%s: of %d entries, these are unseen: %+v", name, h.Entries, h.Unseen)
		}
	}
}

// dropWraps leaves one audience entry, which the source cannot open.
func dropWraps(b *thread) {
	body := b.audiences()[0]
	page := conversation.Page{Runs: []conversation.Run{{Texts: [][]byte{append([]byte{0}, body[1+body[0]:]...)}}}}
	b.Put(conversation.IDTable+"audiences", wire.AppendBlob(wire.AppendUints(nil, 1), page.Encode()))
}

func TestWhatCannotBePutRightIsNamed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		commit, source, said string
		level                int
		spoil                func(*thread)
	}{
		{fixture.Level5Sealed, "restricted", "set the readers again", 5, dropWraps},
		{fixture.Level5Sealed, "restricted", "puts the team back", 5, func(b *thread) { b.Teams = []uint16{1} }},
		{fixture.Level4, "withheld", "count the earlier replies", 4, func(*thread) {}},
		{fixture.Level4, "long", "changes its ID", 4, func(*thread) {}},
	} {
		w := fixture.Open(t, c.commit)
		_, findings := convertSpoilt(t, w, c.level, c.source, c.spoil)
		named := false
		for finding := range strings.SplitSeq(findings, "These ") {
			named = named || strings.Contains(finding, c.said) && strings.Contains(finding, w.Sources[c.source].ID)
		}
		if !named {
			t.Errorf("%s is not named with %q in:\n%s", c.source, c.said, findings)
		}
	}
}

func TestANameWithAnEarlierHolderAndAnOldBackupAreReported(t *testing.T) {
	m := cellOf(5, nil)
	for name, account := range map[string]string{"first": ``, "untagged": `,"Removals":1,"Changed":"2027-01-01T00:00:00Z"`, "second": `,"Removals":1,"Tag":"a"`, "third": `,"Removals":2,"Tag":"b"`} {
		m.PutEntry("account/"+name, fmt.Appendf(nil, `{"Name":%q%s}`, name, account))
	}
	must.Succeed(t, convert(m))
	if len(m.Findings) != 4 || !strings.HasSuffix(m.Findings[3], ":\n    untagged") || !strings.Contains(m.Findings[0], "seal-stored") {
		t.Errorf("the findings are %q", m.Findings)
	}
}

func TestCellsWithIDsFromBeforeLevelFiveAreToCompareThem(t *testing.T) {
	t.Parallel()
	for level, want := range map[int]bool{4: true, 6: false} {
		m := cellOf(level, backedUp(t, fixture.Open(t, commits[level]), 0))
		m.Era, _ = strconv.ParseUint(string(m.Entry(checkedKey)), 16, 64) // as for a spool
		must.Succeed(t, convert(m))
		if r := entryOf[conversation.Restores](m, conversation.RestoresKey); r.Uncompared != want || r.Era != m.Era || !r.Time.IsZero() {
			t.Errorf("from level %d the cell has %+v", level, r)
		}
	}
}
