package archive

import (
	"errors"
	"net/http"
	"sync/atomic"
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
	// MinIO tells of that marker only when the object is asked for.
	if err == nil && answer.StatusCode == http.StatusNotFound && answer.Header.Get("X-Amz-Delete-Marker") == "true" && answer.Header.Get("X-Amz-Version-Id") == "null" {
		w.suspended.Store(!w.kept.Load())
	}
	return answer, err
}

// checkDeletes fails if the last thing that was deleted from an archive is still there, as an old version.
func checkDeletes(a Archive) error {
	return inEach(a, func(one Archive) error {
		if bucket, is := unguarded(one).(*Bucket); is && (bucket.versions.kept.Load() || bucket.versions.denied.Load()) {
			return ErrKeepsVersions
		}
		return nil
	})
}
