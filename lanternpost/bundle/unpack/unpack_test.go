package unpack

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"example.org/wick"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/bundle"
)

const room = 4 << 20

var key, _ = age.GenerateX25519Identity()

// pack makes a bundle of files that each hold their own path.
func pack(t testing.TB, paths ...string) []byte {
	var files []bundle.File
	for _, path := range paths {
		files = append(files, bundle.File{Path: path, Size: int64(len(path)), Open: func() io.Reader { return strings.NewReader(path) }})
	}
	return must.Get(io.ReadAll(must.Get(bundle.New(files))(t).Reader()))(t)
}

// forge makes a bundle of any empty entries, with a list that agrees.
func forge(t testing.TB, version string, headers ...tar.Header) []byte {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	add := func(name, text string) {
		must.Succeed(t, w.WriteHeader(&tar.Header{Name: name, Size: int64(len(text))}))
		io.WriteString(w, text)
	}
	add(bundle.VersionEntry, version+"\n")
	sums := ""
	for _, h := range headers {
		must.Succeed(t, w.WriteHeader(&h))
		sums += bundle.SumLine(sha256.New().Sum(nil), h.Name)
	}
	add(bundle.SumsEntry, sums)
	must.Succeed(t, w.Close())
	return b.Bytes()
}

func seal(t testing.TB, to *age.X25519Identity, plain []byte) []byte {
	return must.Get(io.ReadAll(must.Get(age.EncryptReader(bytes.NewReader(plain), to.Recipient()))(t)))(t)
}

func export(t testing.TB, method uint16, documents map[string][]byte) []byte {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	must.Get(z.Create("conversation.txt"))(t)
	must.Get(z.Create("conversation.json"))(t)
	for _, name := range slices.Sorted(maps.Keys(documents)) {
		must.Get(z.CreateHeader(&zip.FileHeader{Name: name, Method: method}))(t).Write(documents[name])
	}
	must.Succeed(t, z.Close())
	return b.Bytes()
}

// try opens a file, holds the outcome to the package's promises, and returns the files that it has made.
func try(t *testing.T, file []byte) (made map[string]string, report Report, err error) {
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "in.age"), file, 0o600))
	report, err = Open(t.Context(), filepath.Join(dir, "in.age"), filepath.Join(dir, "out"), Options{[]age.Identity{key}, room})
	made = map[string]string{}
	var size, names int
	must.Succeed(t, fs.WalkDir(must.Get(os.OpenRoot(dir))(t).FS(), ".", func(path string, entry fs.DirEntry, walking error) error {
		name, inside := strings.CutPrefix(path, "out/")
		switch {
		case walking != nil || path == "." || path == "in.age" || path == "out" && err == nil:
			return walking
		case !inside || entry.Type()&^fs.ModeDir != 0:
			t.Fatalf("it made %s (%v), and gave %v", path, entry.Type(), err)
		case !entry.IsDir():
			made[name] = string(must.Get(io.ReadAll(must.Get(os.OpenInRoot(dir, path))(t)))(t))
			size += len(made[name])
		}
		names++
		return nil
	}))
	if report.Bytes > int64(len(file)) || size+names*nameCost/2 > room {
		t.Fatalf("%d bytes became %d, under %d names", len(file), size, names)
	}
	return made, report, err
}

func TestGoldenBundle(t *testing.T) {
	for _, sample := range golden.Samples(t, "bundle", version.Format{Newest: 1}, func() []byte { return pack(t, "año/a.txt", "b") }) {
		for _, file := range [][]byte{sample, seal(t, key, sample)} {
			made, report, err := try(t, file)
			if err != nil || report.Files != 2 || len(made) != 3 || made["files/año/a.txt"] != "año/a.txt" || made["files/b"] != "b" {
				t.Errorf("it made %q: %+v, %v", made, report, err)
			}
		}
	}
}

