package folder

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/rigs/must"
)

var testKey = [32]byte{1}

func open(t testing.TB, dir string) *Folder {
	t.Helper()
	return must.Get(Open(dir, testKey))(t)
}

func commit(t testing.TB, f *Folder, changes ...Change) {
	t.Helper()
	must.Succeed(t, f.Commit(changes))
}

func contents(t testing.TB, dir string) []byte {
	t.Helper()
	return must.Get(os.ReadFile(filepath.Join(dir, logName)))(t)
}

func TestCommitsSurviveAndTheLogStaysSmall(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	f := open(t, dir)
	want := map[string][]byte{}
	for i := range 200 {
		changes := []Change{
			{fmt.Sprint("k", i%7), bytes.Repeat([]byte("secret"), i)},
			{fmt.Sprint("k", i%5), nil},
			{"empty", []byte{}},
		}
		commit(t, f, changes...)
		for _, c := range changes {
			apply(want, c)
		}
		if got, err := Read(dir, testKey); err != nil || !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("after commit %d: %d values, %v; want %d", i, len(got), err, len(want))
		}
	}
	if file := contents(t, dir); len(file) > 2*slack || bytes.Contains(file, []byte("secret")) {
		t.Errorf("the log has %d bytes, or is not encrypted", len(file))
	}
	f = open(t, dir)
	if f.Get("empty") == nil || len(f.Keys("k")) != len(want)-1 {
		t.Errorf("reopened with keys %q", f.Keys(""))
	}
}

// history returns a log of three commits, as it is while the last is being synced, and its length after each.
func history(t testing.TB) (file []byte, ends []int) {
	dir := t.TempDir()
	f := open(t, dir)
	for i := range byte(3) {
		commit(t, f, Change{"a", []byte{i}}, Change{"b", []byte{i}})
		ends = append(ends, int(f.log.end))
		file = append(file, contents(t, dir)[len(file):]...)
		if i == 1 {
			file = contents(t, dir)
		}
	}
	return file, ends
}

func TestACommitThatReturnedIsNeverTakenForTorn(t *testing.T) {
	dir := t.TempDir()
	f := open(t, dir)
	commit(t, f, Change{"a", []byte("first")})
	before := len(contents(t, dir))
	commit(t, f, Change{"a", []byte("last")})
	file := contents(t, dir)
	for at := before; at < len(file); at++ {
		flipped := bytes.Clone(file)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, file[:at]} {
			if got, err := parseLog(damaged, testKey); !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage at %d was read as %q, with %v", at, got, err)
			}
		}
	}
}

func TestTornCommitIsLeftOutWhole(t *testing.T) {
	file, ends := history(t)
	for cut := ends[1]; cut < ends[2]; cut++ {
		zeroed := append(bytes.Clone(file[:cut]), make([]byte, ends[2]-cut)...)
		for _, torn := range [][]byte{file[:cut], zeroed} {
			if bytes.Equal(torn, file) {
				continue // the frame happened to end in zeros
			}
			got, err := parseLog(torn, testKey)
			if err != nil || got["a"][0] != 1 || got["b"][0] != 1 {
				t.Fatalf("torn at %d: %v, %v", cut, got, err)
			}
		}
	}
}

func TestDamageIsReported(t *testing.T) {
	file, ends := history(t)
	for i := range ends[1] {
		file[i] ^= 1
		got, err := parseLog(file, testKey)
		if headerSize <= i && i < headerSize+markSize { // which holds no data
			if err != nil || got["a"][0] != 2 || got["b"][0] != 2 {
				t.Fatalf("a flipped bit in the mark, at %d, gave %v and %v", i, got, err)
			}
		} else if err == nil {
			t.Fatalf("a flipped bit at %d was read as %v", i, got)
		}
		file[i] ^= 1
	}
	if _, err := parseLog(file, [32]byte{2}); !errors.Is(err, ErrWrongKey) {
		t.Errorf("another key: %v", err)
	}
}

