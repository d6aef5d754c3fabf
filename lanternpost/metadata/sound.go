package metadata

// This file reads the tags of recordings that are not MP4: ID3, RIFF's INFO, AIFF, Vorbis comments and Matroska.

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"
)

// soundFields says what is told by each tag's name in ID3, RIFF and AIFF.
var soundFields = map[string]string{
	"TPE1": author, "TPE2": author, "TOPE": author, "TCOM": author, "TEXT": author, "TCOP": author, "TOWN": author,
	"TP1": author, "TP2": author, "TCM": author, "TCR": author, "IART": author, "ICOP": author, "AUTH": author,
	"TENC": editedBy, "TEN": editedBy, "IENG": editedBy, "ITCH": editedBy,
	"TPUB": company, "TPB": company,
	"TIT2": title, "TT2": title, "INAM": title, "NAME": title,
	"COMM": comment, "COM": comment, "ICMT": comment, "ANNO": comment,
	"TXXX": property, "TXX": property,
}

var soundMarks = []mark{
	{"ID3", (*inspector).id3},
	{"INFO", (*inspector).riffInfo},
	{"bext", (*inspector).broadcastWave},
	{"AUTH", (*inspector).aiffAuthor},
	{"\x03vorbis", (*inspector).vorbisAfter},
	{"OpusTags", (*inspector).vorbisAfter},
	{"ARTIST\x44", (*inspector).matroskaArtist},
}

// isSound goes by a file's first bytes. An MP3 or AAC with no tag before it begins with eleven bits that are set.
func isSound(head []byte) bool {
	bare := len(head) > 1 && head[0] == 0xff && head[1] >= 0xe0 && head[1] < 0xfe
	return bare || hasAnyPrefix(head, "ID3\x02", "ID3\x03", "ID3\x04", "fLaC\x00", "fLaC\x80", "OggS\x00", "\x1aE\xdf\xa3") ||
		hasAt(head, 8, "WAVE") || hasAt(head, 8, "AVI ") || hasAt(head, 8, "AIF") && hasAt(head, 0, "FORM")
}

func (i *inspector) soundFile(r *io.SectionReader, head []byte) {
	i.unseen(unseenInRecording)
	if hasAt(head, 0, "fLaC") {
		i.flac(r)
	}
	i.search(r, commonMarks, soundMarks)
	const id3v1 = 128 // bytes at the end: "TAG", and then 30 each of title and artist
	if tail := i.read(r, r.Size()-id3v1, id3v1); len(tail) == id3v1 && hasAt(tail, 0, "TAG") {
		i.foundIfText(title, tail[3:33])
		i.foundIfText(author, tail[33:63])
	}
}

// number reads big-endian digits of so many bits, one to a byte.
func number(digits []byte, bits int) (n int64) {
	for _, digit := range digits {
		n = n<<bits | int64(digit)&(1<<bits-1)
	}
	return n
}

// id3 walks the frames of an ID3 tag of version 2.2, 2.3 or 2.4.
func (i *inspector) id3(h hit) {
	const tagHeader = 10
	if len(h.after) < tagHeader || h.after[0] < 2 || h.after[0] > 4 || h.after[1] != 0 {
		return
	}
	version := h.after[0]
	form := [...]struct{ name, header, bits int }{2: {3, 6, 8}, 3: {4, 10, 8}, 4: {4, 10, 7}}[version]
	at := h.start + tagHeader
	end := at + number(h.after[3:7], 7)
	if extended := h.after[2]&0x40 != 0; extended && version == 3 {
		at += 4 + number(first(h.after[7:], 4), 8)
	} else if extended {
		at += number(first(h.after[7:], 4), 7)
	}
	for at < end {
		header := i.read(h.file, at, int64(form.header))
		if len(header) < form.header || header[0] == 0 {
			return
		}
		size := number(header[form.name:2*form.name], form.bits)
		if what := soundFields[string(header[:form.name])]; what != "" {
			i.id3Text(what, i.read(h.file, at+int64(form.header), min(size, maxField)))
		}
		at += int64(form.header) + size
	}
}

// id3Text reads a byte that names an encoding, a language if it is a comment, and text.
func (i *inspector) id3Text(what string, frame []byte) {
	const withOrderMark = 1
	const bigEndian = 2
	text := from(frame, 1)
	if what == comment {
		text = from(text, 3)
	}
	switch {
	case len(text) == 0:
	case frame[0] == withOrderMark && hasAt(text, 0, "\xff\xfe"):
		i.found(what, fromUTF16(text, binary.LittleEndian))
	case frame[0] == withOrderMark || frame[0] == bigEndian:
		i.found(what, fromUTF16(text, binary.BigEndian))
	default:
		i.found(what, string(text))
	}
}

// riffInfo reads a list of chunks, each a name, a length, and text that is padded to an even length.
func (i *inspector) riffInfo(h hit) {
	if !hasAt(last(h.before, 8), 0, "LIST") {
		return
	}
	for list := first(h.after, int(min(uint32At(last(h.before, 4), 0)-4, maxField))); len(list) >= 8; {
		text := prefixed(list[4:], 1)
		if what := soundFields[string(list[:4])]; what != "" {
			i.found(what, string(text))
		}
		list = from(list, uint32(8+len(text)+len(text)%2))
	}
}

// broadcastWave reads what field recorders write: a length, 256 bytes of description, and 32 of who made it.
func (i *inspector) broadcastWave(h hit) {
	if len(h.after) >= 292 {
		i.foundIfText(comment, h.after[4:260])
		i.foundIfText(author, h.after[260:292])
	}
}

func (i *inspector) aiffAuthor(h hit) {
	if length := number(first(h.after, 4), 8); length < maxField {
		i.foundIfText(author, first(from(h.after, 4), int(length)))
	}
}

// flac walks the blocks before the sound, each a kind and a length.
func (i *inspector) flac(r *io.SectionReader) {
	const comments = 4
	const isLast = 0x80
	for at := int64(len("fLaC")); ; {
		header := i.read(r, at, 4)
		if len(header) < 4 {
			return
		}
		if header[0]&^isLast == comments {
			i.vorbis(i.read(r, at+4, maxField))
		}
		if header[0]&isLast != 0 {
			return
		}
		at += 4 + number(header[1:], 8)
	}
}

func (i *inspector) vorbisAfter(h hit) { i.vorbis(h.after) }

// vorbis reads the encoder's name, a count, and then fields such as ARTIST=Ada, each after its length.
func (i *inspector) vorbis(b []byte) {
	b = from(b, uint32(4+len(prefixed(b, 1))))
	count := uint32At(b, 0)
	b = from(b, 4)
	for ; count > 0 && len(b) > 0; count-- {
		i.spend(costOfHit)
		field := prefixed(b, 1)
		name, value, _ := strings.Cut(string(field), "=")
		i.field(name, value)
		b = from(b, uint32(4+len(field)))
	}
}

// matroskaArtist reads the string that follows a tag's name, and perhaps its language.
func (i *inspector) matroskaArtist(h hit) {
	const short = 0x80 // a length of one byte
	_, value, found := bytes.Cut(first(h.after, 160), []byte{0x87})
	if found && len(value) > 0 && value[0] > short {
		i.foundIfText(author, first(value[1:], int(value[0]-short)))
	}
}
