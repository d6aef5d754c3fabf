package bundle

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"path"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func file(path, content string) File {
	return File{path, int64(len(content)), func() io.Reader { return strings.NewReader(content) }}
}

func TestOrdinaryToolsOpenAndCheckABundle(t *testing.T) {
	b := must.Get(New([]File{file("a/empty", ""), file("a/año/"+strings.Repeat("ع", 110), strings.Repeat("x", 512)), file("b\n.txt", "b")}))(t)
	packed := must.Get(io.ReadAll(b.Reader()))(t)
	if int64(len(packed)) != b.Size() || !bytes.Equal(packed, must.Get(io.ReadAll(b.Reader()))(t)) {
		t.Errorf("it has %d bytes of %d, or differs the second time", len(packed), b.Size())
	}
	tools := exec.Command("sh", "-c", "tar x && sha256sum --check SHA256SUMS")
	tools.Dir = t.TempDir()
	tools.Stdin = bytes.NewReader(packed)
	if said, err := tools.Output(); err != nil || bytes.Count(said, []byte("\n")) != 3 {
		t.Errorf("%s: %v", said, err)
	}
}

func TestTheLargestFileHasAHeader(t *testing.T) {
	h := must.Get(tar.NewReader(bytes.NewReader(header("files/a", 16<<30))).Next())(t)
	if h.Size != 16<<30 || h.ModTime.Unix() != 0 || h.Uname != "" || len(h.PAXRecords) != 1 {
		t.Errorf("%+v", h)
	}
}

func TestAFileOfAnotherSizeStopsThePacking(t *testing.T) {
	for _, size := range []int64{2, 4} {
		f := file("a", "abc")
		f.Size = size
		if _, err := io.ReadAll(must.Get(New([]File{f}))(t).Reader()); err == nil {
			t.Errorf("3 bytes were packed as %d", size)
		}
	}
}

func TestNames(t *testing.T) {
	var n Namer
	for _, c := range [][2]string{
		{"Año 2024/it's 50% (final).PDF", "Año 2024/it's 50% (final).PDF"},
		{"نمی\u200cخواهم.txt", "نمی\u200cخواهم.txt"},
		{"a.txt", "a.txt"}, {"A.TXT", "A (2).TXT"}, {"a (2).txt", "a (2) (2).txt"}, {"a.txt/b", "a (3).txt/b"}, {"a.txt/c", "a (3).txt/c"},
		{"\u00e9", "\u00e9"}, {"e\u0301", "e\u0301 (2)"},
		{"../x", "_/x"}, {"/x", "_ (2)/x"}, {`C:\x`, "C__x"}, {".git/config", "_.git/config"}, {"-rf", "_-rf"},
		{"Nul .txt", "_Nul .txt"}, {"end. ", "end"}, {"Se\xf1or\x1b[2J", "Se_or[2J"}, {"mark\u200bed\u202efdp.exe", "markedfdp.exe"},
	} {
		if got := must.Get(n.Place(c[0]))(t); got != c[1] {
			t.Errorf("%q is placed at %q, and not %q", c[0], got, c[1])
		}
	}
}

func TestATreeHasAnEnd(t *testing.T) {
	for pattern, fit := range map[string]int{"same%.0s": MaxFiles, "%s/a/b": MaxFiles / 2} {
		var n Namer
		for i := range fit + 1 {
			if _, err := n.Place(fmt.Sprintf(pattern, fmt.Sprint(i))); errors.Is(err, ErrTooMany) != (i == fit) {
				t.Fatalf("%s, number %d: %v", pattern, i, err)
			}
		}
	}
}

func FuzzNames(f *testing.F) {
	f.Add("a/b", "A/b", "a")
	f.Add(strings.Repeat("a/", 99), "a."+strings.Repeat("é", 200), "../\xff")
	f.Fuzz(func(t *testing.T, a, b, c string) {
		var n Namer
		isFile := map[string]bool{}
		for _, wanted := range []string{a, b, c, a} {
			placed := must.Get(n.Place(wanted))(t)
			_, taken := isFile[strings.ToLower(placed)]
			if taken || !fs.ValidPath(placed) || len(placed) > MaxPath || strings.ContainsAny(placed, "\x00\n\\:") || len(header(placed, 0)) == 0 {
				t.Fatalf("%q is placed at %q", wanted, placed)
			}
			for name := placed; name != "."; name = path.Dir(name) {
				if isFile[strings.ToLower(name)] || len(path.Base(name)) > 255 || path.Base(name)[0] == '.' {
					t.Fatalf("%q is placed in %q", wanted, name)
				}
				isFile[strings.ToLower(name)] = name == placed
			}
		}
	})
}
