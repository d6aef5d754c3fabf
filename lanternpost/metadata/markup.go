package metadata

import (
	"bytes"
	"encoding/xml"
	"io"
	"strings"
)

// A markupKind says which parts of some XML are hidden details.
type markupKind int

const (
	properties markupKind = iota // every field
	body                         // of a document: only links, and the signatures on comments and changes
)

// maxXMP is the most bytes read of a packet of XMP, whose names come before any thumbnail.
const maxXMP = 256 << 10

// maxToken is the most bytes read of one tag or text. The library holds a tag's attributes in ten times their size.
const maxToken = 512 << 10

func (i *inspector) xmp(h hit) {
	packet := i.read(h.file, h.start, maxXMP)
	if end := bytes.Index(packet, []byte("</rdf:RDF>")); end >= 0 {
		packet = packet[:end]
	}
	i.markup(packet, properties)
}

// markup reads XML, and reports whether it is well formed as far as it could be afforded.
func (i *inspector) markup(text []byte, kind markupKind) bool {
	paidFor := max(i.budget, 0) / costToParse
	affordable := first(text, int(min(paidFor, maxPart)))
	whole := i.spend(costToParse * len(text))
	limited := &io.LimitedReader{R: bytes.NewReader(affordable)}
	d := xml.NewDecoder(limited)
	var within element
	for {
		limited.N = maxToken
		token, err := d.RawToken()
		if limited.N == 0 {
			i.unseen(unseenTooLarge)
			return true
		}
		if err != nil {
			return err == io.EOF || !whole
		}
		// RDF's own elements only wrap lists, so their text belongs to the element around them.
		switch t := token.(type) {
		case xml.StartElement:
			if t.Name.Space != "rdf" && t.Name.Space != "vt" { // nor do Office's types say what a value is
				within = newElement(t)
			}
			for _, a := range t.Attr {
				i.attribute(kind, within.name, a)
			}
		case xml.CharData:
			i.elementText(kind, within, string(t))
			if kind == body {
				i.prose = append(i.prose, t...)
			}
		case xml.EndElement:
			if t.Name.Space != "rdf" && t.Name.Space != "vt" {
				within = element{}
			}
		}
	}
}

type element struct {
	name   string
	custom string // the name of the property, if this is one that a user or an employer made up
}

func newElement(start xml.StartElement) element {
	e := element{name: start.Name.Local}
	for _, a := range start.Attr {
		if a.Name.Local == "name" && (e.name == "property" || e.name == "user-defined") {
			e.custom = a.Value[:min(len(a.Value), maxValue)]
		}
	}
	return e
}

func (i *inspector) attribute(kind markupKind, of string, a xml.Attr) {
	switch name := a.Name.Local; {
	case a.Name.Space == "xmlns":
	case kind == properties:
		i.field(name, a.Value)
	case name == "author", name == "userId", name == "userName",
		name == "displayName" && of == "person",
		name == "name" && (of == "cmAuthor" || of == "author"):
		i.found(editedBy, a.Value)
	case name == "url" && of == "absPath":
		i.found(folder, a.Value)
	case name == "Target" && of == "Relationship" && strings.HasPrefix(a.Value, "file:"):
		i.found(linked, a.Value) // such as its template, in its author's home folder
	}
}

func (i *inspector) elementText(kind markupKind, of element, text string) {
	switch {
	case strings.TrimSpace(text) == "":
	case kind == properties && of.custom != "":
		i.found(property, of.custom+": "+text)
	case kind == properties:
		i.field(of.name, text)
	case of.name == "author" || of.name == "creator":
		i.found(editedBy, text)
	}
}
