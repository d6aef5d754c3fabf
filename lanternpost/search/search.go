// Package search says which texts an editor's search finds. It keeps no index: the desk and the editors' program each have their own.
package search

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// A Search is what an editor typed, ready to be matched.
type Search struct {
	// Terms must all be found. A search with none, such as "$$$", finds nothing.
	Terms []Term
	named func(tipline.ID) bool
	// byName also finds terms in a conversation's labels and nickname.
	byName bool
	// inNicknames says that some nickname has one of the terms. Mostly none does, and then none need be tried.
	inNicknames bool
}

// A Term is what must be found in some entry, once that is flattened. It has two wordings: as typed, and with its compounds joined.
type Term struct {
	Wordings [2]Wording
	Exact    bool // its words keep their endings
	quoted   bool
	jointed  string // an exact term's words, with their joints
}

// A Wording is one way to write a term.
type Wording struct {
	text  string   // with which it begins
	word  string   // if it is one word, whose plural or singular will do as well
	Roots []string // that [EachRoot] gives of any text that has it
	// asTyped says that no plural or singular will do.
	asTyped bool
}

func exactWording(words ...string) (r Wording) {
	r.text = " "
	for _, word := range words {
		r.Roots = append(r.Roots, root(withoutArticle(word)))
		r.text += word + " "
	}
	return r
}

func looseWording(word string) Wording {
	word = withoutArticle(word)
	shared := root(word)
	if len(shared) > 1 {
		shared = strings.TrimSuffix(shared, "i") // which may stand for a y
	}
	return Wording{text: " " + shared, word: word, Roots: []string{root(word)}}
}

// exactly returns the term for a text's words, in their order and with their endings.
func exactly(text string) (t Term, some bool) {
	var whole []string
	for compound := range compounds(text) {
		whole = append(whole, joined(compound))
		t.jointed += strings.Join(partsOf(compound), joint) + " "
	}
	t.Wordings = [2]Wording{exactWording(slices.Collect(Words(text))...), exactWording(whole...)}
	t.Exact = true
	return t, len(whole) > 0
}

// Flatten returns all that a text can be found by, or else its words in both wordings and with their joints, with a space on either side of each.
func Flatten(text string, exact bool) string {
	var flat strings.Builder
	flat.Grow(len(text) + 2)
	add := func(word string) {
		flat.WriteString(word)
		flat.WriteByte(' ')
	}
	add("")
	if !exact {
		eachWord(text, add)
		return flat.String()
	}
	all := slices.Collect(compounds(text))
	for _, compound := range all {
		add(strings.Join(partsOf(compound), " "))
	}
	add("\n")
	for _, compound := range all {
		add(joined(compound))
	}
	add("\n")
	for _, compound := range all {
		add(strings.Join(partsOf(compound), joint))
	}
	return flat.String()
}

// plainQuotes undoes what phones, and some keyboards, make of a quotation mark.
var plainQuotes = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`, "«", `"`, "»", `"`)

// powers are typed as one word, so that km² does not find "2 km".
var powers = regexp.MustCompile(`(^|\PL)\pL{1,2}[²³]`)

// Parse reads what an editor typed.
func Parse(typed string) Search {
	typed = powers.ReplaceAllStringFunc(typed, norm.NFKC.String)
	s := Search{named: namedBy(slices.Collect(Words(typed))), byName: true}
	// Between plain quotes, any others are the phrase's own.
	unquoted := s.takePhrases(typed)
	for _, part := range unquoted {
		s.addWords(s.takePhrases(plainQuotes.Replace(part)))
	}
	others := Strike(slices.Clone(s.Terms), strings.Join(slices.Concat(shades, birds), " "))
	s.inNicknames = len(others) < len(s.Terms) || slices.ContainsFunc(others, Term.mayBeDigits)
	return s
}

// Narrow is for what is then marked or deleted unseen. The search no longer finds a label, a nickname, or a word's plural or
// singular: a flood of "silver" or of "planes" would take real tips with it.
func (s *Search) Narrow() {
	s.byName = false
	for i := range s.Terms {
		s.Terms[i].Wordings[0].asTyped = true
		s.Terms[i].Wordings[1].asTyped = true
	}
}

// mayBeDigits reports that the term could be found in the end of a nickname.
func (t Term) mayBeDigits() bool {
	return slices.ContainsFunc(t.Wordings[:], func(w Wording) bool { return strings.Trim(w.text, " 0123456789abcdef") == "" })
}

// takePhrases adds what stands between quotes, and returns the rest.
func (s *Search) takePhrases(typed string) (unquoted []string) {
	for i, part := range strings.Split(typed, `"`) {
		if quoted := i%2 == 1; quoted {
			s.addPhrase(part)
		} else {
			unquoted = append(unquoted, part)
		}
	}
	return unquoted
}

func (s *Search) addPhrase(text string) {
	if t, some := exactly(text); some {
		t.quoted = true
		s.Terms = append(s.Terms, t)
	}
}

