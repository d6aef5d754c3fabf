package metadata

import (
	"bytes"
	"io"
	"regexp"
	"slices"
	"strconv"
)

// A pdfFile remembers what it takes to follow a field such as "/Author 5 0 R",
// whose text is in object 5, somewhere before or after.
type pdfFile struct {
	references []pdfReference
	texts      map[string][]string // by object number; an edited PDF has several versions of an object
	kept       int
}

type pdfReference struct{ what, object string }

// maxKept bounds the references, and the texts, that are remembered of one PDF.
const maxKept = 10_000

var pdfFieldMarks = []mark{
	pdfField("/Author", author, nil),
	pdfField("/Title", title, isNotBookmark),
	pdfField("/Subject", title, nil),
	pdfField("/Keywords", comment, nil),
	pdfField("/Company", company, nil),
	pdfField("/Manager", company, nil),
	pdfField("/Location", place, nil),
	pdfField("/ContactInfo", contact, nil),
	pdfField("/T", editedBy, isAnnotation),
	pdfField("/Contents", comment, isAnnotation),
	pdfField("/Name", person, isSignature),
}

func holds(dictionary []byte, name string) bool { return bytes.Contains(dictionary, []byte(name)) }

// A bookmark's title is no secret, and the "/T" of a form's widget is only the name of its field.
func isNotBookmark(d []byte) bool { return !holds(d, "/Parent") }
func isSignature(d []byte) bool   { return holds(d, "/Sig") || holds(d, "/ByteRange") }
func isAnnotation(d []byte) bool {
	return (holds(d, "/Subtype") || holds(d, "/Annot")) && !holds(d, "/Widget")
}

func (i *inspector) pdfFile(r *io.SectionReader) {
	i.unseen(unseenInPDF)
	outer := i.pdf
	i.pdf = &pdfFile{texts: map[string][]string{}}
	i.search(r, slices.Concat(pdfFieldMarks, commonMarks, []mark{
		{"obj", (*inspector).pdfObject},
		{"stream", (*inspector).pdfStream},
		{"/Encrypt", func(i *inspector, _ hit) { i.unseen(unseenDamaged) }},
	}))
	for _, reference := range i.pdf.references {
		for _, text := range i.pdf.texts[reference.object] {
			if !i.spend(costOfHit) {
				break
			}
			i.found(reference.what, text)
		}
	}
	i.pdf = outer
}

var pdfIndirect = regexp.MustCompile(`^\s+(\d+)\s+\d+\s+R`)

// pdfField reads a dictionary's key. If tells is set, it says in which dictionaries the key matters.
func pdfField(key, what string, tells func(dictionary []byte) bool) mark {
	return mark{key, func(i *inspector, h hit) {
		if !hasAnyPrefix(h.after, "(", "<", " ", "\t", "\r", "\n") {
			return // a longer key
		}
		if tells != nil && !tells(i.pdfDictionary(h)) {
			return
		}
		if text, ok := i.pdfString(h.after); ok {
			i.found(what, text)
		} else if m := i.match(pdfIndirect, first(h.after, 32)); m != nil && i.keep() {
			i.pdf.references = append(i.pdf.references, pdfReference{what: what, object: string(m[1])})
		}
	}}
}

// keep reports whether one more reference or text may be remembered.
func (i *inspector) keep() bool {
	i.pdf.kept++
	if i.pdf.kept > maxKept {
		i.unseen(unseenTooLarge)
	}
	return i.pdf.kept <= maxKept
}

// pdfDictionary returns the text around a hit, as far as it is of the same object.
func (i *inspector) pdfDictionary(h hit) []byte {
	before := sinceObjectBegan(h.before)
	after, _, _ := bytes.Cut(h.after, []byte("endobj"))
	i.spend(costToSearch * (len(before) + len(after)))
	return slices.Concat(before, after)
}

func sinceObjectBegan(b []byte) []byte { return b[max(bytes.LastIndex(b, []byte("obj")), 0):] }

var pdfObjectNumber = regexp.MustCompile(`(\d+)\s+\d+\s+$`)

// pdfObject remembers an object that is only a string: "5 0 obj (Ada)".
func (i *inspector) pdfObject(h hit) {
	if text, ok := i.pdfString(h.after); ok {
		if m := i.match(pdfObjectNumber, last(h.before, 32)); m != nil {
			i.rememberText(string(m[1]), text)
		}
	}
}

func (i *inspector) rememberText(object, text string) {
	if i.keep() {
		i.pdf.texts[object] = append(i.pdf.texts[object], printable(text))
	}
}

// pdfStream unpacks the streams that hold objects, XMP or attached files. Those of pages, fonts and
// pictures are left packed; a JPEG is not packed again, so the common marks find its details.
func (i *inspector) pdfStream(h hit) {
	lineEnd := bytes.IndexByte(first(h.after, 2), '\n')
	if lineEnd < 0 || bytes.HasSuffix(h.before, []byte("end")) {
		return
	}
	dictionary := sinceObjectBegan(h.before)
	i.spend(costToSearch * len(dictionary))
	content := h.from(h.end + int64(lineEnd) + 1)
	switch {
	case holds(dictionary, "/ObjStm"):
		i.inflate(content, func(objects []byte) { i.pdfObjects(dictionary, objects) })
	case !holds(dictionary, "/Filter"): // so the search sees it as it is
	case holds(dictionary, "/EmbeddedFile"), holds(dictionary, "/Params"):
		i.inflate(content, func(file []byte) { i.packedFile(attachment, file) })
	case holds(dictionary, "/XML"), holds(dictionary, "/Metadata") && !holds(dictionary, "/Subtype"):
		i.inflate(content, func(xmp []byte) { i.search(section(xmp), commonMarks) })
	}
}

var pdfFirst = regexp.MustCompile(`/First\s+(\d{1,8})`)

// pdfObjects searches an unpacked stream of objects, where newer PDFs keep their fields. It
// starts with each object's number and offset, and the dictionary says where that list ends.
func (i *inspector) pdfObjects(dictionary, stream []byte) {
	listEnd := 0
	if m := i.match(pdfFirst, dictionary); m != nil {
		listEnd, _ = strconv.Atoi(string(m[1])) // the pattern admits only a small number
	}
	list := bytes.Fields(first(stream, min(listEnd, stride)))
	i.spend(costToParse * len(list))
	objects := stream[min(listEnd, len(stream)):]

	// Each object ends where the next starts, so they are taken from the last.
	for ; len(list) >= 2 && i.spend(costOfCall); list = list[:len(list)-2] {
		start, err := strconv.Atoi(string(list[len(list)-1]))
		if err != nil || start < 0 || start > len(objects) {
			break
		}
		if text, ok := i.pdfString(first(objects[start:], maxField)); ok {
			i.rememberText(string(first(list[len(list)-2], 16)), text)
		}
		i.search(section(objects[start:]), pdfFieldMarks)
		objects = objects[:start]
	}
	i.search(section(objects), pdfFieldMarks) // whatever the list did not account for
}
