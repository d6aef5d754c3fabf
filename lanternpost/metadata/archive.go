package metadata

import (
	"archive/zip"
	"compress/gzip"
	"io"
	"path"
	"slices"
	"strings"

	"example.org/wick/lanternpost/invisible"
)

// costToList is paid for each byte of a ZIP file's directory. It is high because
// the library keeps all the entries in memory: the largest file may list some 200,000.
const costToList = 1024

// zipFile looks into a ZIP archive, which is also what an office document is. Its
// entries may overlap, and so unpack the same bytes many times, each of which is paid for.
func (i *inspector) zipFile(r *io.SectionReader) {
	metered := &meter{i: i, r: r, perByte: costToList}
	z, err := zip.NewReader(metered, r.Size())
	if z == nil { // a path that leads out of the archive is an error too, but harmless here
		i.unseen(unseenInArchive)
		i.failed(err)
		return
	}
	metered.perByte = costToInflate

	office := slices.ContainsFunc(z.File, func(f *zip.File) bool { return f.Name == "[Content_Types].xml" || f.Name == "mimetype" })
	if office {
		i.unseen(unseenInOffice)
	} else {
		i.unseen(unseenInArchive)
	}
	// The names come first, so that they are shown even if the contents use up the budget.
	i.found(comment, z.Comment)
	for _, f := range z.File {
		i.found(comment, f.Comment)
		i.search(section([]byte("/"+f.Name)), []mark{{"Users", (*inspector).homeFolder}, {"home", (*inspector).homeFolder}})
		if !office && !strings.HasSuffix(f.Name, "/") {
			i.found(packed, f.Name)
		}
	}
	marks := 0
	for _, f := range z.File {
		i.unpack(f.Open, func(part []byte) {
			if office && slices.Contains([]string{".xml", ".rels", ".rdf", ".opf"}, path.Ext(f.Name)) {
				marks += i.officePart(f.Name, part)
			} else {
				i.packedFile(f.Name, part)
			}
		})
	}
	i.foundMarks(marks)
}

// officePart returns the number of invisible marks in the part's text.
func (i *inspector) officePart(name string, text []byte) (marks int) {
	listsProperties := strings.HasPrefix(name, "docProps/") || strings.HasPrefix(name, "customXml/") ||
		name == "meta.xml" || path.Ext(name) == ".opf"
	kind := body
	if listsProperties {
		kind = properties
	}
	i.prose = nil
	if !i.markup(text, kind) {
		i.unseen(unseenDamaged)
	}
	if i.onText != nil {
		i.passages(section(i.prose))
	}
	return invisible.Count(string(i.prose))
}

func (i *inspector) gzipFile(r *io.SectionReader) {
	i.unseen(unseenInArchive)
	open := func() (io.ReadCloser, error) {
		z, err := gzip.NewReader(i.compressed(r))
		if err != nil {
			return nil, err
		}
		i.found(packed, z.Name)
		i.found(comment, z.Comment)
		return z, nil
	}
	i.unpack(open, func(part []byte) { i.file(section(part)) })
}

// packedFile searches a file within another. Its findings name the outermost such file, which the source can see.
func (i *inspector) packedFile(name string, content []byte) {
	outer := i.in
	if outer == "" {
		i.in = name
	}
	i.file(section(content))
	i.in = outer
}
