package words

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/feature/plural"
	"golang.org/x/text/language"

	"example.org/wick/internal/rigs/must"
)

// update saves editing the catalogues by hand; there is no gain to measure. It is off because a test must not mend what it checks. Use
// it after changing a phrase. See journal/catalogues.md.
var update = flag.Bool("update", false, "add the code's new phrases to the catalogues, untranslated, and drop those that have gone")

// template is what a translator starts a new language from.
const template = "catalogues/lanternpost.pot"

var pluralCount = regexp.MustCompile(`nplurals=(\d)`)

func TestCataloguesMatchTheCode(t *testing.T) {
	phrases := surveyCode(t).phrases
	for _, file := range append(must.Get(filepath.Glob("catalogues/*.po"))(t), template) {
		text := string(must.Get(os.ReadFile(file))(t))
		forms := must.Get(strconv.Atoi(pluralCount.FindStringSubmatch(text)[1]))(t)
		if *update {
			text = rewrite(t, text, phrases, forms)
			must.Succeed(t, os.WriteFile(file, []byte(text), 0o644))
		}
		entries := must.Get(readCatalogue(text))(t)
		for _, fault := range faults(phrases, entries, forms, file != template) {
			t.Errorf("%s: %s", file, fault)
		}
		if file != template {
			checkPluralForms(t, strings.TrimSuffix(filepath.Base(file), ".po"), forms)
		}
	}
}

// cldrRule numbers the forms that Unicode's CLDR gives a language's whole numbers, in gettext's order.
func cldrRule(tag string) func(n int) int {
	parsed := language.Make(tag)
	formOf := func(n int) plural.Form { return plural.Cardinal.MatchPlural(parsed, n, 0, 0, 0, 0) }

	const enough = 200 // every rule has used all of its forms by here
	used := map[plural.Form]bool{}
	for n := range enough {
		used[formOf(n)] = true
	}
	forms := []plural.Form{plural.Zero, plural.One, plural.Two, plural.Few, plural.Many, plural.Other}
	forms = slices.DeleteFunc(forms, func(f plural.Form) bool { return !used[f] })
	return func(n int) int { return max(slices.Index(forms, formOf(n)), 0) }
}

func checkPluralForms(t *testing.T, tag string, declared int) {
	rule := cldrRule(tag)
	last := 0
	for n := range 1000 {
		last = max(last, rule(n))
		if ours := pluralRules[tag]; ours == nil || ours(n) != rule(n) {
			t.Fatalf("%s needs a line in pluralRules that gives form %d for %d", tag, rule(n), n)
		}
	}
	if last+1 != declared {
		t.Errorf("%s declares %d plural forms, and its whole numbers have %d", tag, declared, last+1)
	}
}

// faults compares a catalogue with the code.
func faults(phrases []phrase, entries []entry, forms int, translated bool) (found []string) {
	left := map[string]entry{}
	for _, e := range entries {
		left[e.english] = e
	}
	for _, p := range phrases {
		e, present := left[p.english]
		delete(left, p.english)
		switch {
		case !present || e.plural != p.plural:
			found = append(found, fmt.Sprintf("%q is missing: run this test with -update, and translate it", p.english))
		case !translated:
		case e.fuzzy || slices.Contains(e.forms, ""):
			found = append(found, fmt.Sprintf("%q is not translated", p.english))
		case p.plural == "" && len(e.forms) != 1, p.plural != "" && len(e.forms) != forms:
			found = append(found, fmt.Sprintf("%q has %d forms", p.english, len(e.forms)))
		case !keepsPlaceholders(e):
			found = append(found, fmt.Sprintf("%q has lost or gained a placeholder, a command or a flag", p.english))
		}
	}
	for english := range left {
		found = append(found, fmt.Sprintf("%q is no longer said: run this test with -update", english))
	}
	return found
}

// verbatim matches what a translation must keep: placeholders, stray braces, commands and flags.
var verbatim = regexp.MustCompile(`{\w*}?|}|(?:\B/|--)[a-z]+|wick1`)

func keepsPlaceholders(e entry) bool {
	sorted := func(text string) []string {
		return slices.Compact(slices.Sorted(slices.Values(verbatim.FindAllString(text, -1))))
	}
	for i, form := range e.forms {
		if e.plural != "" && i < len(e.forms)-1 {
			form += "{n}" // a form for one number may spell it out, as Arabic's dual does
		}
		if !slices.Equal(sorted(form), sorted(e.english)) {
			return false
		}
	}
	return true
}

