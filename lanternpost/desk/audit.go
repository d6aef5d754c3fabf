package desk

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/tipline"
)

const (
	// readingLasts is how long one line of the log covers an editor's reading of a conversation.
	readingLasts = 10 * time.Minute
	// findingsTime is how long a cell may look through its log for the other pages of a search, and
	// maxUnbundling how many bundles a node reads at once for that.
	findingsTime  = 5 * time.Second
	maxUnbundling = 16
	// outcomePatience is how long an action's outcome waits for the cluster: an election's worth.
	outcomePatience = 2 * time.Second

	actionSearch = "searched"
)

// An event is one line of the audit log. It never holds a message or a note.
type event struct {
	Time          time.Time    `json:"time"`
	Editor        string       `json:"editor,omitempty"`
	From          string       `json:"from,omitempty"` // the editor's address
	Action        string       `json:"action"`
	Detail        string       `json:"detail,omitempty"`
	Conversations []tipline.ID `json:"conversations,omitempty"`
	result
	// Paged says that it is one page of a search that has others.
	Paged bool `json:"paged,omitempty"`
	// WordsFor, unless it is nil, has the only editors who may read the words of a search: see searchwords.go.
	WordsFor []string `json:"words_for,omitempty"`
	// Deleted counts the conversations that it no longer names, and DayOnly says that Time has lost its time of day.
	Deleted int  `json:"deleted,omitempty"`
	DayOnly bool `json:"day_only,omitempty"`
	// Guessed says that no majority of the authorities bore Time out.
	Guessed bool `json:"date_guessed,omitempty"`
	// Withheld counts those that this reader is not shown. It is never stored.
	Withheld int `json:"withheld,omitempty"`

	key string // of its line, once that is read
}

func (v *visit) event(action, detail string, ids ...tipline.ID) event {
	return event{Editor: v.editor.ID(), From: v.caller.From, Action: action, Detail: detail, Conversations: ids}
}

// recordReading notes that the editor is being shown a conversation. A live page reads every
// second, so a node notes one editor's reading of it only once in a while.
func (d *Desk) recordReading(v *visit) error {
	key := reading{v.editor.ID(), v.id}
	now := d.now()
	if last, ok := d.readings.Load(key); ok && now.Sub(last.(time.Time)) < readingLasts {
		return nil
	}
	err := d.audit(v.ctx, v.event("read", "", v.id))
	if err == nil {
		d.readings.Store(key, now)
	}
	return err
}

// recordFailure notes a failed sign-in. The editor is empty if the name has no account,
// since it may be a passphrase in the wrong box.
func (d *Desk) recordFailure(v *visit, editor string) error {
	return d.audit(v.ctx, event{Editor: editor, Action: screens.ActionGuess, From: v.caller.From, result: result{Outcome: screens.OutcomeFailed}})
}

type reading struct {
	editor string
	id     tipline.ID
}

const auditPrefix = "audit/"

// auditKey counts down, so that the newest event sorts first.
func auditKey(t time.Time) string {
	return fmt.Sprintf("%s%016x", auditPrefix, math.MaxInt64-t.UnixNano())
}

func timeOfKey(key string) time.Time {
	var countdown int64
	fmt.Sscanf(key, auditPrefix+"%16x", &countdown) // auditKey wrote it
	return time.Unix(0, math.MaxInt64-countdown).UTC()
}

// auditLine stamps an event, and returns the entry that is to hold it.
func (d *Desk) auditLine(e event) intake.Entry {
	date, counted := d.date()
	e.Time = date.UTC()
	e.Guessed = !counted
	return intake.Entry{Key: auditKey(e.Time) + rand.Text()[:8], Value: encoded(e)}
}

// audit saves a line whose outcome is known. That is "done", unless it says otherwise.
func (d *Desk) audit(ctx context.Context, e event) error {
	e.Outcome = cmp.Or(e.Outcome, screens.OutcomeDone)
	return d.saveLine(ctx, d.auditLine(e))
}

// auditRest is what a page of the log leaves out.
type auditRest struct {
	Next   string // the cursor of the next page, if there is one
	Silent fanout.Silence
}

var auditMethod = intake.Method[string, []intake.Entry]("desk.audit")

// linesHere returns this cell's lines after a cursor: a page of them, and one more.
func (d *Desk) linesHere(ctx context.Context, after string) (lines []intake.Entry, err error) {
	for line, err := range d.node.Entries(ctx, auditPrefix, auditPrefix+after) {
		if err != nil {
			return nil, err
		}
		lines = append(lines, line)
		if len(lines) > auditPageSize {
			break
		}
	}
	// A line that is folded between these two reads is then in both, and never in neither.
	return d.addBundled(ctx, lines, auditPrefix+after)
}

// firstLines returns a page of lines and one more, in order and each once.
func firstLines(lines []intake.Entry) []intake.Entry {
	slices.SortFunc(lines, byKey)
	lines = slices.CompactFunc(lines, func(a, b intake.Entry) bool { return a.Key == b.Key })
	return lines[:min(len(lines), auditPageSize+1)]
}

// events returns a page of all cells' lines, newest first.
func (d *Desk) events(ctx context.Context, after string) (page []event, rest auditRest, err error) {
	lines, err := d.linesHere(ctx, after)
	if err != nil {
		return nil, rest, err
	}
	others, silent := fanout.Gather(ctx, d.cells, d.cells.Listed()[1:], auditMethod, after, fanout.Patience)
	// Two cells may have the lines of one that is closing.
	lines = firstLines(append(lines, slices.Concat(others...)...))
	if len(lines) > auditPageSize {
		end := auditPageSize
		if lines[end].Key == lines[end-1].Key+outcomeMark { // those two stay together
			end--
		}
		lines = lines[:end]
		rest.Next = strings.TrimPrefix(lines[end-1].Key, auditPrefix)
	}
	rest.Silent = silent
	page = make([]event, len(lines))
	for i, line := range lines {
		if err := json.Unmarshal(line.Value, &page[i]); err != nil {
			return nil, rest, err
		}
		page[i].key = line.Key
	}
	return withOutcomes(page), rest, nil
}
