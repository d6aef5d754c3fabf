package watermark

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/mixnet"
)

var (
	key   = NewKey([32]byte{1})
	start = time.Unix(1e9, 0)
)

func tenure(i int) string { return fmt.Sprintf("%0*d", TenureSize, i) }

func TestAMarkOpensOnlyUnchangedAndUnderItsKey(t *testing.T) {
	mark := key.Seal(tenure(1), 7)
	if name, commits, ok := key.Open(mark); !ok || name != tenure(1) || commits != 7 {
		t.Errorf("it opens as %q, %d, %v", name, commits, ok)
	}
	if mark == key.Seal(tenure(1), 7) {
		t.Error("a relay can tell that the count has not moved")
	}
	if _, _, ok := NewKey([32]byte{2}).Open(mark); ok {
		t.Error("it opens under another key")
	}
	for i := range mark {
		changed := mark
		changed[i]++
		if _, _, ok := key.Open(changed); ok {
			t.Errorf("it opens with byte %d changed", i)
		}
	}
}

func TestAMemoryKeepsTheLastMarkOfEveryTenureWhileItsBlocksWork(t *testing.T) {
	var m Memory
	last := key.Seal(tenure(1), 2)
	other := key.Seal(tenure(2), 1)
	m.Note(key.Seal(tenure(1), 1), start.Add(time.Hour))
	m.Note(last, start.Add(time.Hour))
	m.Note(other, start.Add(2*time.Hour))
	for after, want := range map[time.Duration][]Mark{0: {last, other}, time.Hour: {other}, 2 * time.Hour: nil} {
		if got := m.Record(start.Add(after)); !bytes.Equal(got.Bytes(), Record{true, want}.Bytes()) {
			t.Errorf("after %v it has %d marks, and is complete: %v", after, len(got.Marks), got.Complete)
		}
	}
}

func TestAMemoryThatLacksAMarkSaysSoWhileItsBlocksWork(t *testing.T) {
	var missed, crowded Memory
	missed.Miss(start.Add(time.Hour))
	missed.Miss(start)
	for i := range limits.Watermarks + 1 {
		if !crowded.Record(start).Complete {
			t.Fatalf("%d tenures are too many", i)
		}
		crowded.Note(key.Seal(tenure(i), 1), start.Add(time.Hour+time.Duration(i)))
	}
	for _, m := range []Memory{missed, crowded} {
		if m.Record(start).Complete || !m.Record(start.Add(time.Hour)).Complete {
			t.Error("it is not incomplete for just the hour")
		}
	}
	if size := len(crowded.Record(start).Bytes()); size > mixnet.PacketFrameSize {
		t.Errorf("a link between nodes takes no frame of %d bytes", size)
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{2})
	f.Add(Record{true, []Mark{key.Seal(tenure(1), 1)}}.Bytes())
	f.Fuzz(func(t *testing.T, body []byte) {
		r, ok := ParseRecord(body)
		if ok && !bytes.Equal(r.Bytes(), body) {
			t.Errorf("%x is read as %x", body, r.Bytes())
		}
	})
}
