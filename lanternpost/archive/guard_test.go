package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
)

var (
	ours   = wick.Address{1}
	theirs = wick.Address{2}
)

func markedFolder(t *testing.T, m mark) Folder {
	f := Folder(t.TempDir())
	must.Succeed(t, writeMark(t.Context(), f, markName, m))
	return f
}

func contents(t *testing.T, f Folder) map[string]string {
	files := map[string]string{}
	must.Succeed(t, filepath.WalkDir(string(f), func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			files[path] = string(must.Get(os.ReadFile(path))(t))
		}
		return err
	}))
	return files
}

// The invariant: whatever is asked, in whatever order, an archive that is not the newsroom's is left as it was, and nothing counts as done in it.
func TestNothingChangesAnArchiveThatIsNotTheNewsrooms(t *testing.T) {
	ctx := t.Context()
	name := Key{1}.Name()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 85))
		other := markedFolder(t, []mark{{Address: theirs.String()}, {Address: ours.String(), Backup: true}}[seed%2])
		own := markedFolder(t, mark{Address: ours.String()})
		must.Succeed(t, errors.Join(other.Put(ctx, name, 0, []byte("theirs")), other.Logs()[0].Put(ctx, "log/0/a", nil)))
		before := contents(t, other)
		copies := []Archive{own, own}
		side := random.IntN(2)
		copies[side] = other
		a := Guard(Mirror(copies...), ours, intake.Config{Dir: t.TempDir()})
		requests := []func() error{
			func() error { return a.Put(ctx, name, 0, []byte("ours")) },
			func() error { return a.Delete(ctx, name) },
			func() error { return Sweep(ctx, a, []string{name}) },
			func() error { return Check(ctx, a) },
			func() error { return a.Logs()[side].Put(ctx, "log/0/b", nil) },
			func() error { return a.Logs()[side].Delete(ctx, "log/0/a") },
			func() error {
				_, err := Copy(ctx, a, markedFolder(t, mark{}))
				return err
			},
		}
		for _, i := range random.Perm(len(requests)) {
			if got := must.Get(findMark(ctx, a))(t); got.Address != ours.String() || got.Backup {
				t.Fatalf("seed %d: the mark is read as %+v", seed, got)
			}
			if err := requests[i](); !errors.Is(err, ErrOtherArchive) || !maps.Equal(before, contents(t, other)) {
				t.Fatalf("seed %d: request %d gives %v, and leaves %q", seed, i, err, contents(t, other))
			}
		}
	}
}

func TestAFolderWhoseDiskIsAwayIsNotFilledWhereItIs(t *testing.T) {
	ctx := t.Context()
	dir := t.TempDir()
	folder := markedFolder(t, mark{Address: ours.String()})
	top := string(folder)
	defer func(was func(string) string) { mountPoint = was }(mountPoint)
	mountPoint = func(string) string { return top }
	running := Guard(folder, ours, intake.Config{Dir: dir})
	must.Succeed(t, errors.Join(Check(ctx, running), saveKnown(ctx, running, dir)))
	top = "/"
	must.Succeed(t, os.RemoveAll(string(folder)+"/ma"))
	for _, a := range []Archive{running, Guard(folder, ours, intake.Config{Dir: dir})} {
		must.Succeed(t, saveKnown(ctx, a, dir))
		for _, err := range []error{a.Logs()[0].Put(ctx, "log/0/a", nil), a.Put(ctx, "part", 0, nil)} {
			if err == nil || !strings.Contains(err.Error(), "no longer mounted") {
				t.Errorf("it gives %v", err)
			}
		}
	}
	top = string(folder) // a new disk
	must.Succeed(t, running.Put(ctx, "part", 0, nil))
	top = "/" // and an old copy lies under the mount point
	must.Succeed(t, writeMark(ctx, folder, markName, mark{Address: ours.String()}))
	for _, a := range []Archive{running, Guard(folder, ours, intake.Config{Dir: dir})} {
		if a.Put(ctx, "part", 0, nil) == nil || saveKnown(ctx, a, dir) != nil || a.Put(ctx, "part", 0, nil) == nil {
			t.Error("the old copy passes")
		}
	}
	must.Succeed(t, os.Remove(filepath.Join(dir, knownFile))) // it has been moved on purpose
	must.Succeed(t, running.Put(ctx, "part", 0, nil))
}

