package terminal

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

func (s script) give(lines ...string) (output string, err error) {
	return s.run(Options{}, s.codename+"\n"+strings.Join(lines, "\n")+"\n")
}

// send returns the lines that send a new file.
func (s script) send(name string, size int) string {
	path := filepath.Join(s.t.TempDir(), name)
	content := make([]byte, size)
	rand.Read(content)
	must.Succeed(s.t, os.WriteFile(path, content, 0o600))
	return "/send " + path + "\nyes"
}

func (s script) reply(text string) {
	testnet.Eventually(s.t, "the editor can write", func() bool {
		_, err := s.r.Rooms[0].Send(s.t.Context(), s.id, newsroom.Message{ID: "1", Text: []byte(text)})
		return err == nil
	})
}

func TestALineGoesWhateverInvisibleThingItBeginsWith(t *testing.T) {
	virtual.Test(t, testALineGoesWhateverInvisibleThingItBeginsWith)
}

func testALineGoesWhateverInvisibleThingItBeginsWith(t *testing.T) {
	lines := []string{"\u200f مرحبا", "\u200e one", "\u200b \u200b two", "\ufe0f three"}
	output, err := newScript(t).give(lines...)
	if err != nil || strings.Count(output, "Saved by the newsroom:") != len(lines) {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestAScriptsVoidingWaitsForItsDocument(t *testing.T) {
	virtual.Test(t, testAScriptsVoidingWaitsForItsDocument)
}

func testAScriptsVoidingWaitsForItsDocument(t *testing.T) {
	s := newScript(t)
	output, err := s.give(s.send("minutes", 100_000), "\u200f /void", "\u200f yes")
	if err != nil || !strings.Contains(output, "Received in full by the newsroom: minutes") || !s.client.Voided() {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestAScriptFailsIfAVoidingLeavesItsLinesUnsent(t *testing.T) {
	virtual.Test(t, testAScriptFailsIfAVoidingLeavesItsLinesUnsent)
}

func testAScriptFailsIfAVoidingLeavesItsLinesUnsent(t *testing.T) {
	if output, err := newScript(t).give("/void", "yes", "one more thing"); err != errVoidedFirst {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestCancelNamesOneDocument(t *testing.T) {
	items := []source.Item{{Name: "Copy of budget.csv"}, {Name: "budget.csv"}, {Name: "'budget.csv'"}, {Text: "a message"}}
	for typed, want := range map[string][]source.Item{
		`Copy of budget.csv`:   items[0:1],
		`"Copy of budget.csv"`: items[0:1],
		`Copy\ of\ budget.csv`: items[0:1],
		`budget.csv`:           items[1:2],
		`'budget.csv'`:         items[2:3],
		`Draft of budget.csv`:  nil,
		``:                     nil,
	} {
		if got := documentsNamed(items, typed); !slices.Equal(got, want) {
			t.Errorf("%s named %v", typed, got)
		}
	}
}

// A fullDisk has no room for one text.
type fullDisk string

func (d fullDisk) Write(p []byte) (int, error) {
	if strings.Contains(string(p), string(d)) {
		return 0, syscall.ENOSPC
	}
	return len(p), nil
}

func TestAScriptThatCannotPrintAReplyFailsAndKeepsIt(t *testing.T) {
	virtual.Test(t, testAScriptThatCannotPrintAReplyFailsAndKeepsIt)
}

func testAScriptThatCannotPrintAReplyFailsAndKeepsIt(t *testing.T) {
	s := newScript(t)
	s.reply("stay away")
	for _, lines := range []string{"", "/void\nyes\n"} {
		err := Run(t.Context(), s.client, strings.NewReader(s.codename+"\n"+lines), fullDisk("stay away"), Options{})
		if !errors.Is(err, syscall.ENOSPC) || !s.client.Stored() {
			t.Errorf("%q ended with %v, and the folder is kept: %v", lines, err, s.client.Stored())
		}
	}
}

func TestQuitWaitsForRepliesAndNotForAnUpload(t *testing.T) {
	virtual.Test(t, testQuitWaitsForRepliesAndNotForAnUpload)
}

func testQuitWaitsForRepliesAndNotForAnUpload(t *testing.T) {
	s := newScript(t)
	if _, err := s.give(s.send("large", 20<<20), "/quit"); err != source.ErrUnsent {
		t.Fatal(err)
	}
	s.reply(strings.Repeat("long ", 7000) + "\nstay away")
	output, err := s.give("/quit")
	if err != source.ErrUnsent || !strings.Contains(output, "stay away") {
		t.Errorf("it ended with %v, after:\n%s", err, output[max(len(output)-500, 0):])
	}
}

func TestAScriptWhoseSessionHasEndedIsToldWhatIsKept(t *testing.T) {
	virtual.Test(t, testAScriptWhoseSessionHasEndedIsToldWhatIsKept)
}

func testAScriptWhoseSessionHasEndedIsToldWhatIsKept(t *testing.T) {
	s := newScript(t)
	elsewhere := source.New(t.TempDir(), s.r.Network)
	must.Succeed(t, elsewhere.Enter(t.Context(), source.Entrance{Address: s.r.Address, Codename: lanternpost.Codename(s.codename), Return: true}))
	elsewhere.Lock()
	for _, lines := range []string{s.send("minutes", 100), "/void\nyes"} {
		if output, err := s.give(lines); err != errEndedKept {
			t.Fatalf("it ended with %v, after:\n%s", err, output)
		}
	}
	output, err := s.give("/reconnect")
	if err != nil || strings.Count(output, "Received in full by the newsroom: minutes") != 1 {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestTheHomeFolderIsFoundWhateverTouchesIt(t *testing.T) {
	t.Setenv("HOME", "/home/ada l")
	for typed, want := range map[string]bool{
		`Here it is:'/home/ada l/memo.pdf'`:   true,
		`(/home/ada\ l/memo.pdf)`:             true,
		`“/home/ada l/memo.pdf”`:              true,
		`50% Link:file:///home/ada%20l/a.pdf`: true,
		`It is in /home/ada l.`:               true,
		`See /home/ada l-guide`:               false,
		`He uses /home/ada lovelace/ for it.`: false,
	} {
		if showsPath(typed) != want {
			t.Errorf("%s is held back: %v", typed, !want)
		}
	}
	for _, home := range []string{"", "/"} {
		t.Setenv("HOME", home)
		if showsPath("Yes. And / or ./no") {
			t.Errorf("with a home of %q, plain words are held back", home)
		}
	}
}

func TestAPipedReturnStaysUntilItsRepliesAreAcknowledged(t *testing.T) {
	virtual.Test(t, testAPipedReturnStaysUntilItsRepliesAreAcknowledged)
}

func testAPipedReturnStaysUntilItsRepliesAreAcknowledged(t *testing.T) {
	s := newScript(t)
	must.Get(s.give("/nohistory", "yes"))(t)
	s.reply("stay away")
	for _, shown := range []bool{true, false} {
		s.client = source.New(t.TempDir(), s.r.Network)
		output, err := s.run(Options{Address: s.r.Address.String()}, s.codename+"\nyes\n")
		if err != nil || strings.Contains(output, "stay away") != shown {
			t.Fatalf("it ended with %v, after:\n%s", err, output)
		}
	}
}

func TestAScriptDoesNotVoidUnlessItHasFetchedTheReplies(t *testing.T) {
	virtual.Test(t, testAScriptDoesNotVoidUnlessItHasFetchedTheReplies)
}

func testAScriptDoesNotVoidUnlessItHasFetchedTheReplies(t *testing.T) {
	s := newScript(t)
	s.r.Stop(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := Run(ctx, s.client, strings.NewReader(s.codename+"\n/void\nyes\n"), io.Discard, Options{patience: time.Second})
	if err != source.ErrNotFetched {
		t.Errorf("it ended with %v", err)
	}
}

func TestAScriptsEmptyLineIsNoAnswer(t *testing.T) {
	screen, _, _ := newScreen(strings.NewReader("\nyes\n"), io.Discard)
	script := &terminal{screen: screen, Language: words.English}
	if _, err := script.confirm(t.Context(), "Send it?"); err != errNoAnswer {
		t.Errorf("it gave %v", err)
	}
}

func TestAScriptsVoidingDropsNoMessageThatItHasJustGiven(t *testing.T) {
	virtual.Test(t, testAScriptsVoidingDropsNoMessageThatItHasJustGiven)
}

func testAScriptsVoidingDropsNoMessageThatItHasJustGiven(t *testing.T) {
	s := newScript(t)
	must.Succeed(t, s.r.Rooms[0].Delete(t.Context(), s.id))
	output, err := s.give("one last tip", "/reconnect", "/void", "yes")
	if err == nil || !s.client.Stored() {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestAScriptsVoidingDropsNoDocumentThatTheNewsroomLacks(t *testing.T) {
	virtual.Test(t, testAScriptsVoidingDropsNoDocumentThatTheNewsroomLacks)
}

func testAScriptsVoidingDropsNoDocumentThatTheNewsroomLacks(t *testing.T) {
	s := newScript(t)
	must.Succeed(t, s.r.Rooms[0].Delete(t.Context(), s.id))
	output, err := s.give(s.send("minutes", 100), "/reconnect", "/void", "yes")
	if err == nil || !s.client.Stored() {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}

func TestAPasteAnswersNoQuestionAndMakesNoChoice(t *testing.T) {
	var said strings.Builder
	talk := &terminal{screen: newConsole(strings.NewReader(pasteStart+"\rYes\r"+pasteEnd+"no\r"+pasteStart+"/anyway\r/to 0\r"+pasteEnd), &said), Language: words.English}
	if yes, err := talk.confirm(t.Context(), "Send it?"); yes || err != nil || strings.Count(said.String(), "paste") != 2 {
		t.Fatalf("the answer is %v, with %v, after:\n%s", yes, err, &said)
	}
	for range 2 {
		l := <-talk.next()
		talk.taken()
		must.Succeed(t, talk.hear(t.Context(), nil, nil, l))
	}
	if strings.Count(said.String(), "paste") != 4 {
		t.Errorf("it said:\n%s", &said)
	}
}
