package source

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/source/veil"
)

func newSettingsKey(codename lanternpost.Codename) settingsKey {
	salt := settingsSalt{1}
	return salt.key(salt.stretch(codename))
}

func by(codename lanternpost.Codename) func(settingsSalt) lanternpost.Secret {
	return func(salt settingsSalt) lanternpost.Secret { return salt.stretch(codename) }
}

func TestSettingsNeedTheCodename(t *testing.T) {
	dir := t.TempDir()
	codename := lanternpost.NewCodename()
	want := settings{Terms: veil.Terms{Address: wick.Address{1, 2, 3}, Constant: true}, Folder: "conversation-A"}
	if err := want.save(dir, newSettingsKey(codename)); err != nil {
		t.Fatal(err)
	}
	if sealed, _ := os.ReadFile(filepath.Join(dir, settingsFile)); bytes.Contains(sealed, []byte("wick1")) {
		t.Error("the file names the newsroom")
	}
	if got, _, err := loadSettings(dir, by(codename)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, _, err := loadSettings(dir, by(lanternpost.NewCodename())); !errors.Is(err, ErrCodename) {
		t.Errorf("another codename gave %v", err)
	}
}

func TestStagedDocumentIsEncryptedAndReadsBackAnywhere(t *testing.T) {
	c := New(t.TempDir(), nil)
	content := []byte("%PDF-1.4 /Author(Ada)" + strings.Repeat("secret words ", 9000))
	d, err := c.Stage("a.pdf", bytes.NewReader(content))
	if err != nil || len(d.Findings) != 1 {
		t.Fatal(d, err)
	}
	files, _ := filepath.Glob(filepath.Join(c.dir, "*"))
	if onDisk, _ := os.ReadFile(files[0]); len(onDisk) != len(content) || bytes.Contains(onDisk, []byte("secret")) {
		t.Error("the copy on disk is not encrypted")
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		from := rng.IntN(len(content))
		got := make([]byte, rng.IntN(5000))
		n, err := d.content.ReadAt(got, int64(from))
		if want := content[from:min(from+len(got), len(content))]; err != nil && err != io.EOF || !bytes.Equal(got[:n], want) {
			t.Fatalf("at %d: %v", from, err)
		}
	}
}

func TestEraseTakesOnlyWhatIsOurs(t *testing.T) {
	c := New(t.TempDir(), nil)
	theirs := []string{"conversation-ANNA/outbox/1", "holiday.jpg", "staged-1", "staged-accident.jpg"}
	ours := []string{stagedPrefix + cryptorand.Text(), folderPrefix + cryptorand.Text() + "/outbox/1"}
	write := func(name string) {
		path := filepath.Join(c.dir, name)
		must.Succeed(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("some text"), 0o600)))
	}
	for _, name := range slices.Concat(theirs, ours) {
		write(name)
	}
	must.Succeed(t, settings{}.save(c.dir, newSettingsKey(lanternpost.NewCodename())))
	must.Succeed(t, c.Erase())
	for _, name := range theirs {
		must.Get(os.Stat(filepath.Join(c.dir, name)))(t)
	}
	if left, _ := os.ReadDir(c.dir); len(left) != len(theirs) {
		t.Errorf("left %v", left)
	}
	write(settingsFile)
	if err := c.Erase(); err == nil || !c.Stored() {
		t.Errorf("another program's settings gave %v", err)
	}
}

func TestOnlyWhatHasAllArrivedIsGood(t *testing.T) {
	message := Item{Mine: true, Text: "with it", Tone: Good}
	document := func(tone Tone) Item { return Item{Mine: true, Name: "a", Tone: tone} }
	for name, c := range map[string]struct {
		items []Item
		want  Tone
	}{
		"overtaken":  {[]Item{document(Waiting), message}, Waiting},
		"declined":   {[]Item{document(Bad), message}, Waiting},
		"sent again": {[]Item{document(Bad), document(Good)}, Good},
		"cancelled":  {[]Item{{Mine: true, Tone: Bad, Cancelled: true}}, Good},
	} {
		view := View{Connection: Connection{Tone: Good}, Items: c.items}
		if got := view.Tone(); got != c.want {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestProgressLeavesOutTheFirstRoundTrip(t *testing.T) {
	c := &Client{speeds: map[int]speedometer{}}
	e := lanternpost.Entry{Kind: lanternpost.Upload, Document: &lanternpost.Document{Name: "a", Size: 30e6}}
	var item Item
	for second := range int64(15) {
		e.Document.Saved = max(0, second-4) * 100e3
		item = timeline.Describe(c.Language(), e, lanternpost.Status{})
		c.addPace(&item, time.Unix(second, 0))
	}
	if want := "1.0 MB of 30.0 MB · 100 kB a second · about 5 minutes left"; item.Progress != want {
		t.Errorf("got %q", item.Progress)
	}
}

func TestASearchThatFindsNothingDoesNotReassure(t *testing.T) {
	d, err := New(t.TempDir(), nil).Stage("a.pdf", strings.NewReader("%PDF-1.4 /MadeUpField(Ada)"))
	if err != nil || d.Checked || !strings.Contains(d.Warning().Error(), "Assume that it has some") {
		t.Fatal(d, err)
	}
	d.Close()
}
