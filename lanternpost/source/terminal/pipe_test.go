package terminal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

// A script runs the program on a conversation that is already in its folder.
type script struct {
	t        *testing.T
	r        *rig.Rig
	client   *source.Client
	codename string
	id       lanternpost.ID
}

func newScript(t *testing.T) script {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	client := source.New(t.TempDir(), r.Network)
	codename := lanternpost.NewCodename()
	must.Succeed(t, client.Enter(t.Context(), source.Entrance{Address: r.Address, Codename: codename}))
	client.Lock()
	return script{t, r, client, string(codename), r.Find(codename)}
}

func (s script) run(options Options, input string) (output string, err error) {
	var out strings.Builder
	err = Run(s.t.Context(), s.client, strings.NewReader(input), &out, options)
	return out.String(), err
}

func TestAPipeShowsTheRepliesThatWereWaiting(t *testing.T) {
	virtual.Test(t, testAPipeShowsTheRepliesThatWereWaiting)
}

func testAPipeShowsTheRepliesThatWereWaiting(t *testing.T) {
	s := newScript(t)
	for round, ending := range []string{"", "/quit\nnot for sending\n"} {
		for n := range 5 { // more than a stream's window takes
			text := fmt.Sprint(strings.Repeat("long ", 7000), "\nend of ", round, "-", n)
			testnet.Eventually(t, "the editor can write", func() bool {
				_, err := s.r.Rooms[0].Send(t.Context(), s.id, newsroom.Message{ID: fmt.Sprint(round, "-", n), Text: []byte(text)})
				return err == nil
			})
		}
		output, err := s.run(Options{}, s.codename+"\n"+ending)
		if err != nil || !strings.Contains(output, fmt.Sprint("end of ", round, "-4")) || strings.Contains(output, "not for sending") {
			t.Fatalf("with %q it ended with %v, after:\n%s", ending, err, output[max(len(output)-500, 0):])
		}
	}

	s.r.Stop(0)
	if _, err := s.run(Options{patience: time.Second}, s.codename+"\n"); err != source.ErrNotFetched {
		t.Errorf("with the newsroom away, it ended with %v", err)
	}
}

func TestAPipeHearsTheNewsroomBeforeItReconnectsOrVoids(t *testing.T) {
	virtual.Test(t, testAPipeHearsTheNewsroomBeforeItReconnectsOrVoids)
}

