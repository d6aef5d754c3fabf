package metadata

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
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

func bigEndian(n int) string { return string(binary.BigEndian.AppendUint32(nil, uint32(n))) }

func png(kind, data string) string {
	return "\x89PNG\r\n\x1a\n" + bigEndian(len(data)) + kind + data + "\x00\x00\x00\x00"
}

func littleEndian(numbers ...uint32) string {
	b, _ := binary.Append(nil, binary.LittleEndian, numbers)
	return string(b)
}

func counted(text string) string { return littleEndian(uint32(len(text))) + text }

// word97 has a summary with a code page, an author, and in UTF-16 whoever saved it last.
func word97(codePage uint32, author string) string {
	set := littleEndian(0, 3, 1, 32, 8, 40, 4, 56) + littleEndian(2, codePage) + littleEndian(31, 3) + "B\x00o\x00\x00\x00\x00\x00" + littleEndian(30) + counted(author+"\x00")
	return "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1" + strings.Repeat("\x00", 28) + compoundMarks[0].bytes + littleEndian(48) + set
}

func box(kind, data string) string { return bigEndian(8+len(data)) + kind + data }

// oneTag is a TIFF file whose only directory has one entry.
func oneTag(tag, kind, count int, value string) string {
	return "MM\x00*\x00\x00\x00\x08\x00\x01" + bigEndian(tag<<16|kind) + bigEndian(count) + bigEndian(26) + bigEndian(0) + value
}

func gzipped(name, content string) string {
	var b bytes.Buffer
	z := gzip.NewWriter(&b)
	z.Name = name
	z.Write([]byte(content))
	z.Close()
	return b.String()
}

const xmpByAda = `<rdf:RDF><rdf:Description><dc:creator><rdf:Seq><rdf:li>Ada</rdf:li></rdf:Seq></dc:creator></rdf:Description></rdf:RDF>`

var cr3 = box("ftyp", "crx \x00\x00\x00\x01") + box("moov", box("uuid", strings.Repeat("u", 16)+
	box("CMT1", oneTag(0x13b, 2, 8, "Ada Lane"))+
	box("CMT4", oneTag(2, 5, 1, bigEndian(103)+bigEndian(2)))))

