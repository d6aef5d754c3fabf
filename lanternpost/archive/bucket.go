package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"example.org/wick/internal/base/netio"
)

// BucketConfig says where an S3-compatible bucket is.
type BucketConfig struct {
	URL       string // https://host/bucket
	Region    string // may be empty
	AccessKey string
	SecretKey string
}

// A Bucket is an archive in an S3-compatible store, for a cluster.
type Bucket struct {
	client   *minio.Client
	name     string
	versions *versionWatch
}

// connectTimeout is that of minio's own dialer.
const connectTimeout = 30 * time.Second

// NewBucket returns the archive in a bucket, without contacting it: a store
// that is down must delay uploads, not keep the newsroom from starting.
func NewBucket(cfg BucketConfig) (*Bucket, error) {
	u, err := url.Parse(cfg.URL)
	isWeb := err == nil && (u.Scheme == "https" || u.Scheme == "http")
	if !isWeb || s3utils.CheckValidBucketName(strings.Trim(u.Path, "/")) != nil {
		return nil, errors.New("a bucket's url looks like https://s3.example.org/name: correct it")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.DialContext = netio.DialWithin(connectTimeout)
	versions := &versionWatch{next: onlyTheStore{&storeClock{next: progressWatch{transport}, secretKey: cfg.SecretKey}}}
	client, err := minio.New(u.Host, &minio.Options{
		Creds:     credentials.NewStaticV4(cfg.AccessKey, cfg.SecretKey, ""),
		Secure:    u.Scheme == "https",
		Region:    cfg.Region,
		Transport: versions,
	})
	if err != nil {
		return nil, err
	}
	return &Bucket{client, strings.Trim(u.Path, "/"), versions}, nil
}

// String implements Archive.
func (b *Bucket) String() string { return b.client.EndpointURL().JoinPath(b.name).String() }

// Put implements Archive.
func (b *Bucket) Put(ctx context.Context, name string, n int, part []byte) error {
	stored := withSum(part)
	if int64(len(stored)) > maxStored(name) {
		return fmt.Errorf("%s/%d has %d bytes, which is more than would be read back", name, n, len(stored))
	}
	return b.put(ctx, name+"/"+strconv.Itoa(n), stored)
}

func (b *Bucket) put(ctx context.Context, key string, stored []byte) error {
	// One request takes 5 GiB, and unlike an upload in parts it leaves nothing behind if it fails.
	_, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(stored), int64(len(stored)),
		minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, DisableMultipart: true})
	return err
}

// Get implements Archive.
func (b *Bucket) Get(ctx context.Context, name string, n int) ([]byte, error) {
	stored, err := b.Object(ctx, name, n)
	part, err := checkSum(stored, err)
	if err == ErrLost {
		err = b.confirmDamage(ctx, name, name+"/"+strconv.Itoa(n), len(stored))
	}
	return part, err
}

// Object returns a part as it is stored, with no check.
func (b *Bucket) Object(ctx context.Context, name string, n int) ([]byte, error) {
	return b.get(ctx, name+"/"+strconv.Itoa(n), maxStored(name))
}

func (b *Bucket) get(ctx context.Context, key string, limit int64) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	stored, err := io.ReadAll(io.LimitReader(object, limit))
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return stored, err
}

// confirmDamage returns [ErrLost] only if the store lists what was read, or an empty part. A proxy's page has no checksum either.
func (b *Bucket) confirmDamage(ctx context.Context, name, key string, read int) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: name + "/"}) {
		if object.Err != nil {
			return object.Err
		}
		if object.Key == key && (object.Size == 0 || min(object.Size, maxStored(name)) == int64(read)) {
			return ErrLost
		}
	}
	return errNotTheStore
}

// Numbers implements Archive.
func (b *Bucket) Numbers(ctx context.Context, name string) (numbers []int, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: name + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if p, ok := parsePart(object.Key); ok {
			numbers = append(numbers, p.Number)
		}
	}
	return numbers, ctx.Err()
}

// Parts implements Archive.
func (b *Bucket) Parts(ctx context.Context) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Recursive: true}) {
			if p, ok := parsePart(object.Key); (ok || object.Err != nil) && !yield(p, object.Err) {
				return
			}
		}
		if ctx.Err() != nil {
			yield(Part{}, ctx.Err())
		}
	}
}
