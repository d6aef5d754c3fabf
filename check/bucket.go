package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const bucketName = "tips"

// The ways in which the bucket fails, while bucketFile names one.
const (
	bucketBusy     = "answers 503"
	bucketWrongKey = "answers 403"
	bucketHangs    = "never answers"
	bucketHangsUp  = "hangs up"
	bucketUnsure   = "does as it is told, and answers 500"
)

var bucketFailures = []string{bucketBusy, bucketWrongKey, bucketHangs, bucketHangsUp, bucketUnsure}

// serveBucket keeps the newsroom's documents, and looks at what it is given.
func (c *editorCmd) serveBucket() error {
	store := s3mem.New()
	if err := store.CreateBucket(bucketName); err != nil {
		return err
	}
	s3 := gofakes3.New(store, gofakes3.WithTimeSkewLimit(0)).Server()
	return http.ListenAndServe(c.plan.Bucket, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if bytes.Contains(body, []byte(canary)) {
			c.record.write(line{Kind: found, Text: "a document, not encrypted, is in the bucket"})
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		failure, _ := os.ReadFile(filepath.Join(c.Records, bucketFile))
		switch string(failure) {
		case bucketBusy:
			w.WriteHeader(http.StatusServiceUnavailable)
		case bucketWrongKey:
			w.WriteHeader(http.StatusForbidden)
		case bucketHangs:
			<-r.Context().Done() // even once the bucket works again, as when a connection's far end has vanished
		case bucketHangsUp:
			panic(http.ErrAbortHandler)
		case bucketUnsure:
			s3.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusInternalServerError)
		default:
			s3.ServeHTTP(w, r)
		}
	}))
}
