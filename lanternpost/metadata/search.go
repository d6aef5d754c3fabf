package metadata

import (
	"bytes"
	"encoding/binary"
	"io"
	"regexp"
	"slices"
	"strconv"
)

// A mark is some bytes that details are known to follow. Searching for marks, where
// a parser would follow the file's index, works in any container, and also finds what
// the index no longer lists, such as a PDF's earlier versions and their authors.
type mark struct {
	bytes string
	read  func(*inspector, hit)
}

// A hit is a place where a mark was found.
type hit struct {
	before, after []byte // up to maxField bytes on each side of the mark

	file       *io.SectionReader
	start, end int64 // of the mark, in file
}

// from returns the file from an offset on.
func (h hit) from(offset int64) *io.SectionReader {
	offset = min(offset, h.file.Size())
	return io.NewSectionReader(h.file, offset, h.file.Size()-offset)
}

const (
	stride   = 1 << 20 // bytes searched at a time
	maxField = 4 << 10 // bytes of one field, far more than is shown
)

// commonMarks are searched for in every kind of file. Some of them lead back
// to the search, which Go allows only if they are set in init.
var commonMarks []mark

func init() {
	commonMarks = []mark{
		{"Exif\x00\x00", (*inspector).exifAfter},
		{"eXIf", (*inspector).exifAfter},
		{"EXIF", (*inspector).webpExif},
		{"II*\x00\x08\x00\x00\x00", (*inspector).exifAt},
		{"MM\x00*\x00\x00\x00\x08", (*inspector).exifAt},
		{"CMT4", (*inspector).canonPosition},
		{"<rdf:RDF", (*inspector).xmp},
		{"\x1c\x02", (*inspector).iptc},
		{"\xff\xfe", (*inspector).jpegComment},
		{"tEXt", (*inspector).pngText},
		{"zTXt", (*inspector).pngCompressedText},
		{"iTXt", (*inspector).pngInternationalText},

		{"\xa9xyz", (*inspector).videoPosition},
		{"location.ISO6709", (*inspector).videoPosition},
		{"loci\x00\x00\x00\x00", (*inspector).videoLocation},
		videoField("\xa9ART", author), videoField("\xa9aut", author), videoField("\xa9cmt", comment),

		{"Users", (*inspector).homeFolder},
		{"home", (*inspector).homeFolder},
		{"ustar", (*inspector).tarOwner},
	}
}

// search reads what follows each of the marks, wherever it is in r.
func (i *inspector) search(r *io.SectionReader, lists ...[]mark) {
	marks := slices.Concat(lists...)
	for offset := int64(0); offset < r.Size(); offset += stride {
		// The window has a margin on each side, so that no mark or field is cut in two.
		margin := min(offset, maxField)
		window := i.read(r, offset-margin, margin+stride+2*maxField)
		if !i.spend(costOfCall + costToSearch*len(window)) {
			return
		}
		for _, m := range marks {
			i.searchWindow(r, window, offset-margin, int(margin), m)
		}
	}
}

// searchWindow finds a mark in the stride that starts at begin in window, which starts at base in r.
func (i *inspector) searchWindow(r *io.SectionReader, window []byte, base int64, begin int, m mark) {
	for at := begin; at < len(window); {
		skipped := bytes.Index(window[at:], []byte(m.bytes))
		start := at + skipped
		if skipped < 0 || start >= begin+stride || !i.spend(costOfHit) {
			return
		}
		at = start + len(m.bytes)
		m.read(i, hit{
			before: window[max(start-maxField, 0):start],
			after:  window[at:min(at+maxField, len(window))],
			file:   r, start: base + int64(start), end: base + int64(at),
		})
	}
}

// match is FindSubmatch, paid for.
func (i *inspector) match(pattern *regexp.Regexp, b []byte) [][]byte {
	if !i.spend(costToParse * len(b)) {
		return nil
	}
	return pattern.FindSubmatch(b)
}

func first(b []byte, n int) []byte { return b[:min(len(b), n)] }
func last(b []byte, n int) []byte  { return b[max(len(b)-n, 0):] }

// A path through someone's home folder, on any system. The letter or dot
// that must not come first tells it from the path of a web address.
var homePath = regexp.MustCompile(`(?:^|[^\w.])[/\\]+(?:Users|home)[/\\]+([\pL\pN][\pL\pN ._-]{0,63})[/\\]`)

func (i *inspector) homeFolder(h hit) {
	if !hasAnyPrefix(h.after, "/", `\`) {
		return
	}
	lead := int64(min(len(h.before), 3))
	if m := i.match(homePath, i.read(h.file, h.start-lead, 96)); m != nil {
		i.found(account, string(m[1]))
	}
}

// tarOwner reads a tar header, where the owner's name follows the mark and a version.
func (i *inspector) tarOwner(h hit) {
	if hasAnyPrefix(h.after, "\x0000", "  \x00") {
		name, _, _ := bytes.Cut(first(h.after[3:], 32), []byte{0})
		i.found(account, string(name))
	}
}

var iso6709 = regexp.MustCompile(`([+-]\d\d\.\d+)([+-]\d\d\d\.\d+)`)

func (i *inspector) videoPosition(h hit) {
	if m := i.match(iso6709, h.after); m != nil {
		latitude, _ := strconv.ParseFloat(string(m[1]), 64) // the pattern admits only numbers
		longitude, _ := strconv.ParseFloat(string(m[2]), 64)
		i.foundPhrase(place, coordinates(latitude, longitude))
	}
}

// videoLocation reads the box of 3GPP, which ffmpeg writes in an MP4: two bytes of language, a name that
// ends with a zero, a byte of role, and then longitude and latitude with 16 bits of fraction.
func (i *inspector) videoLocation(h hit) {
	_, rest, _ := bytes.Cut(h.after[min(len(h.after), 2):], []byte{0})
	if len(rest) < 9 {
		return
	}
	degrees := func(b []byte) float64 { return float64(int32(binary.BigEndian.Uint32(b))) / (1 << 16) }
	i.foundPhrase(place, coordinates(degrees(rest[5:]), degrees(rest[1:])))
}

// videoField reads a box of MP4 or QuickTime, which has one of two forms.
func videoField(name, what string) mark {
	return mark{name, func(i *inspector, h hit) {
		// A length, "data", eight bytes of type, and the text.
		if hasAt(h.after, 4, "data") {
			box := first(h.after, int(min(binary.BigEndian.Uint32(h.after), maxField)))
			i.found(what, string(box[min(len(box), 16):]))
			return
		}
		// The text's length, two bytes of language, and the text.
		if len(h.after) > 4 {
			i.foundIfText(what, first(h.after[4:], int(binary.BigEndian.Uint16(h.after))))
		}
	}}
}
