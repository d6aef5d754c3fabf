package sealing

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestArrange(t *testing.T) {
	// An entry is a letter and then its parents'. D is a document, and ? has no name.
	for given, want := range map[string]string{
		"a ba cb":      "a b c",
		"a ba ca ebc":  "a b c e",
		"a ca ba ebc":  "a c b e",
		"a cb ec":      "a c:missing e",
		"a ? ? cb":     "a ? ? c:missing",
		"a cb ec ba x": "a b c:moved e x",
		"a ba ba cb":   "a b b:repeated c",
		"Da a bD":      "a D b",
		"ab ba x":      "x a:moved b",
		"aa":           "a:moved",
	} {
		fields := strings.Fields(given)
		entries := make([]Placed, len(fields))
		for i, field := range fields {
			if field != "?" {
				entries[i] = Placed{Name: Name{field[0]}, Document: field[0] == 'D'}
			}
			for _, parent := range []byte(field[1:]) {
				entries[i].Parents = append(entries[i].Parents, Name{parent})
			}
		}
		order, flaws := Arrange(entries)
		var got []string
		for _, i := range order {
			got = append(got, strings.TrimSuffix(fields[i][:1]+":"+flaws[i].String(), ":"))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q is shown as %q, and not %q", given, got, want)
		}
	}
}

func TestAnyShufflingOfAChainIsUndoneAndTold(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		numbers := random.Perm(1 + random.IntN(8))
		entries := make([]Placed, len(numbers))
		for i, n := range numbers {
			entries[i].Name = Name{1, byte(n)}
			if n > 0 {
				entries[i].Parents = []Name{{1, byte(n - 1)}}
			}
		}
		order, flaws := Arrange(entries)
		sorted := slices.IsSortedFunc(order, func(a, b int) int { return numbers[a] - numbers[b] })
		if len(order) != len(numbers) || !sorted || slices.Contains(flaws, Moved) == slices.IsSorted(numbers) {
			t.Fatalf("%v gives %v and %v", numbers, order, flaws)
		}
	}
}

func TestADeletedDocumentHidesNoMissingMessage(t *testing.T) {
	var s State
	s.Follow(KindMessage, Name{1}, nil)
	s.Follow(KindDocument, Name{2}, s.Parents(KindDocument))
	if _, flaws := Arrange([]Placed{{Name: Name{2}}, {Name: Name{3}, Parents: s.Parents(KindMessage)}}); flaws[1] != Missing {
		t.Error("nobody is told")
	}
}
