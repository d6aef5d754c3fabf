package archive

import (
	"errors"
	"net/http"
	"sync/atomic"
)

// ErrKeepsVersions means that a bucket only hides what it is told to delete.
var ErrKeepsVersions = errors.New("the bucket keeps old versions, and so the size and the time of every deleted document: " +
	"suspend its versioning and remove the old versions, or move to a bucket that has none")

// A versionWatch reads in the answer to each deletion whether that deleted anything. To ask
// the bucket for its settings would take a right that a desk's key need not have.
type versionWatch struct {
	next http.RoundTripper
	kept atomic.Bool // the last deletion did not
}

func (w *versionWatch) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := w.next.RoundTrip(request)
	if err == nil && request.Method == http.MethodDelete && answer.StatusCode == http.StatusNoContent {
		// With versioning suspended, the marker is the version "null", and takes the part's place.
		version := answer.Header.Get("X-Amz-Version-Id")
		w.kept.Store(answer.Header.Get("X-Amz-Delete-Marker") == "true" && version != "" && version != "null")
	}
	return answer, err
}

// checkDeletes fails if the last thing that was deleted from an archive is still there, as an old version.
func checkDeletes(a Archive) error {
	if bucket, is := a.(*Bucket); is && bucket.versions.kept.Load() {
		return ErrKeepsVersions
	}
	return nil
}
