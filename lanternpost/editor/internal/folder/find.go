package folder

// A search decrypts and scans each conversation's flattened texts. So memory holds no words, however much sources
// write, and a phrase of common words costs what any other does. See journal/editors-program.md.

import (
	"bytes"
	"iter"
	"runtime"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/search"
)

// stride is how many conversations each core scans between two looks at the clock.
const stride = 256

// flatten puts each text on lines of its own, so that no phrase spans two.
func flatten(texts []string, exact bool) (flat []byte) {
	for _, text := range texts {
		for _, wording := range slices.Compact(strings.Split(search.Flatten(text, exact), "\n")) {
			flat = append(append(flat, wording...), '\n')
		}
	}
	return flat
}

// Named returns what the conversation's nickname comes from.
func (r *Row) Named() lanternpost.ID {
	if r.Anchor == [16]byte{} {
		return r.ID
	}
	return r.Anchor
}

// Find looks through rows, in order, until more than enough match or its time is up. It then also returns the last
// that it looked at. It knows the texts that have been written.
func (x *Index) Find(rows iter.Seq[*Row], s search.Search, enough int, deadline time.Time) (found []*Row, stopped *Row, err error) {
	var taken []*Row
	cores := runtime.GOMAXPROCS(0)
	for r := range rows {
		if len(taken) == cores*stride {
			found, err = x.sift(found, taken, s)
			if err != nil || len(found) > enough || time.Now().After(deadline) {
				return found, taken[len(taken)-1], err
			}
			taken = taken[:0]
		}
		taken = append(taken, r)
	}
	found, err = x.sift(found, taken, s)
	return found, nil, err
}

// sift appends the rows that match.
func (x *Index) sift(found, rows []*Row, s search.Search) ([]*Row, error) {
	parts := slices.Collect(slices.Chunk(rows, stride))
	matches := make([][]*Row, len(parts))
	err := onAllCores(len(parts), func(i int) error {
		return x.view(func(tx *bbolt.Tx) error {
			scan := scanner{index: x, roots: tx.Bucket([]byte(rootTable)).Cursor(), phrases: tx.Bucket([]byte(phraseTable)).Cursor()}
			for _, r := range parts[i] {
				if s.Names(r.Named()) || s.Names(r.ID) || scan.hasAll(r, s.BeyondName(r.Named(), r.filing.Value().Labels)) {
					matches[i] = append(matches[i], r)
				}
			}
			return scan.err
		})
	})
	return append(found, slices.Concat(matches...)...), err
}

// A scanner is one core's part in a search.
type scanner struct {
	index          *Index
	roots, phrases *bbolt.Cursor
	buffer         []byte
	err            error
}

func (s *scanner) hasAll(r *Row, terms []search.Term) bool {
	terms, all := s.strike(r, terms, rootTable, s.roots)
	if all {
		_, all = s.strike(r, terms, phraseTable, s.phrases)
	}
	return all
}

// strike takes out the terms that a table has for a row, and reports whether those are all that it could have.
func (s *scanner) strike(r *Row, terms []search.Term, t table, pages *bbolt.Cursor) (rest []search.Term, all bool) {
	sought := func(term search.Term) bool { return term.Exact == (t == phraseTable) }
	if !slices.ContainsFunc(terms, sought) {
		return terms, true
	}
	slot := slotKey(r.slot)
	key, value := pages.Seek(slot)
	for s.err == nil && bytes.HasPrefix(key, slot) {
		s.buffer, s.err = s.index.decrypt(s.buffer[:0], record{t, key, value})
		flat := string(s.buffer)
		terms = slices.DeleteFunc(terms, func(term search.Term) bool { return sought(term) && term.In(flat) })
		if !slices.ContainsFunc(terms, sought) {
			return terms, true
		}
		key, value = pages.Next()
	}
	return terms, false
}
