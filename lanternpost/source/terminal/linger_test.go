package terminal

import (
	"io"
	"strings"
	"testing"

	"golang.org/x/term"

	"example.org/wick"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/source/veil"
	"example.org/wick/lanternpost/words"
)

func TestOnlyThePersonEndsAPaddedLink(t *testing.T) {
	for _, constant := range []bool{false, true} {
		client := source.New(t.TempDir(), nil)
		client.Open(t.Context(), veil.Terms{Constant: constant}, veil.Visit{}) // it fails, as a refused one would
		keyboard := strings.NewReader("\r")
		console := term.NewTerminal(struct {
			io.Reader
			io.Writer
		}{keyboard, io.Discard}, "")
		talk := &terminal{screen: &screen{editor: console, console: console, out: console, width: maxWidth}, Language: words.English, client: client}
		talk.linger(t.Context(), wick.ErrFailed)
		if asked := keyboard.Len() == 0; asked != constant {
			t.Errorf("with constant pacing %v, that it waited for the person is %v", constant, asked)
		}
	}
}
