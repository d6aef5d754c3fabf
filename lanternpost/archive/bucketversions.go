package archive

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

// ErrKeepsVersions means that a bucket only hides what it is told to delete.
var ErrKeepsVersions = errors.New("the bucket keeps old versions, and so the size and the time of every deleted document: " +
	"suspend its versioning, remove the old versions, and let the desk's key list and delete versions; or use a bucket that has none")

// A versionWatch reads in the answer to each deletion whether that deleted anything. To ask
// the bucket for its settings would take a right that a desk's key need not have.
type versionWatch struct {
	next http.RoundTripper
	kept atomic.Bool // the last deletion did not
	// With versioning suspended, a deletion only hides a part that was stored before that.
	suspended atomic.Bool
	denied    atomic.Bool // the key may not list or delete such versions
}

func (w *versionWatch) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := w.next.RoundTrip(request)
	if err == nil && request.Method == http.MethodDelete && !request.URL.Query().Has("versionId") && answer.StatusCode == http.StatusNoContent {
		// With versioning suspended, the marker is the version "null".
		version := answer.Header.Get("X-Amz-Version-Id")
		w.kept.Store(answer.Header.Get("X-Amz-Delete-Marker") == "true" && version != "" && version != "null")
		if answer.Header.Get("X-Amz-Delete-Marker") == "true" {
			w.suspended.Store(!w.kept.Load())
		}
	}
	return answer, err
}

// deleteVersions removes what a deletion has only hidden. If the key may not, the checks say so, and deletions go on.
func (b *Bucket) deleteVersions(ctx context.Context, prefix string) (err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, WithVersions: true}) {
		err = object.Err
		if err == nil && !object.IsDeleteMarker { // without its marker, an older version would show again
			err = b.client.RemoveObject(ctx, b.name, object.Key, minio.RemoveObjectOptions{VersionID: object.VersionID})
		}
		if err != nil {
			break
		}
	}
	denied := minio.ToErrorResponse(err).Code == minio.AccessDenied
	if err == nil || denied {
		b.versions.denied.Store(denied)
		return ctx.Err()
	}
	return err
}

// checkDeletes fails if the last thing that was deleted from an archive is still there, as an old version.
func checkDeletes(a Archive) error {
	return inEach(a, func(one Archive) error {
		if bucket, is := one.(*Bucket); is && (bucket.versions.kept.Load() || bucket.versions.denied.Load()) {
			return ErrKeepsVersions
		}
		return nil
	})
}
