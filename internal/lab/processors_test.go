package lab

import (
	"slices"
	"testing"
)

func TestSourcesGetProcessorsOfTheirOwnIfAsked(t *testing.T) {
	l := &Layout{Processes: []Process{
		{Name: "relay-1-0"}, {Name: "source-0"},
		{Name: "source-1", Host: 1}, {Name: "editor-0", Host: 1},
		{Name: "intake-0", Host: 2}, {Name: "editor-1", Host: 2},
	}}
	const refused = -1
	for name, c := range map[string]struct {
		host, cpus int
		asked      string
		want       int // the sources' own
	}{
		"not asked":           {0, 32, "", 0},
		"as many as asked":    {0, 8, "3", 3},
		"asked to share":      {0, 32, "0", 0},
		"asked for all":       {0, 8, "8", refused},
		"asked for nonsense":  {0, 8, "half", refused},
		"one with no nodes":   {1, 8, "3", 8},
		"one with no sources": {2, 32, "3", 0},
	} {
		var allowed []int
		for i := range c.cpus {
			allowed = append(allowed, 10+2*i)
		}
		got, err := l.partCPUs(c.host, allowed, c.asked)
		if err != nil && c.want == refused {
			continue
		}
		if err != nil || len(got.Lab) != c.want || !slices.Equal(slices.Concat(got.Nodes, got.Lab), allowed) {
			t.Errorf("%s: got %v, %v; want %d for the sources", name, got, err, c.want)
		}
	}
}