func traps(t testing.TB) map[string][]byte {
	sound := pack(t, "the-content")
	holes := forge(t, "1", tar.Header{Name: "files/a", PAXRecords: map[string]string{
		"XYZ.sparse.major": "0", "XYZ.sparse.minor": "1", "XYZ.sparse.size": "99999999", "XYZ.sparse.numblocks": "1", "XYZ.sparse.map": "0,0"}})
	var deep []string
	for i := range 20 {
		deep = append(deep, fmt.Sprint(i, strings.Repeat("/a", 30)))
	}
	sealed := seal(t, key, sound)
	return map[string][]byte{
		"up":                forge(t, "1", tar.Header{Name: "files/../../x"}),
		"from the top":      forge(t, "1", tar.Header{Name: "/x"}),
		"beside the list":   forge(t, "1", tar.Header{Name: "x"}),
		"symbolic link":     forge(t, "1", tar.Header{Name: "files/a", Typeflag: tar.TypeSymlink, Linkname: "../.."}, tar.Header{Name: "files/a/x"}),
		"hard link":         forge(t, "1", tar.Header{Name: "files/a", Typeflag: tar.TypeLink, Linkname: "../in.age"}),
		"pipe":              forge(t, "1", tar.Header{Name: "files/a", Typeflag: tar.TypeFifo}),
		"holes":             bytes.ReplaceAll(holes, []byte("XYZ"), []byte("GNU")),
		"many folders":      pack(t, deep...),
		"changed":           bytes.Replace(sound, []byte("\x00the-content"), []byte("\x00thy-content"), 1),
		"cut at a file":     sound[:4*512],
		"more at the end":   append(slices.Clone(sound), sound...),
		"sealed, cut short": sealed[:len(sealed)-1],
		"zip bomb":          export(t, zip.Deflate, map[string][]byte{"documents/1-a": make([]byte, 1<<20)}),
		"zip that leads up": export(t, zip.Store, map[string][]byte{"../x": nil}),
		"one name twice":    export(t, zip.Store, map[string][]byte{"a": nil, "a.age": nil}),
		"empty":             nil,
	}
}

func TestATrapLeavesNothing(t *testing.T) {
	for name, file := range traps(t) {
		_, _, err := try(t, file)
		t.Log(name, err)
		if err == nil {
			t.Errorf("%s was opened", name)
		}
	}
	if _, _, err := try(t, forge(t, "2")); !errors.Is(err, wick.ErrNewer) {
		t.Errorf("a later version gave %v", err)
	}
	if _, _, err := try(t, seal(t, key, make([]byte, room))); !errors.Is(err, ErrRoom) {
		t.Errorf("too large a document gave %v", err)
	}
}

func TestAnExportOpensButForWhatIsWrong(t *testing.T) {
	wrong := map[string][]byte{
		"documents/4-trap.bundle.tar.age": seal(t, key, traps(t)["changed"]),
		"documents/5-old.pdf.age":         seal(t, must.Get(age.GenerateX25519Identity())(t), nil),
		"documents/0-deep.bundle.tar":     traps(t)["many folders"],
	}
	documents := map[string][]byte{
		"documents/1-a.pdf.age":             seal(t, key, []byte("sealed")),
		"documents/2-b.txt":                 []byte("plain"),
		"documents/6-1-file.bundle.tar.age": seal(t, key, pack(t, "c/d.age")),
	}
	maps.Copy(documents, wrong)
	made, report, err := try(t, seal(t, key, export(t, zip.Store, documents)))
	must.Succeed(t, err)
	want := map[string]string{"conversation.txt": "", "conversation.json": "", "documents/1-a.pdf": "sealed", "documents/2-b.txt": "plain", "documents/6-1-file/files/c/d.age": "c/d.age"}
	want["documents/6-1-file/SHA256SUMS"] = fmt.Sprintf("%x  files/c/d.age\n", sha256.Sum256([]byte("c/d.age")))
	for name, content := range wrong {
		want[name] = string(content)
	}
	if !maps.Equal(made, want) || len(report.Unopened) != 3 || !errors.Is(report.Unopened[2], ErrNoKey) {
		t.Errorf("it made %q: %+v", slices.Sorted(maps.Keys(made)), report)
	}
}

