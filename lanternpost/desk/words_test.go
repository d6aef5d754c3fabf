package desk

import (
	"crypto/rand"
	"os"
	"slices"
	"testing"

	"example.org/wick/internal/must"
)

// finds is what a search does with one conversation: first its sketch, then its words.
func finds(search, text string) bool {
	terms := parseTerms(search)
	s := sketchOf(text)
	absent := func(t term) bool {
		return !slices.ContainsFunc(slices.Collect(words(text)), func(w string) bool { return t.mayMatch(w) && t.matches(w, stems(w)) })
	}
	return s.mayHave(terms) && !slices.ContainsFunc(terms, absent)
}

func TestSearchIgnoresAccentsAndEndings(t *testing.T) {
	for _, same := range [][2]string{
		{"invoice", "invoices"}, {"bribe", "bribing"}, {"company", "companies"}, {"tax", "taxes"}, {"pay", "paying"}, {"leak", "LEAKED"},
		{"Pena", "Peña"}, {"Peña", "Pen\u0303a"}, {"factura", "facturas"}, {"informacion", "informaciones"}, {"corrupción", "corrupcion"},
		{"pagar", "pagaron"}, {"soborno", "sobornó"}, {"ley", "leyes"},
		{"societe", "sociétés"}, {"facture", "facturées"}, {"journal", "journaux"}, {"oeuvre", "œuvres"}, {"détourner", "détourné"},
		{"فاتورة", "الفاتورة"}, {"احمد", "أَحْمَد"}, {"وزير", "والوزير"}, {"موظف", "الموظفين"}, {"شركة", "الشركات"}, {"عقد", "عقـــد"},
		{"взятка", "взятки"}, {"Strasse", "Straße"}, {"Lodz", "Łódź"}, {"file", "ﬁles"}, {"Istanbul", "İstanbul"},
	} {
		if !finds(same[0], same[1]) || !finds(same[1], same[0]) {
			t.Errorf("%q and %q do not find each other: %q, %q", same[0], same[1], stems(same[0]), stems(same[1]))
		}
	}
	for search, want := range map[string]bool{
		"voice": false, "invent": false, "202": false, "काल": false,
		`"invoice"`: false, `"invoices"`: true, `"pena" invoice`: true, `invoice "pen"`: false,
	} {
		if finds(search, "Peña's invoices of 2027 कल") != want {
			t.Errorf("%s: want %t", search, want)
		}
	}
}

// Every node of a cell does this for every message.
func BenchmarkSketch(b *testing.B) {
	noise := make([]byte, 2000)
	rand.Read(noise)
	printable := slices.Clone(noise) // as the lab's editors write
	for i, b := range printable {
		printable[i] = '!' + b%('~'-'!'+1)
	}
	prose := must.Get(os.ReadFile("../../docs/desk.md"))(b)[:2000]
	for name, text := range map[string][]byte{"prose": prose, "noise": noise, "printable": printable} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				sketchOf(string(text))
			}
		})
	}
}
