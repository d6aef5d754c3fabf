package metadata

import (
	"archive/tar"
	"bytes"
	"io"
)

const (
	passageStride = 64 << 10
	// passageOverlap is the longest run of text that some passage is sure to have whole.
	passageOverlap = 1 << 10
)

// Passages gives use the text of a file, in passages that overlap: all of a text file, and what the budget allows of the
// texts and office documents that are packed in it. Each is in the file's own encoding.
func Passages(r io.ReaderAt, size int64, use func(passage string)) {
	i := newInspector(size)
	i.onText = use
	i.inspect(r, size)
}

func (i *inspector) textFile(r *io.SectionReader, head []byte) {
	const mostControls = 8 // a log may have a few, and colours besides; random bytes have over a hundred
	controls := 0
	for _, b := range head {
		if isControl(rune(b)) && b != '\x1b' {
			controls++
		}
	}
	isText := controls <= mostControls && !bytes.Contains(head, []byte("%PDF-"))
	if isText || hasAnyPrefix(head, "\xff\xfe", "\xfe\xff") || hasAt(head, 257, "ustar") {
		i.passages(r)
	}
	if hasAt(head, 257, "ustar") {
		i.packedInTar(r)
	}
}

// packedInTar opens the members of a tar archive whose text does not lie in the open.
func (i *inspector) packedInTar(r *io.SectionReader) {
	archive := tar.NewReader(io.NewSectionReader(r, 0, r.Size()))
	for i.spend(costOfCall) {
		member, _ := archive.Next()
		if member == nil { // a path that leads out of the archive is an error too, but harmless here
			return
		}
		head, _ := io.ReadAll(io.LimitReader(archive, 4)) // Next meets any failure again
		if hasAnyPrefix(head, "PK\x03\x04", "\x1f\x8b") {
			whole := io.NopCloser(io.MultiReader(bytes.NewReader(head), archive))
			open := func() (io.ReadCloser, error) { return whole, nil }
			i.unpack(open, func(part []byte) { i.packedFile(member.Name, part) })
		}
	}
}

func (i *inspector) passages(r *io.SectionReader) {
	perByte := costToSearch
	if i.depth > 0 { // a small file may unpack to a great deal
		perByte = costToParse
	}
	for offset := int64(0); offset < r.Size(); offset += passageStride {
		passage := i.read(r, offset, passageStride+passageOverlap)
		if len(passage) == 0 || !i.spend(perByte*len(passage)) {
			return
		}
		i.onText(string(passage))
	}
}
