//go:build unix

package terminal

import (
	"slices"
	"strings"
	"testing"
)

func TestPathsAreReadAsTerminalsWriteThem(t *testing.T) {
	t.Setenv("HOME", "/home/a")
	for typed, want := range map[string][]string{
		`board\ minutes\ \(1\).txt `:     {"board minutes (1).txt"},
		`'chair'\''s.txt' chair\'s`:      {"chair's.txt", "chair's"},
		`'chair'"'"'s notes' "a \"b\"" `: {"chair's notes", `a "b"`},
		`chair's.txt vice's.txt`:         {"chair's.txt", "vice's.txt"},
		`~/chair's.txt ~/"a b" ~a`:       {"/home/a/chair's.txt", "/home/a/a b", "~a"},
		`file:///tmp/a%20b.pdf 50%.txt`:  {"/tmp/a b.pdf", "50%.txt"},
		`& '/tmp/a b'`:                   {"/tmp/a b"},
		"/tmp/10.15\u202fAM.png":         {"/tmp/10.15\u202fAM.png"},
		"":                               nil,
	} {
		if got := fileNames(typed); !slices.Equal(got, want) {
			t.Errorf("%s gave %q, want %q", typed, got, want)
		}
	}
}

func FuzzShellWords(f *testing.F) {
	f.Add(`it's a "b" \ c`)
	f.Fuzz(func(t *testing.T, name string) {
		shellWords(name)
		quoted := "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
		if got := shellWords(quoted + " next"); name != "" && !slices.Equal(got, []string{name, "next"}) {
			t.Errorf("%s gave %q", quoted, got)
		}
	})
}
