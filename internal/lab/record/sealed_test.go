package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
)

func TestMergeOpensWhatWasSealed(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(dir, "intake-0")
	if err != nil {
		t.Fatal(err)
	}
	w.Write(
		Event{Ev: Recv, Stream: "chat", Node: "a", Sealed: []byte("good:tip")},
		Event{Ev: Recv, Stream: "chat", Node: "b", Sealed: []byte("good:tip"), Again: true},
		Event{Ev: Recv, Stream: "chat", Seq: 1, Sealed: []byte("forged")},
		Event{Ev: Kept, Stream: "one", SHA: "file", Bytes: 9, Sealed: []byte("good:name")},
		Event{Ev: Kept, Stream: "two", SHA: "file", Bytes: 9, Sealed: []byte("forged")},
	)
	var got []string
	open := func(sealed []byte) ([]byte, bool) { return bytes.CutPrefix(sealed, []byte("good:")) }
	err = errors.Join(w.Close(), Merge(dir, dir, open), Read(dir, func(e *Event) {
		got = append(got, fmt.Sprintf("%s %s %d %d", e.Stream, e.SHA, e.Bytes, len(e.Sealed)))
	}))
	want := []string{"chat " + SHA([]byte("tip")) + " 3 0", "chat unsound 0 0", "one file 9 0", "two unsound 0 0"}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, and wanted %q", got, err, want)
	}
}