var files = []struct {
	name, content, want string
	unseen              string // one of the sentences; if it is empty there must be none
}{
	{"photograph", photograph(), inPhotograph, unseenInPicture},
	{"JPEG's comment", "\xff\xd8\xff\xfe\x00\x08by Ada\xff\xda", "Comment: by Ada", unseenInPicture},
	{"JPEG's IPTC", "\xff\xd8\xff\xed8BIM\x1c\x02\x50\x00\x03Zo\xeb\x1c\x02\x5a\x00\x04Oslo\xff\xda", "Author: Zoë; Place: Oslo", unseenInPicture},
	{"JPEG with nothing found", "\xff\xd8\xff\xda\x00\x02\xff\xd9", "", unseenInPicture},
	{"PNG's tEXt", png("tEXt", "Made by\x00Ada"), "Other property: Made by: Ada", unseenInPicture},
	{"PNG's zTXt", png("zTXt", "Author\x00\x00"+deflated("Ada")), "Author: Ada", unseenInPicture},
	{"PNG's iTXt", png("iTXt", "Author\x00\x00\x00en\x00\x00Zoë"), "Author: Zoë", unseenInPicture},
	{"PNG's compressed iTXt", png("iTXt", "XML:com.adobe.xmp\x00\x01\x00\x00\x00"+deflated(xmpByAda)), "Author: Ada", unseenInPicture},
	{"PNG's raw profile", png("tEXt", "Raw profile type iptc\x00\nIPTC profile\n  8\n1c025000\n03416461\n"), "Author: Ada", unseenInPicture},
	{"CR3", cr3, "Author: Ada Lane; Place: latitude 51.50000, longitude 0.00000", unseenInRecording},
	{"video", "\x00\x00\x00\x14ftypisom \xa9xyz\x00\x12\x15\xc7+48.8577+002.2950/", "Place: latitude 48.85770, longitude 2.29500", unseenInRecording},
	{"video from ffmpeg", box("ftyp", "isom") + box("loci", "\x00\x00\x00\x00\x55\xc4\x00\x00"+"\xff\xfd\xc0\x00\x00\x30\xdb\xc0\x00\x00\x00\x00earth\x00\x00"),
		"Place: latitude 48.85840, longitude -2.25000", unseenInRecording},

	{"document", document, "Author: Ada; Edited or commented on by: Bo; Edited or commented on by: Cy", unseenInOffice},
	{"document's template", zipped("[Content_Types].xml", "<Types/>", "word/_rels/settings.xml.rels",
		`<Relationship Target="styles.xml"/><Relationship Target="file:///C:/Users/ada/a.dotm"/>`), "Linked to the file: file:///C:/Users/ada/a.dotm", unseenInOffice},
	{"document's custom properties", zipped("[Content_Types].xml", "<Types/>", "docProps/custom.xml",
		`<Properties><property pid="2" name="Owner"><vt:lpwstr>Ada</vt:lpwstr></property></Properties>`), "Other property: Owner: Ada", unseenInOffice},
	{"archive", zipped("a/b.jpg", photograph()),
		"Name in the archive: a/b.jpg; Author: Ada in a/b.jpg; Place: latitude 51.50000, longitude -0.25000 in a/b.jpg", unseenInArchive},
	{"path in an archive", zipped("Users/ada/leak.txt", "words"), "User name: ada; Name in the archive: Users/ada/leak.txt", unseenInArchive},
	{"compressed tar", gzipped("ada.tar", "\x00ustar\x0000ada\x00"), "Name in the archive: ada.tar; User name: ada", unseenInArchive},

	{"PDF and its earlier version", "%PDF-1.4 <</Author (Ada \\(Zo\\353\\))>> <</Author<FEFF 0042 0142>>>", "Author: Ada (Zoë); Author: Bł", unseenInPDF},
	{"compressed PDF", "%PDF-1.7 <</Type/ObjStm>>stream\n" + deflated("<</Author(Ada)>> <</Title(Part 1)/Parent 2 0 R>>"), "Author: Ada", unseenInPDF},
	{"PDF's annotation", "%PDF-1.4 1 0 obj<</Subtype/Text/T(Ada)/Contents(Ask Bo)>>endobj 2 0 obj<</Subtype/Widget/T(field)>>endobj",
		"Edited or commented on by: Ada; Comment: Ask Bo", unseenInPDF},
	{"PDF's indirect author", "%PDF-1.4 5 0 obj\n(Ada)\nendobj 15 0 obj(other)endobj 6 0 obj<</Author 5 0 R>>endobj", "Author: Ada", unseenInPDF},
	{"PDF's indirect author, compressed", "%PDF-1.7 1 0 obj<</Type/ObjStm/First 8>>stream\n" + deflated("5 0 6 6 (Ada) <</Author 5 0 R>>"), "Author: Ada", unseenInPDF},
	{"PDF's compressed XMP", "%PDF-1.4 1 0 obj<</Type/Metadata/Subtype/XML/Filter/FlateDecode>>stream\r\n" + deflated(xmpByAda), "Author: Ada", unseenInPDF},
	{"PDF's attachment", "%PDF-1.4 1 0 obj<</Type/EmbeddedFile/Filter/FlateDecode>>stream\n" + deflated(png("tEXt", "Author\x00Ada")), "Author: Ada in an attached file", unseenInPDF},
	{"photograph in a PDF", "%PDF-1.4 stream\n" + photograph(), inPhotograph, unseenInPDF},
	{"PDF with nothing found", "%PDF-1.4", "", unseenInPDF},
	{"PDF packed some other way", "%PDF-1.7 <</Type/ObjStm/Filter/LZWDecode>>stream\n\x80\x0b", "", unseenDamaged},
	{"locked PDF", "%PDF-1.4 /Encrypt 5 0 R", "", unseenDamaged},
	{"XMP across two strides", "%PDF-1.4" + strings.Repeat(" ", stride-12) +
		`<rdf:RDF><rdf:Description ps:City="Oslo"><dc:creator><rdf:Seq><rdf:li>Ada</rdf:li></rdf:Seq></dc:creator></rdf:Description></rdf:RDF>`, "Place: Oslo; Author: Ada", unseenInPDF},
	{"control characters", "%PDF-1.4 /Author(A\\033[2Jda)", "Author: A [2Jda", unseenInPDF},

	{"Word 97", word97(1251, "\xc0\xe4\xe0"), "Edited or commented on by: Bo; Author: Ада", unseenInOffice},
	{"Word 97 in UTF-8", word97(65001, "Zoë"), "Edited or commented on by: Bo; Author: Zoë", unseenInOffice},
	{"RTF", `{\rtf1\ansi\ansicpg1250{\info{\author Zo\u235\'eb \'a3.}{\operator Bo}{\*\company Acme}}}`,
		"Author: Zoë Ł.; Edited or commented on by: Bo; Organisation: Acme", unseenInMarkup},
	{"web page", `<meta charset=utf-8><meta content='Zo&euml;' name=Author><META NAME="DC.creator" CONTENT="Bo">a&#8203;b&nbsp;c`,
		"Author: Zoë; Author: Bo; Invisible characters: 1, which can mark whose copy this is", unseenInMarkup},
	{"web page from Word", "<html>\xe9<o:DocumentProperties><o:Author>Ada</o:Author><o:LastAuthor>Bo</o:LastAuthor></o:DocumentProperties>",
		"Author: Ada; Edited or commented on by: Bo", unseenInUnknown},
	{"MP3", "ID3\x03\x00\x00\x00\x00\x00\x30APIC\x00\x00\x00\x02\x00\x00..TPE1\x00\x00\x00\x09\x00\x00\x01\xff\xfeZ\x00o\x00\xeb\x00\x00\x00", "Author: Zoë", unseenInRecording},
	{"MP3 with the oldest tags", "ID3\x02\x00\x00\x00\x00\x00\x0aTP1\x00\x00\x04\x00Ada" + fmt.Sprintf("TAG%30s%-95s", "", "Bo"), "Author: Ada; Author: Bo", unseenInRecording},
	{"WAV", "RIFF\x00\x00\x00\x00WAVELIST" + counted("INFOISFT"+counted("odd")+"\x00IART"+counted("Ada\x00")), "Author: Ada", unseenInRecording},
	{"AIFF", "FORM\x00\x00\x00\x00AIFFAUTH" + bigEndian(3) + "Ada", "Author: Ada", unseenInRecording},
	{"FLAC", "fLaC\x00\x00\x00\x01.\x84\x00\x00\x20" + counted("x") + littleEndian(1) + counted("artist=Ada"), "Author: Ada", unseenInRecording},
	{"Opus", "OggS\x00OpusTags" + counted("x") + littleEndian(2) + counted("ENCODER=x") + counted("ARTIST=Ada"), "Author: Ada", unseenInRecording},
	{"Matroska", "\x1aE\xdf\xa3\x45\xa3\x86ARTIST\x44\x87\x83Ada", "Author: Ada", unseenInRecording},
	{"document with a watermark", zipped("[Content_Types].xml", "<Types/>", "word/document.xml", "<w:t>a\u200b&#8204;b نمی</w:t><w:t>\u200cخواهم</w:t>", "word/footer1.xml", "<w:t>\u2060</w:t>"),
		"Invisible characters: 3, which can mark whose copy this is", unseenInOffice},
	{"UTF-16 with a watermark", "\xff\xfea\x00\x0b\x20b\x00", "Invisible characters: 1, which can mark whose copy this is", unseenInUnknown},
	{"UTF-16 the other way", "\xfe\xff\x00a\x20\x0b\x00b", "Invisible characters: 1, which can mark whose copy this is", unseenInUnknown},

	{"Persian, and an emoji", "\ufeffنمی\u200cخواهم 👩\u200d💻", "", ""},
	{"plain text", "Author: nobody hides this", "", ""},
	{"empty", "", "", ""},
	{"text with a watermark", "a\u200bb\u200cc", "Invisible characters: 2, which can mark whose copy this is", ""},
	{"text marked at the ends of lines", "a b\t \r\nc\td\r\ne  ", "Invisible characters: 4, which can mark whose copy this is", ""},
	{"text with other spaces and controls", "a\u2004b\u0080c\x7fd\u2028e\u2800", "Invisible characters: 5, which can mark whose copy this is", ""},
	{"text whose lines end in two ways", "a\nb\r\nc\nd\n", "Invisible characters: 1, which can mark whose copy this is", ""},
	{"text, and then not", strings.Repeat("words ", 1000) + photograph(), inPhotograph, unseenInUnknown},
	{"markup", `{\rtf1{\info{\author Ada}} C:\Users\ada\x https://example.org/home/news/}`, "User name: ada; Author: Ada", unseenInMarkup},
	{"unknown kind", "\xd0\xcf\x11\xe0\x00", "", unseenInUnknown},
	{"cut short", document[:100], "", unseenDamaged},
	{"TIFF whose entries make no sense", "MM\x00*\x00\x00\x00\x1400000000000000\x00\x03\x00\x03\x00\x00\x00\x010000\x00\x04\x00\x01\x00\x00\x00\x01", "", unseenInPicture},
	{"too deep", zipped("1", zipped("1", zipped("1", document))), "Name in the archive: 1", unseenTooLarge},
}

