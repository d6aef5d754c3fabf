package migrate

// The audit log is shared entries, of which the older are folded into bundles in the archive. A conversion only reads the
// archive. So to change a folded line it unfolds the whole bundle into the spool, and the desks fold that again.

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/format"
)

const auditPrefix = "audit/"

// An auditLine is as much of one as tells who did what.
type auditLine struct {
	Time                            time.Time
	Editor, Action, Detail, Outcome string
}

func decodeLine(value []byte) (line auditLine) {
	json.Unmarshal(value, &line) // one that cannot be read is nobody's
	return line
}

// An auditPart has some lines by their keys: those of the spool, or else of the bundle that an entry leads to.
type auditPart struct {
	entry string
	lines map[string][]byte
}

// readAudit gives visit the spool's lines, and then each bundle that has any from before a time. It returns why some could not be read.
func (m *Memos) readAudit(ctx context.Context, w *rewrite.Rewrite, before time.Time, visit func(auditPart)) (unread error) {
	visit(auditPart{lines: maps.Collect(w.Entries(auditPrefix))})
	archives := slices.DeleteFunc([]archive.Archive{m.Kept, m.Live}, func(a archive.Archive) bool { return a == nil })
	if len(archives) == 0 {
		return nil
	}
	limit := fmt.Sprintf("%s%016x", auditPrefix, math.MaxInt64-before.UnixNano()) // keys count down
	bundles := maps.Collect(w.Entries(archive.KeptPrefix))
	for _, entry := range slices.Sorted(maps.Keys(bundles)) {
		if entryOf[struct{ Oldest string }](w, entry).Oldest < limit {
			continue
		}
		lines, err := readBundle(ctx, archives, archive.KeptBy(intake.Entry{Key: entry, Value: bundles[entry]}))
		switch {
		case err == nil:
			visit(auditPart{entry, lines})
		case errors.Is(err, archive.ErrLost):
			unread = err
		default: // the archive is down, and each try would take seconds
			return err
		}
	}
	return unread
}

func readBundle(ctx context.Context, archives []archive.Archive, key archive.Key) (map[string][]byte, error) {
	for _, a := range archives {
		sealed, err := a.Get(ctx, key.Name(), 0)
		if err != nil && !errors.Is(err, archive.ErrLost) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		packed, err := (*format.DocumentKey)(&key).Open(0, sealed)
		if err != nil {
			continue
		}
		text, err := io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
		lines := map[string][]byte{}
		for line := range bytes.Lines(text) {
			name, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
			lines[string(name)] = value
		}
		return lines, err
	}
	return nil, archive.ErrLost
}

// putInSpool stores the lines, in the place of their bundle if they had one.
func (p auditPart) putInSpool(w *rewrite.Rewrite) {
	for key, value := range p.lines {
		w.PutEntry(key, value)
	}
	if p.entry != "" {
		w.PutEntry(p.entry, nil)
	}
}

// withEditor returns a line that differs only in who did it.
func withEditor(line []byte, editor string) []byte {
	fields := map[string]json.RawMessage{}
	json.Unmarshal(line, &fields)              // it has been decoded before
	fields["editor"], _ = json.Marshal(editor) // plain values always encode
	line, _ = json.Marshal(fields)
	return line
}
