package readers

import "testing"

func TestWhoIsAdmitted(t *testing.T) {
	members := map[string][]uint16{"a": {0}, "b": {0, 1}, "c": {0, 1, 2}, "d": nil}
	for name, c := range map[string]struct {
		Readers[string]
		want string
	}{
		"the zero value":         {Readers[string]{}, ""},
		"no team":                {Readers[string]{EveryMember: true, Named: []string{"a"}}, ""},
		"nobody named":           {Readers[string]{Teams: []uint16{0}}, ""},
		"all editors":            {Readers[string]{Teams: []uint16{0}, EveryMember: true}, "abc"},
		"a team":                 {Readers[string]{Teams: []uint16{1}, EveryMember: true}, "bc"},
		"a team that has ended":  {Readers[string]{Teams: []uint16{3}, EveryMember: true}, ""},
		"named outside the team": {Readers[string]{Teams: []uint16{1}, Named: []string{"a", "b", "d"}}, "b"},
	} {
		got := ""
		for _, editor := range []string{"a", "b", "c", "d"} {
			if c.Admits(editor, members[editor]) {
				got += editor
			}
		}
		if got != c.want {
			t.Errorf("%s admits %q, not %q", name, got, c.want)
		}
	}
}
