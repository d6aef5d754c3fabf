package terminal

import (
	"os"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestAPipeFetchesAndSavesAFileOnlyOnItsYes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newScript(t)
		must.Succeed(t, os.Chdir(t.TempDir())) // the test has its process to itself
		content := strings.Repeat("sign here\r\n", 9000)
		testnet.Eventually(t, "the editor can write", func() bool {
			offer := newsroom.Message{ID: "1", Text: []byte("../.profile\x1b[2J\u202etxt.exe")}
			_, err := s.r.Rooms[0].Attach(t.Context(), s.id, offer, strings.NewReader(content), intake.Entry{})
			return err == nil
		})
		const name = "_.._.profile[2Jtxt.exe"
		for _, c := range []struct {
			input, says string
			fails       bool
			files       int
		}{
			{"/fetch\nno\n/save\nyes\n", "Offered, and not fetched: " + name, true, 0},
			{"/fetch " + name + "\nyes\n/save\nno\n", "can give you away", false, 0},
			{"/save\nyes\n/save\nyes\n", "Saved:", true, 1},
			{"/remove\nyes\n/fetch other.pdf\n", "Offered, and not fetched", true, 1},
		} {
			output, err := s.run(Options{}, s.codename+"\n"+c.input)
			files := must.Get(os.ReadDir("."))(t)
			if (err != nil) != c.fails || !strings.Contains(output, c.says) || strings.Contains(output, "\x1b") || len(files) != c.files {
				t.Fatalf("%q ended with %v and %v, after:\n%s", c.input, err, files, output)
			}
		}
		if string(must.Get(os.ReadFile(name))(t)) != content {
			t.Error("the saved file differs")
		}
	})
}

func TestALargeFileComesWithTheChoiceOfSpeed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newScript(t)
		testnet.Eventually(t, "the editor can write", func() bool {
			offer := newsroom.Message{ID: "1", Text: []byte("film.mp4")}
			_, err := s.r.Rooms[0].Attach(t.Context(), s.id, offer, strings.NewReader(strings.Repeat("x", 6_000_000)), intake.Entry{})
			return err == nil
		})
		output := must.Get(s.run(Options{}, s.codename+"\n/fetch\nno\n/fast\nyes\n/fetch\nno\n"))(t)
		before, after, _ := strings.Cut(strings.Join(strings.Fields(output), " "), "Turn it on?")
		if !strings.Contains(before, " minutes") || !strings.Contains(before, "type /fast") || !strings.Contains(after, "Fetch it?") || strings.Contains(after, "type /fast") || strings.Contains(after, " minutes") {
			t.Error(output)
		}
	})
}
