package lab

// This is the other place that history could go, built far enough to compare with the bucket: an embedded
// store on each node of a cell. A part is written to all of them, and is safe once a majority has synced it.
// A node reads its own copy, or else a peer's, and copies what it lacks when it starts.
//
// It lacks what would make it safe to ship. A node that was down never learns of a deletion. Nothing repairs a
// copy while the node runs, so two lost disks in turn can lose a part. And no other cell can read it.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/wick/lanternpost/newsroom"
)

// embeddedVariable, if it is set, has the intake use this in place of the bucket.
const embeddedVariable = "WICK_LAB_EMBEDDED"

type embedded struct {
	db     *pebble.DB
	layout *Layout
	peers  []string
}

func partKey(name string, n int) string { return fmt.Sprintf("%s/%d", name, n) }

func (p *process) openEmbedded(ctx context.Context, mux *http.ServeMux) (*embedded, error) {
	db, err := pebble.Open(filepath.Join(p.Disk, "embedded"), &pebble.Options{})
	if err != nil {
		return nil, err
	}
	e := &embedded{db: db, layout: p.layout}
	for _, other := range p.layout.cells()[p.self.Cell] {
		if other != p.self {
			e.peers = append(e.peers, p.layout.address(other, witnessPort))
		}
	}
	mux.HandleFunc("/embedded/{op}", func(w http.ResponseWriter, r *http.Request) {
		var body bytes.Buffer
		body.ReadFrom(r.Body)
		answer, err := e.do(r.PathValue("op"), body.Bytes())
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Write(answer)
	})
	go e.catchUp(ctx)
	return e, nil
}

// do serves a request, which is a key, a newline, and perhaps a value.
func (e *embedded) do(op string, request []byte) ([]byte, error) {
	key, value, _ := bytes.Cut(request, []byte("\n"))
	switch op {
	case "put":
		return nil, e.db.Set(key, value, pebble.Sync)
	case "delete":
		return nil, e.db.DeleteRange([]byte(string(key)+"/"), []byte(string(key)+"0"), pebble.Sync)
	case "get":
		value, closer, err := e.db.Get(key)
		if err != nil {
			return nil, err
		}
		defer closer.Close()
		return bytes.Clone(value), nil
	}
	keys, err := e.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	var list []byte
	for keys.First(); keys.Valid(); keys.Next() {
		list = append(append(list, keys.Key()...), '\n')
	}
	return list, keys.Close()
}

func (e *embedded) catchUp(ctx context.Context) {
	began := time.Now()
	size := 0
	for _, peer := range e.peers {
		list, _ := e.layout.post(ctx, peer, "/embedded/list", nil)
		for key := range bytes.FieldsSeq(list) {
			if _, err := e.do("get", key); err == nil {
				continue
			}
			if value, err := e.layout.post(ctx, peer, "/embedded/get", key); err == nil && e.db.Set(key, value, pebble.NoSync) == nil {
				size += len(value)
			}
		}
	}
	slog.Info("the embedded store has caught up", "bytes", size, "took", time.Since(began), "err", e.db.Flush())
}

// everywhere returns once this node and a majority have done something.
func (e *embedded) everywhere(ctx context.Context, op string, request []byte) error {
	results := make(chan error, len(e.peers))
	for _, peer := range e.peers {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
			defer cancel()
			_, err := e.layout.post(ctx, peer, "/embedded/"+op, request)
			results <- err
		}()
	}
	if _, err := e.do(op, request); err != nil {
		return err
	}
	wanted := (len(e.peers) + 1) / 2
	for i := 0; i < len(e.peers) && wanted > 0; i++ {
		if <-results == nil {
			wanted--
		}
	}
	if wanted > 0 {
		return errors.New("no majority has it")
	}
	return nil
}

func (e *embedded) Put(ctx context.Context, name string, n int, part []byte) error {
	return e.everywhere(ctx, "put", append([]byte(partKey(name, n)+"\n"), part...))
}

func (e *embedded) Get(ctx context.Context, name string, n int) ([]byte, error) {
	key := []byte(partKey(name, n))
	part, err := e.do("get", key)
	for i := 0; err != nil && i < len(e.peers); i++ {
		part, err = e.layout.post(ctx, e.peers[i], "/embedded/get", key)
	}
	if err != nil {
		return nil, fs.ErrNotExist
	}
	return part, nil
}

func (e *embedded) Delete(ctx context.Context, name string) error {
	return e.everywhere(ctx, "delete", []byte(name))
}

func (*embedded) Parts(ctx context.Context) iter.Seq2[newsroom.Part, error] { return buckets{}.Parts(ctx) }
