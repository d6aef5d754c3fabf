package screens

import (
	"bytes"
	"cmp"
	"html/template"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"example.org/wick"
	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/theme"
	"example.org/wick/lanternpost/tipline"
)

type page struct {
	Title    string
	Editor   *Person
	Program  bool
	Problem  Problem
	Back     string // the page that a problem came from
	Data     any
	Masthead tipline.Masthead
	// Private says that there are saved replies and bulk replies.
	Private bool
	Saved   []SavedReply
}

// Opens reports that the page shows sealed entries with their verdicts, and Closed that it cannot open them.
func (p page) Opens() bool  { return p.Program && p.Masthead.Sealing != nil }
func (p page) Closed() bool { return !p.Program && p.Masthead.Sealing != nil }

// Trouble is the problem's text, if there is one.
func (p page) Trouble() string { return p.Problem.Text }

var templates = func() map[string]*template.Template {
	layout := template.Must(template.New("layout.html").Funcs(template.FuncMap{
		"clean": func(b []byte) string { return clean(string(b)) }, "marked": marked,
		"gist": func(b []byte) string { return invisible.Remove(preview(b)) }, "fileName": fileName, "ownName": ownName, "isBundle": isBundle, "exportName": exportName,
		"savedReply": savedReplyIn, "pick": PickOf, "byReason": byReason, "outcomes": func() []state { return outcomes }, "outcome": outcome, "name": NameOf, "names": NamesOf,
		"verdict": verdict, "unshown": unshown, "unopened": unopened, "size": theme.Size, "count": Count, "number": number, "ago": ago, "delivery": delivery, "join": strings.Join,
		"largestFile": func() int { return tipline.MaxAttachment }, "fileRefusal": ErrFileSize.Error,
		"day":   func(t time.Time) string { return t.UTC().Format("2 Jan 2006") },
		"stamp": func(t time.Time) string { return t.UTC().Format(time.RFC3339) },
		"when":  func(t time.Time) string { return t.UTC().Format("2 Jan 2006, 15:04 UTC") },
	}).ParseFS(files, "pages/layout.html"))
	all := make(map[string]*template.Template)
	names, _ := fs.Glob(files, "pages/*.html") // the pattern is valid
	for _, name := range names {
		all[strings.TrimSuffix(path.Base(name), ".html")] = template.Must(template.Must(layout.Clone()).ParseFS(files, name))
	}
	return all
}()

func (s *Screens) render(v *visit, name string, p page) error {
	p.Editor = v.editor
	p.Program = s.cfg.Program
	if v.editor != nil && s.cfg.Private != nil {
		p.Private = true
		p.Saved = s.cfg.Private.SavedReplies()
	}
	if v.editor != nil {
		p.Masthead, _ = s.store.Masthead(v.ctx) // without it, the page promises nothing
	}
	var b bytes.Buffer
	if err := templates[name].Execute(&b, p); err != nil {
		return err
	}
	v.w.Header().Set("Content-Type", "text/html; charset=utf-8")
	v.w.WriteHeader(cmp.Or(p.Problem.Status, http.StatusOK))
	v.w.Write(b.Bytes())
	return nil
}

// clean makes a stranger's text safe to look at. Invalid bytes, control
// characters and the overrides that make text read backwards all show as �.
func clean(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\r':
			return '\n'
		case r == '\n' || r == '\t':
		case unicode.IsControl(r),
			r >= '\u202a' && r <= '\u202e', // embeddings and overrides
			r >= '\u2066' && r <= '\u2069': // isolates
			return unicode.ReplacementChar
		}
		return r
	}, strings.ReplaceAll(text, "\r\n", "\n"))
}

// preview is clean for one line, whose last character may have been cut in two.
func preview(b []byte) string {
	return strings.Join(strings.Fields(clean(strings.ToValidUTF8(string(b), ""))), " ")
}

// fileName makes a source's name for a document safe to show and to save under.
func fileName(name string) string {
	name = strings.Map(func(r rune) rune {
		written := unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r) || strings.ContainsRune(" .-()+,", r)
		if written && !invisible.Is(r) {
			return r
		}
		return '_'
	}, name)
	return cmp.Or(strings.Trim(name, ". -"), "document")
}

// fitName shortens the middle of a name, so that a disk still takes it with what a download or an export adds.
func fitName(name string) string {
	const front = 160
	const back = 30
	if len(name) <= front+back {
		return name
	}
	return strings.ToValidUTF8(name[:front]+"_"+name[len(name)-back:], "")
}

func span(d time.Duration) string { return theme.Span(max(d, time.Second)) }

func ago(t time.Time) string {
	if time.Since(t) < justNow {
		return "just now"
	}
	return span(time.Since(t)) + " ago"
}

// number writes n with commas.
func number(n int) string {
	s := strconv.Itoa(n)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

// Count writes a number of things.
func Count(n int, thing string) string {
	if n != 1 {
		thing += "s"
	}
	return number(n) + " " + thing
}

// A state is a message's delivery, or an action's outcome: as the API names it, as the page says it, and in which colour.
type state struct{ Name, Words, Class string }

var outcomes = []state{{OutcomeUnknown, "Outcome unknown", "wait"}, {OutcomeFailed, "Not done", "bad"}, {OutcomePartly, "Partly done", "wait"}, {OutcomeDone, "Done", "ok"}}

func outcome(name string) state {
	return outcomes[max(slices.IndexFunc(outcomes, func(s state) bool { return s.Name == name }), 0)]
}

func delivery(d wick.Delivery) state {
	switch d {
	case wick.DeliveryQueued:
		return state{"queued", "Queued", "wait"}
	case wick.DeliveryStarved:
		return state{"waiting", "Waiting for reply blocks", "wait"}
	case wick.DeliverySent:
		return state{"sent", "Sent", "wait"}
	case wick.DeliverySaved:
		return state{"saved", "Saved by the source", "ok"}
	case wick.DeliveryHandedOver:
		return state{"handed", "Delivered; the source may keep no copy", "ok"}
	case wick.DeliveryUnknown:
		return state{"unknown", "Not confirmed; it goes again if the source returns, unless a later note says not", "wait"}
	case wick.DeliveryAway:
		return state{"away", "Source away; it will wait", "wait"}
	}
	return state{"failed", "Failed; it goes again if the source returns, unless a later note says not", "bad"}
}
