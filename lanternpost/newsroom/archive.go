package newsroom

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"example.org/wick/internal/durable"
	"example.org/wick/lanternpost/internal/format"
)

// An Archive keeps the parts of documents outside the spool. It sees only
// ciphertext and random names. Every node must be given the same one.
type Archive interface {
	// Put stores a part, replacing any earlier copy. Their numbers have gaps. It returns nil only once
	// the part would survive a power cut.
	Put(ctx context.Context, document string, n int, part []byte) error
	Get(ctx context.Context, document string, n int) ([]byte, error)
	// Delete removes all of a document's parts, if it has any.
	Delete(ctx context.Context, document string) error
}

// A Folder is an archive in a local directory, for a newsroom of one node.
type Folder string

// Put implements Archive.
func (f Folder) Put(_ context.Context, document string, n int, part []byte) error {
	dir := filepath.Join(string(f), document)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	tmp, err := os.CreateTemp(dir, "partial")
	if err != nil {
		return err
	}
	_, err = tmp.Write(part)
	err = errors.Join(err, tmp.Sync(), tmp.Close())
	if err == nil {
		err = os.Rename(tmp.Name(), filepath.Join(dir, strconv.Itoa(n)))
	}
	if err != nil {
		os.Remove(tmp.Name())
		return err
	}
	// This part, or an earlier try, may have made the directories too.
	return errors.Join(durable.SyncDir(dir), durable.SyncDir(string(f)), durable.SyncDir(filepath.Dir(string(f))))
}

// Get implements Archive.
func (f Folder) Get(_ context.Context, document string, n int) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(f), document, strconv.Itoa(n)))
}

// Delete implements Archive.
func (f Folder) Delete(_ context.Context, document string) error {
	return os.RemoveAll(filepath.Join(string(f), document))
}

// BucketConfig says where an S3-compatible bucket is.
type BucketConfig struct {
	URL       string // https://host/bucket
	Region    string // may be empty
	AccessKey string
	SecretKey string
}

// A Bucket is an archive in an S3-compatible store, for a cluster.
type Bucket struct {
	client *minio.Client
	name   string
}

// NewBucket returns the archive in a bucket, without contacting it: a store
// that is down must delay uploads, not keep the newsroom from starting.
func NewBucket(cfg BucketConfig) (*Bucket, error) {
	u, err := url.Parse(cfg.URL)
	isWeb := err == nil && (u.Scheme == "https" || u.Scheme == "http")
	if !isWeb || s3utils.CheckValidBucketName(strings.Trim(u.Path, "/")) != nil {
		return nil, errors.New("a bucket's url looks like https://s3.example.org/name: correct it")
	}
	client, err := minio.New(u.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(cfg.AccessKey, cfg.SecretKey, ""),
		Secure: u.Scheme == "https",
		Region: cfg.Region,
	})
	if err != nil {
		return nil, err
	}
	return &Bucket{client, strings.Trim(u.Path, "/")}, nil
}

// Put implements Archive.
func (b *Bucket) Put(ctx context.Context, document string, n int, part []byte) error {
	_, err := b.client.PutObject(ctx, b.name, document+"/"+strconv.Itoa(n), bytes.NewReader(part), int64(len(part)),
		minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true})
	return err
}

// Get implements Archive.
func (b *Bucket) Get(ctx context.Context, document string, n int) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, document+"/"+strconv.Itoa(n), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(io.LimitReader(object, format.SealedPartSize))
}

// Delete implements Archive.
func (b *Bucket) Delete(ctx context.Context, document string) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: document + "/"}) {
		if object.Err != nil {
			return object.Err
		}
		if err := b.client.RemoveObject(ctx, b.name, object.Key, minio.RemoveObjectOptions{}); err != nil {
			return err
		}
	}
	return ctx.Err()
}