func TestASourcesOwnArchiveOfAChatStaysPacked(t *testing.T) {
	for _, chat := range []string{"hello", strings.Repeat("hello", 1000)} {
		var b bytes.Buffer
		z := zip.NewWriter(&b)
		io.WriteString(must.Get(z.Create("conversation.txt"))(t), chat)
		must.Succeed(t, z.Close())
		if made, _, err := try(t, seal(t, key, b.Bytes())); !maps.Equal(made, map[string]string{"in": b.String()}) {
			t.Errorf("it made %q: %v", made, err)
		}
	}
}

func TestAFolderThatExistsIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "in")
	must.Succeed(t, os.WriteFile(file, pack(t, "a"), 0o600))
	if _, err := Open(t.Context(), file, dir, Options{Room: must.Get(FreeRoom(dir))(t)}); err == nil || len(must.Get(os.ReadDir(dir))(t)) != 1 {
		t.Error("it gave", err)
	}
}

func FuzzOpen(f *testing.F) {
	for _, file := range traps(f) {
		f.Add(file)
	}
	f.Add(pack(f, "a/b", "é"))
	f.Add(export(f, zip.Store, map[string][]byte{"documents/1-a.bundle.tar": pack(f, "a"), "documents/2-b": []byte("b")}))
	f.Fuzz(func(t *testing.T, file []byte) { try(t, file) })
}

func TestASourcesOwnTarIsNoBundleWhateverItsName(t *testing.T) {
	t.Parallel()
	var own bytes.Buffer
	w := tar.NewWriter(&own)
	must.Succeed(t, w.WriteHeader(&tar.Header{Name: "Viewer.bundle/Info.plist"}))
	must.Succeed(t, w.Close())
	const name = "documents/0-Viewer.bundle.tar"
	made, report, err := try(t, export(t, zip.Store, map[string][]byte{name + ".age": seal(t, key, own.Bytes())}))
	must.Succeed(t, err)
	if len(report.Unopened) > 0 {
		t.Fatalf("a sound file is left unopened: %v", report.Unopened)
	}
	if made[name] != own.String() {
		t.Error("the file is not as it was sent")
	}
}

func TestAPathThatIsLongerThanTheSystemTakesIsOpened(t *testing.T) {
	long := strings.Repeat(strings.Repeat("d", 99)+"/", 42) + "a"
	if _, report, err := try(t, pack(t, long)); err != nil || report.Files != 1 {
		t.Errorf("it gives %d files, and %.200v", report.Files, err)
	}
}

func TestASourcesDocumentIsNoExportWhateverItHolds(t *testing.T) {
	file := filepath.Join(t.TempDir(), "0123456789abcdef-3-amber-owl-0123.zip.age")
	must.Succeed(t, os.WriteFile(file, seal(t, key, export(t, zip.Store, nil)), 0o600))
	out := filepath.Join(t.TempDir(), "out")
	must.Get(Open(t.Context(), file, out, Options{[]age.Identity{key}, room}))(t)
	if made := must.Get(os.ReadDir(out))(t); len(made) != 1 || made[0].Name() != "0123456789abcdef-3-amber-owl-0123.zip" {
		t.Errorf("the folder has %v", made)
	}
}

func TestAnEditorsFileStaysAsItWasSentWhateverItsName(t *testing.T) {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	theirs := seal(t, must.Get(age.GenerateX25519Identity())(t), []byte("for the source"))
	for _, file := range [][2]string{
		{"conversation.txt", ""}, {"conversation.json", "      \"position\": 1,\n      \"kind\": \"editor\",\n"}, {"documents/1-answer.txt.age", string(theirs)},
	} {
		io.WriteString(must.Get(z.CreateHeader(&zip.FileHeader{Name: file[0]}))(t), file[1])
	}
	must.Succeed(t, z.Close())
	made, report, err := try(t, seal(t, key, b.Bytes()))
	if err != nil || report.Gaps() != nil || made["documents/1-answer.txt.age"] != string(theirs) {
		t.Errorf("it gives %v, and %v", err, report.Gaps())
	}
}