func TestFaultsAreFound(t *testing.T) {
	phrases := []phrase{{english: "Type /send {file}"}}
	for name, entries := range map[string][]entry{
		"missing":         nil,
		"empty":           {{english: "Type /send {file}", forms: []string{""}}},
		"guessed":         {{english: "Type /send {file}", forms: []string{"/send {file}"}, fuzzy: true}},
		"no placeholder":  {{english: "Type /send {file}", forms: []string{"/send"}}},
		"another one":     {{english: "Type /send {file}", forms: []string{"/send {archivo}"}}},
		"another command": {{english: "Type /send {file}", forms: []string{"/enviar {file}"}}},
		"left over":       {{english: "Type /send {file}", forms: []string{"/send {file}"}}, {english: "Old"}},
	} {
		if len(faults(phrases, entries, 2, true)) != 1 {
			t.Errorf("%s: %q", name, faults(phrases, entries, 2, true))
		}
	}
}

// rewrite returns a catalogue with its header and translations, and the code's phrases.
func rewrite(t *testing.T, old string, phrases []phrase, forms int) string {
	known := map[string]entry{}
	for _, e := range must.Get(readCatalogue(old))(t) {
		known[e.english] = e
	}
	quote := strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`).Replace
	header, _, _ := strings.Cut(old, "\n\n")
	lines := []string{strings.TrimSpace(header)}
	for _, p := range phrases {
		lines = append(lines, "")
		if p.note != "" {
			lines = append(lines, "#. "+p.note)
		}
		lines = append(lines, "#: "+p.file)
		if known[p.english].fuzzy {
			lines = append(lines, "#, fuzzy")
		} else if strings.Contains(p.english, "{") {
			lines = append(lines, "#, python-brace-format")
		}
		lines = append(lines, `msgid "`+quote(p.english)+`"`)
		said := append(known[p.english].forms, make([]string, forms)...)
		if p.plural == "" {
			lines = append(lines, `msgstr "`+quote(said[0])+`"`)
			continue
		}
		lines = append(lines, `msgid_plural "`+quote(p.plural)+`"`)
		for i := range forms {
			lines = append(lines, fmt.Sprintf(`msgstr[%d] "%s"`, i, quote(said[i])))
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

func TestSaying(t *testing.T) {
	es := Match("es")
	fr := Match("fr")
	ar := Match("ar")
	for _, c := range []struct{ got, want string }{
		{English.Size(1), "1 byte"},
		{English.Size(999_499), "999 kB"},
		{fr.Size(1_250_000), "1,3 Mo"},
		{fr.Span(0), "0 seconde"},
		{es.Span(0), "0 segundos"},
		{ar.Span(2 * time.Minute), "دقيقتين"},
		{ar.Span(5 * time.Minute), "5 دقائق"},
		{ar.Span(11 * time.Minute), "11 دقيقة"},
		{ar.Direction + es.Direction, "rtlltr"},
		{ar.Say("in {file}", "a.pdf"), "في " + Isolate + "a.pdf" + EndIsolate},
		{English.Say("{saved} of {size}", "{size}", "2"), "{size} of 2"},
		{es.Say("What no catalogue has"), "What no catalogue has"},
		{Match("de-DE,fr-CA;q=0.8,en;q=0.5").Tag, "fr"},
		{Match("", "C", "es_MX.UTF-8").Tag, "es"},
		{Match("en-GB", "ar").Tag, "en"},
	} {
		if c.got != c.want {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}

// Translators' tools fold long lines, and keep what is no longer said as comments.
func TestAToolsOutputIsRead(t *testing.T) {
	entries := must.Get(readCatalogue("#, fuzzy, c-format\r\nmsgid \"\"\r\n\"one \"\r\n\"two\"\r\nmsgstr \"a \\\"b\\\"\"\r\n\r\n#~ msgid \"old\"\r\n"))(t)
	if len(entries) != 1 || entries[0].english != "one two" || entries[0].forms[0] != `a "b"` || !entries[0].fuzzy {
		t.Errorf("got %+v", entries)
	}
}

// All that is sent to a newsroom is made by package lanternpost and those below it.
func TestWhatSpeaksToTheNewsroomKnowsNoLanguage(t *testing.T) {
	packages := must.Get(exec.CommandContext(t.Context(), "go", "list", "-deps", "..").Output())(t)
	if strings.Contains(string(packages), "lanternpost/words") {
		t.Error("package lanternpost imports this one")
	}
}
