package source

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
)

type textInMemory struct{ *strings.Reader }

func (textInMemory) Close() error { return nil }

func TestACodenameIsFoundAnywhereInADocumentsText(t *testing.T) {
	t.Parallel()
	zipped := func(namesAndTexts ...string) string {
		var b bytes.Buffer
		z := zip.NewWriter(&b)
		for i := 0; i < len(namesAndTexts); i += 2 {
			io.WriteString(must.Get(z.Create(namesAndTexts[i]))(t), namesAndTexts[i+1])
		}
		must.Succeed(t, z.Close())
		return b.String()
	}
	filler := strings.Repeat("minutes of the board\n", 10_000)
	word := func(text string) string {
		runs := strings.ReplaceAll(text, " ", `</w:t></w:r><w:r><w:rPr><w:rFonts w:ascii="Times New Roman"/></w:rPr><w:t xml:space="preserve"> `)
		return zipped("[Content_Types].xml", "<Types/>", "word/document.xml", "<w:r><w:t>"+filler+runs+"</w:t></w:r>")
	}
	client := New(t.TempDir(), nil)
	codename := client.note(lanternpost.Codename("abacus bakery cactus dagger eagle fabric gadget"))
	for kind, around := range map[string]func(string) string{
		"far into a text":   func(text string) string { return filler + text },
		"between passages":  func(text string) string { return filler[:128<<10-24] + text + filler },
		"an older encoding": func(text string) string { return "caf\xe9 " + filler + "caf\xe9 " + text },
		"UTF-16": func(text string) string {
			return must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(filler + text))(t)
		},
		"a log in colour":    func(text string) string { return "\x1b[1m\a" + filler + text },
		"tar":                func(text string) string { return strings.Repeat("\x00", 257) + "ustar" + filler + text },
		"Word":               word,
		"Word in an archive": func(text string) string { return zipped("notes.docx", word(text)) },
		"an archive":         func(text string) string { return zipped("a.txt", filler, "b.txt", filler+text) },
		"Word in a tar.gz": func(text string) string {
			var b bytes.Buffer
			z := gzip.NewWriter(&b)
			archive := tar.NewWriter(z)
			for _, member := range []string{"", "minutes", word(text)} {
				must.Succeed(t, archive.WriteHeader(&tar.Header{Name: "notes", Size: int64(len(member))}))
				io.WriteString(archive, member)
			}
			must.Succeed(t, archive.Close())
			must.Succeed(t, z.Close())
			return b.String()
		},
		"gzip": func(text string) string {
			var b bytes.Buffer
			z := gzip.NewWriter(&b)
			io.WriteString(z, filler+text)
			must.Succeed(t, z.Close())
			return b.String()
		},
	} {
		for text, want := range map[string]error{string(codename): ErrRevealing, "an eagle and a cactus": nil} {
			file := around(text)
			d := must.Get(NewDocument("notes", int64(len(file)), textInMemory{strings.NewReader(file)}))(t)
			if err := client.checkDocument(t.Context(), d, d.Name); !errors.Is(err, want) {
				t.Errorf("%s, with %q: %v", kind, text, err)
			}
		}
	}
	// A part of a file, unlike a message, may well be one word that the codename has by chance.
	file := zipped("a.txt", filler, "b.txt", "1,eagle\n2,eagle\n")
	d := must.Get(NewDocument("notes", int64(len(file)), textInMemory{strings.NewReader(file)}))(t)
	must.Succeed(t, client.checkDocument(t.Context(), d, d.Name))
}
