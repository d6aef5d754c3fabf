// Package metadata looks for the names and places that a file carries unseen, so
// that a source can be warned before sending it. It never changes a file.
//
// It searches for the bytes that such details are known to follow, in a file of any
// kind, and unpacks archives and the compressed parts of PDFs and PNGs to search those
// too. A search proves nothing about what it does not find. So it promises to say
// what it could not see, and to call nothing checked but plain text, read to its end.
//
// A file may be a trap. All work on it is paid for from one budget (budget.go), no
// more than three unpacked parts are held at once, and a panic ends only the search.
package metadata

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.org/wick/lanternpost/words"
)

// A Finding is one thing that a file gives away.
type Finding struct {
	What  string // in plain words, such as "Author"
	Value string // printable, and short
	In    string // the file within an archive, if it was in one

	phrase *words.Phrase // Value, if it is in our words and not the file's
}

// attachment is the In of a file that a PDF holds.
//
//words:translate
const attachment = "an attached file"

// Translate returns the finding in a source's language. What the file itself says is left as it is.
func (f Finding) Translate(l *words.Language) Finding {
	f.What = l.Say(f.What)
	if f.phrase != nil {
		f.Value = f.phrase.In(l)
	}
	if f.In == attachment {
		f.In = l.Say(attachment)
	}
	return f
}

// A Result is what was found in a file, and what could not be seen.
type Result struct {
	Findings []Finding
	// Unseen says, in whole sentences, where else the file may hold details. Each is in the catalogues.
	Unseen []string
	// Checked is true only if Unseen is empty, which it is for plain text alone.
	Checked bool
}

// What a search cannot see, for each kind of file.
//
//words:translate
const (
	unseenInPDF = "A PDF can also hold text under black boxes, hidden layers, earlier versions, " +
		"signatures and fields of its maker's own."
	unseenInOffice = "An office document can also hold deleted text, comments, hidden sheets and slides, " +
		"printer settings and marks of each editing session."
	unseenInPicture = "A picture can also hold its camera maker's own notes, a preview from before it was edited, " +
		"and a pattern in its pixels that is unique to the camera."
	unseenInRecording = "A recording or a camera's file can also hold its maker's own notes, previews, " +
		"and a track of the places where it was made."
	unseenInArchive = "An archive also records when each file was last changed, and can record whose it was."
	unseenInMarkup  = "This may be a web page, an e-mail or other text with markup, parts of which are not shown " +
		"when it is opened. Read it in a plain text editor."
	unseenInUnknown = "This kind of file is unknown here, so it was only searched for details in a few common forms."
)

// What can stop a search.
//
//words:translate
const (
	unseenDamaged  = "Part of it is damaged, locked, or packed in an unknown way, and was not searched."
	unseenTooLarge = "It is too large or too tangled to search to the end."
	unseenTooMany  = "It has more details than are listed here."
)

const (
	maxOfAKind = 12  // findings with the same What, so that one kind cannot crowd out the others
	maxValue   = 120 // characters shown of one
	maxDepth   = 3   // a photograph, in a document, in an archive
)

type inspector struct {
	Result
	budget int64
	in     string   // the name of the packed file being searched
	depth  int      // how many packed parts enclose it
	prose  []byte   // the text of the office document's part that is being searched
	pdf    *pdfFile // the PDF being searched, if any

	onText func(passage string) // if set, only text is sought: see passages.go
}

// Inspect looks through a file.
func Inspect(r io.ReaderAt, size int64) Result { return newInspector(size).inspect(r, size) }

func (i *inspector) inspect(r io.ReaderAt, size int64) (result Result) {
	defer func() {
		// The fuzz target calls file directly, so this hides no bug from it.
		if recover() != nil {
			i.unseen(unseenDamaged)
		}
		result = i.Result
		result.Checked = len(result.Unseen) == 0
	}()
	i.file(io.NewSectionReader(r, 0, size))
	return
}

func newInspector(size int64) *inspector {
	return &inspector{budget: baseBudget + budgetPerByte*size}
}

// file searches one file, which may be a part of another.
func (i *inspector) file(r *io.SectionReader) {
	head := i.read(r, 0, 1024)
	switch {
	case hasAnyPrefix(head, "PK\x03\x04", "PK\x05\x06"):
		i.zipFile(r)
	case hasAnyPrefix(head, "\x1f\x8b"):
		i.gzipFile(r)
	case i.onText != nil:
		i.textFile(r, head)
	case hasAnyPrefix(head, "II*\x00", "MM\x00*", "IIRO", "IIU\x00"): // TIFF, and most cameras' raw files
		i.unseen(unseenInPicture)
		i.tiff(r, mainTags)
		i.search(r, commonMarks)
	case hasAnyPrefix(head, "\xff\xd8\xff", "\x89PNG", "GIF8"), hasAt(head, 8, "WEBP"):
		i.unseen(unseenInPicture)
		i.search(r, commonMarks)
	case hasAt(head, 4, "ftyp"): // MP4, QuickTime, HEIF and CR3
		i.unseen(unseenInRecording)
		i.search(r, commonMarks)
	case bytes.Contains(head, []byte("%PDF-")):
		i.pdfFile(r)
	case hasAnyPrefix(head, "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1"):
		i.unseen(unseenInOffice)
		i.search(r, commonMarks, compoundMarks)
	case isSound(head):
		i.soundFile(r, head)
	case hasAnyPrefix(head, "\xff\xfe", "\xfe\xff"):
		i.utf16File(r)
	default:
		i.otherFile(r)
	}
}

func hasAt(b []byte, offset int, text string) bool {
	return offset <= len(b) && bytes.HasPrefix(b[offset:], []byte(text))
}

func hasAnyPrefix(b []byte, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return hasAt(b, 0, prefix) })
}

// unseen notes, once, somewhere that the search did not reach.
func (i *inspector) unseen(sentence string) {
	if !slices.Contains(i.Unseen, sentence) {
		i.Unseen = append(i.Unseen, sentence)
	}
}

// field reports a value if its name is one that matters.
func (i *inspector) field(name, value string) {
	if what, ok := fields[strings.ToLower(name)]; ok {
		i.found(what, value)
	}
}

// found reports a value, unless it is empty or already reported.
func (i *inspector) found(what, value string) {
	value = value[:min(len(value), maxField)]
	i.spend(costOfCall + costToParse*len(value))
	value = printable(value)
	if value == "" {
		return
	}
	ofItsKind := 0
	for _, f := range i.Findings {
		if f.What == what && f.Value == value {
			return
		}
		if f.What == what {
			ofItsKind++
		}
	}
	if ofItsKind == maxOfAKind {
		i.unseen(unseenTooMany)
		return
	}
	i.Findings = append(i.Findings, Finding{What: what, Value: value, In: printable(i.in)})
}

// foundPhrase is found for a value that is in our own words.
func (i *inspector) foundPhrase(what string, value *words.Phrase) {
	before := len(i.Findings)
	i.found(what, value.In(words.English))
	if len(i.Findings) > before {
		i.Findings[before].phrase = value
	}
}

func printable(s string) string {
	if !utf8.ValidString(s) {
		s = latin1([]byte(s))
	}
	parts := strings.FieldsFunc(s, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	runes := []rune(strings.Join(parts, " "))
	if len(runes) > maxValue {
		return string(runes[:maxValue]) + "…"
	}
	return string(runes)
}
