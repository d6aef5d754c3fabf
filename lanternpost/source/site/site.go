// Package site makes the static page with which a source needs only a link.
//
// It promises that the same program and network file give the same bytes, that the page loads nothing
// from elsewhere and connects only to the network's gateways, and that it needs nothing of its
// host but HTTPS. docs/browser.md says how the page works.
package site

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"fmt"
	"html/template"
	"io/fs"
	"maps"
	"path"
	"slices"

	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost/source/screens"
	"example.org/wick/lanternpost/source/veil"
	"example.org/wick/lanternpost/theme"
	"example.org/wick/lanternpost/words"
)

// sumsFile lists every other file with its hash, as sha256sum does.
const sumsFile = "SHA256SUMS"

//go:embed static
var static embed.FS

//go:embed index.html
var indexText string

var index = template.Must(template.New("").Funcs(template.FuncMap{
	"loading":     func(l *words.Language) template.HTML { return template.HTML(screens.Loading(l)) },
	"unsupported": screens.Unsupported.In,
}).Parse(indexText))

// A Program is cmd/lanternpost-wasm, built. It is the same for every network.
type Program struct {
	Wasm []byte
	Glue []byte // wasm_exec.js, of the Go that built it
}

// A Site is the page for one network.
type Site struct {
	Files  map[string][]byte // by path
	Policy string            // the content security policy
}

// New makes the page for the network whose file has the given text.
func New(program Program, networkFile []byte) (*Site, error) {
	policy, err := veil.SitePolicy(networkFile)
	if err != nil {
		return nil, err
	}
	assets, err := gather(program)
	if err != nil {
		return nil, err
	}

	// The folder is named after what it holds, so that no cache can mix two releases.
	folder := fmt.Sprintf("%.8x", sha256.Sum256(sums(assets)))
	s := &Site{Files: make(map[string][]byte), Policy: policy}
	for name, content := range assets {
		s.Files[path.Join(folder, name)] = content
	}
	var page bytes.Buffer
	err = index.Execute(&page, map[string]any{
		"Policy":      policy,
		"Folder":      folder,
		"ProgramSize": len(assets["program.bin"]),
		"Network":     string(networkFile),
		"Languages":   words.All(),
	})
	s.Files["index.html"] = page.Bytes()
	s.Files[sumsFile] = sums(s.Files)
	return s, err
}

// gather returns the files that do not depend on the network.
func gather(program Program) (map[string][]byte, error) {
	// A host might unpack a file that ends in .gz, or say that it is packed so that the browser does.
	assets := map[string][]byte{"program.bin": compress(program.Wasm), "wasm_exec.js": program.Glue}
	for _, files := range []fs.FS{static, theme.Files, screens.Files} {
		err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			assets[path.Base(name)], err = fs.ReadFile(files, name)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return assets, nil
}

func compress(plain []byte) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // fails only on an unknown level
	w.Write(plain)                                             // and a buffer takes anything
	w.Close()
	return packed.Bytes()
}

func sums(files map[string][]byte) (list []byte) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		list = fmt.Appendf(list, "%x  %s\n", sha256.Sum256(files[name]), name)
	}
	return list
}

// Hash stands for every byte of the page. It is the one to publish.
func (s *Site) Hash() [sha256.Size]byte { return sha256.Sum256(s.Files[sumsFile]) }

// Size is all that a browser downloads, at most.
func (s *Site) Size() (size int64) {
	for _, content := range s.Files {
		size += int64(len(content))
	}
	return size
}

// Write puts the page in dir, which must be new or empty, so that the hash covers all that is there.
func (s *Site) Write(dir string) error {
	return durable.CreateSite(dir, s.Files)
}
