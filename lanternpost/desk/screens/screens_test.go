package screens

import (
	"io"
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
)

func TestOnlyASourceJustHeardFromIsConnected(t *testing.T) {
	for heard, want := range map[time.Time]string{
		time.Now():                       "connected",
		time.Now().Add(-2 * time.Minute): "quiet",
		{}:                               "quiet", // as after a restart
	} {
		view := &Conversation{Status: Status{State: wick.Open, Heard: heard}}
		if got := (thread{view}).Source(); got != want {
			t.Errorf("last heard at %v: %s, want %s", heard, got, want)
		}
	}
}

func TestLinesThatEndInACarriageReturnStayApart(t *testing.T) {
	if got := clean("paid 10\r500\r\nlater"); got != "paid 10\n500\nlater" {
		t.Errorf("got %q", got)
	}
}

func TestATransferEndsOnlyIfItsBytesStopComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, slow := io.Pipe()
		ctx, w, stop := whileMoving(t.Context(), slow, time.Minute)
		defer stop()
		go w.Write([]byte("."))
		time.Sleep(time.Hour)
		must.Get(r.Read(make([]byte, 1)))(t)
		must.Succeed(t, ctx.Err())
		time.Sleep(2 * time.Minute)
		if ctx.Err() == nil {
			t.Error("it waits on")
		}
	})
}

// A browser may send a page or a field to its maker, to translate or to spell it, and keeps what was typed.
func TestEveryPageAndFieldShutsOutTheBrowsersServices(t *testing.T) {
	root := regexp.MustCompile(`<html[^>]*>`).Find(must.Get(files.ReadFile("pages/layout.html"))(t))
	if !strings.Contains(string(root), `translate="no"`) {
		t.Errorf("the pages begin with %s", root)
	}
	notTyped := regexp.MustCompile(`type="(hidden|checkbox)"| hidden>`)
	unkept := regexp.MustCompile(`autocomplete="(off|username|current-password|new-password|one-time-code)"`)
	for _, name := range must.Get(fs.Glob(files, "pages/*"))(t) {
		for _, field := range regexp.MustCompile(`<(input|textarea)[^>]*>`).FindAllString(string(must.Get(files.ReadFile(name))(t)), -1) {
			if !notTyped.MatchString(field) && (!unkept.MatchString(field) || !strings.Contains(field, `spellcheck="false"`)) {
				t.Errorf("%s has %s", name, field)
			}
			if strings.HasPrefix(field, "<textarea") && !strings.Contains(field, `dir="auto"`) {
				t.Errorf("in %s, this does not follow its text's direction: %s", name, field)
			}
		}
	}
}

func TestADocumentKeepsItsNameAndCanBeSavedUnderIt(t *testing.T) {
	for _, name := range []string{"Pen\u0303a.txt", "दस्तावेज़.txt"} {
		if got := fileName(name); got != name {
			t.Errorf("%s is shown as %s", name, got)
		}
	}
	long := strings.Repeat("書", 83) + ".pdf"
	exported := entryJSON{Position: 1e6, Document: &documentJSON{Name: long, Sealed: true}}.path()
	for _, name := range []string{path.Base(exported), "opened-" + ownName(lanternpost.ID{}, 1e6, long) + ".age"} {
		if len(name) > 255 || !utf8.ValidString(name) || !strings.HasSuffix(name, "書.pdf.age") {
			t.Errorf("it is saved as %s", name)
		}
	}
}

func TestMarksAreLabelledUpToALimit(t *testing.T) {
	if got := (entryJSON{Text: "a\u200b\u200bb"}).transcribed(); !strings.Contains(got, "a[2 invisible marks]b") {
		t.Errorf("an export has %q", got)
	}
	if flood := marked([]byte(strings.Repeat("a\u200b", 1000))); flood.Marks != 1000 || len(flood.Stretches) > maxLabelled+1 || len(flood.Stretches[maxLabelled].Text) != 1000-maxLabelled {
		t.Errorf("%d marks are shown in %d stretches", flood.Marks, len(flood.Stretches))
	}
}

func FuzzShownText(f *testing.F) {
	f.Add("../a\\b\u202e\r\n\xff")
	f.Fuzz(func(t *testing.T, s string) {
		if name := fileName(s); name == "" || name[0] == '.' || strings.ContainsAny(name, "/\\\"\r\n\u202e") {
			t.Errorf("file name %q", name)
		}
		if text := clean(s); !utf8.ValidString(text) || strings.ContainsAny(text, "\x00\x1b\u202e") {
			t.Errorf("text %q", text)
		}
		if p, err := parsePick(s); err == nil && p.String() != s {
			t.Errorf("it is read as the pick %s", p)
		}
	})
}
