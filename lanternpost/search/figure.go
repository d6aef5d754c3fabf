package search

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A figure is groups of digits with a grouper between each two, other than a plain space, which may stand between two
// numbers. Only the whole of it tells an amount from a telephone's number, an address or a list. Its fields are places in a text.
type figure struct {
	// thousandsEnd is set if it is an amount, and centsAt too if that has a decimal mark.
	thousandsEnd, centsAt int
	end                   int
}

// figureAt reads the figure whose first group ends at a place.
func figureAt(text string, at int) figure {
	before := strings.TrimRightFunc(text[:at], unicode.IsDigit)
	groups := []string{text[len(before):at]}
	var marks []rune
	f := figure{end: at}
	lastMark := 0
	for {
		mark, size := utf8.DecodeRuneInString(text[f.end:])
		rest := text[f.end+size:]
		group := rest[:len(rest)-len(strings.TrimLeftFunc(rest, unicode.IsDigit))]
		if group == "" || mark == ' ' || !strings.ContainsRune(groupers, mark) {
			break
		}
		groups = append(groups, group)
		marks = append(marks, mark)
		lastMark = f.end
		f.end += size + len(group)
	}
	n := len(marks)
	if n == 0 {
		return f
	}
	amount := figure{thousandsEnd: f.end, end: f.end}
	if utf8.RuneCountInString(groups[n]) <= 2 && strings.ContainsRune(".,", marks[n-1]) && (n == 1 || marks[0] != marks[n-1]) {
		amount.thousandsEnd = lastMark
		amount.centsAt = lastMark
		groups = groups[:n]
		marks = marks[:n-1]
	}
	switch {
	case len(marks) == 0 && strings.HasSuffix(before, "-") && len(groups[0]) <= 3: // the end of a longer number
		return f
	case len(marks) > 0 && (!inGroupsOfThousands(groups, marks) || amount.centsAt == 0 && mayBeNoAmount(before, groups, marks[0])):
		return f
	}
	return amount
}

func beginsWithZero(group string) bool {
	first, _ := utf8.DecodeRuneInString(group)
	return group == "" || PlainDigit(first) == '0'
}

// inGroupsOfThousands allows India's groups of two.
func inGroupsOfThousands(groups []string, marks []rune) bool {
	for i, mark := range marks {
		digits := utf8.RuneCountInString(groups[i+1])
		if mark != marks[0] || digits != 3 && (digits != 2 || mark != ',' || i == len(marks)-1) {
			return false
		}
	}
	return utf8.RuneCountInString(groups[0]) <= 3 && !beginsWithZero(groups[0])
}

// mayBeNoAmount reports thousands that look as much like +34.612.345.678, 101,102,103 or 10.100.200.150. To miss those is worse than to find too much.
func mayBeNoAmount(before string, groups []string, mark rune) bool {
	if mark == '.' && len(groups) > 2 && strings.HasSuffix(before, "+") {
		return true
	}
	alike := len(groups) > 2 && utf8.RuneCountInString(groups[0]) == 3 || len(groups) == 4 && mark == '.'
	return alike && !slices.ContainsFunc(groups, beginsWithZero)
}

// foldGrouper returns what the grouper at a place folds to, given what is folded so far, and the rest. An amount's thousands are one
// word, so 1,200,000 is not 1200. Any other grouper is a joint before a group: three digits, or two and a comma. So 1.5 is not 15.
func (f figure) foldGrouper(folded string, at int, rest string) string {
	beyond := strings.TrimLeftFunc(rest, unicode.IsDigit)
	digits := utf8.RuneCountInString(rest[:len(rest)-len(beyond)])
	switch {
	case at < f.thousandsEnd:
		return ""
	case at == f.centsAt && endsInAmount(folded):
		return " " + cents
	case at != f.centsAt && (digits == 3 || digits == 2 && strings.HasPrefix(beyond, ",")):
		return joint
	}
	return " "
}

// endsInAmount reports that a text ends in so many digits that its cents would make a long number of them.
func endsInAmount(folded string) bool {
	amount := folded[len(strings.TrimRight(folded, "0123456789"+joint)):]
	return len(joined(amount)) >= shortestNumber-2
}
