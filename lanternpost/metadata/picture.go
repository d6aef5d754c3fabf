package metadata

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"encoding/hex"
	"io"
	"strings"
)

// iptcFields are the telling datasets of IPTC's second record, by number.
var iptcFields = map[byte]string{
	5: title, 80: author, 90: place, 92: place, 95: place, 101: place, 105: title,
	110: author, 115: company, 116: author, 118: contact, 120: comment, 122: editedBy,
}

// iptc reads a dataset: its number, two bytes of length, and the text.
func (i *inspector) iptc(h hit) {
	if len(h.after) < 3 || iptcFields[h.after[0]] == "" {
		return
	}
	length := int(binary.BigEndian.Uint16(h.after[1:]))
	if 3+length > len(h.after) {
		return
	}
	// A real one is followed by the next, by padding, or by whatever comes after the list.
	next := h.after[3+length:]
	if len(next) == 0 || hasAnyPrefix(next, "\x1c", "\x00", "8BIM", "\xff") {
		i.foundIfText(iptcFields[h.after[0]], h.after[3:3+length])
	}
}

// jpegComment reads a segment: two bytes of length, which count themselves, and the text.
func (i *inspector) jpegComment(h hit) {
	if len(h.after) < 2 {
		return
	}
	length := int(binary.BigEndian.Uint16(h.after))
	nextMarker := i.read(h.file, h.end+int64(length), 2)
	if length > 2 && len(nextMarker) == 2 && nextMarker[0] == 0xff && nextMarker[1] >= 0xc0 {
		i.foundIfText(comment, first(h.after, length)[2:])
	}
}

// pngChunk returns the keyword that starts a chunk of text, and all that follows the zero after it.
func pngChunk(h hit) (keyword string, rest *io.SectionReader, ok bool) {
	const maxKeyword = 79
	name, _, ended := bytes.Cut(first(h.after, maxKeyword+1), []byte{0})
	if !ended || len(name) == 0 || len(h.before) < 4 || bytes.ContainsFunc(name, isControl) {
		return "", nil, false
	}
	start := h.end + int64(len(name)) + 1
	end := h.end + int64(binary.BigEndian.Uint32(last(h.before, 4)))
	if end < start || end > h.file.Size() {
		return "", nil, false
	}
	return string(name), io.NewSectionReader(h.file, start, end-start), true
}

func (i *inspector) pngText(h hit) {
	if keyword, text, ok := pngChunk(h); ok {
		i.pngField(keyword, i.read(text, 0, maxField))
	}
}

// pngCompressedText reads a byte for the method, and the compressed text.
func (i *inspector) pngCompressedText(h hit) {
	if keyword, rest, ok := pngChunk(h); ok {
		i.inflate(skip(rest, 1), func(text []byte) { i.pngField(keyword, text) })
	}
}

// pngInternationalText reads whether it is compressed, the method, a language
// and a translated keyword that each end in a zero, and the text.
func (i *inspector) pngInternationalText(h hit) {
	keyword, rest, ok := pngChunk(h)
	if !ok {
		return
	}
	head := i.read(rest, 0, maxField)
	if len(head) < 2 {
		return
	}
	_, afterLanguage, _ := bytes.Cut(head[2:], []byte{0})
	_, text, _ := bytes.Cut(afterLanguage, []byte{0})
	if head[0] == 0 {
		i.pngField(keyword, text)
		return
	}
	i.inflate(skip(rest, len(head)-len(text)), func(text []byte) { i.pngField(keyword, text) })
}

// pngField reports a text under any keyword, since a program may make up its own.
func (i *inspector) pngField(keyword string, text []byte) {
	what, known := fields[strings.TrimPrefix(strings.ToLower(keyword), "exif:")]
	switch {
	case known:
		i.found(what, string(text))
	case keyword == "XML:com.adobe.xmp":
		i.markup(text, properties)
	case strings.HasPrefix(keyword, "Raw profile"):
		i.rawProfile(text)
	default:
		i.found(property, keyword+": "+string(first(text, maxField)))
	}
}

// rawProfile reads EXIF, IPTC or XMP as ImageMagick keeps it: a line
// with a name, a line with a length, and lines of hexadecimal digits.
func (i *inspector) rawProfile(text []byte) {
	open := func() (io.ReadCloser, error) {
		text = first(text, maxXMP)
		i.spend(costToParse * len(text))
		lines := bytes.Split(bytes.TrimSpace(text), []byte("\n"))
		digits := bytes.Join(lines[min(len(lines), 2):], nil)
		return io.NopCloser(hex.NewDecoder(bytes.NewReader(digits))), nil
	}
	i.unpack(open, func(profile []byte) { i.search(section(profile), commonMarks) })
}

// inflate unpacks the zlib stream at the start of r.
func (i *inspector) inflate(r *io.SectionReader, use func([]byte)) {
	i.unpack(func() (io.ReadCloser, error) { return zlib.NewReader(i.compressed(r)) }, use)
}

func skip(r *io.SectionReader, n int) *io.SectionReader {
	start := min(int64(n), r.Size())
	return io.NewSectionReader(r, start, r.Size()-start)
}

func section(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}