func testAPipeHearsTheNewsroomBeforeItReconnectsOrVoids(t *testing.T) {
	s := newScript(t)
	must.Get(s.run(Options{}, s.codename+"\n/reconnect\n"))(t) // with no need to

	elsewhere := source.New(t.TempDir(), s.r.Network)
	must.Succeed(t, elsewhere.Enter(t.Context(), source.Entrance{Address: s.r.Address, Codename: lanternpost.Codename(s.codename), Return: true}))
	elsewhere.Lock()
	output, err := s.run(Options{}, s.codename+"\n/reconnect\nback again\n")
	if err != nil || !strings.Contains(output, "Saved by the newsroom: “back again”") {
		t.Fatalf("it ended with %v, after:\n%s", err, output)
	}

	testnet.Eventually(t, "the editor can write", func() bool {
		_, err := s.r.Rooms[0].Send(t.Context(), s.id, newsroom.Message{ID: "1", Text: []byte("stay away")})
		return err == nil
	})
	output, err = s.run(Options{}, s.codename+"\n/void\nyes\n")
	if before, _, _ := strings.Cut(output, "Void your codename?"); err != nil || !strings.Contains(before, "stay away") {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestAPipeSendsNothingThatWasNotMeant(t *testing.T) {
	virtual.Test(t, testAPipeSendsNothingThatWasNotMeant)
}

func testAPipeSendsNothingThatWasNotMeant(t *testing.T) {
	s := newScript(t)
	const marked = "post\u200bponed"
	utf16 := "\xff\xfe" + strings.Join(strings.Split(s.codename+"\n", ""), "\x00") + "\x00"
	for input, want := range map[string]error{
		s.codename + "\n" + s.codename + "\n":     source.ErrRevealing,
		s.codename + "\nSe\xf1or Pe\xf1a\nnext\n": source.ErrNotUTF8,
		utf16: source.ErrNotUTF8,
	} {
		if _, err := s.run(Options{}, input); !errors.Is(err, want) {
			t.Errorf("%q ended with %v, and not %v", input, err, want)
		}
	}
	for _, marks := range []Marks{"", KeepMarks} {
		output := must.Get(s.run(Options{Invisible: marks}, "\ufeff"+s.codename+".\r\n"+marked+"\r\n"))(t)
		if strings.Contains(output, "Invisible characters") != (marks == "") {
			t.Errorf("with %q it said:\n%s", marks, output)
		}
	}
	var got []string
	testnet.Eventually(t, "both messages", func() bool {
		got = nil
		for _, e := range must.Get(s.r.Rooms[0].History(t.Context(), s.id))(t) {
			got = append(got, string(e.Text))
		}
		return len(got) >= 2
	})
	if strings.Join(got, "|") != "postponed|"+marked {
		t.Errorf("the newsroom has %+q", got)
	}
}

func TestNeitherAFilesPathNorANoteOfTheCodenameGoesOut(t *testing.T) {
	virtual.Test(t, testNeitherAFilesPathNorANoteOfTheCodenameGoesOut)
}

func testNeitherAFilesPathNorANoteOfTheCodenameGoesOut(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	s := newScript(t)
	note := filepath.Join(home, "my note.txt")
	elsewhere := filepath.Join(t.TempDir(), "board minutes.txt")
	must.Succeed(t, os.WriteFile(note, []byte("For the paper:\r\n"+strings.ReplaceAll(s.codename, " ", "\r\n")), 0o600))
	must.Succeed(t, os.WriteFile(elsewhere, []byte("minutes"), 0o600))
	for typed, want := range map[string]error{
		"'" + elsewhere + "' ":                           errPath,
		"file://" + strings.ReplaceAll(note, " ", "%20"): errPath,
		`\send "` + note + `"`:                           errPath,
		"\u200f/send \u202a" + note + "\nyes":            source.ErrRevealing,
	} {
		if _, err := s.run(Options{}, s.codename+"\n"+typed+"\n"); !errors.Is(err, want) {
			t.Errorf("%q ended with %v, and not %v", typed, err, want)
		}
	}
	if sent := must.Get(s.r.Rooms[0].History(t.Context(), s.id))(t); len(sent) > 0 {
		t.Errorf("the newsroom has %d entries, the first %q", len(sent), sent[0].Text)
	}
	for _, message := range []string{"They left /etc/passwd open.", "and / or", ".", "~", "pipe_test.go", "It is in ~/secret on their server."} {
		if showsPath(message) {
			t.Errorf("%q would be held back", message)
		}
	}
}

func TestHintsOfDirectionAreNotShownAsDamage(t *testing.T) {
	s := &screen{width: maxWidth}
	if got := s.wrap("", "شكرا PDF!\u200f \u202b\u2067a\u2069\u202c\u061c \u202eb"); got != "شكرا PDF! a \ufffdb\n" {
		t.Errorf("got %+q", got)
	}
}

func TestAScriptThatErasesSucceedsOnlyOnceItHasCaughtUp(t *testing.T) {
	virtual.Test(t, testAScriptThatErasesSucceedsOnlyOnceItHasCaughtUp)
}

func testAScriptThatErasesSucceedsOnlyOnceItHasCaughtUp(t *testing.T) {
	s := newScript(t)
	s.r.Stop(0)
	if _, err := s.run(Options{}, s.codename+"\n/erase\n"); err != source.ErrErasedUnfetched || s.client.Stored() {
		t.Errorf("it ended with %v", err)
	}
	s = newScript(t)
	must.Get(s.r.Rooms[0].Send(t.Context(), s.id, newsroom.Message{Text: []byte("at noon")}))(t)
	if output, err := s.run(Options{}, s.codename+"\n/reconnect\n/erase\n"); err != nil || !strings.Contains(output, "at noon") {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestAScriptDoesNotVoidAfterADocumentHasFailed(t *testing.T) {
	declined := source.Item{Mine: true, Name: "minutes.txt", Tone: source.Bad, Dismissible: true}
	if err := new(terminal).checkVoiding(new(shown), &source.View{Items: []source.Item{declined}}); err != source.ErrMissing {
		t.Errorf("it gives %v", err)
	}
}
