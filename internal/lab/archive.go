package lab

// The intake's archive is a bucket, as in the guide, reached with the desk's own client. A small server
// stands in for the provider's, and keeps its objects in a folder, synced. There is one beside each
// district's editors, where no fault strikes, and each has a share of the names, so that the archive grows
// with the run. Their CPU counts as the intake's.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.org/wick/internal/lab/scenario"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// bucketName keeps strangers out, as the token does at the other ports.
func (l *Layout) bucketName() string { return strings.ToLower(l.Token) }

func (p *process) runArchive(ctx context.Context) error {
	listener, err := net.Listen("tcp", p.layout.listenAddress(p.self, linkPort))
	if err != nil {
		return err
	}
	server := &http.Server{ReadHeaderTimeout: boardTimeout, Handler: ServeBucket(p.layout.bucketName(), newsroom.Folder(p.Disk))}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// ServeBucket speaks as much of S3 as a newsroom that deletes nothing but its probes needs.
func ServeBucket(bucket string, folder newsroom.Folder) http.Handler {
	mux := http.NewServeMux()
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
	route("PUT /%s/{name}/{n}", func(w http.ResponseWriter, r *http.Request, name string, n int) error {
		part, err := io.ReadAll(r.Body)
		if err != nil {
			return err
		}
		w.Header().Set("ETag", `"0"`)
		return folder.Put(r.Context(), name, n, part)
	})
	route("GET /%s/{name}/{n}", func(w http.ResponseWriter, r *http.Request, name string, n int) error {
		part, err := folder.Get(r.Context(), name, n)
		if errors.Is(err, fs.ErrNotExist) {
			part, err = oldSegment(name)
		}
		if err == nil {
			w.Header().Set("Content-Length", strconv.Itoa(len(part)))
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Write(part)
		}
		return err
	})
	// A listing serves only to delete by, and the first deletion takes all of a name's parts.
	route("GET /%s/{$}", func(w http.ResponseWriter, r *http.Request, _ string, _ int) error {
		_, err := fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s0</Key></Contents></ListBucketResult>", r.FormValue("prefix"))
		return err
	})
	route("DELETE /%s/{name}/{n}", func(w http.ResponseWriter, r *http.Request, name string, _ int) error {
		err := folder.Delete(r.Context(), name)
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		return err
	})
	return mux
}

// buckets are one archive.
type buckets []newsroom.Archive

func (l *Layout) archive() (all buckets, err error) {
	for _, p := range l.withRole(scenario.Archive) {
		url := "http://" + l.address(p, linkPort) + "/" + l.bucketName()
		bucket, err := newsroom.NewBucket(newsroom.BucketConfig{URL: url, Region: "lab", AccessKey: "lab", SecretKey: l.Token})
		if err != nil {
			return nil, err
		}
		all = append(all, bucket)
	}
	return all, nil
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

func (buckets) Parts(context.Context) iter.Seq2[archive.Part, error] {
	return func(yield func(archive.Part, error) bool) { yield(archive.Part{}, errors.ErrUnsupported) }
}
