package words

import (
	"embed"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
)

//go:embed catalogues/*.po
var catalogues embed.FS

// All returns English, and then the language of each catalogue.
var All = sync.OnceValue(func() []*Language {
	all := []*Language{English}
	files, _ := catalogues.ReadDir("catalogues")
	for _, file := range files {
		text, _ := catalogues.ReadFile(path.Join("catalogues", file.Name()))
		entries, _ := readCatalogue(string(text)) // a test has read every catalogue
		all = append(all, newLanguage(strings.TrimSuffix(file.Name(), ".po"), entries))
	}
	return all
})

// Match returns the first of the wanted languages that there is, or else English. Each may be
// a tag, a locale such as "es_MX.UTF-8", or a browser's Accept-Language, which puts the best first.
func Match(wanted ...string) *Language {
	for _, name := range strings.Split(strings.ToLower(strings.Join(wanted, ",")), ",") {
		name = strings.TrimSpace(name)
		if end := strings.IndexAny(name, "-_.;"); end >= 0 {
			name = name[:end]
		}
		for _, l := range All() {
			if l.Tag == name {
				return l
			}
		}
	}
	return English
}

func newLanguage(tag string, entries []entry) *Language {
	l := &Language{Tag: tag, translations: map[string][]string{}, pluralForm: pluralRules[tag]}
	for _, e := range entries {
		if !e.fuzzy && !slices.Contains(e.forms, "") {
			l.translations[e.english] = e.forms
		}
	}
	// Translators: your language's own name for itself.
	l.Name = l.Say("English")
	// Translators: "rtl" if your language is written from right to left, and otherwise "ltr".
	l.Direction = l.Say("ltr")
	return l
}

// pluralRules number a language's plural forms, in gettext's order. A test holds each to Unicode's CLDR.
var pluralRules = map[string]func(n int) int{
	"ar": func(n int) int {
		return firstThatHolds(n == 0, n == 1, n == 2, 3 <= n%100 && n%100 <= 10, n%100 >= 11, true)
	},
	"es": func(n int) int { return firstThatHolds(n == 1, true) },
	"fr": func(n int) int { return firstThatHolds(n <= 1, true) },
}

func firstThatHolds(conditions ...bool) int { return slices.Index(conditions, true) }

// An entry is one phrase of a catalogue.
type entry struct {
	english, plural string
	forms           []string
	fuzzy           bool // a tool has guessed it, and no person has agreed
}

// readCatalogue reads gettext's PO format, in which blank lines separate the entries.
func readCatalogue(text string) (entries []entry, err error) {
	for block := range strings.SplitSeq(strings.ReplaceAll(text, "\r\n", "\n"), "\n\n") {
		e, err := readEntry(block)
		if err != nil {
			return nil, err
		}
		if e.english != "" { // or it is the header, or only comments
			entries = append(entries, e)
		}
	}
	return entries, nil
}

func readEntry(block string) (e entry, err error) {
	var field *string // the one that a line with no keyword continues
	for line := range strings.Lines(block) {
		line = strings.TrimSpace(line)
		if strings.HasPrefix(line, "#,") && strings.Contains(line, "fuzzy") {
			e.fuzzy = true
		}
		if line == "" || line[0] == '#' {
			continue
		}
		keyword, quoted, _ := strings.Cut(line, `"`)
		keyword = strings.TrimSpace(keyword)
		switch {
		case keyword == "msgid":
			field = &e.english
		case keyword == "msgid_plural":
			field = &e.plural
		case strings.HasPrefix(keyword, "msgstr"):
			e.forms = append(e.forms, "")
			field = &e.forms[len(e.forms)-1]
		case keyword != "":
			field = nil
		}
		text, err := strconv.Unquote(`"` + quoted)
		if err != nil || field == nil {
			return e, fmt.Errorf("this is not a line of a catalogue: %s", line)
		}
		*field += text
	}
	return e, nil
}
