package metadata

import (
	"bytes"
	"encoding/binary"
	"io"
)

// EXIF is a TIFF file: a header, and directories of numbered tags that point to their values.

// A tagSet says how the numbers of a directory are to be read.
type tagSet int

const (
	mainTags tagSet = iota
	positionTags
)

// textTags are the main tags that hold telling text.
var textTags = map[uint16]string{
	0x010d: title, 0x010e: comment, 0x0110: device, 0x013b: author, 0x013c: device, 0x8298: author,
	0x9003: made, 0x9286: comment, 0xa430: author, 0xa431: serial, 0xa435: serial, 0xa437: author,
	0xa438: editedBy, 0xc62f: serial,
}

// windowsTags are the same, in UTF-16.
var windowsTags = map[uint16]string{0x9c9b: title, 0x9c9c: comment, 0x9c9d: author, 0x9c9e: comment, 0x9c9f: title}

const (
	tagUserComment       = 0x9286
	tagExifDirectory     = 0x8769
	tagPositionDirectory = 0x8825

	tagNorthOrSouth = 1
	tagLatitude     = 2
	tagEastOrWest   = 3
	tagLongitude    = 4

	entrySize      = 12
	maxDirectories = 16 // they can point to one another in a ring
)

// typeSizes gives the bytes in one value of each of TIFF's types. 129 is EXIF 3's UTF-8.
var typeSizes = map[uint16]int64{1: 1, 2: 1, 3: 2, 4: 4, 5: 8, 6: 1, 7: 1, 10: 8, 129: 1}

func (i *inspector) exifAt(h hit)    { i.tiff(h.from(h.start), mainTags) }
func (i *inspector) exifAfter(h hit) { i.tiff(h.from(h.end), mainTags) }

// webpExif reads a chunk: four bytes of length, and the TIFF file.
func (i *inspector) webpExif(h hit) { i.tiff(h.from(h.end+4), mainTags) }

// canonPosition reads the box in which a CR3 keeps its position, as a TIFF file of its own.
func (i *inspector) canonPosition(h hit) { i.tiff(h.from(h.end), positionTags) }

// A tiffFile is read in the byte order that its header gives.
type tiffFile struct {
	*inspector
	r     *io.SectionReader
	order binary.ByteOrder
	queue []directory // read or to be read
}

type directory struct {
	offset int64
	tags   tagSet
}

func (i *inspector) tiff(r *io.SectionReader, tags tagSet) {
	t := tiffFile{inspector: i, r: r}
	header := i.read(r, 0, 8)
	switch {
	case len(header) < 8:
		return
	case hasAt(header, 0, "II"):
		t.order = binary.LittleEndian
	case hasAt(header, 0, "MM"):
		t.order = binary.BigEndian
	default:
		return
	}
	t.follow(header[4:], tags)
	for k := 0; k < len(t.queue); k++ {
		t.readDirectory(t.queue[k])
	}
}

// follow queues the directory that four bytes point to.
func (t *tiffFile) follow(pointer []byte, tags tagSet) {
	if offset := t.order.Uint32(pointer); offset != 0 && len(t.queue) < maxDirectories {
		t.queue = append(t.queue, directory{offset: int64(offset), tags: tags})
	}
}

func (t *tiffFile) readDirectory(d directory) {
	count := t.read(t.r, d.offset, 2)
	if len(count) < 2 {
		return
	}
	size := entrySize * int64(t.order.Uint16(count))
	entries := t.read(t.r, d.offset+2, size)
	if !t.spend(costToSearch * len(entries)) {
		return
	}
	position := map[uint16][]byte{}
	for ; len(entries) >= entrySize; entries = entries[entrySize:] {
		tag := t.order.Uint16(entries)
		if d.tags == mainTags {
			t.readMainTag(tag, entries[:entrySize])
		} else if tag <= tagLongitude {
			position[tag] = t.positionValue(tag, entries[:entrySize])
		}
	}
	t.reportPosition(position)
	if next := t.read(t.r, d.offset+2+size, 4); len(next) == 4 && d.tags == mainTags {
		t.follow(next, mainTags)
	}
}

func (t *tiffFile) readMainTag(tag uint16, entry []byte) {
	switch {
	case tag == tagExifDirectory:
		t.follow(entry[8:], mainTags)
	case tag == tagPositionDirectory:
		t.follow(entry[8:], positionTags)
	case tag == tagUserComment:
		t.foundIfText(comment, []byte(t.userComment(t.value(entry)))) // some cameras keep their own data there
	case textTags[tag] != "":
		t.found(textTags[tag], string(t.value(entry)))
	case windowsTags[tag] != "":
		t.found(windowsTags[tag], fromUTF16(t.value(entry), binary.LittleEndian))
	}
}

// value returns an entry's bytes. They are in the entry itself if they fit.
func (t *tiffFile) value(entry []byte) []byte {
	size := typeSizes[t.order.Uint16(entry[2:])] * int64(t.order.Uint32(entry[4:]))
	if size <= 4 {
		return entry[8 : 8+size]
	}
	return t.read(t.r, int64(t.order.Uint32(entry[8:])), min(size, maxField))
}

// userComment decodes a comment, whose first eight bytes name its encoding.
func (t *tiffFile) userComment(value []byte) string {
	if text, wide := bytes.CutPrefix(value, []byte("UNICODE\x00")); wide {
		return fromUTF16(text, t.order)
	}
	return string(bytes.TrimLeft(bytes.TrimPrefix(value, []byte("ASCII")), "\x00"))
}

// positionValue is value, but for degrees that a phone has written as text. Those are shown as they are.
func (t *tiffFile) positionValue(tag uint16, entry []byte) []byte {
	const textType = 2
	value := t.value(entry)
	if (tag == tagLatitude || tag == tagLongitude) && t.order.Uint16(entry[2:]) == textType {
		t.found(place, string(value))
		return nil
	}
	return value
}

func (t *tiffFile) reportPosition(values map[uint16][]byte) {
	latitude := t.degrees(values[tagLatitude])
	if hasAt(values[tagNorthOrSouth], 0, "S") {
		latitude = -latitude
	}
	longitude := t.degrees(values[tagLongitude])
	if hasAt(values[tagEastOrWest], 0, "W") {
		longitude = -longitude
	}
	if latitude != 0 || longitude != 0 {
		t.foundPhrase(place, coordinates(latitude, longitude))
	}
}

// degrees adds up three fractions: of degrees, minutes and seconds.
func (t *tiffFile) degrees(value []byte) (sum float64) {
	for _, perDegree := range []float64{1, 60, 3600} {
		if len(value) < 8 {
			break
		}
		if denominator := t.order.Uint32(value[4:]); denominator != 0 {
			sum += float64(t.order.Uint32(value)) / float64(denominator) / perDegree
		}
		value = value[8:]
	}
	return sum
}