func TestLaterOpenerFencesOutTheEarlier(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir)
	rival := open(t, dir)
	commit(t, first, Change{"a", []byte("1")})
	second := open(t, dir)
	for _, f := range []*Folder{first, rival} {
		if err := f.Commit([]Change{{"a", []byte("2")}}); !errors.Is(err, ErrTaken) {
			t.Errorf("a stale opener's commit: %v", err)
		}
	}
	commit(t, second, Change{"b", []byte("3")})
	if got := open(t, dir).Get("a"); string(got) != "1" {
		t.Errorf("a = %q", got)
	}
}

func TestFullDiskFailsThisCommitAndAllLater(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("no /dev/full")
	}
	dir := t.TempDir()
	f := open(t, dir)
	commit(t, f, Change{"a", []byte("kept")})
	commit(t, f, Change{"big", make([]byte, 2*slack)}, Change{"big", nil}) // so the next one rewrites
	must.Succeed(t, os.Symlink("/dev/full", filepath.Join(dir, tempName)))
	for range 2 {
		if err := f.Commit([]Change{{"a", []byte("lost")}}); err == nil || string(f.Get("a")) != "kept" {
			t.Fatalf("committed to a full disk: %v, a = %q", err, f.Get("a"))
		}
	}
	if got := open(t, dir).Get("a"); string(got) != "kept" {
		t.Errorf("a = %q", got)
	}
}

func TestErase(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "f")
	f := open(t, dir)
	commit(t, f, Change{"a", []byte("1")})
	for range 2 {
		must.Succeed(t, Erase(dir))
	}
	if err := f.Commit([]Change{{"a", []byte("2")}}); err == nil {
		t.Error("committed to an erased folder")
	}
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the folder is still there: %v", err)
	}
}

func FuzzLog(f *testing.F) {
	file, _ := history(f)
	f.Add(file)
	f.Add(appendChanges(nil, []Change{{"a", []byte("1")}, {"a", nil}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		parseLog(b, testKey)
		replay(map[string][]byte{}, b)
	})
}

// BenchmarkCommit is many sources in one process, each saving a chat message.
func BenchmarkCommit(b *testing.B) {
	root := b.TempDir()
	var n atomic.Int32
	b.RunParallel(func(pb *testing.PB) {
		f := open(b, filepath.Join(root, fmt.Sprint(n.Add(1))))
		for pb.Next() {
			commit(b, f, Change{"state", make([]byte, 300)})
		}
	})
}

// An unsyncable file keeps what is written only in memory, as the kernel's cache and a browser's full storage do.
type unsyncable struct{ *os.File }

func (unsyncable) Sync() error { return errors.New("no room") }

func TestACommitThatWasNotSyncedIsNotFoundByTheNextOpener(t *testing.T) {
	dir := t.TempDir()
	f := open(t, dir)
	commit(t, f, Change{"saved", []byte("a")})
	file := must.Get(os.OpenFile(filepath.Join(dir, logName), os.O_RDWR, 0))(t)
	defer file.Close()
	if f.log.append(unsyncable{file}, []Change{{"unsaved", []byte("b")}}) == nil {
		t.Fatal("it succeeded")
	}
	if keys := open(t, dir).Keys(""); len(keys) != 1 || keys[0] != "saved" {
		t.Errorf("the folder has %q", keys)
	}
}

// A syncedCopy has what a power cut would leave of a file.
type syncedCopy struct {
	*os.File
	left []byte
}

func (c *syncedCopy) Sync() (err error) {
	c.left, err = os.ReadFile(c.Name())
	return err
}

func TestACommitThatReturnedIsNotTakenForTornAfterAPowerCut(t *testing.T) {
	dir := t.TempDir()
	f := open(t, dir)
	commit(t, f, Change{"a", []byte("first")})
	file := &syncedCopy{File: must.Get(os.OpenFile(filepath.Join(dir, logName), os.O_RDWR, 0))(t)}
	defer file.Close()
	must.Succeed(t, f.log.append(file, []Change{{"a", []byte("last")}}))
	file.left[len(file.left)-1] ^= 1
	if got, err := parseLog(file.left, testKey); !errors.Is(err, ErrDamaged) {
		t.Errorf("the damage was read as %q, with %v", got, err)
	}
}
