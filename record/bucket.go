package main

// As much of S3 as the desk needs, over a folder.

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

type bucket struct {
	dir     string
	mu      sync.Mutex
	failing atomic.Value // "", "503", "403", "hang", or "deny", which does the work and then says 500
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}
	body, err := io.ReadAll(r.Body)
	within(100, func() bool { return b.failing.Load() != "hang" })
	mode := b.failing.Load()
	switch {
	case err != nil || mode == "503":
		refuse(503, "ServiceUnavailable")
		return
	case mode == "403":
		refuse(403, "AccessDenied")
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	key := strings.Trim(strings.TrimPrefix(r.URL.Path, "/tips"), "/")
	path := filepath.Join(b.dir, key)
	w.Header().Set("ETag", `"0"`)
	w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
	switch {
	case key == "":
		b.list(w, r.FormValue("prefix"), r.FormValue("continuation-token"))
	case r.Method == "PUT":
		must(os.MkdirAll(filepath.Dir(path), 0o700))
		must(os.WriteFile(path, body, 0o600))
		if mode == "deny" {
			refuse(500, "InternalError")
		}
	case r.Method == "DELETE":
		os.Remove(path)
		os.Remove(filepath.Dir(path))
		w.WriteHeader(204)
	default:
		stored, err := os.ReadFile(path)
		if err != nil {
			refuse(404, "NoSuchKey")
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(stored)))
		w.Write(stored)
	}
}

func (b *bucket) list(w io.Writer, prefix, after string) {
	var keys []string
	for _, file := range filesIn(filepath.Join(b.dir, prefix)) {
		if key := prefix + file; key > after {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	const page = 100
	fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>", len(keys) > page)
	if len(keys) > page {
		keys = keys[:page]
		fmt.Fprintf(w, "<NextContinuationToken>%s</NextContinuationToken>", keys[page-1])
	}
	for _, key := range keys {
		fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func filesIn(dir string) (files []string) {
	fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			files = append(files, path)
		}
		return nil
	})
	return files
}
