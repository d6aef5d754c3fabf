package lab

// The intake's archives are two buckets, as in the guide, reached with the desk's own client. A small server
// stands in for the providers', and keeps their objects in folders, synced. There is one beside each
// district's editors, where no fault strikes, and each has a share of the names, so that the archive grows
// with the run. Their CPU counts as the intake's.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// bucketNames keep strangers out, as the token does at the other ports.
func (l *Layout) bucketNames() []string {
	return []string{strings.ToLower(l.Token), strings.ToLower(l.Token) + "-mirror"}
}

func (p *process) runArchive(ctx context.Context) error {
	listener, err := net.Listen("tcp", p.layout.listenAddress(p.self, linkPort))
	if err != nil {
		return err
	}
	server := &http.Server{ReadHeaderTimeout: boardTimeout, Handler: serveBuckets(p.Disk, p.layout.bucketNames()...)}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// StartBuckets serves two buckets until a test ends, and returns the keys of a desk's file that name them.
func StartBuckets(t testnet.T) map[string]any {
	dir := t.TempDir()
	credentials := filepath.Join(dir, "credentials")
	must.Succeed(t, os.WriteFile(credentials, []byte("any\nkey\n"), 0o600))
	server := httptest.NewServer(serveBuckets(dir, "tips", "mirror"))
	t.Cleanup(server.Close)
	bucket := func(name string) map[string]string {
		return map[string]string{"url": server.URL + "/" + name, "region": "lab", "credentials": credentials}
	}
	return map[string]any{"bucket": bucket("tips"), "mirror": []map[string]string{bucket("mirror")}}
}

// serveBuckets speaks as much of S3 as a newsroom that deletes only its probes and its old log needs.
func serveBuckets(dir string, names ...string) http.Handler {
	mux := http.NewServeMux()
	for i, name := range names {
		serveBucket(mux, name, newsroom.Folder(filepath.Join(dir, strconv.Itoa(i))))
	}
	return mux
}

func serveBucket(mux *http.ServeMux, bucket string, folder newsroom.Folder) {
	log := folder.Logs()[0]
	route := func(pattern string, fn func(w http.ResponseWriter, r *http.Request, name string, n int) error) {
		mux.HandleFunc(fmt.Sprintf(pattern, bucket), func(w http.ResponseWriter, r *http.Request) {
			n, _ := strconv.Atoi(r.PathValue("n"))
			err := fn(w, r, r.PathValue("name"), n)
			if errors.Is(err, fs.ErrNotExist) {
				http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			} else if err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	route("PUT /%s/{name}/{n...}", func(w http.ResponseWriter, r *http.Request, name string, n int) error {
		body := make([]byte, max(r.ContentLength, 0))
		if _, err := io.ReadFull(r.Body, body); err != nil {
			return err
		}
		w.Header().Set("ETag", `"0"`)
		if name == logFolder {
			return log.Put(r.Context(), keyOf(r), body)
		}
		return folder.Put(r.Context(), name, n, body)
	})
	route("GET /%s/{name}/{n...}", func(w http.ResponseWriter, r *http.Request, name string, n int) (err error) {
		var body []byte
		if name == logFolder {
			body, err = log.Get(r.Context(), keyOf(r))
		} else {
			body, err = folder.Get(r.Context(), name, n)
		}
		if name != logFolder && errors.Is(err, fs.ErrNotExist) {
			body, err = oldSegment(name)
		}
		if err == nil {
			w.Header().Set("Content-Length", strconv.Itoa(len(body)))
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Write(body)
		}
		return err
	})
	route("GET /%s/{$}", func(w http.ResponseWriter, r *http.Request, _ string, _ int) error {
		keys, err := listKeys(r.Context(), folder, r.FormValue("prefix"), cmp.Or(r.FormValue("continuation-token"), r.FormValue("start-after")))
		if err == nil {
			writeListing(w, keys)
		}
		return err
	})
	// The first deletion takes all of a name's parts.
	route("DELETE /%s/{name}/{n...}", func(w http.ResponseWriter, r *http.Request, name string, _ int) (err error) {
		if name == logFolder {
			err = log.Delete(r.Context(), keyOf(r))
		} else {
			err = folder.Delete(r.Context(), name)
		}
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		return err
	})
}

const logFolder = "log"

func keyOf(r *http.Request) string { return r.PathValue("name") + "/" + r.PathValue("n") }

// listKeys lists a log, one name's parts, or every part.
func listKeys(ctx context.Context, folder newsroom.Folder, prefix, after string) (keys []string, err error) {
	if strings.HasPrefix(prefix, logFolder+"/") {
		return folder.Logs()[0].List(ctx, prefix, after)
	}
	if prefix != "" {
		numbers, err := folder.Numbers(ctx, strings.TrimSuffix(prefix, "/"))
		for _, n := range numbers {
			keys = append(keys, prefix+strconv.Itoa(n))
		}
		return keys, err
	}
	for part, err := range folder.Parts(ctx) {
		if err != nil {
			return nil, err
		}
		if key := part.Name + "/" + strconv.Itoa(part.Number); key > after {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys, nil
}

// writeListing writes long pages, since each costs a walk of the whole folder.
func writeListing(w io.Writer, keys []string) {
	const page = 50_000
	fmt.Fprint(w, "<ListBucketResult>")
	if len(keys) > page {
		keys = keys[:page]
		fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", keys[page-1])
	}
	for _, key := range keys {
		fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

// buckets are one archive.
type buckets []newsroom.Archive

func (l *Layout) archive(cell wick.Cell) (newsroom.Archive, error) {
	var copies []newsroom.Archive
	for _, name := range l.bucketNames() {
		var all buckets
		for _, p := range l.withRole(scenario.Archive) {
			url := "http://" + l.address(p, linkPort) + "/" + name
			bucket, err := newsroom.NewBucket(newsroom.BucketConfig{URL: url, Region: "lab", AccessKey: "lab", SecretKey: l.Token})
			if err != nil {
				return nil, err
			}
			all = append(all, bucket)
		}
		copies = append(copies, cellsArchive{all, all[int(cell)%len(all)]})
	}
	return archive.Mirror(copies...), nil
}

func (b buckets) of(name string) newsroom.Archive {
	return b[crc32.ChecksumIEEE([]byte(name))%uint32(len(b))]
}

func (b buckets) Put(ctx context.Context, name string, n int, part []byte) error {
	return b.of(name).Put(ctx, name, n, part)
}

func (b buckets) Get(ctx context.Context, name string, n int) ([]byte, error) {
	return b.of(name).Get(ctx, name, n)
}

func (b buckets) Delete(ctx context.Context, name string) error { return b.of(name).Delete(ctx, name) }

func (b buckets) Numbers(ctx context.Context, name string) ([]int, error) {
	return b.of(name).Numbers(ctx, name)
}

func (b buckets) Parts(ctx context.Context) iter.Seq2[archive.Part, error] {
	return func(yield func(archive.Part, error) bool) {
		for _, bucket := range b {
			for part, err := range bucket.Parts(ctx) {
				if !yield(part, err) {
					return
				}
			}
		}
	}
}

// A cellsArchive is the buckets, of which one has the cell's log.
type cellsArchive struct {
	buckets
	log newsroom.Archive
}

func (a cellsArchive) Logs() []intake.Archive { return a.log.Logs() }

func (a cellsArchive) String() string { return a.log.String() }
