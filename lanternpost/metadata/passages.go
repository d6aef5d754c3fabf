package metadata

import (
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
