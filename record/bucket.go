package main

// As much of S3 as the desk needs, over a folder. Or else a real server answers, and the folder only follows what that has taken.

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// bucketNames are the two archives. A fault strikes both unless it says otherwise, since the desks can only do better while one works.
var bucketNames = []string{"tips", "mirror"}

type bucket struct {
	dir     string // has a folder for each of bucketNames
	real    bool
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
	name, key, _ := strings.Cut(strings.Trim(r.URL.Path, "/"), "/")
	path := filepath.Join(b.dir, name, key)
	if b.real {
		b.forward(w, r, body, path, mode == "deny")
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	w.Header().Set("ETag", `"0"`)
	w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
	switch {
	case key == "":
		listBucket(w, path, r.FormValue("prefix"), cmp.Or(r.FormValue("continuation-token"), r.FormValue("start-after")))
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

// replace changes a part in both archives at once, or removes it if there is no text.
func (b *bucket) replace(key string, text []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range bucketNames {
		if text == nil {
			os.Remove(filepath.Join(b.dir, name, key))
		} else {
			os.WriteFile(filepath.Join(b.dir, name, key), text, 0o600)
		}
	}
}

// realServer is where the command in BUCKET_SERVER must listen, once it has the buckets "tips" and "mirror" for the keys "access" and "secret".
const realServer = "127.0.0.1:8333"

func (w *world) startRealServer(script string) {
	if w.restore || w.rot || w.losesArchives {
		must(fmt.Errorf("the shape %s changes the bucket's folder, so it cannot have a real server", w.name))
	}
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir = w.dir
	cmd.Stdout = w.log("s3")
	cmd.Stderr = cmd.Stdout
	must(cmd.Start())
	var err error
	within(90, func() bool {
		var conn net.Conn
		conn, err = net.Dial("tcp", realServer)
		return err == nil && conn.Close() == nil
	})
	must(err)
	w.bucket.real = true
}

func (b *bucket) forward(w http.ResponseWriter, r *http.Request, body []byte, path string, deny bool) {
	out, err := http.NewRequest(r.Method, "http://"+realServer+r.RequestURI, bytes.NewReader(body))
	must(err)
	out.Host = r.Host
	out.Header = r.Header
	resp, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(out)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer resp.Body.Close()
	switch {
	case resp.StatusCode >= 300:
	case r.Method == "PUT":
		must(os.MkdirAll(filepath.Dir(path), 0o700))
		must(os.WriteFile(path, body, 0o600))
	case r.Method == "DELETE":
		os.Remove(path)
	}
	if deny && r.Method == "PUT" {
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	maps.Copy(w.Header(), resp.Header)
	w.WriteHeader(resp.StatusCode)
	io.Copy(w, resp.Body)
}

func listBucket(w io.Writer, dir, prefix, after string) {
	var keys []string
	for _, file := range filesIn(filepath.Join(dir, prefix)) {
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
