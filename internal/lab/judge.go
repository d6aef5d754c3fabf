package lab

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/report"
)

const (
	// judgedDir, in the records of an editors' host, has a file for each district that was judged there.
	judgedDir    = "judged"
	rulingSuffix = ".ruling"
)

// A ruling is a district's judgement as it is fetched.
type ruling struct {
	Token     string
	District  int
	Missing   []int // hosts that handed nothing in
	Judgement *report.Judgement
}

// A judge takes one district's lines from every host, and does with them what Merge does with a
// whole record. It lives in that district's editors' process.
type judge struct {
	*process
	lines string // the folder that they are handed in to

	mu     sync.Mutex
	have   map[int]bool // by host
	closed bool         // judging has begun
}

func newJudge(p *process) *judge {
	return &judge{process: p, lines: filepath.Join(p.Disk, "lines"), have: map[int]bool{}}
}

func (j *judge) addRoutes(mux *http.ServeMux) {
	mux.HandleFunc("POST /lines/{host}", func(w http.ResponseWriter, r *http.Request) {
		host, badHost := strconv.Atoi(r.PathValue("host"))
		pack, cutShort := io.ReadAll(r.Body)
		err := errors.Join(badHost, cutShort)
		if err == nil {
			err = j.take(host, pack)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

// take keeps a host's lines once, however often they come: a line that was there twice would be a broken promise.
func (j *judge) take(host int, pack []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.have[host] || j.closed {
		return nil
	}
	if err := os.MkdirAll(j.lines, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(j.lines, hostName(host)+record.PackedSuffix), pack, 0o600); err != nil {
		return err
	}
	j.have[host] = true
	return nil
}

// awaitHosts waits for every host's lines, and returns the hosts that it gave up on.
func (j *judge) awaitHosts(ctx context.Context) (missing []int) {
	ctx, cancel := context.WithTimeout(ctx, j.layout.forRecords(handInLimit))
	defer cancel()
	for !j.hasAll() && ctx.Err() == nil {
		sleep(ctx, boardPoll)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closed = true
	for host := range j.layout.Hosts {
		if !j.have[host] {
			missing = append(missing, host)
		}
	}
	return missing
}

func (j *judge) hasAll() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.have) == len(j.layout.Hosts)
}

// run waits for the lines, judges them, and leaves a ruling among the host's records.
func (j *judge) run(ctx context.Context, o outcome) (err error) {
	r := ruling{Token: o.Token, District: o.District, Missing: j.awaitHosts(ctx)}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := record.Merge(j.lines, j.Disk, j.layout.office().open); err != nil {
		return err
	}
	r.Judgement, err = report.Judge(j.Disk, j.layout.run(o))
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(r); err != nil {
		return err
	}
	dir := filepath.Join(j.Records, judgedDir)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, j.Name+rulingSuffix), encoded.Bytes(), 0o644)
}

func readRuling(path string) (r ruling, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return r, err
	}
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&r); err != nil {
		return r, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}
