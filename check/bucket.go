package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strconv"

	"github.com/johannesboyne/gofakes3"
)

// The two archives fail together, since the desks can only do better while one works.
const (
	bucketName = "tips"
	mirrorName = "mirror"
)

var bucketNames = []string{bucketName, mirrorName}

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
	if err := errors.Join(c.store.CreateBucket(bucketName), c.store.CreateBucket(mirrorName)); err != nil {
		return err
	}
	s3 := gofakes3.New(c.store, gofakes3.WithTimeSkewLimit(0)).Server()
	return http.ListenAndServe(c.plan.Bucket, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if bytes.Contains(body, []byte(canary)) {
			c.record.write(line{Kind: found, Text: "a document, not encrypted, is in the bucket"})
		}
		if r.Method == http.MethodPut && isSegment(partNumber(r.URL.Path), len(body)) {
			c.record.write(line{Kind: folded})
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

// isSegment tells history from the rest. The number of a document's part ends in its length, and all else has the number 0.
func isSegment(number, size int) bool {
	const mostOverhead = 256
	overhead := size - number%(1<<18)
	return number > 0 && (overhead < 0 || overhead > mostOverhead)
}

func partNumber(key string) int {
	n, _ := strconv.Atoi(path.Base(key))
	return n
}

func (c *editorCmd) bucketKeys(bucket string) (keys []string) {
	list, err := c.store.ListBucket(bucket, nil, gofakes3.ListBucketPage{})
	if err != nil {
		log.Fatal(err)
	}
	for _, object := range list.Contents {
		keys = append(keys, object.Key)
	}
	return keys
}

// emptyBucket waits to be told, and then loses everything.
func (c *editorCmd) emptyBucket(ctx context.Context) {
	if !c.record.await(ctx, emptyFile) {
		return
	}
	for _, bucket := range bucketNames {
		if _, err := c.store.DeleteMulti(bucket, c.bucketKeys(bucket)...); err != nil {
			log.Fatal(err)
		}
	}
	if err := c.record.answer(emptied); err != nil {
		log.Fatal(err)
	}
}