func (s *Search) addWords(parts []string) {
	for _, part := range parts {
		var plain []string
		for field := range strings.FieldsSeq(part) {
			start, some := exactly(field)
			if inThousands.MatchString(field) {
				s.Terms = append(s.Terms, start)
				continue
			}
			if !some || !strings.HasSuffix(field, "*") {
				plain = append(plain, field)
				continue
			}
			for i, r := range start.Wordings {
				start.Wordings[i] = Wording{text: strings.TrimSuffix(r.text, " ")}
			}
			start.jointed = strings.TrimSuffix(start.jointed, " ")
			s.Terms = append(s.Terms, start)
		}
		words := slices.Collect(compounds(strings.Join(plain, " ")))
		for len(words) > 0 {
			n := max(leadingFours(words), leadingNumber(words), 1)
			s.addCompound(strings.Join(words[:n], joint))
			words = words[n:]
		}
	}
}

// inThousands matches a number whose groups mean nothing apart. Those with spaces between may be several numbers.
var inThousands = regexp.MustCompile(`^\d{1,3}([,.]\d{2,3})*[,.]\d{3}$`)

// addCompound asks that each part be somewhere, unless the whole is. An account's number may also be written in fours.
func (s *Search) addCompound(compound string) {
	if groups := inFours(compound); groups != nil && !isLongNumber(compound) {
		t, _ := exactly(compound)
		t.Wordings[1] = exactWording(groups...)
		s.Terms = append(s.Terms, t)
		return
	}
	whole := looseWording(joined(compound))
	for _, word := range partsOf(compound) {
		s.Terms = append(s.Terms, Term{Wordings: [2]Wording{looseWording(word), whole}})
	}
}

// In reports whether the term is in a text, as [Flatten] gives that for the term's Exact.
func (t Term) In(flat string) bool {
	return t.Wordings[0].in(flat) || !t.Wordings[1].is(t.Wordings[0]) && t.Wordings[1].in(flat) || t.Exact && t.inCompounds(flat)
}

func (w Wording) is(other Wording) bool { return w.text == other.text && w.word == other.word }

// inCompounds finds the term where only some parts of a compound are written as one word.
func (t Term) inCompounds(flat string) bool {
	for line := range strings.Lines(flat) {
		if !strings.Contains(line, joint) {
			continue
		}
		for at := 1; at < len(line); at++ {
			if line[at] == t.jointed[0] && between(line[at-1]) && beginsAs(line[at:], t.jointed) {
				return true
			}
		}
	}
	return false
}

func between(b byte) bool { return b == ' ' || b == joint[0] }

// beginsAs is [strings.HasPrefix], where a joint on either side may also stand for a space, or for nothing.
func beginsAs(text, prefix string) bool {
	for prefix != "" && text != "" {
		switch {
		case text[0] == prefix[0], between(text[0]) && between(prefix[0]):
			text = text[1:]
			prefix = prefix[1:]
		case text[0] == joint[0]:
			text = text[1:]
		case prefix[0] == joint[0]:
			prefix = prefix[1:]
		default:
			return false
		}
	}
	return prefix == ""
}

// in looks for what follows the wording's first space, since a search is quick only while its first byte is rare.
func (w Wording) in(flat string) bool {
	for flat != "" {
		at := strings.Index(flat[1:], w.text[1:])
		if at < 0 || flat[at] == ' ' && w.endsRightly(flat[at+1:]) {
			return at >= 0
		}
		flat = flat[at+1:]
	}
	return false
}

// endsRightly takes a text that begins as the wording does.
func (w Wording) endsRightly(text string) bool {
	found, _, _ := strings.Cut(text, " ")
	return w.word == "" || found == w.word || !w.asTyped && (isPlural(found, w.word) || isPlural(w.word, found))
}

// Strike returns the terms that a text does not have, in their own memory.
func Strike(terms []Term, text string) []Term {
	var exact, loose string
	return slices.DeleteFunc(terms, func(t Term) bool {
		flat := &loose
		if t.Exact {
			flat = &exact
		}
		if *flat == "" {
			*flat = Flatten(text, t.Exact)
		}
		return t.In(*flat)
	})
}

// namedBy returns a test of whether terms are a conversation's ID, or its nickname with or
// without the digits.
func namedBy(terms []string) func(tipline.ID) bool {
	typed := strings.Join(terms, " ")
	var whole tipline.ID
	if whole.UnmarshalText([]byte(typed)) == nil {
		return func(id tipline.ID) bool { return id == whole }
	}
	return func(id tipline.ID) bool {
		sameWords := len(terms) >= 2 && strings.EqualFold(terms[0], shade(id)) && strings.EqualFold(terms[1], bird(id))
		if !sameWords {
			return false
		}
		return len(terms) == 2 || strings.EqualFold(typed, Nickname(id))
	}
}

// BeyondName returns the terms that a conversation's own words must have, in their own memory. A phrase is always among them.
// named is what its nickname comes from.
func (s Search) BeyondName(named tipline.ID, labels filing.Names) []Term {
	if !s.inNicknames && labels == "" {
		return slices.Clone(s.Terms)
	}
	var loose, missing []Term
	for _, t := range s.Terms {
		if s.byName && !t.quoted {
			loose = append(loose, t)
		} else {
			missing = append(missing, t)
		}
	}
	return append(Strike(loose, Nickname(named)+" "+string(labels)), missing...)
}

// Names reports whether the search is an ID, or that ID's nickname.
func (s Search) Names(id tipline.ID) bool { return s.named(id) }
