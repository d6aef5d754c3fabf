package metadata

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
)

func zipped(files ...string) string {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	for i := 0; i < len(files); i += 2 {
		w, _ := z.Create(files[i])
		w.Write([]byte(files[i+1]))
	}
	z.Close()
	return b.String()
}

func deflated(text string) string {
	var b bytes.Buffer
	z := zlib.NewWriter(&b)
	z.Write([]byte(text))
	z.Close()
	return b.String()
}

// photograph is a JPEG's EXIF, by "Ada", at 51°30′ N, 0°15′ W.
func photograph() string {
	tiff := []byte("MM\x00*")
	for _, v := range []any{
		uint32(8),
		uint16(2), []uint16{0x13b, 2}, uint32(4), []byte("Ada\x00"), []uint16{0x8825, 4}, []uint32{1, 38, 0},
		uint16(4), []uint16{1, 2}, uint32(2), []byte("N\x00\x00\x00"), []uint16{2, 5}, []uint32{3, 92},
		[]uint16{3, 2}, uint32(2), []byte("W\x00\x00\x00"), []uint16{4, 5}, []uint32{3, 116, 0},
		[]uint32{51, 1, 30, 1, 0, 1, 0, 1, 15, 1, 0, 1},
	} {
		tiff, _ = binary.Append(tiff, binary.BigEndian, v)
	}
	return "\xff\xd8\xff\xe1\x00" + string([]byte{byte(len(tiff) + 8)}) + "Exif\x00\x00" + string(tiff) + "\xff\xda\x00\x02\xff\xd9"
}

const inPhotograph = "Author: Ada; Place: latitude 51.50000, longitude -0.25000"

var document = zipped(
	"[Content_Types].xml", "<Types/>",
	"docProps/core.xml", "<p><dc:creator>Ada</dc:creator>\n<cp:lastModifiedBy>Bo</cp:lastModifiedBy></p>",
	"word/document.xml", `<w:body><w:ins w:author="Cy"><w:title>only words</w:title></w:ins></w:body>`)

var manyMarks = "%PDF-1.4" + strings.Repeat("/Author", maxMarks)

var files = []struct {
	name, content, want string
	checked             bool
}{
	{"photograph", photograph(), inPhotograph, true},
	{"document", document, "Author: Ada; Edited or commented on by: Bo; Edited or commented on by: Cy", true},
	{"document's template", zipped("[Content_Types].xml", "<Types/>", "word/_rels/settings.xml.rels",
		`<Relationship Target="styles.xml"/><Relationship Target="file:///C:/Users/ada/a.dotm"/>`), "Linked to the file: file:///C:/Users/ada/a.dotm", true},
	{"archive", zipped("a/b.jpg", photograph()), "Author: Ada in a/b.jpg; Place: latitude 51.50000, longitude -0.25000 in a/b.jpg", true},
	{"PDF and its earlier version", "%PDF-1.4 <</Author (Ada \\(Zo\\353\\))>> <</Author<FEFF 0042 0142>>>", "Author: Ada (Zoë); Author: Bł", true},
	{"compressed PDF", "%PDF-1.7 <</Type/ObjStm>>stream\n" + deflated("<</Author(Ada)>> <</Title(Part 1)/Parent 2 0 R>>"), "Author: Ada", true},
	{"PDF packed some other way", "%PDF-1.7 <</Type/ObjStm/Filter/LZWDecode>>stream\n\x80\x0b", "", false},
	{"too many marks, spread over an archive", zipped("1", manyMarks, "2", manyMarks), "", false},
	{"photograph in a PDF", "%PDF-1.4 stream\n" + photograph(), inPhotograph, true},
	{"locked PDF", "%PDF-1.4 /Encrypt 5 0 R", "", false},
	{"XMP across two strides", "%PDF-1.4" + strings.Repeat(" ", stride-12) +
		`<rdf:RDF><rdf:Description ps:City="Oslo"><dc:creator><rdf:Seq><rdf:li>Ada</rdf:li></rdf:Seq></dc:creator></rdf:Description></rdf:RDF>`, "Place: Oslo; Author: Ada", true},
	{"video", "\x00\x00\x00\x14ftypisom \xa9xyz\x00\x12\x15\xc7+48.8577+002.2950/", "Place: latitude 48.85770, longitude 2.29500", true},
	{"control characters", "%PDF-1.4 /Author(A\\033[2Jda)", "Author: A [2Jda", true},
	{"plain text", "Author: nobody hides this", "", true},
	{"empty", "", "", true},
	{"unknown kind", "\xd0\xcf\x11\xe0\x00", "", false},
	{"cut short", document[:100], "", false},
	{"too deep", zipped("1", zipped("2", zipped("3", document))), "", false},
}

func TestInspect(t *testing.T) {
	for _, f := range files {
		result := Inspect(strings.NewReader(f.content), int64(len(f.content)))
		var found []string
		for _, finding := range result.Findings {
			found = append(found, strings.TrimSuffix(fmt.Sprintf("%s: %s in %s", finding.What, finding.Value, finding.In), " in "))
		}
		if got := strings.Join(found, "; "); got != f.want || result.Checked != f.checked {
			t.Errorf("%s: found %q, checked %v; want %q, %v", f.name, got, result.Checked, f.want, f.checked)
		}
	}
}

func FuzzInspect(f *testing.F) {
	for _, file := range files {
		f.Add(file.content[:min(len(file.content), 4096)])
	}
	f.Fuzz(func(t *testing.T, content string) {
		if n := len(Inspect(strings.NewReader(content), int64(len(content))).Findings); n > maxFindings {
			t.Errorf("%d findings", n)
		}
	})
}
