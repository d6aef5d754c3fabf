package notes

import (
	"errors"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store/folder"
	"example.org/wick/internal/service/store/storetest"
)

const (
	firstTerm = 7
	absentID  = 1<<63 | 5
)

func TestAStartSeesANoteOrFencesItsLeader(t *testing.T) {
	for down := range 2 {
		stores := []*storetest.Archive{{}, {}}
		as := Archives{stores[0], stores[1], folder.Log(t.TempDir())}
		book := as.Open(t.Context(), as.all(), firstTerm)
		stores[down].Down.Store(true)
		must.Get(as.Note(t.Context(), book, firstTerm, absentID))(t)
		if _, err := as.Claim(t.Context(), book, firstTerm); err == nil {
			t.Fatal("a start was claimed without an archive that may have the only note")
		}
		stores[down].Down.Store(false)
		claim := must.Get(as.Claim(t.Context(), book, firstTerm))(t)
		if !slices.Contains(claim.Absent, absentID) || claim.Highest <= firstTerm {
			t.Fatalf("the start has %+v", claim)
		}
		if fenced, err := as.Note(t.Context(), book, firstTerm, 1); fenced != book.In || !errors.Is(err, ErrFenced) {
			t.Fatalf("an earlier leader is fenced in %b: %v", fenced, err)
		}
		must.Get(as.Note(t.Context(), book, uint64(claim.Highest)+1, 1))(t)
	}
}

func TestAnEmptiedArchiveVouchesForNothing(t *testing.T) {
	store := new(storetest.Archive)
	as := Archives{store}
	book := as.Open(t.Context(), as.all(), firstTerm)
	store.Change(func(objects map[string][]byte) {
		clear(objects)
		objects[book.folder()+"claim-0000000000000000-0000000000000001.forged"] = nil
	})
	_, noted := as.Note(t.Context(), book, firstTerm, absentID)
	_, claimed := as.Claim(t.Context(), book, firstTerm)
	if !errors.Is(noted, errNoBook) || !errors.Is(claimed, errNoBook) {
		t.Errorf("a note gives %v, and a claim %v", noted, claimed)
	}
}

func TestOrdinalsKeepTheOrderOfTerms(t *testing.T) {
	first := BlockOf(100_000).Next()
	terms := []uint64{1, 100_000, uint64(first), uint64(first) + 9, uint64(first.Next())}
	for i, term := range terms[1:] {
		if term <= terms[i] || Ordinal(term) <= Ordinal(terms[i]) || Ordinal(term) > 1<<32 {
			t.Errorf("%d follows %d, with %d", term, terms[i], Ordinal(term))
		}
	}
}
