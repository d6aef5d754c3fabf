package convert

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/migrate"
)

type nodeArgs struct {
	File       string `arg:"" help:"The file that the node is started with: a desk's, or for any other service an intake node's."`
	OldArchive string `placeholder:"FILE" help:"For level 1, whose documents must be copied to a new folder or bucket: a desk's file that names the old one."`
	AcceptLoss bool   `help:"Go on without the documents that a backup lacks, or that level 1's old folder or bucket has lost."`
}

// A node is the one whose key and settings a conversion goes by.
type node struct {
	nodeArgs
	intake intake.Config
	desk   *deskFile // nil unless it is a newsroom's
	memos  *migrate.Memos
}

// deskFile is as much of a desk's file as a conversion needs.
type deskFile struct {
	Intake string `toml:"intake"`
	archive.Place
}

// readDeskFile returns nil for an intake node's file.
func readDeskFile(path string) (*deskFile, error) {
	text, err := settings.ReadText(path)
	if err != nil {
		return nil, err
	}
	var desk deskFile
	if err := toml.Unmarshal(text, &desk); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if desk.Intake == "" {
		return nil, nil
	}
	settings.Resolve(path, append(desk.Paths(), &desk.Intake)...)
	return &desk, nil
}

func (a nodeArgs) load() (n *node, err error) {
	n = &node{nodeArgs: a}
	n.desk, err = readDeskFile(a.File)
	if err != nil {
		return nil, err
	}
	path := a.File
	if n.desk != nil {
		path = n.desk.Intake
	}
	n.intake, err = intake.LoadConfig(path)
	if err != nil {
		return nil, err
	}
	n.memos = new(migrate.Memos)
	return n, nil
}

// archive returns nil if the newsroom has none. It is opened only for level 1.
func (n *node) archive(level int) (*migrate.Archive, error) {
	if n.desk.Documents == "" && n.desk.Bucket == nil {
		return nil, nil
	}
	if level > 1 {
		return new(migrate.Archive), nil
	}
	old, err := n.oldArchive()
	if err != nil {
		return nil, err
	}
	fresh, err := n.desk.Open()
	if err != nil {
		return nil, err
	}
	return &migrate.Archive{Old: old, Put: fresh.Put, AcceptLoss: n.AcceptLoss}, nil
}

var errOneArchive = errors.New("at level 1 the documents must be copied: name a new folder or bucket in the desk's file, and give --old-archive a copy of that file which names the old one")

// oldArchive returns what reads a part as level 1 stored it.
func (n *node) oldArchive() (func(ctx context.Context, name string, n int) ([]byte, error), error) {
	if n.OldArchive == "" {
		return nil, errOneArchive
	}
	old, err := readDeskFile(n.OldArchive)
	switch {
	case err != nil:
		return nil, err
	case old == nil, old.Documents == "" && old.Bucket == nil, sameBucket(old, n.desk), sameFolder(old.Documents, n.desk.Documents):
		return nil, errOneArchive
	case old.Bucket == nil:
		return func(_ context.Context, name string, n int) ([]byte, error) {
			return os.ReadFile(filepath.Join(old.Documents, name, strconv.Itoa(n)))
		}, nil
	}
	bucket, err := old.Open()
	if err != nil {
		return nil, err
	}
	return archive.Copies(bucket)[0].(*archive.Bucket).Object, nil
}

func sameBucket(a, b *deskFile) bool {
	return a.Bucket != nil && b.Bucket != nil && path.Clean(a.Bucket.URL) == path.Clean(b.Bucket.URL)
}

func sameFolder(a, b string) bool {
	first, _ := os.Stat(a) // one that is not there is no other
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

// findMemos gives the conversion the newsroom's archive, and the keys to the editors' memos there.
func (n *node) findMemos() (err error) {
	if n.memos.Live != nil {
		return nil
	}
	var noDeskKeys, noStoreKeys error
	n.memos.Live, _, err = n.desk.Existing()
	n.memos.DeskKeys, noDeskKeys = n.everyKey("lanternpost desk")
	n.memos.StoreKeys, noStoreKeys = n.everyKey("lanternpost key store")
	return errors.Join(err, noDeskKeys, noStoreKeys)
}

// everyKey returns the present key for a purpose, and those from before each revocation.
func (n *node) everyKey(purpose string) ([][32]byte, error) {
	present, err := intake.DeriveKey(n.intake.Key, purpose)
	if err != nil {
		return nil, err
	}
	revoked, err := intake.RevokedKeys(n.intake.Key, purpose)
	return append(revoked, present), err
}
