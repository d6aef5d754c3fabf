package screens

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

var misses = []Miss{MissChanged, MissGone, MissFull, MissUnknown}

var missWords = map[Miss]string{
	MissChanged: "kept, because a source or an editor has done something there since it was shown",
	MissGone:    "deleted already, or restricted to other editors",
	MissFull:    "no room for another label",
	MissUnknown: "no answer came, so that may or may not be done",
}

const partialWords = "The list was incomplete or has changed, so more may match than this has reached"

// Reasons puts the misses into words.
func (t Tally) Reasons() string {
	var reasons []string
	for _, m := range misses {
		if n := t.Missed[m]; n > 0 {
			reasons = append(reasons, fmt.Sprintf("%s: %s", Count(n, "conversation"), missWords[m]))
		}
	}
	return strings.Join(reasons, ". ")
}

// fields returns the tally of an action, for the address of the page that tells of it.
func (t Tally) fields(action string) url.Values {
	form := url.Values{"did": {action}, "n": {strconv.Itoa(t.Done)}}
	for m, n := range t.Missed {
		form.Set(string(m), strconv.Itoa(n))
	}
	return form
}

// A report is a tally in words. Either part may be empty.
type report struct{ Done, Missed string }

func reportOf(form url.Values) (r report) {
	done, known := doneWords[form.Get("did")]
	if !known {
		return r
	}
	t := Tally{Missed: map[Miss]int{}}
	t.Done, _ = strconv.Atoi(form.Get("n")) // what is no number counts for none
	for _, m := range misses {
		t.Missed[m], _ = strconv.Atoi(form.Get(string(m)))
	}
	if reasons := t.Reasons(); reasons != "" {
		r.Missed = reasons + ". Look again."
	}
	if form.Has("partial") {
		r.Missed = partialWords + ". " + cmp.Or(r.Missed, "Look again.")
	}
	r.Done = fmt.Sprintf("%s: %s.", Count(t.Done, "conversation"), done)
	return r
}
