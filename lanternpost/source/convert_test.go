package source

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
)

// An oldFolder is what the real program of an earlier commit has left.
type oldFolder struct {
	t        *testing.T
	world    *fixture.World
	name     string
	codename lanternpost.Codename
	stretch  func(settingsSalt) lanternpost.Secret
}

func newOldFolder(t *testing.T, w *fixture.World, name string) oldFolder {
	f := oldFolder{t: t, world: w, name: name, codename: lanternpost.Codename(w.Sources[name].Codename)}
	var once sync.Once
	var stretched lanternpost.Secret
	f.stretch = func(salt settingsSalt) lanternpost.Secret {
		once.Do(func() { stretched = salt.stretch(f.codename) })
		return stretched
	}
	return f
}

// copy returns a client for a copy of the folder. Its proxy lets nothing through.
func (f oldFolder) copy() *Client {
	dir := f.t.TempDir()
	must.Succeed(f.t, os.CopyFS(dir, os.DirFS(f.world.Folder(f.name))))
	deadEnd := virtual.NewServer(nil)
	f.t.Cleanup(deadEnd.Close)
	c := New(dir, must.Get(wick.LoadNetwork(f.world.NetworkFile()))(f.t))
	c.Proxy = strings.Replace(deadEnd.URL, "http", "socks5", 1)
	f.t.Cleanup(c.Lock)
	return c
}

func (f oldFolder) shows(c *Client) (lines []string) {
	f.t.Helper()
	must.Succeed(f.t, c.unlock(f.t.Context(), false, f.stretch))
	for _, item := range must.Get(c.View(f.t.Context()))(f.t).Items {
		lines = append(lines, fmt.Sprintf("%s%s: %s", item.Text, item.Name, item.State))
		if item.Resendable {
			f.t.Errorf("%+v is offered before the newsroom has said what it has", item)
		}
	}
	c.Lock()
	return lines
}

func TestAFolderOfEachEarlierReleaseOpensWholeWhereverItsConversionIsKilled(t *testing.T) {
	t.Parallel()
	const (
		saved    = ": Saved by the newsroom"
		received = ": Received in full by the newsroom"
		unsure   = ": May not have arrived"
	)
	stories := map[string][]string{
		"long":      {"line 89 of what I know about the reservoir, and of who signed for it" + saved, "question 19: ", "ledger.txt" + received, "Peña ✓ مرحبا" + saved},
		"returned":  {"an answer before the return: ", "before.txt" + received, "written after the return" + saved},
		"withheld":  {"an answer that no return may show: ", "written after the choice" + saved},
		"unsent":    {"the first tip of unsent" + saved, "a message that never left unsent" + unsure},
		"uploading": {"large.txt" + unsure},
	}
	for _, commit := range []string{fixture.Level1, fixture.Level2, fixture.Level3, fixture.Level4} {
		w := fixture.Open(t, commit)
		for name, want := range stories {
			if commit != fixture.Level4 && name != "returned" && name != "uploading" {
				continue // each takes a stretching, and the records were the same in all
			}
			f := newOldFolder(t, w, name)
			first := f.copy()
			whole := f.shows(first)
			if copies, _ := filepath.Glob(filepath.Join(first.dir, "*", "outbox", "*")); len(copies) == 0 && name == "uploading" {
				t.Errorf("%s: the document's copy is gone", commit)
			}
			for _, line := range want {
				if !slices.Contains(whole, line) {
					t.Errorf("%s, %s: %q is not among %q", commit, name, line, whole)
				}
			}
			for steps := range 3 {
				c := f.copy()
				s, key, err := loadSettings(c.dir, f.stretch)
				must.Succeed(t, err)
				must.Succeed(t, s.save(c.dir, key))
				if steps > 0 {
					must.Succeed(t, lanternpost.Convert(filepath.Join(c.dir, s.Folder), s.Secret, nil, nil))
				}
				if steps > 1 {
					f.shows(c)
				}
				if got := f.shows(c); !slices.Equal(got, whole) {
					t.Errorf("%s, %s: after %d steps it shows %q", commit, name, steps+1, got)
				}
			}
		}
	}
}

// The first page stretched the codename twice, as the program does.
func TestABrowserOpensAFolderOfTheFirstVersion(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level1)
	f := newOldFolder(t, w, "unsent")
	c := f.copy()
	c.NeedsLink = true
	if err := c.UnlockAt(t.Context(), wick.Address{9}, f.codename); err != ErrCodename {
		t.Errorf("another newsroom's link gives %v", err)
	}
	must.Succeed(t, c.UnlockAt(t.Context(), must.Get(wick.ParseAddress(w.Address))(t), f.codename))
	if items := must.Get(c.View(t.Context()))(t).Items; len(items) != 2 {
		t.Errorf("it shows %+v", items)
	}

	c = f.copy()
	must.Succeed(t, c.Erase())
	if c.Stored() {
		t.Error("one that was never opened cannot be erased")
	}
}

// The settings had what earlier sessions left, and a reconnection that was given up had a subfolder.
func TestConversionKeepsWhatLayBesideTheConversation(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level4)
	f := newOldFolder(t, w, "unsent")
	entries := func(kind lanternpost.Kind, text string) []lanternpost.Entry {
		return []lanternpost.Entry{{Kind: kind, ID: text, Text: []byte(text)}}
	}
	for steps := range 2 {
		c := f.copy()
		s, key, err := loadSettings(c.dir, f.stretch)
		must.Succeed(t, err)
		s.Earlier = entries(lanternpost.FromEditor, "earlier")
		s.Lost = entries(lanternpost.FromSource, "lost")
		s.Unsent = slices.Concat(entries(lanternpost.FromSource, "unsent"), entries(lanternpost.FromSource, "the first tip of unsent"))
		must.Succeed(t, s.save(c.dir, key))
		if steps > 0 { // and then it is killed before the settings are saved
			must.Get(c.convert(s, key))(t)
			must.Succeed(t, s.save(c.dir, key))
		}
		want := []string{
			"earlier: ",
			"the first tip of unsent: Saved by the newsroom",
			"a message that never left unsent: May not have arrived",
			"lost: The newsroom no longer has this under your codename",
			"unsent: May not have arrived",
		}
		if got := f.shows(c); !slices.Equal(got, want) {
			t.Errorf("it shows %q", got)
		}
	}
}
