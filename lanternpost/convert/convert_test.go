package convert

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
	"example.org/wick/lanternpost/archive"
)

func expectRefusal(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, and not %q", err, want)
	}
}

func echo(t *testing.T, stream *wick.Stream, text string) {
	t.Helper()
	must.Get(io.WriteString(stream, text))(t)
	back := make([]byte, len(text))
	if _, err := io.ReadFull(stream, back); err != nil || string(back) != text {
		t.Fatalf("%q came back as %q: %v", text, back, err)
	}
}

// Its sessions' states are still in the daybook when it stops.
func TestAServiceThatIsNoNewsroomKeepsItsStreams(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(nodes), func(t *testing.T) {
			s := testservice.Start(t, testnet.Options{Intakes: nodes}, intake.Config{Handle: testservice.Echo})
			session := must.Get(s.Dial(s.Source()))(t)
			stream := must.Get(session.OpenStream(testservice.Context(t), wick.Interactive))(t)
			echo(t, stream, "before")
			era := s.Nodes[0].Era()
			for i := range nodes {
				s.Stop(i)
			}
			for _, cfg := range s.Configs {
				fixture.Relabel(t, cfg, 6)
				_, err := intake.Listen(t.Context(), cfg)
				expectRefusal(t, err, "wick-convert spool")
				file := filepath.Join(t.TempDir(), "intake.toml")
				must.Succeed(t, os.WriteFile(file, must.Get(toml.Marshal(cfg))(t), 0o600))
				must.Succeed(t, (&spoolCmd{nodeArgs{File: file}}).Run(t.Context()))
			}
			s.Start()
			echo(t, stream, "after")
			if s.Nodes[0].Era() != era {
				t.Error("the conversion passes for a restore")
			}
		})
	}
}

func deskOf(w *fixture.World, cell int) nodeArgs {
	return nodeArgs{File: filepath.Join(w.Etc(cell), "desk.toml")}
}

func filesIn(t *testing.T, folder string) map[string]string {
	files := map[string]string{}
	must.Succeed(t, fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name] = string(must.Get(os.ReadFile(filepath.Join(folder, name)))(t))
		}
		return err
	}))
	return files
}

func TestABackupsFolderKeepsItsPartsButNotItsList(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level6)
	backup := w.Path("backup")
	w.StartBucket()
	must.Succeed(t, os.WriteFile(filepath.Join(backup, deletedList), []byte("a-memo"), 0o600))
	c := &backupCmd{deskOf(w, 0), backup, w.Path("copy")}
	must.Succeed(t, c.Run(t.Context()))
	was := filesIn(t, backup)
	is := filesIn(t, c.Copy)
	for name := range was {
		if strings.HasPrefix(name, archiveBackup) && is[name] != was[name] {
			t.Errorf("%s has changed", name)
		}
	}
	if len(is) != len(was) || len(is) < 10 || is[deletedList] != "" || is[archive.HeededFile] == "" {
		t.Errorf("of %d files the copy has %d, and the list %q", len(was), len(is), is[deletedList])
	}
	expectRefusal(t, c.Run(t.Context()), "exists")
}

func TestABackupThatCannotBeReadLeavesNoCopy(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level6)
	w.StartBucket()
	whole := must.Get(os.ReadFile(w.Path("backup", spoolBackup)))(t)
	several := must.Get(zip.NewReader(bytes.NewReader(whole), int64(len(whole))))(t)
	first := must.Get(fs.ReadFile(several, fmt.Sprintf(cells.BackupName, 0)))(t)
	rotten := bytes.Clone(whole)
	rotten[len(rotten)/2]++
	for _, c := range []struct {
		backup []byte
		cell   int
		said   string
	}{
		{first, 0, ""},
		{first, 1, "of another cell"},
		{first[:len(first)-1], 0, "cut short"},
		{whole[:len(whole)/2], 0, "cut short"},
		{rotten, 0, "damaged"},
		{nil, 0, "damaged"},
		{bytes.Replace(first, []byte("backup 6"), []byte("backup 99"), 1), 0, "newer release"},
	} {
		dir := t.TempDir()
		command := &backupCmd{deskOf(w, c.cell), filepath.Join(dir, "backup"), filepath.Join(dir, "copy")}
		must.Succeed(t, os.WriteFile(command.Backup, c.backup, 0o600))
		err := command.Run(t.Context())
		if c.said == "" {
			must.Succeed(t, err)
			continue
		}
		expectRefusal(t, err, c.said)
		if left := filesIn(t, dir); len(left) != 1 {
			t.Errorf("a backup that is %s leaves %d files", c.said, len(left))
		}
	}
}

func TestTheArchiveOfLevelOneIsNeverItsOwnCopy(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level1)
	c := &spoolCmd{deskOf(w, 0)}
	expectRefusal(t, c.Run(t.Context()), "--old-archive")
	c.OldArchive = c.File
	expectRefusal(t, c.Run(t.Context()), "--old-archive")
}

// A folder of level 1 was laid out as its bucket was.
func TestAFolderOfLevelOneIsCopied(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level1)
	file := func(name, documents string) string {
		path := filepath.Join(w.Etc(0), name)
		must.Succeed(t, os.WriteFile(path, fmt.Appendf(nil, "intake = 'intake.toml'\ndocuments = %q\n", documents), 0o600))
		return path
	}
	old := filesIn(t, w.Path("tips"))
	args := nodeArgs{File: file("new.toml", w.Path("documents")), OldArchive: file("old.toml", w.Path("tips"))}
	must.Succeed(t, (&backupCmd{args, w.Path("backup", spoolBackup), w.Path("copy")}).Run(t.Context()))
	if copied := filesIn(t, w.Path("documents")); len(copied) != len(old) || len(filesIn(t, w.Path("tips"))) != len(old) || len(old) < 5 {
		t.Errorf("of %d parts, %d were copied", len(old), len(copied))
	}
}

func TestABackupThatLacksItsPartsIsNotCalledRestorable(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level6)
	w.StartBucket()
	must.Succeed(t, os.RemoveAll(w.Path("backup", archiveBackup)))
	c := &backupCmd{deskOf(w, 0), w.Path("backup"), w.Path("copy")}
	expectRefusal(t, c.Run(t.Context()), "--accept-loss")
	c.AcceptLoss = true
	must.Succeed(t, c.Run(t.Context()))
}
