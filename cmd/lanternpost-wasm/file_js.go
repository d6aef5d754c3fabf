package main

import (
	"io"
	"path"
	"sync"
	"syscall/js"

	"example.org/wick/internal/client/browser"
	"example.org/wick/lanternpost/source"
)

// windowSize is how much of a file is fetched at once, and all that is ever in memory.
const windowSize = 256 << 10

// window is the latest fetch. All files share it, since a bundle has thousands.
var window struct {
	sync.Mutex
	of    *file
	start int64
	bytes []byte
}

// A file is one that the source has chosen. It is read where it lies.
type file struct {
	blob   js.Value
	path   string
	size   int64
	failed error // a failure to read
}

func (f *file) inspect() (*source.Document, error) {
	if !f.hasItsSize() {
		return nil, source.Changed(f.path)
	}
	document, err := source.NewChangeable(path.Base(f.path), f.size, f, f.hasItsSize)
	if err != nil {
		return nil, err
	}
	// A search that could not read the file would say that it found nothing.
	return document, f.failed
}

// hasItsSize reads the file to its end. Firefox keeps the size from the choosing and ends every slice
// there, whatever has been written since, and a browser may give a file that has gone the size 0.
func (f *file) hasItsSize() bool {
	reader := f.blob.Call("stream").Call("getReader")
	for read := int64(0); read <= f.size; {
		next, err := browser.Await(reader.Call("read"))
		if err != nil || next.Get("done").Bool() {
			return err == nil && read == f.size
		}
		read += int64(next.Get("value").Length())
	}
	browser.Await(reader.Call("cancel"))
	return false
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	window.Lock()
	defer window.Unlock()
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= f.size {
			return n, io.EOF
		}
		if window.of != f || at < window.start || at >= window.start+int64(len(window.bytes)) {
			if err := f.fetch(at - at%windowSize); err != nil {
				return n, err
			}
		}
		n += copy(p[n:], window.bytes[at-window.start:])
	}
	return n, nil
}

// fetch fails if the file has been removed since it was chosen, and in Chromium if it has been changed.
func (f *file) fetch(start int64) error {
	size := int(min(windowSize, f.size-start))
	buffer, err := browser.Await(f.blob.Call("slice", start, start+int64(size)).Call("arrayBuffer"))
	if err != nil || buffer.Get("byteLength").Int() != size {
		f.failed = source.Changed(f.path)
		return f.failed
	}
	if window.bytes == nil {
		window.bytes = make([]byte, windowSize)
	}
	window.bytes = window.bytes[:size]
	window.of = f
	window.start = start
	js.CopyBytesToGo(window.bytes, js.Global().Get("Uint8Array").New(buffer))
	return nil
}

func (*file) Close() error { return nil }
