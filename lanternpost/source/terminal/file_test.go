package terminal

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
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

// offer returns the position of a file that the editors have offered.
func (s script) offer(name, content string) int {
	testnet.Eventually(s.t, "the editor can write", func() bool {
		offer := newsroom.Message{ID: excerpt(content), Text: []byte(name)}
		_, err := s.r.Rooms[0].Attach(s.t.Context(), s.id, offer, strings.NewReader(content), intake.Entry{})
		return err == nil
	})
	return must.Get(s.r.Rooms[0].Look(s.t.Context(), s.id))(s.t).Entries - 1
}

func (s script) mustRun(input string, fails bool, says string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Minute)
	defer cancel()
	var out strings.Builder
	err := Run(ctx, s.client, strings.NewReader(s.codename+"\n"+input), &out, Options{})
	said := strings.Join(strings.Fields(fmt.Sprint(&out, err)), " ")
	if (err != nil) != fails || ctx.Err() != nil || !strings.Contains(said, says) {
		s.t.Fatalf("%q ended with %v, after:\n%s", input, err, &out)
	}
}

func TestAPipeSucceedsOnlyIfItsFileHasCome(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newScript(t)
		must.Succeed(t, os.Chdir(t.TempDir()))
		s.offer("terms", "the first")
		second := s.offer("terms", strings.Repeat("x", 3_000_000))
		s.mustRun("/fetch\nyes\n/quit\n", true, "terms was not fetched")
		must.Succeed(t, s.r.Rooms[0].DeleteDocument(t.Context(), s.id, second))
		s.mustRun("", true, "terms was not fetched")

		// The deleted one does not hide the first, which does not pass for it.
		s.mustRun("/fetch terms\nyes\n/save terms\nyes\n", false, "a later file of this name")
		if got := must.Get(os.ReadFile("terms"))(t); string(got) != "the first" {
			t.Errorf("it saved %.20q", got)
		}
		s.offer("terms", strings.Repeat("y", 3_000_000))
		s.mustRun("/show\n/save terms\nyes\n", true, "a later file of this name")
		s.mustRun("/fetch\nyes\n/remove\nyes\n", false, "Remove terms")

		s.mustRun("/fetch\nyes\n/quit\n", true, "terms was not fetched")
		must.Succeed(t, s.r.Rooms[0].Delete(t.Context(), s.id))
		s.mustRun("/reconnect\n", true, "no conversation under your codename")
		s.mustRun("/reconnect\n/fetch\nyes\n", true, "no longer offers it")
	})
}

func TestBothEndsAreToldOfAFileThatNoHistoryLeavesOut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newScript(t)
		notes := func(want int) {
			t.Helper()
			got := 0
			for _, e := range must.Get(s.r.Rooms[0].History(t.Context(), s.id))(t) {
				got += strings.Count(string(e.Text), "never fetched")
			}
			if got != want {
				t.Fatalf("editors have %d notes, and not %d", got, want)
			}
		}
		elsewhere := func() {
			other := s
			other.client = source.New(t.TempDir(), s.r.Network)
			output := must.Get(other.run(Options{Address: s.r.Address.String()}, s.codename+"\nyes\n"))(t)
			if !strings.Contains(strings.Join(strings.Fields(output), " "), "ask them to send it again") {
				t.Fatalf("the source is not told:\n%s", output)
			}
		}
		s.offer("had", "one")
		s.mustRun("/nohistory\nyes\n/fetch\nyes\n", false, "Fetched")
		elsewhere()
		s.offer("terms", "two")
		s.mustRun("/reconnect\n", false, "Only this device can fetch it")
		notes(0)
		elsewhere()
		notes(1)
		elsewhere()
		notes(1)
	})
}
