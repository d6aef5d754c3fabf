package main

import (
	"io"
	"sync"
	"syscall/js"

	"example.org/wick/internal/client/browser"
	"example.org/wick/lanternpost/source"
)

// windowSize is how much of a file is fetched at once, and all that is ever in memory.
const windowSize = 256 << 10

// A file is one that the source has chosen. It is read where it lies.
type file struct {
	blob js.Value
	size int64

	mu     sync.Mutex
	window []byte
	start  int64 // the window's offset
	failed error // the first failure to read
}

func openDocument(blob js.Value) (*source.Document, error) {
	f := &file{blob: blob, size: int64(blob.Get("size").Float())}
	document, err := source.NewDocument(blob.Get("name").String(), f.size, f)
	if err != nil {
		return nil, err
	}
	// A search that could not read the file would say that it found nothing.
	return document, f.failed
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= f.size {
			return n, io.EOF
		}
		if at < f.start || at >= f.start+int64(len(f.window)) {
			if err := f.fetch(at - at%windowSize); err != nil {
				return n, err
			}
		}
		n += copy(p[n:], f.window[at-f.start:])
	}
	return n, nil
}

// fetch fails if the file has been changed or removed since it was chosen.
func (f *file) fetch(start int64) error {
	size := int(min(windowSize, f.size-start))
	buffer, err := browser.Await(f.blob.Call("slice", start, start+int64(size)).Call("arrayBuffer"))
	if err == nil && buffer.Get("byteLength").Int() != size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		f.failed = err
		return err
	}
	if f.window == nil {
		f.window = make([]byte, windowSize)
	}
	f.window = f.window[:size]
	f.start = start
	js.CopyBytesToGo(f.window, js.Global().Get("Uint8Array").New(buffer))
	return nil
}

func (*file) Close() error { return nil }
