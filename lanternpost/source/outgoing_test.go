package source

import (
	"testing"

	"filippo.io/age"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
)

func TestAProposedNameSaysOnlyTheKind(t *testing.T) {
	m := lanternpost.Masthead{Recipients: []string{must.Get(age.GenerateX25519Identity())(t).Recipient().String()}}
	size := must.Get(m.SealedSize(1000))(t)
	failed := Item{Mine: true, Name: "document-1.pdf", Tone: Bad, Bytes: size}
	arrived := Item{Mine: true, Name: "document-1.pdf", Tone: Good, Bytes: size}
	for _, c := range []struct {
		name  string
		size  int64
		items []Item
		want  string
	}{
		{"Copy for A. Example, payroll", 1, nil, "document-1"},
		{"notes.jsmith", 1, nil, "document-1"},
		{"J.Smith.PDF", 1, []Item{{Name: "document-7"}}, "document-8.pdf"},
		{"minutes.pdf", 1000, []Item{failed}, "document-1.pdf"},
		{"minutes.pdf", 1001, []Item{failed}, "document-2.pdf"},
		{"minutes.pdf", 1000, []Item{failed, arrived}, "document-3.pdf"},
	} {
		v := View{Masthead: m, Items: c.items}
		if got := v.ProposedName(&Document{Name: c.name, Size: c.size}); got != c.want {
			t.Errorf("%q of %d bytes, after %d others, is called %q", c.name, c.size, len(c.items), got)
		}
	}
}
