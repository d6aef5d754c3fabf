package lanternpost

import (
	"strings"
	"testing"
)

const sample = Codename("abacus t-shirt fiction ability ablaze able decaf")

func TestACodenameIsReadHoweverItIsPasted(t *testing.T) {
	for _, typed := range []string{
		"Abacus t-shirt fiction ability ablaze able decaf.",
		"“abacus t‑shirt fiction ability ablaze able decaf”",
		"1. abacus\r\n2. t-shirt\r\n3) fiction ٤ ability ⑤ablaze 6able • decaf",
		"\ufeff\u200f\u2068abacus\u00a0t shirt fic\u00adtion abil\u200bity، ablaze;able_decaf\u2069",
		"ａｂａｃｕｓ\u3000T-SHİRT ﬁction ability/ablaze/able décaf",
	} {
		if got, err := ParseCodename(typed); got != sample {
			t.Errorf("%+q gave %q, %v", typed, got, err)
		}
		if !sample.RevealedBy("Mine is " + typed + ", if you need it") {
			t.Errorf("%+q would be sent", typed)
		}
	}
}

func TestWhatRevealsACodename(t *testing.T) {
	for text, want := range map[string]bool{
		"AbacusTshirtFictionAbilityAblazeAbleDecaf":             true,
		"abacus t-shrit fiction abilty ablaze able":             true,
		"decaf, then able, then ablaze, and last of all abacus": true,
		"3. fiction":     true,
		"abacus t-shirt": true,
		"":               false,
		"12:30":          false,
		"Are you able to meet for a decaf? It is no fiction.":                false,
		"able decaf fiction" + strings.Repeat(" and so on", 20) + " ability": false,
	} {
		if sample.RevealedBy(text) != want {
			t.Errorf("that %q reveals it should be %v", text, want)
		}
	}
}
