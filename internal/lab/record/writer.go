package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"strings"
	"sync"
	"time"
)

const partSuffix = ".part.jsonl"

// A Writer appends events to one part of the record. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	buf  bytes.Buffer
	enc  *json.Encoder
	err  error
}

// Create starts a new part in dir, which must be out of reach of the faults
// that empty disks. Each life of a process gets a new file, so that a line
// torn by a kill can only be the last of its part.
func Create(dir, process string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, process+".*"+partSuffix)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file}
	w.enc = json.NewEncoder(&w.buf)
	return w, nil
}

// LastWritten is when a process last wrote to dir, or zero if it never has.
func LastWritten(dir, process string) (last time.Time) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), process+".") {
			continue
		}
		if info, err := entry.Info(); err == nil && info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last
}

// Write hands the events to the kernel, in one call, before it returns. Those
// with no time are given the present one. An error is kept for Close to report.
func (w *Writer) Write(events ...Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return
	}
	w.buf.Reset()
	now := Now()
	for _, e := range events {
		e.T = cmp.Or(e.T, now)
		w.err = e.encode(w.enc)
		if w.err != nil {
			return
		}
	}
	_, w.err = w.file.Write(w.buf.Bytes())
}

// Close ends the part, and reports whether any of it was lost.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(w.err, w.file.Close())
}
