package screens

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// Why "all that match" has left a conversation out.
const (
	sparedUnticked Miss = "unticked"
	sparedUnshown  Miss = "unshown"
	sparedWorkedOn Miss = "worked"
	sparedByName   Miss = "named"
)

// SetAside says what became of a conversation that a deletion chose unseen.
const SetAside = "set aside"

var misses = []Miss{MissChanged, MissGone, MissFull, MissUnknown, sparedUnticked, sparedUnshown, sparedWorkedOn, sparedByName}

var missWords = map[Miss]string{
	MissChanged:    "kept, because a source or an editor has done something there since it was shown",
	MissGone:       "deleted already, or restricted to other editors",
	MissFull:       "no room for another label",
	MissUnknown:    "no answer came, so that may or may not be done",
	sparedUnticked: "spared, for having no tick",
	sparedUnshown:  "spared, for having come too late for the page",
	sparedWorkedOn: "spared, because an editor has written there, or has assigned or restricted that",
	sparedByName:   "spared, because only a label or a nickname has those words, or they are there only with another ending",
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
	if t.Aside > 0 {
		form.Set("aside", strconv.Itoa(t.Aside))
	}
	for m, n := range t.Missed {
		form.Set(string(m), strconv.Itoa(n))
	}
	return form
}

// A report is a tally in words. Either part may be empty.
type report struct {
	Done, Missed string
	// Spared has the page point out the rows that editors are working on.
	Spared bool
}

// missesIn reads a form's counts. What is no number counts for none.
func missesIn(form url.Values) map[Miss]int {
	missed := map[Miss]int{}
	for _, m := range misses {
		if n, _ := strconv.Atoi(form.Get(string(m))); n > 0 {
			missed[m] = n
		}
	}
	return missed
}

func reportOf(form url.Values) (r report) {
	done, known := doneWords[form.Get("did")]
	if !known {
		return r
	}
	t := Tally{Missed: missesIn(form)}
	t.Done, _ = strconv.Atoi(form.Get("n"))
	t.Aside, _ = strconv.Atoi(form.Get("aside"))
	r.Spared = t.Missed[sparedWorkedOn] > 0
	if reasons := t.Reasons(); reasons != "" {
		r.Missed = reasons + ". Look again."
	}
	if form.Has("partial") {
		r.Missed = partialWords + ". " + cmp.Or(r.Missed, "Look again.")
	}
	if t.Aside > 0 {
		r.Done = fmt.Sprintf("%s: %s. ", Count(t.Aside, "conversation"), SetAside)
	}
	if t.Aside == 0 || t.Done > t.Aside {
		r.Done += fmt.Sprintf("%s: %s.", Count(t.Done-t.Aside, "conversation"), done)
	}
	return r
}
