package metadata

import (
	"encoding/binary"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// overlapping is a ZIP file with many entries that all point to the same compressed bytes.
func overlapping(entries int, compressed string) string {
	one := zipped("a", "")
	local := one[:30+len("a")]
	entry := []byte(one[strings.Index(one, "PK\x01\x02"):strings.Index(one, "PK\x05\x06")])
	binary.LittleEndian.PutUint32(entry[20:], uint32(len(compressed)))
	binary.LittleEndian.PutUint32(entry[24:], 1<<30)

	end := []byte(one[strings.Index(one, "PK\x05\x06"):])
	binary.LittleEndian.PutUint16(end[8:], uint16(entries))
	binary.LittleEndian.PutUint16(end[10:], uint16(entries))
	binary.LittleEndian.PutUint32(end[12:], uint32(entries*len(entry)))
	binary.LittleEndian.PutUint32(end[16:], uint32(len(local)+len(compressed)))
	return local + compressed + strings.Repeat(string(entry), entries) + string(end)
}

func megabyteOf(unit string) string { return strings.Repeat(unit, 1<<20/len(unit)) }

// emptyBlock is a part of a compressed stream that holds nothing.
const emptyBlock = "\x00\x00\x00\xff\xff"

// traps returns files of about a megabyte that each ask for far more work than that.
func traps() map[string]string {
	const zlibHeader = 2
	bomb := deflated(strings.Repeat("\x00", maxPart))
	many := func(content string) string { return overlapping(10_000, deflated(content)[zlibHeader:]) }
	return map[string]string{
		"entries that unpack to nothing": overlapping(10_000, strings.Repeat(emptyBlock, 100_000)),
		"entries that unpack to much":    overlapping(10_000, bomb[zlibHeader:]),
		"entries of entries":             many(many("")),
		"entries of text":                many(megabyteOf("é")),
		"entries of marks":               many("%PDF-" + megabyteOf("/T /Author 1 0 R 1 0 obj(")),
		"entries of short marks":         many(megabyteOf("\xff\xfe\x1c\x02\x50")),
		"entries of paths":               many(megabyteOf("\x00/home/")),
		"PDF of bombs":                   "%PDF-" + strings.Repeat("1 0 obj/ObjStm stream\n"+bomb, 30),
		"PDF of streams":                 "%PDF-" + megabyteOf("/ObjStm stream\n\x78\x9c"),
		"XMP without end":                megabyteOf("<rdf:RDF><a b=''>"),
		"tags of tags":                   "ID3\x03" + megabyteOf("ID3\x03\x00\x00\x7f\x7f\x7f\x7fTPE1\x00\x00\x00\x01\x00\x00."),
		"fields without end":             megabyteOf(`<meta a=b \author \'e9`),
		"positions":                      megabyteOf("\xa9xyz+11.1111"),
		"directories":                    megabyteOf("II*\x00\x08\x00\x00\x00\xff\xff"),
	}
}

// counting counts the bytes that are read of a file.
type counting struct {
	*strings.Reader
	read int64
}

func (c *counting) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.Reader.ReadAt(p, offset)
	c.read += int64(n)
	return n, err
}

func TestTrapsUseUpTheBudgetAndSaySo(t *testing.T) {
	const budget = baseBudget / 20
	for name, content := range traps() {
		file := &counting{Reader: strings.NewReader(content)}
		i := &inspector{budget: budget}
		i.file(io.NewSectionReader(file, 0, file.Size()))
		if !slices.Contains(i.Unseen, unseenTooLarge) || file.read > budget {
			t.Errorf("%s: read %d bytes, and said %q", name, file.read, i.Unseen)
		}
	}
}

// The XML library holds all of an element's attributes at once, in ten times their size.
func TestAnEndlessElementIsNotHeld(t *testing.T) {
	file := zipped("[Content_Types].xml", "<a"+strings.Repeat(` b=""`, maxPart/5-1)+"/>")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result := Inspect(strings.NewReader(file), int64(len(file)))
	runtime.ReadMemStats(&after)
	allocated := after.TotalAlloc - before.TotalAlloc
	t.Logf("a file of %d bytes allocated %d MiB", len(file), allocated>>20)
	if allocated > 8*maxPart || !slices.Contains(result.Unseen, unseenTooLarge) {
		t.Errorf("it said %q", result.Unseen)
	}
}

func BenchmarkTraps(b *testing.B) {
	for name, content := range traps() {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Inspect(strings.NewReader(content), int64(len(content)))
			}
		})
	}
}
