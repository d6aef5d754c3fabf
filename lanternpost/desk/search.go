package desk

import (
	"context"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.org/wick/lanternpost"
)

// searchTime is how long one page of a search reads conversations. The next page goes on from there.
const searchTime = 3 * time.Second

// find returns up to limit of the query's conversations, and a cursor if there may be more.
func (d *Desk) find(ctx context.Context, editor string, q query, limit int) (found []*row, next string, err error) {
	after, err := parsePlace(q.After)
	if err != nil {
		return nil, "", err
	}
	terms := slices.Collect(words(q.Search))
	if q.Search != "" && len(terms) == 0 {
		return nil, "", nil // a search for "$$$" must not find everything, to be marked as spam
	}
	wanted, named := sketchOf(slices.Values(terms)), namedBy(terms)
	rows := d.index.walk(editor, q.list(editor), after, func(r *row) bool {
		return (q.Label == "" || slices.Contains(r.Labels, q.Label)) && (r.holder.words.covers(&wanted) || named(r.ID))
	})
	deadline := time.Now().Add(searchTime)
	var last *row
	for r := range rows {
		if last != nil && (len(found) == limit || time.Now().After(deadline)) {
			return found, last.place().String(), nil
		}
		last = r
		match := len(terms) == 0 || named(r.ID)
		if !match {
			if match, err = d.mentions(ctx, r, terms); err != nil {
				return nil, "", err
			}
		}
		if match {
			found = append(found, r)
		}
	}
	return found, "", nil
}

// namedBy returns a test of whether terms are a conversation's ID, or its nickname with or
// without the digits. One word is not enough: a flood of "silver" would take real tips with it.
func namedBy(terms []string) func(lanternpost.ID) bool {
	typed := strings.Join(terms, " ")
	var whole lanternpost.ID
	if whole.UnmarshalText([]byte(typed)) == nil {
		return func(id lanternpost.ID) bool { return id == whole }
	}
	return func(id lanternpost.ID) bool {
		return len(terms) >= 2 && strings.EqualFold(terms[0], shade(id)) && strings.EqualFold(terms[1], bird(id)) &&
			(len(terms) == 2 || strings.EqualFold(typed, nickname(id)))
	}
}

// mentions reports whether each term is somewhere in the conversation.
func (d *Desk) mentions(ctx context.Context, r *row, terms []string) (bool, error) {
	missing := slices.Clone(terms)
	for e, err := range d.room.Log(ctx, r.holder.session) {
		if err != nil {
			return false, err
		}
		if e.Position >= r.Entries {
			break // it may have come after a restriction that the index has yet to hear of
		}
		for w := range words(searchable(e)) {
			if missing = slices.DeleteFunc(missing, func(t string) bool { return t == w }); len(missing) == 0 {
				return true, nil
			}
		}
	}
	return false, nil
}

// A sketch is a Bloom filter of 4,096 bits. It rules a conversation out of a
// search; one that it lets through is read to be sure. With 100 different words
// in it, it lets through one wrong word in 3,000; with 500, one in 35.
type sketch [64]uint64

var sketchSeed = maphash.MakeSeed() // random, so that no source can aim at a word

func sketchOf(words iter.Seq[string]) (s sketch) {
	for word := range words {
		h := maphash.String(sketchSeed, word)
		for range 3 {
			s[h>>6&63] |= 1 << (h & 63)
			h >>= 12
		}
	}
	return s
}

func (s *sketch) covers(t *sketch) bool {
	for i := range s {
		if t[i] != 0 && s[i]&t[i] != t[i] {
			return false
		}
	}
	return true
}

func searchable(e lanternpost.Entry) string {
	if e.Document != nil {
		return e.Document.Name
	}
	return string(e.Text)
}

// words yields the runs of letters and digits in text, in lower case. In the
// scripts that put no spaces between words, each character is one.
func words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		text, start := strings.ToLower(text)+" ", 0
		for i, r := range text {
			alone := r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
			if !alone && (unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)) {
				continue
			}
			if start < i && !yield(text[start:i]) || alone && !yield(string(r)) {
				return
			}
			start = i + utf8.RuneLen(r) // ToLower has replaced what was invalid
		}
	}
}
