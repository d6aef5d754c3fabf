package archive

import (
	"errors"
	"strings"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
)

// A Place is where a desk's file says that the archive is.
type Place struct {
	// Documents or Bucket moves documents and old history out of the spool, which a full line otherwise fills in half an hour. Off because
	// only the operator can name a place. Set one for any busy line. See journal/folding.md.
	Documents string `toml:"documents"`
	Bucket    *struct {
		URL         string `toml:"url"`
		Region      string `toml:"region"`
		Credentials string `toml:"credentials"`
	} `toml:"bucket"`
}

// Paths returns the fields that name a file or a folder.
func (p *Place) Paths() []*string {
	if p.Bucket == nil {
		return []*string{&p.Documents}
	}
	return []*string{&p.Documents, &p.Bucket.Credentials}
}

// Open returns the archive, or nil if there is none. It makes a folder that is not there.
func (p Place) Open() (Archive, error) {
	if p.Documents != "" {
		return Folder(p.Documents), durable.MkdirAll(p.Documents, 0o700)
	}
	if p.Bucket == nil {
		return nil, nil
	}
	text, err := settings.ReadText(p.Bucket.Credentials)
	keys := strings.Fields(string(text))
	if err != nil || len(keys) != 2 {
		return nil, errors.Join(errors.New("set the bucket's credentials to a file of two lines: the access key, then the secret key"), err)
	}
	return NewBucket(BucketConfig{URL: p.Bucket.URL, Region: p.Bucket.Region, AccessKey: keys[0], SecretKey: keys[1]})
}
