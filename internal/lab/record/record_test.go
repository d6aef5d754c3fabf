package record

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func create(t *testing.T, dir, process string) *Writer {
	t.Helper()
	w, err := Create(dir, process)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { w.Close() })
	return w
}

// The writers are not closed, as if they had been killed, and one has died in mid-line.
func TestMergeKeepsEveryWholeLine(t *testing.T) {
	parts := t.TempDir()
	dir := t.TempDir()
	w := create(t, filepath.Join(parts, "host-1"), "source-1")
	w.Write(Event{Ev: Acked, T: 5, Session: "s17", Stream: "chat", From: "editor"}, Event{Ev: Starved})
	w.file.WriteString(`{"ev":"recv","t":`)
	create(t, filepath.Join(parts, "host-1"), "source-1").Write(Event{Ev: Unopened})
	create(t, filepath.Join(parts, "host-1"), "source-10").Write(Event{Ev: Unopened})
	if err := Merge(parts, dir, nil); err != nil {
		t.Fatal(err)
	}

	zipped, _ := os.ReadFile(filepath.Join(dir, historyFile))
	z, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		t.Fatal(err)
	}
	const want = `{"ev":"acked","t":5,"session":"s17","stream":"chat","from":"editor","seq":0}` + "\n"
	if got, _ := io.ReadAll(z); string(got) != want {
		t.Errorf("the history is %s", got)
	}
	all := 0
	own := 0
	if err := Read(dir, func(*Event) { all++ }); err != nil || all != 4 {
		t.Errorf("read %d events: %v", all, err)
	}
	if err := Recall(filepath.Join(parts, "host-1"), "source-1", func(*Event) { own++ }); err != nil || own != 3 {
		t.Errorf("recalled %d events: %v", own, err)
	}
}

func TestMeterWritesALastSample(t *testing.T) {
	dir := t.TempDir()
	var m Meter
	m.Add(Sample{Forward: 2, HeldMax: 9})
	m.Add(Sample{Forward: 3, HeldMax: 4})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	m.Run(ctx, create(t, dir, "relay-1-0"), "relay-1-0")

	var got Sample
	if err := Recall(dir, "relay-1-0", func(e *Event) { got = *e.Sample }); err != nil {
		t.Fatal(err)
	}
	if got.Forward != 5 || got.HeldMax != 9 || got.PeakRSS < 1<<20 {
		t.Errorf("%+v", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"ev":"sample","t":1,"sample":{"cpu":1}}` + "\n{"))
	f.Fuzz(func(t *testing.T, text []byte) {
		events := 0
		if err := decode(bytes.NewReader(text), func(*Event) { events++ }); err == nil && events != bytes.Count(text, []byte("\n")) {
			t.Errorf("%d events, and no error", events)
		}
	})
}

func TestMergeNamesASessionByItsLastID(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(dir, "p")
	if err != nil {
		t.Fatal(err)
	}
	w.Write(
		Event{Ev: Named, T: 2, Session: "s1", ID: "bb"}, Event{Ev: Named, T: 1, Session: "s1", ID: "aa"},
		Event{Ev: Spent, Session: "aa", Block: "abandoned"}, Event{Ev: Spent, Session: "bb", Block: "open"},
	)
	if err := errors.Join(w.Close(), Merge(dir, dir, nil)); err != nil {
		t.Fatal(err)
	}
	sessions := map[string]string{}
	if err := Read(dir, func(e *Event) { sessions[e.Block] = e.Session }); err != nil {
		t.Fatal(err)
	}
	if sessions["abandoned"] != "aa" || sessions["open"] != "s1" {
		t.Errorf("the blocks' sessions: %v", sessions)
	}
}

func TestMergeWritesWhatWasSaidAgainOnce(t *testing.T) {
	first := func(t int64) Event {
		return Event{Ev: Recv, T: t, Session: "aa", Stream: "chat", From: "source", SHA: "x"}
	}
	again := func(t int64) Event { e := first(t); e.Again = true; return e }
	successor := func(t int64) Event { e := again(t); e.Node = "next"; return e }
	other := again(7)
	other.SHA = "y"
	for name, c := range map[string]struct {
		lines []Event
		want  []int64
	}{
		"its writer died first":          {[]Event{again(9), again(7)}, []int64{7}},
		"its writer lived":               {[]Event{again(7), first(5), again(9)}, []int64{5}},
		"its writer was paused":          {[]Event{first(8), successor(7)}, []int64{7}},
		"it was found, then delivered":   {[]Event{again(7), first(8)}, []int64{8, 7}},
		"and another had found it first": {[]Event{successor(6), again(7), first(8)}, []int64{8, 6}},
		"it was delivered twice":         {[]Event{first(5), again(7), first(8)}, []int64{5, 8}},
		"the disk has other content":     {[]Event{first(5), other}, []int64{5, 7}},
	} {
		dir := t.TempDir()
		create(t, dir, "p").Write(append(c.lines, Event{Ev: Named, Session: "s1", ID: "aa"})...)
		var got []int64
		err := errors.Join(Merge(dir, dir, nil), Read(dir, func(e *Event) {
			if e.Ev == Recv && e.Session == "s1" && !e.Again {
				got = append(got, e.T)
			}
		}))
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: received at %v, want %v: %v", name, got, c.want, err)
		}
	}
}

func TestOneSessionInSixteenIsAuditedInEveryCell(t *testing.T) {
	for _, cell := range []byte{0, 1} {
		audited := 0
		for i := range 256 {
			id := [16]byte(bytes.Repeat([]byte{byte(i)}, 16))
			id[15] = cell
			if Audited(id) {
				audited++
			}
		}
		if audited != 16 {
			t.Errorf("cell %d: %d of 256 are audited", cell, audited)
		}
	}
}
