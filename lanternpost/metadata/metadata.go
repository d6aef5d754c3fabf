// Package metadata finds the names and places that a file carries unseen, so
// that a source can be warned before sending it.
//
// It only reads: nothing here changes a file. It knows photographs, PDFs, office
// documents, ZIP archives, videos from phones, and XMP in anything. It cannot
// know what a document says, nor find a watermark, so finding nothing is no
// proof of safety. A file may be a trap, so all work on it is bounded.
package metadata

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"unicode"
)

// A Finding is one thing that a file gives away.
type Finding struct {
	What  string // in plain words, such as "Author"
	Value string // printable, and short
	In    string // the file within an archive, if it was in one
}

// A Result is what was found in a file.
type Result struct {
	Findings []Finding
	// Checked is false if the file, or some part of it, is of a kind that this
	// package cannot look into, or is damaged, locked or too large.
	Checked bool
}

// What a finding can be.
const (
	author   = "Author"
	editedBy = "Edited or commented on by"
	company  = "Organisation"
	contact  = "Contact"
	place    = "Place"
	device   = "Device"
	serial   = "Serial number"
	made     = "Made on"
	title    = "Title"
	comment  = "Comment"
	folder   = "Saved in the folder"
	linked   = "Linked to the file"
)

// fields says what is told by each name that EXIF, IPTC, XMP, PDF and the office
// formats give to a field. They rarely disagree, so one table serves them all.
var fields = map[string]string{
	"artist": author, "author": author, "creator": author, "initial-creator": author, "by-line": author, "xpauthor": author,
	"ownername": author, "cameraownername": author, "copyright": author, "rights": author, "credit": author,
	"lastmodifiedby": editedBy, "printed-by": editedBy, "writer-editor": editedBy, "captionwriter": editedBy,
	"company": company, "manager": company,
	"contact": contact, "ciemailwork": contact, "citelwork": contact,
	"city": place, "sub-location": place, "location": place, "state": place, "province-state": place, "country": place,
	"gpslatitude": place, "gpslongitude": place,
	"model": device, "hostcomputer": device,
	"serialnumber": serial, "bodyserialnumber": serial, "lensserialnumber": serial, "cameraserialnumber": serial,
	"datetimeoriginal": made,
	"title":            title, "subject": title, "xptitle": title,
	"imagedescription": comment, "usercomment": comment, "xpcomment": comment, "caption-abstract": comment,
}

const (
	maxFindings = 40        // more would not be read
	maxValue    = 120       // characters shown of one
	maxPart     = 32 << 20  // bytes of one packed part, which is held in memory
	maxUnpacked = 512 << 20 // bytes in all, against a compression bomb
	maxDepth    = 3         // a photograph, in a document, in an archive
)

type inspector struct {
	Result
	in       string
	depth    int
	unpacked int
	marks    map[string]int // how many of each have been read
}

// Inspect looks through a file.
func Inspect(r io.ReaderAt, size int64) Result {
	i := inspector{Result: Result{Checked: true}, marks: make(map[string]int)}
	i.file(io.NewSectionReader(r, 0, size))
	return i.Result
}

func (i *inspector) file(r *io.SectionReader) {
	head := make([]byte, 1024)
	n, _ := r.ReadAt(head, 0)
	head = head[:n]
	format, isImage := imageFormat(head)
	switch {
	case bytes.HasPrefix(head, []byte("PK\x03\x04")):
		i.archive(r)
	case isImage:
		i.image(r, format)
		i.scan(r, imageMarks)
	case bytes.Contains(head, []byte("%PDF-")):
		i.scan(r, pdfMarks)
	case brand(head) != "":
		i.scan(r, videoMarks)
	default:
		// Plain text hides nothing, but markup and mail do, in more ways than can be listed.
		plain := !bytes.ContainsAny(head, "\x00<{@")
		i.Checked = i.Checked && plain
		i.scan(r, xmpMarks)
	}
}

// field reports a value if its name is one that matters.
func (i *inspector) field(name, value string) {
	if what, ok := fields[strings.ToLower(name)]; ok {
		i.found(what, value)
	}
}

func (i *inspector) found(what, value string) {
	f := Finding{what, printable(value), printable(i.in)}
	same := func(o Finding) bool { return o.What == f.What && o.Value == f.Value }
	switch {
	case f.Value == "" || slices.ContainsFunc(i.Findings, same):
	case len(i.Findings) == maxFindings:
		i.Checked = false
	default:
		i.Findings = append(i.Findings, f)
	}
}

func printable(s string) string {
	words := strings.FieldsFunc(s, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	runes := []rune(strings.Join(words, " "))
	if len(runes) > maxValue {
		return string(runes[:maxValue]) + "…"
	}
	return string(runes)
}

// unpack reads a compressed part, or as much of it as is allowed.
func (i *inspector) unpack(r io.Reader) []byte {
	limit := min(maxPart, maxUnpacked-i.unpacked)
	part, err := io.ReadAll(io.LimitReader(r, int64(limit)))
	if i.unpacked += len(part); err != nil || len(part) == limit {
		i.Checked = false
	}
	return part
}

func section(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}
