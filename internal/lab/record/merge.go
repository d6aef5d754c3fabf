package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// maxLine bounds a line. The longest real one names every source of a fault.
	maxLine = 128 << 20
	// batchBytes of lines are decoded together, which makes handing them over cheap.
	batchBytes = 256 << 10
)

// Merge joins every part in or below the folder parts into the history and the
// samples in dir. It leaves out a last line that was cut short.
func Merge(parts, dir string) (err error) {
	var files [2]*gzip.Writer
	for i, name := range []string{HistoryFile, SamplesFile} {
		f, createErr := os.Create(filepath.Join(dir, name))
		if createErr != nil {
			return createErr
		}
		buffered := bufio.NewWriter(f)
		files[i], _ = gzip.NewWriterLevel(buffered, gzip.BestSpeed)
		defer func() { err = errors.Join(err, files[i].Close(), buffered.Flush(), f.Close()) }()
	}
	// The intake knows a session only by its ID. One that a source abandoned in
	// the handshake was another session, with a stock of its own, and gets no name.
	latest := map[string]Event{}
	err = eachLine(parts, "", func(line []byte) error {
		if eventOf(line) != Named {
			return nil
		}
		var e Event
		err := json.Unmarshal(line, &e)
		if e.T >= latest[e.Session].T {
			latest[e.Session] = e
		}
		return err
	})
	if err != nil {
		return err
	}
	names := map[string]string{}
	for name, e := range latest {
		names[e.ID] = name
	}
	var renamed []byte
	return eachLine(parts, "", func(line []byte) error {
		to := files[0]
		switch eventOf(line) {
		case Starved, Unopened, Link, Sampled, Named, Crashed, Clock:
			to = files[1]
		}
		if key := bytes.Index(line, []byte(sessionKey)); key >= 0 {
			before, rest := line[:key+len(sessionKey)], line[key+len(sessionKey):]
			id, _, _ := bytes.Cut(rest, []byte(`"`))
			if name, ok := names[string(id)]; ok {
				renamed = append(append(append(renamed[:0], before...), name...), rest[len(id):]...)
				line = renamed
			}
		}
		_, err := to.Write(line)
		return err
	})
}

const sessionKey = `"session":"`

func eventOf(line []byte) string {
	ev, _, _ := bytes.Cut(bytes.TrimPrefix(line, []byte(`{"ev":"`)), []byte(`"`))
	return string(ev)
}

// Recall calls each for what a process wrote to dir in its earlier lives.
func Recall(dir, process string, each func(*Event)) error {
	return eachLine(dir, process+".", func(line []byte) error {
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return err
		}
		each(&e)
		return nil
	})
}

// eachLine reads the parts in or below dir whose names start with prefix.
func eachLine(dir, prefix string, each func(line []byte) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasPrefix(entry.Name(), prefix) || !strings.HasSuffix(path, partSuffix) {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		lines := wholeLines(f)
		for lines.Scan() {
			if err := each(lines.Bytes()); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return lines.Err()
	})
}

// wholeLines scans lines that end in a newline, and leaves it on.
func wholeLines(r io.Reader) *bufio.Scanner {
	s := bufio.NewScanner(r)
	s.Buffer(make([]byte, 64<<10), maxLine)
	s.Split(func(data []byte, _ bool) (int, []byte, error) {
		if end := bytes.IndexByte(data, '\n') + 1; end > 0 {
			return end, data[:end], nil
		}
		return 0, nil, nil
	})
	return s
}

// Read calls each for every event of the history and the samples in dir: one
// at a time, in no particular order.
func Read(dir string, each func(*Event)) error {
	for _, name := range []string{HistoryFile, SamplesFile} {
		path := filepath.Join(dir, name)
		if err := readFile(path, each); err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
	}
	return nil
}

func readFile(path string, each func(*Event)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return err
	}
	return decode(z, each)
}

// decode spreads the decoding, which is most of a check's work, over all cores.
func decode(r io.Reader, each func(*Event)) error {
	var (
		group errgroup.Group
		turn  sync.Mutex
		batch []byte
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	flush := func() {
		text := slices.Clone(batch)
		batch = batch[:0]
		group.Go(func() error {
			events := make([]Event, 0, bytes.Count(text, []byte("\n")))
			for line := range bytes.Lines(text) {
				events = append(events, Event{})
				if err := json.Unmarshal(line, &events[len(events)-1]); err != nil {
					return fmt.Errorf("line %.200q: %w", line, err)
				}
			}
			turn.Lock()
			defer turn.Unlock()
			for i := range events {
				each(&events[i])
			}
			return nil
		})
	}
	lines := wholeLines(r)
	for lines.Scan() {
		if batch = append(batch, lines.Bytes()...); len(batch) >= batchBytes {
			flush()
		}
	}
	flush()
	return errors.Join(group.Wait(), lines.Err())
}
