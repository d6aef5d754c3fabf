package metadata

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/bep/imagemeta"
)

// brand is what kind of video or picture an ISO media file says that it is.
func brand(head []byte) string {
	if len(head) < 12 || string(head[4:8]) != "ftyp" {
		return ""
	}
	return string(head[8:12])
}

func imageFormat(head []byte) (imagemeta.ImageFormat, bool) {
	switch s := string(head); {
	case strings.HasPrefix(s, "\xff\xd8\xff"):
		return imagemeta.JPEG, true
	case strings.HasPrefix(s, "\x89PNG"):
		return imagemeta.PNG, true
	case strings.HasPrefix(s, "II*\x00"), strings.HasPrefix(s, "MM\x00*"): // and most cameras' raw files
		return imagemeta.TIFF, true
	case strings.HasPrefix(s, "RIFF") && strings.HasPrefix(s[min(8, len(s)):], "WEBP"):
		return imagemeta.WebP, true
	}
	return imagemeta.HEIF, slices.Contains([]string{"heic", "heix", "mif1", "avif"}, brand(head))
}

func (i *inspector) image(r *io.SectionReader, format imagemeta.ImageFormat) {
	var tags imagemeta.Tags
	_, err := imagemeta.Decode(imagemeta.Options{
		R:               io.NewSectionReader(r, 0, r.Size()),
		ImageFormat:     format,
		Sources:         imagemeta.EXIF | imagemeta.IPTC,
		ShouldHandleTag: func(imagemeta.TagInfo) bool { return true },
		HandleTag: func(tag imagemeta.TagInfo) error {
			if strings.HasPrefix(tag.Tag, "GPS") {
				tags.Add(tag)
			} else if b, raw := tag.Value.([]byte); raw {
				i.field(tag.Tag, string(bytes.ReplaceAll(b, []byte{0}, nil)))
			} else if tag.Value != nil {
				i.field(tag.Tag, fmt.Sprint(tag.Value))
			}
			return nil
		},
	})
	i.Checked = i.Checked && err == nil
	if lat, long, err := tags.GetLatLong(); err == nil && (lat != 0 || long != 0) {
		i.found(place, coordinates(lat, long))
	}
}

func coordinates(lat, long float64) string {
	return fmt.Sprintf("latitude %.5f, longitude %.5f", lat, long)
}

// archive looks into a ZIP file, which is also what an office document is.
func (i *inspector) archive(r *io.SectionReader) {
	z, err := zip.NewReader(r, r.Size())
	if err != nil || i.depth == maxDepth {
		i.Checked = false
		return
	}
	i.found(comment, z.Comment)
	office := slices.ContainsFunc(z.File, func(f *zip.File) bool { return f.Name == "[Content_Types].xml" || f.Name == "mimetype" })
	outer := i.in
	i.depth++
	for _, f := range z.File {
		part, err := f.Open()
		if err != nil {
			i.Checked = false
			continue
		}
		text := i.unpack(part)
		part.Close()
		switch ext := path.Ext(f.Name); {
		case office && (ext == ".xml" || ext == ".rels" || ext == ".rdf" || ext == ".opf"):
			i.in = outer
			i.markup(text, strings.HasPrefix(f.Name, "docProps/") || f.Name == "meta.xml" || ext == ".opf")
		default:
			i.in = cmp.Or(outer, f.Name)
			i.file(section(text))
		}
	}
	i.in = outer
	i.depth--
}

// markup reads XML. If it is a list of properties, every field counts;
// in a document's body only the signatures on comments and tracked changes do.
func (i *inspector) markup(text []byte, properties bool) {
	d := xml.NewDecoder(bytes.NewReader(text))
	name := "" // of the element whose text comes next
	for {
		token, err := d.RawToken()
		if err != nil {
			return // a packet of XMP is followed by the rest of its file
		}
		switch t := token.(type) {
		case xml.StartElement:
			if t.Name.Space != "rdf" { // which only wraps lists
				name = t.Name.Local
			}
			for _, a := range t.Attr {
				switch {
				case properties:
					i.field(a.Name.Local, a.Value)
				case a.Name.Local == "author", a.Name.Local == "displayName" && name == "person",
					a.Name.Local == "name" && (name == "cmAuthor" || name == "author"):
					i.found(editedBy, a.Value)
				case name == "absPath" && a.Name.Local == "url":
					i.found(folder, a.Value)
				case name == "Relationship" && a.Name.Local == "Target" && strings.HasPrefix(a.Value, "file:"):
					i.found(linked, a.Value) // such as its template, in its author's home folder
				}
			}
		case xml.CharData:
			if properties {
				i.field(name, string(t))
			} else if name == "author" || name == "creator" {
				i.found(editedBy, string(t))
			}
		case xml.EndElement:
			if t.Name.Local == "RDF" {
				return
			} else if t.Name.Space != "rdf" {
				name = ""
			}
		}
	}
}