func TestInspect(t *testing.T) {
	for _, f := range files {
		result := Inspect(strings.NewReader(f.content), int64(len(f.content)))
		var found []string
		for _, finding := range result.Findings {
			found = append(found, strings.TrimSuffix(fmt.Sprintf("%s: %s in %s", finding.What, finding.Value, finding.In), " in "))
		}
		if got := strings.Join(found, "; "); got != f.want {
			t.Errorf("%s: found %q, want %q", f.name, got, f.want)
		}
		if result.Checked != (f.unseen == "") || !result.Checked && !slices.Contains(result.Unseen, f.unseen) {
			t.Errorf("%s: checked %v, unseen %q; want %q", f.name, result.Checked, result.Unseen, f.unseen)
		}
	}
}

func TestFindingsAreBoundedAndSaySo(t *testing.T) {
	content := "%PDF-1.4"
	for n := range 100 {
		content += fmt.Sprintf("/Author(Ada %d)", n)
	}
	result := Inspect(strings.NewReader(content), int64(len(content)))
	if len(result.Findings) != maxOfAKind || !slices.Contains(result.Unseen, unseenTooMany) {
		t.Errorf("%d findings, and unseen %q", len(result.Findings), result.Unseen)
	}
}

type panicking struct{}

func (panicking) ReadAt([]byte, int64) (int, error) { panic("a bug") }

func TestAPanicEndsOnlyTheSearch(t *testing.T) {
	if result := Inspect(panicking{}, 100); result.Checked {
		t.Errorf("got %+v", result)
	}
}

func FuzzInspect(f *testing.F) {
	for _, file := range files {
		f.Add(file.content[:min(len(file.content), 4096)])
	}
	f.Fuzz(func(t *testing.T, content string) {
		i := &inspector{budget: baseBudget / 100}
		i.file(section([]byte(content))) // and not Inspect, which would hide a panic
		if len(i.Unseen) == 0 && (!utf8.ValidString(content) || strings.ContainsAny(content, "\x00<")) {
			t.Error("what is not plain text passed for checked")
		}
		for _, finding := range i.Findings {
			if strings.ContainsFunc(finding.Value+finding.In, unicode.IsControl) {
				t.Errorf("%q is not printable", finding.Value+finding.In)
			}
		}
	})
}
