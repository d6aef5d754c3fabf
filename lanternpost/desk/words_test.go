package desk

import (
	"os"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/search"
)

// finds is what a search does with one conversation: first its sketch, then its words.
func finds(typed, text string) bool {
	s := search.Parse(typed)
	words := make(sketch, sketchSize)
	words.add(text)
	return words.mayHave(s.Terms) && len(search.Strike(s.Terms, text)) == 0
}

func TestSearchIgnoresAccentsAndPlurals(t *testing.T) {
	for _, same := range [][2]string{
		{"invoice", "invoices"}, {"tax", "taxes"}, {"boss", "BOSSES"},
		{"Pena", "Peña"}, {"Peña", "Pen\u0303a"}, {"factura", "facturas"}, {"información", "informaciones"}, {"ley", "leyes"},
		{"societe", "sociétés"}, {"facturee", "facturées"}, {"oeuvre", "œuvres"},
		{"فاتورة", "الفاتورة"}, {"احمد", "أَحْمَد"}, {"وزير", "والوزير"}, {"عقد", "عقـــد"},
		{"Strasse", "Straße"}, {"Lodz", "Łódź"}, {"file", "ﬁles"}, {"Istanbul", "İstanbul"},
	} {
		if !finds(same[0], same[1]) || !finds(same[1], same[0]) {
			t.Errorf("%q and %q do not find each other", same[0], same[1])
		}
	}
	for search, want := range map[string]bool{
		"voice": false, "invent": false, "202": false, "काल": false,
		`"invoice"`: false, `"invoices"`: true, `"pena" invoice`: true, `invoice "pen"`: false,
		`"invoices of 2027"`: true, `"2027 invoices"`: false, `"invoices 2027"`: false, "2027 invoices": true,
		"2028": true, "invo*": true, "voice*": false, "взят*": true,
	} {
		if finds(search, "Peña's invoices of 2027 कल взятки で2028") != want {
			t.Errorf("%s: want %t", search, want)
		}
	}
}

func TestSearchFindsWhatAnotherKeyboardTyped(t *testing.T) {
	for _, same := range [][2]string{
		{"٧٧٤٢١", "77421"}, {"۷۷۴۲۱", "٧٧٤٢١"}, {"९८७६५", "98765"}, {"๑๒๓", "123"}, {"１２３", "123"}, {"𝟡𝟘", "90"},
		{"مرکزی", "مركزي"}, {"رشوه", "رشوة"}, {"کتاب\u200cها", "کتابها"}, {"کتاب\u200cها", "کتاب ها"}, {"ज़मीन", "जमीन"},
		{"kick\u200bback", "kickback"}, {"p\u200bo\u200cs\u200dt\u2060p\u200e\u200bo\u200bn\ufe0fe\U000e0041d", "postponed"}, {"обʼєкт", "об'єкт"}, {"ΟΔΟΣ", "οδός"},
		{"O'Brien", "obrien"}, {"O’Brien", "O'Brien"}, {"e-mail", "email"}, {"e\u2011mail", "e-mails"}, {"U.S.A.", "USA"}, {"צה״ל", `צהל`},
		{"1,200,000", "1200000"}, {"1.200.000", "1,200,000"}, {"1 200 000", "1200000"}, {"1'200'000", "1200000"}, {"12,00,000", "1200000"}, {"١٬٢٠٠", "1200"},
	} {
		for _, quote := range []string{"", `"`} {
			plural := quote != "" && strings.HasSuffix(same[1], "mails")
			if !plural && (!finds(quote+same[0]+quote, same[1]) || !finds(quote+same[1]+quote, same[0])) {
				t.Errorf("%q and %q do not find each other between %q", same[0], same[1], quote)
			}
		}
	}
	for typed, want := range map[string]bool{
		"obrien": true, "brien": true, "smith": true, "obri*": true, "1200000": true, `"an email"`: true, `"an e mail"`: true,
		"15": false, "anemail": false, "bri": false, "12": false, `"email an"`: false, `"paid obriensmiths"`: false,
	} {
		if finds(typed, "O'Brien-Smith's firm sent an e-mail: $1,200,000.00 at 1.5%, paid") != want {
			t.Errorf("%s: want %t", typed, want)
		}
	}
}

func BenchmarkSketch(b *testing.B) {
	for name, text := range map[string]string{
		"prose":   string(must.Get(os.ReadFile("../../LICENSE"))(b)),
		"phrases": strings.Repeat("\ufdfa ", 1000),
		"joints":  strings.Repeat("a-", 1000),
		"Han":     strings.Repeat("東", 1000),
		"rare":    strings.Repeat("\U00020000", 1000),
	} {
		b.Run(name, func(b *testing.B) {
			words := make(sketch, sketchSize)
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				words.add(text)
			}
		})
	}
}

func TestSearchFindsWordsAsTheyArePastedAndTyped(t *testing.T) {
	for typed, text := range map[string]string{
		"roundup": "Roundup™", "kickback": "a kickback²", "vertrag": "Ver\u00adtrag", "ספר": "בית־ספר", "MP": "two MPs", "company": "companies", "movies": "a movie",
		"“plane took”": "the plane took off",
	} {
		if !finds(typed, text) {
			t.Errorf("%s does not find %s", typed, text)
		}
	}
	for _, typed := range []string{"“plane took”", "„plane took“", "« plane took »"} {
		if finds(typed, "I took the plane") {
			t.Errorf("%s is no phrase", typed)
		}
	}
}

func TestAPowerIsPartOfItsUnit(t *testing.T) {
	for typed, text := range map[string]string{"m2": "500 m²", `"3 km2"`: "3 km²", "cm³": "500cm³ and 2 cm3", "500m2": "500m²", "bribe": "a bribe²³", "US": "the US¹"} {
		if !finds(typed, text) {
			t.Errorf("%s does not find %s", typed, text)
		}
	}
}

func TestAPhraseMayHaveCurlyQuotesInIt(t *testing.T) {
	for _, typed := range []string{`"“Win a prize”"`, `"win «a» prize"`, `"win" “a prize”`} {
		if !finds(typed, "“Win a prize” today") || finds(typed, "win the bid, a real prize") {
			t.Errorf("%s is no phrase", typed)
		}
	}
}
