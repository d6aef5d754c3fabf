package archive

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// maxStoreAnswer is more than a page of a listing takes.
const maxStoreAnswer = 16 << 20

var errNotTheStore = errors.New("something answers at the bucket's address that is not the store: look at any proxy in front of it")

// onlyTheStore fails an answer that S3 would not give. A proxy with no store behind it may answer 404, or 200 with a page
// of its own or with nothing. The bucket's client would take those for "no such part", "none listed", "stored" and "deleted".
type onlyTheStore struct{ next http.RoundTripper }

func (t onlyTheStore) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	succeeded := answer.StatusCode/100 == 2
	isPart := request.Method == http.MethodGet && request.URL.RawQuery == "" // its checksum speaks for it
	if succeeded && isPart || !succeeded && answer.StatusCode != http.StatusNotFound {
		return answer, nil
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxStoreAnswer))
	if err != nil {
		return nil, err
	}
	if !isStoresAnswer(request.Method, answer, body) {
		return nil, fmt.Errorf("%s: %w", answer.Status, errNotTheStore)
	}
	checked := *answer
	checked.Body = io.NopCloser(bytes.NewReader(body))
	return &checked, nil
}

func isStoresAnswer(method string, answer *http.Response, body []byte) bool {
	var document struct{ XMLName xml.Name }
	isXML := xml.Unmarshal(body, &document) == nil
	switch {
	case answer.StatusCode == http.StatusNotFound:
		return isXML && document.XMLName.Local == "Error"
	case method == http.MethodPut:
		return len(bytes.TrimSpace(body)) == 0 && answer.Header.Get("ETag") != ""
	case method == http.MethodDelete:
		return answer.StatusCode == http.StatusNoContent
	}
	return isXML && slices.Contains(storeDocuments, document.XMLName.Local)
}

// storeDocuments are the roots of what a store answers with. SeaweedFS gives its region in a CreateBucketConfiguration.
var storeDocuments = []string{
	"ListBucketResult", "ListBucketV2Result", "ListVersionsResult", "ListBucketVersionsResult",
	"LocationConstraint", "CreateBucketConfiguration", "VersioningConfiguration", "DeleteResult",
}
