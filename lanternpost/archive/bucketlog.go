package archive

import (
	"context"
	"net"

	"github.com/minio/minio-go/v7"

	"example.org/wick/intake"
)

// maxLogObject is more than [intake.Archive] is ever given.
const maxLogObject = 18 << 20

// A bucketLog keeps the log's objects in a bucket, under their own names.
type bucketLog struct{ bucket *Bucket }

// Logs implements Archive.
func (b *Bucket) Logs() []intake.Archive { return []intake.Archive{bucketLog{b}} }

func (l bucketLog) Put(ctx context.Context, name string, body []byte) error {
	return l.bucket.put(ctx, name, body)
}

func (l bucketLog) Get(ctx context.Context, name string) ([]byte, error) {
	return l.bucket.get(ctx, name, maxLogObject)
}

func (l bucketLog) List(ctx context.Context, folder, after string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: folder, StartAfter: after, Recursive: true}
	for object := range l.bucket.client.ListObjectsIter(ctx, l.bucket.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		if object.Key > after { // a store that starts from the beginning is only slower
			names = append(names, object.Key)
		}
	}
	return names, ctx.Err()
}

func (l bucketLog) Delete(ctx context.Context, name string) error {
	if err := l.bucket.remove(ctx, name, ""); err != nil {
		return err
	}
	return l.bucket.deleteVersions(ctx, name, func(key string) bool { return key == name })
}

// Local takes a store on this machine for the operator's own, as a folder is.
func (l bucketLog) Local() bool {
	host := l.bucket.client.EndpointURL().Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func (l bucketLog) String() string { return l.bucket.String() }
