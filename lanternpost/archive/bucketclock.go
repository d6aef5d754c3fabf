package archive

// A store refuses a request that is dated over 15 minutes from its own time, and a desk must work with a wrong clock.
// The bucket's client can sign only with the machine's clock, so this file signs again (AWS Signature Version 4).

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// mostSkew is well within what stores allow.
const mostSkew = 2 * time.Minute

var errSkewed = errors.New("this machine's clock differs from the store's, whose time is used from now on")

// signedAs takes from a signature the access key, the region and the names of the headers.
var signedAs = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=(.*)/\d{8}/([^/]*)/s3/aws4_request, ?SignedHeaders=([^,]*),`)

// A storeClock dates requests by the time that the store gave in a refusal.
type storeClock struct {
	next      http.RoundTripper
	secretKey string
	offset    atomic.Int64 // from the machine's clock
}

func (c *storeClock) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := c.try(request)
	if err == errSkewed && (request.Body == nil || request.Body == http.NoBody) { // the client itself sends a body again
		return c.try(request)
	}
	return answer, err
}

func (c *storeClock) try(request *http.Request) (*http.Response, error) {
	offset := time.Duration(c.offset.Load())
	if offset.Abs() > mostSkew {
		request = c.signAt(request, time.Now().Add(offset))
	}
	answer, err := c.next.RoundTrip(request)
	if err != nil || answer.StatusCode != http.StatusForbidden && answer.StatusCode != http.StatusBadRequest {
		return answer, err
	}
	theirs, err := http.ParseTime(answer.Header.Get("Date"))
	if err != nil || theirs.Sub(time.Now().Add(offset)).Abs() <= mostSkew {
		return answer, nil
	}
	c.offset.Store(int64(time.Until(theirs)))
	answer.Body.Close()
	return nil, errSkewed
}

func (c *storeClock) signAt(request *http.Request, at time.Time) *http.Request {
	found := signedAs.FindStringSubmatch(request.Header.Get("Authorization"))
	if found == nil {
		return request
	}
	accessKey := found[1]
	region := found[2]
	names := found[3]
	date := at.UTC().Format("20060102T150405Z")
	request = request.Clone(request.Context())
	request.Header.Set("X-Amz-Date", date)

	canonical := []string{request.Method, s3utils.EncodePath(request.URL.Path), request.URL.RawQuery}
	for name := range strings.SplitSeq(names, ";") {
		value := strings.Join(strings.Fields(request.Header.Get(name)), " ")
		if name == "host" {
			value = cmp.Or(request.Host, request.URL.Host)
		}
		canonical = append(canonical, name+":"+value)
	}
	canonical = append(canonical, "", names, cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), "UNSIGNED-PAYLOAD"))
	scope := []string{date[:8], region, "s3", "aws4_request"}
	signed := fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", date, strings.Join(scope, "/"), sha256.Sum256([]byte(strings.Join(canonical, "\n"))))
	signature := []byte("AWS4" + c.secretKey)
	for _, text := range append(scope, signed) {
		mac := hmac.New(sha256.New, signature)
		mac.Write([]byte(text))
		signature = mac.Sum(nil)
	}
	request.Header.Set("Authorization",
		fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", accessKey, strings.Join(scope, "/"), names, signature))
	return request
}
