package source

// Which of a folder's files go into a bundle, and under what paths the review shows them.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// hiddenName matches what systems, office programs and text editors leave in a folder unasked, and what a conversation is kept in.
var hiddenName = regexp.MustCompile(`(?is)^(\..*|~\$.*|~.*\.tmp|.*~|#.*#|(eh)?thumbs(_vista)?\.db|desktop\.ini|icon\r|\$recycle\.bin|system volume information|lost\+found|` + // not translated
	`(` + folderPrefix + `|` + stagedPrefix + `)(?-i:[A-Z2-7]{26}))$`)

// Hidden returns the file or folder that hides a path within a chosen folder, or nothing. The source
// has not seen such files, and they often hold a user's name, a text as it was before it was edited, or small copies of other pictures.
func Hidden(within string) string {
	names := strings.Split(within, "/")
	for i, name := range names {
		if i > 0 && hiddenName.MatchString(name) {
			return path.Join(names[:i+1]...)
		}
	}
	return ""
}

// LeftOut reports whether something that was found in a folder, and not chosen by name, stays out of a bundle.
func LeftOut(found fs.FileInfo) bool {
	return hiddenName.MatchString(found.Name()) || markedHidden(found) || !found.IsDir() && !found.Mode().IsRegular()
}

// OpenBundle inspects files, and whole folders, where they lie. Within a folder it leaves out what is [Hidden], and
// whatever is not a plain file: a link may lead anywhere.
func OpenBundle(ctx context.Context, chosen []string) (*Document, error) {
	found := listing{seen: map[string]bool{}, tops: map[string]int{}}
	for _, top := range chosen {
		if err := found.add(top); err != nil {
			return nil, err
		}
	}
	var files []*Document
	for i, place := range found.places {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		file, err := OpenDocument(ctx, place)
		if err != nil {
			return nil, err
		}
		file.rest()
		file.Path = found.paths[i]
		if now, _ := filepath.EvalSymlinks(place); now != place { // the listing may be minutes old
			return nil, Changed(file.Path)
		}
		files = append(files, file)
	}
	return NewBundle(files, found.skipped)
}

// A listing is made before any file is read, so that too much is refused at once.
type listing struct {
	places  []string // on this computer
	paths   []string // of the same files, from what was chosen
	skipped []string
	size    int64
	seen    map[string]bool // the whole path of each file, which may be chosen twice
	tops    map[string]int  // how often each name has been wanted for something chosen
}

func (l *listing) add(chosen string) error {
	top, err := filepath.EvalSymlinks(chosen)
	if err != nil {
		return notFound(chosen)
	}
	name := l.nameFor(chosen)
	return filepath.WalkDir(top, func(place string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err != nil {
			return errors.Join(cannotRead(place), err)
		}
		below, _ := filepath.Rel(top, place) // it is below
		within := strings.TrimPrefix(filepath.ToSlash(filepath.Join(name, below)), "/")
		hidden := place != top && LeftOut(info) || entry.IsDir() && entry.Name() == "lost+found" // not translated; a wildcard chooses it too
		switch {
		case hidden && entry.IsDir():
			l.skipped = append(l.skipped, within)
			return fs.SkipDir
		case entry.IsDir():
			return nil
		case hidden || !entry.Type().IsRegular():
			l.skipped = append(l.skipped, within)
			return nil
		}
		return l.addFile(place, within, info)
	})
}

// nameFor keeps apart two chosen things of one name, without the names of the folders above them.
func (l *listing) nameFor(chosen string) string {
	whole, _ := filepath.Abs(chosen) // if that fails, nothing is found
	own := filepath.Base(whole)
	ending := path.Ext(own)
	name := own
	for l.tops[name] > 0 {
		l.tops[own]++
		name = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(own, ending), l.tops[own], ending)
	}
	l.tops[name] = 1
	return name
}

func (l *listing) addFile(place, within string, info fs.FileInfo) error {
	whole, err := filepath.Abs(place)
	if err != nil || l.seen[whole] {
		return err
	}
	l.seen[whole] = true
	l.places = append(l.places, place)
	l.paths = append(l.paths, within)
	l.size += info.Size()
	return CheckAmount(len(l.places), l.size)
}
