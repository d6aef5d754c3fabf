package record

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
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
	// sessionKey comes just before a line's session.
	sessionKey = `"session":"`
	// PackedSuffix ends the name of a part that has been through gzip.
	PackedSuffix = partSuffix + ".packed"
)

// Merge joins every part in or below the folder parts into the history and the
// samples in dir. It leaves out a last line that was cut short.
func Merge(parts, dir string, open Opener) (err error) {
	texts, err := openAll(parts, open)
	if err != nil {
		return err
	}
	var files [2]*gzip.Writer
	for i, name := range []string{historyFile, samplesFile} {
		f, createErr := os.Create(filepath.Join(dir, name))
		if createErr != nil {
			return createErr
		}
		buffered := bufio.NewWriter(f)
		files[i], _ = gzip.NewWriterLevel(buffered, gzip.BestSpeed)
		defer func() { err = errors.Join(err, files[i].Close(), buffered.Flush(), f.Close()) }()
	}
	m := &merger{
		history: files[0], samples: files[1],
		named: map[string]Event{}, names: map[string]string{}, found: map[fact]Event{}, knew: map[finding]int64{},
		firstNamed: map[string]Event{}, opened: map[string]Event{},
	}
	if err := eachLine(parts, "", texts.plainly(m.survey)); err != nil {
		return err
	}
	// The intake knows a session only by its ID. One that a source abandoned in
	// the handshake was another session, with a stock of its own, and gets no name.
	for name, e := range m.named {
		m.names[e.ID] = name
	}
	if err := eachLine(parts, "", texts.plainly(m.copy)); err != nil {
		return err
	}
	for _, e := range slices.SortedFunc(maps.Values(m.found), func(a, b Event) int { return cmp.Or(cmp.Compare(a.T, b.T), a.Seq-b.Seq) }) {
		if err := m.writeEvent(e); err != nil {
			return err
		}
	}
	return nil
}

// A merger reads the parts twice: to survey them, and to copy them.
type merger struct {
	history, samples io.Writer

	named map[string]Event  // each session's latest Named line
	names map[string]string // by ID
	found map[fact]Event    // the earliest line marked Again, until it is written
	knew  map[finding]int64 // when it was first made

	firstNamed map[string]Event // each ID's earliest Named line
	opened     map[string]Event // each session's earliest Open line
}

// A fact is what a line says, whoever wrote it and whenever.
type fact struct {
	ev, session, stream, from, sha string
	seq, bytes                     int
}

// A finding is a fact that one node found on its disk. A source's has no node.
type finding struct {
	fact
	node string
}

func (e *Event) fact() fact { return fact{e.Ev, e.Session, e.Stream, e.From, e.SHA, e.Seq, e.Bytes} }

func saidAgain(line []byte) bool { return bytes.Contains(line, []byte(`"again":true`)) }

func (m *merger) survey(line []byte) error {
	if eventOf(line) != Named && eventOf(line) != Open && !saidAgain(line) {
		return nil
	}
	var e Event
	if err := json.Unmarshal(line, &e); err != nil {
		return err
	}
	if e.Ev == Open {
		keepEarliest(m.opened, e.Session, e)
		return nil
	}
	if e.Ev == Named {
		keepEarliest(m.firstNamed, e.ID, e)
		if e.T >= m.named[e.Session].T {
			m.named[e.Session] = e
		}
		return nil
	}
	keepEarliest(m.found, e.fact(), e)
	if since, ok := m.knew[finding{e.fact(), e.Node}]; !ok || e.T < since {
		m.knew[finding{e.fact(), e.Node}] = e.T
	}
	return nil
}

func keepEarliest[K comparable](events map[K]Event, key K, e Event) {
	if first, ok := events[key]; !ok || e.T < first.T {
		events[key] = e
	}
}

// dropped reports whether a line is only a cell ending a handshake that its source had given up, and
// then opened its session in another cell. That source never had this session, and nothing of its has failed.
func (m *merger) dropped(e *Event) bool {
	named, claimed := m.firstNamed[e.Session]
	opened, hasOpened := m.opened[named.Session]
	_, isLatest := m.names[e.Session]
	return e.Ev == Failed && claimed && hasOpened && !isLatest && named.Cell != opened.Cell && named.T < opened.T
}

// copy passes a line on. What was found on a disk stands in for one line that
// was written at the time, and never for two: two deliveries stay two lines.
func (m *merger) copy(line []byte) error {
	switch eventOf(line) {
	case Taken, Starved, Dry, Routed, Unopened, Link, Sampled, Named, Crashed, Clock, Moved:
		return m.write(m.samples, line)
	case Recv, Acked, Failed:
		if saidAgain(line) {
			return nil
		}
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return err
		}
		if m.dropped(&e) {
			delete(m.found, e.fact())
			return m.writeEvent(e)
		}
		if since, ok := m.knew[finding{e.fact(), e.Node}]; ok && since < e.T && e.Ev == Recv {
			break // its writer was given what it already had, which is a second delivery
		}
		found, ok := m.found[e.fact()]
		delete(m.found, e.fact())
		if ok && found.T < e.T {
			return m.writeEvent(found) // its first writer was paused, and woke after the takeover
		}
	}
	return m.write(m.history, line)
}

func (m *merger) writeEvent(e Event) error {
	var line bytes.Buffer
	e.Again = false
	to := m.history
	if m.dropped(&e) {
		e.Ev = Dropped
		to = m.samples
	}
	if err := e.encode(json.NewEncoder(&line)); err != nil {
		return err
	}
	return m.write(to, line.Bytes())
}

// write puts a session's name in place of its ID.
func (m *merger) write(to io.Writer, line []byte) error {
	if before, rest, ok := bytes.Cut(line, []byte(sessionKey)); ok {
		id, _, _ := bytes.Cut(rest, []byte(`"`))
		if name, ok := m.names[string(id)]; ok {
			line = slices.Concat(before, []byte(sessionKey), []byte(name), rest[len(id):])
		}
	}
	_, err := to.Write(line)
	return err
}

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
		isPart := strings.HasSuffix(path, partSuffix) || strings.HasSuffix(path, PackedSuffix)
		if err != nil || !strings.HasPrefix(entry.Name(), prefix) || !isPart {
			return err
		}
		if err := readPart(path, each); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
}

func readPart(path string, each func(line []byte) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var text io.Reader = f
	if strings.HasSuffix(path, PackedSuffix) {
		text, err = gzip.NewReader(f)
		if err != nil {
			return err
		}
	}
	lines := wholeLines(text)
	for lines.Scan() {
		if err := each(lines.Bytes()); err != nil {
			return err
		}
	}
	return lines.Err()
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
	for _, name := range []string{historyFile, samplesFile} {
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
		batch = append(batch, lines.Bytes()...)
		if len(batch) >= batchBytes {
			flush()
		}
	}
	flush()
	return errors.Join(group.Wait(), lines.Err())
}
