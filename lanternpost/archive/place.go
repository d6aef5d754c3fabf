package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
)

// maxArchives leaves room to add some before others are dropped.
const maxArchives = 8

var (
	errNoArchive = errors.New("a newsroom needs two archives, for its documents, its history and its log: add a [bucket] and a [[mirror]], each with a url and credentials. " +
		"A lone desk may have documents = \"FOLDER\" in place of either. In hosts.toml they are [desk.bucket] and [[desk.mirror]]")
	errOneArchive = errors.New("there is one archive, so whatever that loses is gone: add a [[mirror]] with the url and credentials of a bucket elsewhere, " +
		"or for a lone desk with documents = \"FOLDER\" on another disk. In hosts.toml that is [[desk.mirror]]. " +
		"To accept the risk, put one_archive = true beside listen, or under [desk] in hosts.toml")
)

// A Place is where a desk's file says that the archives are.
type Place struct {
	// The first is either a folder or a bucket.
	Documents string       `toml:"documents"`
	Bucket    *BucketPlace `toml:"bucket"`
	// Mirrors are the others.
	Mirrors []MirrorPlace `toml:"mirror"`
	// OneArchive saves the second's bill. Off because whatever the only archive loses is then gone. Set it for a trial, or while
	// one of two is down for long and has no successor. See journal/two-archives.md.
	OneArchive bool `toml:"one_archive"`
}

// A BucketPlace names a bucket, and the file that has its keys.
type BucketPlace struct {
	URL         string `toml:"url"`
	Region      string `toml:"region"`
	Credentials string `toml:"credentials"`
}

// A MirrorPlace is either a folder or a bucket.
type MirrorPlace struct {
	Documents string `toml:"documents"`
	BucketPlace
}

// all returns every archive's place, the first too.
func (p Place) all() (all []MirrorPlace) {
	if p.Documents != "" {
		all = append(all, MirrorPlace{Documents: p.Documents})
	}
	if p.Bucket != nil {
		all = append(all, MirrorPlace{BucketPlace: *p.Bucket})
	}
	return append(all, p.Mirrors...)
}

// Paths returns the fields that name a file or a folder.
func (p *Place) Paths() []*string {
	paths := []*string{&p.Documents}
	if p.Bucket != nil {
		paths = append(paths, &p.Bucket.Credentials)
	}
	for i := range p.Mirrors {
		paths = append(paths, &p.Mirrors[i].Documents, &p.Mirrors[i].Credentials)
	}
	return paths
}

// Folders returns the archives that are folders.
func (p Place) Folders() (folders []string) {
	for _, one := range p.all() {
		if one.Documents != "" {
			folders = append(folders, one.Documents)
		}
	}
	return folders
}

// Check fails unless there are enough archives, each in a place of its own.
func (p Place) Check() error {
	all := p.all()
	switch {
	case p.Documents != "" && p.Bucket != nil:
		return errors.New("the first archive is in one place: write either documents or [bucket] as a [[mirror]]")
	case p.Documents == "" && p.Bucket == nil:
		return errNoArchive
	case len(all) == 1 && !p.OneArchive:
		return errOneArchive
	case len(all) > 1 && p.OneArchive:
		return errors.New("there is a [[mirror]], so remove one_archive")
	case len(all) > maxArchives:
		return fmt.Errorf("there can be %d archives: remove a [[mirror]]", maxArchives)
	}
	for i, one := range all {
		if (one.Documents == "") == (one.BucketPlace == BucketPlace{}) {
			return errors.New("give each archive either a url and credentials, or documents")
		}
		if slices.ContainsFunc(all[:i], one.overlaps) {
			return fmt.Errorf("%s%s is in the same place as another archive: choose another disk, or another provider", one.Documents, one.URL)
		}
	}
	return nil
}

// overlaps sees what the file shows. The probe finds one place under two names.
func (m MirrorPlace) overlaps(other MirrorPlace) bool {
	if m.Documents == "" || other.Documents == "" {
		return strings.TrimRight(m.URL, "/") == strings.TrimRight(other.URL, "/")
	}
	within := func(inner, outer string) bool {
		path, err := filepath.Rel(outer, inner)
		return err == nil && filepath.IsLocal(path)
	}
	return within(m.Documents, other.Documents) || within(other.Documents, m.Documents)
}

// Open returns the archives as one, or nil if there is none. It makes a folder that is not there.
func (p Place) Open() (Archive, error) {
	var err error
	for _, folder := range p.Folders() {
		err = errors.Join(err, durable.MkdirAll(folder, 0o700))
	}
	a, unopened := p.Without(nil)
	return a, errors.Join(err, unopened)
}

// Existing is Open, but leaves out the folders that are not there. Made now, they might belong to another user than the desk's.
func (p Place) Existing() (a Archive, unmade []string, err error) {
	for _, folder := range p.Folders() {
		if _, err := os.Stat(folder); errors.Is(err, os.ErrNotExist) {
			unmade = append(unmade, folder)
		}
	}
	a, err = p.Without(unmade)
	return a, unmade, err
}

// Without is Open, but leaves some folders out, and makes none.
func (p Place) Without(folders []string) (Archive, error) {
	var copies []Archive
	for _, one := range p.all() {
		switch {
		case one.Documents == "":
			bucket, err := one.open()
			if err != nil {
				return nil, err
			}
			copies = append(copies, bucket)
		case !slices.Contains(folders, one.Documents):
			copies = append(copies, Folder(one.Documents))
		}
	}
	if copies == nil {
		return nil, nil
	}
	return Mirror(copies...), nil
}

func (p BucketPlace) open() (*Bucket, error) {
	text, err := settings.ReadText(p.Credentials)
	keys := strings.Fields(string(text))
	if err != nil || len(keys) != 2 {
		return nil, errors.Join(errors.New("set each bucket's credentials to a file of two lines: the access key, then the secret key"), err)
	}
	return NewBucket(BucketConfig{URL: p.URL, Region: p.Region, AccessKey: keys[0], SecretKey: keys[1]})
}
