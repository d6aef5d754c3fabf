// Package words puts what a source is told into the source's language.
//
// The code says everything in English, and that English is the key into a gettext catalogue
// for each other language, in catalogues/. A phrase may have placeholders, such as {size}.
// Its arguments are given in the order of the English, and a translation may reorder them.
//
// It promises that a phrase with no translation is said in English, and that nothing here
// is markup: whoever shows a phrase escapes it. The packages that speak to the newsroom do
// not import this one, so the choice of language cannot reach it.
package words

import (
	"fmt"
	"slices"
	"strings"
)

// A Language is one that a source can choose.
type Language struct {
	Tag       string // as in HTML's lang: "es"
	Name      string // its own name for itself: "Español"
	Direction string // as in HTML's dir: "ltr" or "rtl"

	translations map[string][]string // by their English, with one for each plural form
	pluralForm   func(n int) int
}

// English is the language of the code, and needs no catalogue.
var English = &Language{Tag: "en", Name: "English", Direction: "ltr"}

// Say translates a phrase and fills in its placeholders.
func (l *Language) Say(english string, args ...any) string {
	text := english
	if forms := l.translations[english]; len(forms) > 0 {
		text = forms[0]
	}
	return l.fill(text, placeholders(english), args)
}

// Count is Say for a phrase whose wording depends on a number, which is its first placeholder.
func (l *Language) Count(singular, plural string, n int, args ...any) string {
	text := plural
	if n == 1 {
		text = singular
	}
	if forms := l.translations[singular]; len(forms) > 0 {
		text = forms[min(l.pluralForm(n), len(forms)-1)]
	}
	return l.fill(text, placeholders(plural), append([]any{n}, args...))
}

// placeholders lists those in a text, with their braces, in order and once each.
func placeholders(text string) (names []string) {
	for _, rest := range strings.Split(text, "{")[1:] {
		name, _, closed := strings.Cut(rest, "}")
		name = "{" + name + "}"
		if closed && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// fill replaces in one pass, so braces within an argument are left alone.
func (l *Language) fill(text string, names []string, args []any) string {
	var pairs []string
	for i := range min(len(names), len(args)) {
		pairs = append(pairs, names[i], l.argument(args[i]))
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

// Text between these two keeps its own direction, and does not disturb that of the sentence around it.
const (
	Isolate    = "\u2068"
	EndIsolate = "\u2069"
)

func (l *Language) argument(arg any) string {
	switch arg := arg.(type) {
	case int, int64:
		return fmt.Sprint(arg)
	case *Phrase:
		return arg.In(l)
	}
	if l.Direction == "rtl" {
		return Isolate + fmt.Sprint(arg) + EndIsolate
	}
	return fmt.Sprint(arg)
}

// A Phrase is something to say once the language is known. It is also an error, which reads in English.
type Phrase struct {
	english string
	args    []any
}

// New keeps what [Language.Say] would be given.
func New(english string, args ...any) *Phrase { return &Phrase{english, args} }

// In says the phrase in a language. A nil phrase says nothing.
func (p *Phrase) In(l *Language) string {
	if p == nil {
		return ""
	}
	return l.Say(p.english, p.args...)
}

func (p *Phrase) Error() string { return p.In(English) }