func TestWhichArchivesAreStillFilledAtAStart(t *testing.T) {
	for _, c := range []struct{ when, filled, own, known, want string }{
		{"nothing has changed", "a b", "a b", "a b", "a b"},
		{"one is dropped", "a b", "a", "a b", "a"},
		{"it comes back, and was never struck off", "a b", "a b", "a", "a"},
		{"it replaces another, on an empty disk", "a c", "a b", "", "a"},
		{"another node has other names for them", "x y", "a b", "a b", "x y"},
		{"and one comes back", "x y", "a b", "a", ""},
	} {
		var known map[string]string
		if c.known != "" {
			known = map[string]string{}
		}
		for name := range strings.FieldsSeq(c.known) {
			known[name] = ""
		}
		if got := strings.Join(stillFilled(strings.Fields(c.filled), strings.Fields(c.own), known), " "); got != c.want {
			t.Errorf("when %s: %q", c.when, got)
		}
	}
}

// A failingFolder fails on every part but its marks, as cold storage does.
type failingFolder struct{ Folder }

func (f failingFolder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if ownName.MatchString(name) {
		return nil, fs.ErrPermission
	}
	return f.Folder.Get(ctx, name, n)
}

// The invariant: a part is lost only if every place has said so, and no new archive is marked while another is.
func TestACopyCallsLostOnlyWhatEveryPlaceLacks(t *testing.T) {
	ctx := t.Context()
	part := Part{Name: Key{1}.Name()}
	for has := range 8 {
		for _, cold := range []bool{false, true} {
			emptied := Folder(t.TempDir())
			second := markedFolder(t, mark{Address: ours.String()})
			backup := markedFolder(t, mark{Address: ours.String(), Backup: true})
			for i, f := range []Folder{emptied, second, backup} {
				if has&(1<<i) != 0 {
					must.Succeed(t, f.Put(ctx, part.Name, 0, nil))
				}
			}
			var from Archive = backup
			var want error
			switch {
			case cold && has&3 == 0:
				from = failingFolder{backup}
				want = ErrUnreadable
			case has == 0:
				want = ErrLost
			}
			_, err := Copy(ctx, Mirror(emptied, second), from, part)
			if !errors.Is(err, want) || want != ErrLost && errors.Is(err, ErrLost) {
				t.Errorf("with %03b and cold=%t it gives %v", has, cold, err)
			}
			if want == nil {
				must.Succeed(t, errors.Join(Verify(ctx, emptied, part), Verify(ctx, second, part)))
			}
			if _, err := findMark(ctx, emptied); err == nil {
				t.Errorf("with %03b the emptied one is marked as filled", has)
			}
		}
	}
}

func TestAPartThatTheArchiveItselfFailsOnIsNotLost(t *testing.T) {
	cold := failingFolder{markedFolder(t, mark{Address: ours.String()})}
	for _, to := range []Archive{cold, Mirror(cold, Folder(t.TempDir())), Mirror(Folder(t.TempDir()), cold)} {
		_, err := Copy(t.Context(), to, markedFolder(t, mark{Address: ours.String(), Backup: true}), Part{Name: Key{1}.Name()})
		if !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrLost) {
			t.Errorf("%s gives %v", to, err)
		}
	}
}

func TestABackupPassesOverWhatIsNotTheNewsrooms(t *testing.T) {
	ctx := t.Context()
	from := markedFolder(t, mark{Address: ours.String()})
	orphan := Key{1}.Name()
	for _, path := range []string{"re/reports/2026", "snapshots/" + orphan + "/0", orphan[:2] + "/" + orphan + "/1", "ma/marked-by-3/0"} {
		path = filepath.Join(string(from), path)
		must.Succeed(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("any file"), 0o600)))
	}
	to := Folder(t.TempDir())
	must.Get(BackUp(ctx, to, from))(t)
	if got := fmt.Sprint(must.Get(ListNames(ctx, to))(t)); got != "map[mark:true marked-by-3:true]" {
		t.Errorf("the backup has %s", got)
	}
	for _, key := range []string{"old/" + orphan + "/0", orphan + "/007", "2026", "/1"} {
		if p, ok := parsePart(key); ok {
			t.Errorf("%s passes for %+v", key, p)
		}
	}
}

func TestAPartThatIsDeletedWhileItIsVerifiedIsNotLost(t *testing.T) {
	deleted := Part{Name: "deleted"}
	lost := Part{Name: "lost"}
	for _, still := range [][]Part{{{Name: "newer"}}, {lost}} {
		answers := [][]Part{{deleted, lost}, still}
		err := VerifyLive(t.Context(), Folder(t.TempDir()), func() ([]Part, error) {
			needed := answers[0]
			answers = answers[1:]
			return needed, nil
		})
		if errors.Is(err, ErrLost) != (still[0] == lost) || strings.Contains(fmt.Sprint(err), "deleted") {
			t.Errorf("with %v still needed it gives %v", still, err)
		}
	}
}
