package archive

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/must"
)

// ClearMarkers is for the tests outside the package.
var ClearMarkers = (*Bucket).clearMarkers

func TestABucketWorksThoughTheMachinesClockIsWrong(t *testing.T) {
	t.Parallel()
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	s3 := gofakes3.New(store, gofakes3.WithTimeSkewLimit(0)).Server()
	var skew atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(time.Duration(skew.Load()))
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		dated, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
		// With no skew, this compares our signature with that of the bucket's client.
		if ours := (&storeClock{secretKey: "secret"}).signAt(r, dated); ours == r || ours.Header.Get("Authorization") != r.Header.Get("Authorization") {
			t.Errorf("%s %s has another signature", r.Method, r.URL)
		}
		if now.Sub(dated).Abs() > 15*time.Minute {
			http.Error(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>", http.StatusForbidden)
			return
		}
		s3.ServeHTTP(w, r)
	}))
	defer server.Close()
	bucket := must.Get(NewBucket(BucketConfig{URL: server.URL + "/tips", AccessKey: "access", SecretKey: "secret"}))(t)
	for _, by := range []time.Duration{20 * time.Minute, -400 * 24 * time.Hour, 0} {
		skew.Store(int64(by))
		must.Succeed(t, Check(t.Context(), bucket))
	}
}
