package main

// As much of S3 as the desk needs, over a folder. Or else a real server answers, and the folder only follows what that has taken.

import (
	"bytes"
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

type bucket struct {
	dir     string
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
	key := strings.Trim(strings.TrimPrefix(r.URL.Path, "/tips"), "/")
	path := filepath.Join(b.dir, key)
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

// realServer is where the command in BUCKET_SERVER must listen, once it has a bucket "tips" for the keys "access" and "secret".
const realServer = "127.0.0.1:8333"

func (w *world) startRealServer(script string) {
	if w.restore || w.rot {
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
