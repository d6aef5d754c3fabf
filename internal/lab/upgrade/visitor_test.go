//go:build linux

package upgrade

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
)

// A visitor is a source who uses the real program, in a terminal.
type visitor struct {
	*load
	folder   string
	codename lanternpost.Codename
	said     []string
}

func (v *visitor) chat(ctx context.Context, b build) *exec.Cmd {
	cmd := exec.CommandContext(ctx, b.program("lanternpost"), "--dir", v.folder, "chat", "--network", v.net.NetworkFile, "--proxy", "none", v.address.String())
	cmd.Env = []string{"LANG=en"}
	return cmd
}

func (l *load) newVisitor(b build) *visitor {
	v := &visitor{load: l, folder: filepath.Join(l.t.TempDir(), "folder")}
	v.begin(b, func(*bufio.Scanner) {})
	return v
}

func awaitLine(t *testing.T, screen *bufio.Scanner, text string) {
	for screen.Scan() {
		if strings.Contains(screen.Text(), text) {
			return
		}
	}
	t.Fatalf("the program ended without saying %q", text)
}

// begin begins a conversation. The program ends with its input, once the newsroom has all that it was given.
func (v *visitor) begin(b build, meanwhile func(screen *bufio.Scanner)) {
	v.said = []string{"a first tip about " + rand.Text()}
	ctx, cancel := context.WithTimeout(v.t.Context(), patience)
	defer cancel()
	cmd := v.chat(ctx, b)
	cmd.Stderr = v.t.Output()
	keyboard := must.Get(cmd.StdinPipe())(v.t)
	screen := bufio.NewScanner(must.Get(cmd.StdoutPipe())(v.t))
	must.Succeed(v.t, cmd.Start())
	fmt.Fprintln(keyboard)
	for v.codename == "" && screen.Scan() {
		v.codename, _ = lanternpost.ParseCodename(screen.Text()) // most lines are not one
	}
	fmt.Fprintf(keyboard, "\n%s\n%s\n", v.codename, v.said[0])
	meanwhile(screen)
	keyboard.Close()
	for screen.Scan() {
	}
	must.Succeed(v.t, cmd.Wait())
}

func (v *visitor) say(b build, text string) error {
	ctx, cancel := context.WithTimeout(v.t.Context(), patience)
	defer cancel()
	cmd := v.chat(ctx, b)
	cmd.Stdin = strings.NewReader(fmt.Sprintf("%s\n%s\n", v.codename, text))
	shown, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, shown)
	}
	v.said = append(v.said, text)
	return nil
}

// tryOld opens a later release's folder with an earlier one, which must either work, or refuse and change nothing.
func (v *visitor) tryOld(old build) (refused bool) {
	before := fingerprint(v.t, v.folder)
	err := v.say(old, "an old program can read this folder")
	if err == nil {
		return false
	}
	expectRefusal(v.t, "a source's old program", err.Error(), err)
	if !maps.Equal(before, fingerprint(v.t, v.folder)) {
		v.t.Error("the old program changed the folder")
	}
	return true
}

// find returns the ID of the one conversation that has the first tip.
func (v *visitor) find() lanternpost.ID {
	var found struct{ Conversations []struct{ ID lanternpost.ID } }
	eventually(v.t, "a search to find a first tip", func() error {
		if err := v.api("/api/conversations?q="+url.QueryEscape(v.said[0]), nil, &found); err != nil || len(found.Conversations) == 1 {
			return err
		}
		return fmt.Errorf("%d conversations have it", len(found.Conversations))
	})
	return found.Conversations[0].ID
}

func (v *visitor) check() {
	got := v.history(v.find())["source"]
	if !slices.Equal(got, v.said) {
		v.t.Errorf("a source said %q, and the newsroom has %q", v.said, got)
	}
}
