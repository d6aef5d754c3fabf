package search

import (
	"testing"
)

func wantFound(t *testing.T, typed, text string) {
	t.Helper()
	if len(Strike(Parse(typed).Terms, text)) > 0 {
		t.Errorf("the search %s misses %q", typed, text)
	}
}

func TestAPhraseOrAPrefixFindsPartOfACompound(t *testing.T) {
	t.Parallel()
	wantFound(t, `"email du ministre"`, "l'e-mail du ministre")
	wantFound(t, "email*", "l'e-mail du ministre")
	wantFound(t, `"500000 euros"`, "in 2023 500,000 euros")
}

func TestASearchFindsGroupsOfFourAndWordsWithFootnotes(t *testing.T) {
	t.Parallel()
	wantFound(t, "DE89370400440532013000", "pay to DE89 3704 0044 0532 0130 00")
	wantFound(t, "iban DE89 3704 0044 0532 0130 00 bank", "the bank's IBAN is DE89370400440532013000")
	wantFound(t, "FR1420041010050500013M02606", "FR14 2004 1010 0505 0001 3M02 606")
	wantFound(t, "FR14 2004 1010 0505 0001 3M02 606", "FR1420041010050500013M02606")
	wantFound(t, "12500000", "some 12,500,000 euros")
	wantFound(t, "2023 2024", "in 2024, and before that in 2023")
	wantFound(t, "km2", "12 km²")
	wantFound(t, "US", "made in the US²")
}

func TestWordsThatStandApartAreNotJoined(t *testing.T) {
	t.Parallel()
	for typed, text := range map[string]string{
		`"therapist said"`: "the rapist said, by e-mail",
		`"email du"`:       "l'e-mails du ministre",
		"ail*":             "l'e-mail",
		"km²":              "2 km",
		"12345678":         "5678 1234",
	} {
		if len(Strike(Parse(typed).Terms, text)) == 0 {
			t.Errorf("the search %s finds %q", typed, text)
		}
	}
}

func TestANumberIsNotFoundByAPartOfItsGroups(t *testing.T) {
	t.Parallel()
	wantFound(t, "5,000,000", "some 5 000 000 euros")
	wantFound(t, "5,000,000", "5000000")
	wantFound(t, "Boeing 737 787", "the 787, unlike the Boeing 737")
	for _, text := range []string{"5,000", "5 of the 2,000"} {
		if len(Strike(Parse("5,000,000").Terms, text)) == 0 {
			t.Errorf("it is found in %q", text)
		}
	}
}

func TestATelephoneNumberIsFoundHoweverItIsGrouped(t *testing.T) {
	t.Parallel()
	ways := []string{"02079460958", "020 7946 0958", "020-7946-0958", "(020) 7946 0958", "02 07 94 60 95 8", "0207 946 0958", "020.7946.0958"}
	for _, typed := range ways {
		wantFound(t, typed, "call "+ways[0]+" today")
	}
	for _, text := range append(ways, "+44 (0)20 7946 0958", "in 2026 020 7946 0958 12 times") {
		wantFound(t, ways[0], "call "+text+" today")
		wantFound(t, ways[1], "call "+text+" today")
	}
	for _, text := range []string{"020 or 7946 0958", "1020 7946 0958", "020 7946 09581"} {
		if len(Strike(Parse(ways[0]).Terms, text)) == 0 {
			t.Errorf("it is found in %q", text)
		}
	}
}

func TestALatinWordIsFoundAfterALongVowel(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"ユーザーID", "ﾕｰｻﾞｰID"} {
		wantFound(t, "ID", text)
		wantFound(t, "ユーザー", text)
	}
}

func TestAWordFindsItsPluralAndNoOtherEnding(t *testing.T) {
	t.Parallel()
	for _, same := range [][2]string{{"plan", "plans"}, {"plane", "planes"}, {"boss", "bosses"}, {"city", "cities"}, {"tie", "ties"}, {"MP", "MPs"}, {"ley", "leyes"}, {"hero", "heroes"}, {"match", "matches"}, {"papel", "papeles"}} {
		wantFound(t, same[0], "a planet, a cite, "+same[1])
		wantFound(t, same[1], "a planet, a cite, "+same[0])
	}
	for _, apart := range [][2]string{
		{"plan", "plane"}, {"plans", "plane"}, {"plans", "planes"}, {"car", "care"}, {"los", "loss"}, {"employ", "employee"}, {"Mary", "Marie"}, {"us", "use"}, {"us", "uses"}, {"a", "as"},
		{"not", "notes"}, {"jam", "James"}, {"rat", "rates"}, {"wag", "wages"}, {"facture", "facturées"},
	} {
		for i, typed := range apart {
			if len(Strike(Parse(typed).Terms, apart[1-i])) == 0 {
				t.Errorf("the search %s finds %q", typed, apart[1-i])
			}
		}
	}
}

func wantMissed(t *testing.T, s Search, text string) {
	t.Helper()
	if len(Strike(s.Terms, text)) == 0 {
		t.Errorf("%q is found", text)
	}
}

func TestAnAmountFindsNoOtherAmount(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"50,000.00", "50000.00", "50.000,00", "50 000,00"} {
		wantMissed(t, Parse("5000000"), text)
		wantFound(t, "50000", text)
		wantFound(t, "50,000.00", text)
	}
	for _, typed := range []string{"1200", `"1,200"`, "1,200", "200000"} {
		wantMissed(t, Parse(typed), "1,200,000")
	}
	wantMissed(t, Parse("50000.00"), "5000000")
	wantFound(t, "0123456789", "01.23.45.67.89")
	wantFound(t, "1234567", "12,34,567")
}

func TestASilentEIsNoSpanishPlural(t *testing.T) {
	t.Parallel()
	wantMissed(t, Parse("cares"), "car")
	wantMissed(t, Parse("win"), "wines")
	wantFound(t, "flores", "flor")
	wantFound(t, "bien", "bienes")
}

func TestANarrowedSearchTakesNoOtherEnding(t *testing.T) {
	t.Parallel()
	s := Parse("planes")
	s.Narrow()
	wantMissed(t, s, "the plan")
	if len(Strike(s.Terms, "Planes!")) > 0 {
		t.Error("it misses its own word")
	}
}

func TestANumberWithDotsOrCommasThatIsNoAmountIsFoundByItsGroups(t *testing.T) {
	t.Parallel()
	for typed, text := range map[string]string{
		"0441234567": "044.123.45.67", "02 765 43 21": "02.765.43.21", "85073003328": "85.07.30-033.28", "612345678": "+34.612.345.678",
		"987-6543": "555.987.6543", "102": "101,102,103", "172.168": "172.168.100.25", "10.100": "10.100.200.150",
	} {
		wantFound(t, typed, text)
		wantFound(t, text, text)
	}
	wantMissed(t, Parse("100000"), "100,000,000")
	wantMissed(t, Parse("1234"), "1,234,567")
}
