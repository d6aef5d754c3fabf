package metadata

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"encoding/hex"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"

	"github.com/bep/imagemeta"
)

// A mark is some bytes that metadata is known to follow. Searching for marks,
// where a parser would follow the file's index, also finds what the index no
// longer lists, such as a PDF's earlier versions and their authors.
type mark struct {
	bytes string
	read  func(i *inspector, rest []byte)
}

var (
	xmp = mark{"<rdf:RDF", func(i *inspector, rest []byte) {
		i.markup(append([]byte("<rdf:RDF"), rest[:min(len(rest), maxXMP)]...), true)
	}}
	xmpMarks = []mark{xmp}

	imageMarks = []mark{xmp, {"tEXt", (*inspector).pngText}}
	videoMarks = []mark{xmp, {"\xa9xyz", (*inspector).position}, {"location.ISO6709", (*inspector).position}, {"\xa9ART", (*inspector).artist}}

	pdfFieldMarks = []mark{pdfField("Author"), pdfField("Title"), pdfField("Subject"), pdfField("Company"), pdfField("Location")}
	pdfMarks      = append([]mark{
		xmp,
		{"/ObjStm", (*inspector).pdfObjects},
		{"/Encrypt", func(i *inspector, _ []byte) { i.Checked = false }},
		{"\xff\xd8\xff\xe1", (*inspector).pdfPhotograph},
		{"\xff\xd8\xff\xe0", (*inspector).pdfPhotograph},
	}, pdfFieldMarks...)
)

const (
	stride   = 8 << 20   // bytes searched at a time
	reach    = 1 << 20   // bytes after a mark that can be read
	maxXMP   = 256 << 10 // bytes of a packet of XMP or EXIF, whose names come before any thumbnail
	maxField = 4 << 10   // bytes of one field, far more than is shown
	maxMarks = 5000      // of one kind, in a file and all that is packed in it
)

func (i *inspector) scan(r *io.SectionReader, marks []mark) {
	buf := make([]byte, min(stride+reach, r.Size()))
	for offset := int64(0); offset < r.Size(); offset += stride {
		n, err := r.ReadAt(buf, offset)
		if err != nil && err != io.EOF {
			i.Checked = false
			return
		}
		for _, m := range marks {
			for at := 0; ; {
				next := bytes.Index(buf[at:n], []byte(m.bytes))
				if next < 0 || at+next >= stride {
					break
				}
				if i.marks[m.bytes]++; i.marks[m.bytes] > maxMarks {
					i.Checked = false
					break
				}
				at += next + len(m.bytes)
				m.read(i, buf[at:min(at+reach, n)])
			}
		}
	}
}

func field(rest []byte) []byte { return rest[:min(len(rest), maxField)] }

var pngKeyword = regexp.MustCompile(`^(\w+)\x00([\pL\pN\pP ]+)`)

func (i *inspector) pngText(rest []byte) {
	if m := pngKeyword.FindSubmatch(field(rest)); m != nil {
		i.field(string(m[1]), string(m[2]))
	}
}

var iso6709 = regexp.MustCompile(`([+-]\d\d\.\d+)([+-]\d\d\d\.\d+)`)

func (i *inspector) position(rest []byte) {
	if m := iso6709.FindSubmatch(field(rest)); m != nil {
		lat, _ := strconv.ParseFloat(string(m[1]), 64)
		long, _ := strconv.ParseFloat(string(m[2]), 64)
		i.found(place, coordinates(lat, long))
	}
}

// artist reads a "data" box: a length, its name, eight bytes of type, and the text.
func (i *inspector) artist(rest []byte) {
	if rest = field(rest); len(rest) > 16 && string(rest[4:8]) == "data" {
		end := min(max(binary.BigEndian.Uint32(rest), 16), uint32(len(rest)))
		i.found(author, string(rest[16:end]))
	}
}

func pdfField(name string) mark {
	return mark{"/" + name, func(i *inspector, rest []byte) {
		// Each bookmark has a title too, which is no secret.
		dictionary, _, _ := bytes.Cut(field(rest), []byte("endobj"))
		if name != "Title" || !bytes.Contains(dictionary, []byte("/Parent")) {
			i.field(name, pdfString(field(rest)))
		}
	}}
}

var (
	pdfLiteral = regexp.MustCompile(`(?s)^\s*\(((?:\\.|\([^()]*\)|[^\\()])*)\)`)
	pdfHex     = regexp.MustCompile(`^\s*<([[:xdigit:]\s]*)>`)
	pdfEscape  = regexp.MustCompile(`(?s)\\([0-7]{1,3}|.)`)
	pdfStream  = regexp.MustCompile(`stream\r?\n`)
)

// pdfString decodes the string at the start of b, if there is one.
func pdfString(b []byte) string {
	var raw []byte
	if m := pdfHex.FindSubmatch(b); m != nil {
		raw, _ = hex.DecodeString(strings.Join(strings.Fields(string(m[1])), ""))
	} else if m := pdfLiteral.FindSubmatch(b); m != nil {
		raw = pdfEscape.ReplaceAllFunc(m[1], func(escape []byte) []byte {
			if n, err := strconv.ParseUint(string(escape[1:]), 8, 8); err == nil {
				return []byte{byte(n)}
			} else if k := bytes.IndexByte([]byte("nrtbf"), escape[1]); k >= 0 {
				return []byte{"\n\r\t\b\f"[k]}
			}
			return escape[1:]
		})
	}
	raw, wide := bytes.CutPrefix(raw, []byte("\xfe\xff"))
	var units []uint16
	for ; len(raw) > 0; raw = raw[1:] {
		unit := uint16(raw[0]) // near enough to Latin-1
		if wide && len(raw) > 1 {
			unit, raw = binary.BigEndian.Uint16(raw), raw[1:]
		}
		units = append(units, unit)
	}
	return string(utf16.Decode(units))
}

// pdfObjects looks into a compressed stream of objects, where newer PDFs keep their fields.
func (i *inspector) pdfObjects(rest []byte) {
	at := pdfStream.FindIndex(field(rest))
	if at == nil {
		i.Checked = false
		return
	}
	z, err := zlib.NewReader(bytes.NewReader(rest[at[1]:]))
	if err != nil {
		i.Checked = false
		return
	}
	i.scan(section(i.unpack(z)), pdfFieldMarks)
}

// pdfPhotograph reads a JPEG that was placed in a PDF, where it keeps its own metadata.
func (i *inspector) pdfPhotograph(rest []byte) {
	rest = rest[:min(len(rest), maxXMP)]
	if at := bytes.Index(rest[:min(len(rest), 64)], []byte("Exif\x00\x00")); at >= 0 {
		i.image(section(rest[at+6:]), imagemeta.TIFF)
	}
}
