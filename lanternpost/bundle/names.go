package bundle

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/invisible"
)

const (
	// maxDepth is the most names in a path. The rest of a deeper one becomes the file's name.
	maxDepth = 32
	// maxName leaves room for a number within the 255 bytes that disks take.
	maxName = 240
	// MaxPath is longer than any path that a [Namer] gives.
	MaxPath = maxDepth * 256
)

// A Namer gives each file of a tree a path of its own, which Linux, macOS and Windows all take, and which
// stays inside the tree. An ordinary path is left as it is. The zero Namer is ready.
type Namer struct {
	folders map[string]string // the names given, by the parent's path and the name asked for
	taken   map[string]int    // how often each path was wanted, in the form in which a disk may compare them
	files   int
}

// Place returns the path for another file. It gives [ErrTooMany] once the tree is full.
func (n *Namer) Place(wanted string) (string, error) {
	if n.taken == nil {
		n.folders = map[string]string{}
		n.taken = map[string]int{}
	}
	names := strings.SplitN(wanted, "/", maxDepth)
	parent := ""
	for _, name := range names[:len(names)-1] {
		if n.folders[parent+name] == "" {
			n.folders[parent+name] = n.claim(parent, name)
		}
		parent = n.folders[parent+name] + "/"
	}
	n.files++
	if max(n.files, len(n.folders)) > MaxFiles {
		return "", ErrTooMany
	}
	return n.claim(parent, names[len(names)-1]), nil
}

// Names counts the files and folders so far.
func (n *Namer) Names() int { return n.files + len(n.folders) }

// claim returns a path in parent that is not taken, with a number if it needs one.
func (n *Namer) claim(parent, name string) string {
	name = Portable(name)
	extension := path.Ext(name)
	placed := parent + name
	first := parent + fold(name)
	for key := first; n.taken[key] > 0; key = parent + fold(path.Base(placed)) {
		n.taken[first]++
		placed = fmt.Sprintf("%s%s (%d)%s", parent, strings.TrimSuffix(name, extension), n.taken[first], extension)
	}
	n.taken[parent+fold(path.Base(placed))] = 1
	return placed
}

// fold is the same for any two names that some disk takes for one.
func fold(name string) string {
	simplify := func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}
	return strings.ReplaceAll(strings.Map(simplify, norm.NFKD.String(name)), "ß", "ss")
}

// device matches the names that Windows keeps for itself.
var device = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)

// Portable returns a name that every disk takes, that is not hidden, and that is neither a device nor a command's option.
func Portable(name string) string {
	replace := func(r rune) rune {
		if unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) || strings.ContainsRune(`/\<>:"|?*`, r) {
			return '_'
		}
		return r
	}
	name = strings.Map(replace, invisible.Remove(strings.ToValidUTF8(name, "_")))
	name = cmp.Or(strings.TrimRight(name, ". "), "_")
	if name[0] == '.' || name[0] == '-' || device.MatchString(name) {
		name = "_" + name
	}
	if len(name) > maxName {
		const ending = 30
		name = strings.ToValidUTF8(name[:maxName-ending-1]+"_"+name[len(name)-ending:], "")
	}
	return name
}

// OpenedName is that of the file, or for a bundle the folder, that a document of an export becomes.
func OpenedName(name string) string {
	return strings.TrimSuffix(strings.TrimSuffix(name, ".age"), Suffix)
}
