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

const era = 3

func seal(i int, commits uint64) Mark { return key.Seal(era, Progress{tenure(i), commits, 5}) }

func TestAMarkOpensOnlyUnchangedAndUnderItsKey(t *testing.T) {
	mark := seal(1, 7)
	if p, ok := key.Open(era, mark); !ok || p != (Progress{tenure(1), 7, 5}) {
		t.Errorf("it opens as %v, %v", p, ok)
	}
	if mark == seal(1, 7) {
		t.Error("a relay can tell that the count has not moved")
	}
	if _, ok := key.Open(era+1, mark); ok {
		t.Error("it opens in another era")
	}
	if _, ok := NewKey([32]byte{2}).Open(era, mark); ok {
		t.Error("it opens under another key")
	}
	for i := range mark {
		changed := mark
		changed[i]++
		if _, ok := key.Open(era, changed); ok {
			t.Errorf("it opens with byte %d changed", i)
		}
	}
}

func TestAMemoryKeepsTheLastMarkOfEveryTenureWhileItsBlocksWork(t *testing.T) {
	var m Memory
	last := seal(1, 2)
	other := seal(2, 1)
	m.Note(seal(1, 1), start.Add(time.Hour))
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
		crowded.Note(seal(i, 1), start.Add(time.Hour+time.Duration(i)))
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
	f.Add(Record{true, []Mark{seal(1, 1)}}.Bytes())
	f.Fuzz(func(t *testing.T, body []byte) {
		r, ok := ParseRecord(body)
		if ok && !bytes.Equal(r.Bytes(), body) {
			t.Errorf("%x is read as %x", body, r.Bytes())
		}
	})
}
