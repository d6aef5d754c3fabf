package stream

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/limits"
)

// exchange lets the sender send all that it may, and hear the answer.
func exchange(a, b *peer) (packets int) {
	for {
		owed := a.owed()
		received := b.Demand().Taken
		b.hear(owed...)
		a.hear(b.packet())
		if b.Demand().Taken == received {
			return len(owed)
		}
	}
}

func TestASenderWaitsForItsGrantAndLosesNothingOfIt(t *testing.T) {
	const (
		size  = 2 * SpareWindow
		grant = 100_000
	)
	a, b := newPair(t)
	b.SetRoom(Room{Bulk: Granted, Chat: AnyChat})
	s := a.open(true, noise(size))
	exchange(a, b) // it tries the spare window, and is told better
	if packets := exchange(a, b); packets != 1 {
		t.Errorf("a sender with no grant sent %d packets, and not just its question", packets)
	}
	if d := b.Demand(); d != (Demand{Backlog: size, Wanted: size}) || b.Memory() > 0 {
		t.Fatalf("with no grant the demand is %+v, and %d bytes are held", d, b.Memory())
	}

	for s.Status().Acked < size {
		before := s.Status().Acked
		b.Grant(grant)
		if !b.Widened() {
			t.Fatal("the grant is not to be reported")
		}
		a.hear(b.packet())
		exchange(a, b)
		got := s.Status().Acked
		want := min(before+grant, size)
		if got != want {
			t.Fatalf("%d bytes are acknowledged, and not %d", got, want)
		}
	}
	if taken := b.Demand().Taken; taken > size+size/100 || !bytes.Equal(b.Stream(s.ID()).Peek(), noise(size)) {
		t.Errorf("the bytes are wrong, or it took %d to deliver them", taken)
	}
}

func TestOnlyABegunStreamIsGrantedAtTheCap(t *testing.T) {
	a, b := newPair(t)
	b.SetRoom(Room{Bulk: Spare, Chat: AnyChat})
	begun := a.open(true, noise(100))
	exchange(a, b)
	b.SetRoom(Room{Bulk: Begun, Chat: AnyChat})
	a.must(begun.Write(noise(200)))
	a.open(true, noise(400))
	exchange(a, b)
	if d := b.Demand(); d.Backlog != 600 || d.Wanted != 200 {
		t.Errorf("the demand is %+v", d)
	}
}

// Short messages that have waited share one long piece.
func TestAFullDiskDoesNotKeepALongPieceFromArriving(t *testing.T) {
	a, b := newPair(t)
	b.SetRoom(Room{Bulk: NoBulk, Chat: 2 * room, SavedOnly: true})
	s := a.open(false, noise(10*room))
	b.hear(a.owed()...)
	a.hear(b.packet())
	a.must(s.Write([]byte("more")))
	b.hear(a.owed()...)
	if got := b.Stream(s.ID()).Unreleased(); got != 10*room {
		t.Errorf("took %d bytes, and not the piece alone", got)
	}
}

func (p *peer) park() {
	p.save()
	p.Park(func(key string) ([]byte, error) { return p.disk[key], nil })
}

func TestParkedBytesAreSentAndReadLikeOthers(t *testing.T) {
	a, b := newPair(t)
	content := noise(3*maxChunk + 5)
	s := a.open(true, content[:2*maxChunk+1])
	a.park()
	a.must(s.Write(content[2*maxChunk+1:]))
	var got []byte
	for range 1000 {
		b.hear(a.owed()...)
		a.hear(b.packet())
		in := b.Stream(s.ID())
		if held := in.Peek(); !bytes.Equal(held, content[len(got):len(got)+len(held)]) {
			t.Fatalf("the %d bytes from %d are wrong", len(held), len(got))
		}
		b.park()
		if b.Cached() > 0 {
			t.Fatalf("%d bytes stay in memory", b.Cached())
		}
		part := in.PeekAt(uint64(len(got)), 7001)
		got = append(got, part...)
		in.Release(len(part))
	}
	if !bytes.Equal(got, content) || errors.Join(a.Err(), b.Err()) != nil {
		t.Errorf("read %d bytes: %v, %v", len(got), a.Err(), b.Err())
	}
}

func TestAParkedChunkThatIsGoneIsAnError(t *testing.T) {
	a := newPeer(t, Source)
	s := a.open(false, noise(100))
	a.park()
	delete(a.disk, chunkKey(outbound, s.ID(), 100))
	a.Plan(a.now, once{})
	if a.Err() == nil {
		t.Error("bytes were made up")
	}
}

func TestCrumbsAreNotAKeyEach(t *testing.T) {
	a, b := newPair(t)
	content := noise(3 * leastChunk)
	s := a.open(false, nil)
	for crumb := range slices.Chunk(content, 16) {
		a.must(s.Write(crumb))
		settle(a, b)
		b.Park(func(key string) ([]byte, error) { return b.disk[key], nil })
	}
	b.must(b.restart())
	if len(b.disk) > 6 || !bytes.Equal(b.Stream(s.ID()).PeekAt(0, len(content)), content) {
		t.Errorf("the bytes are wrong, or take %d keys", len(b.disk))
	}
}

func TestAStreamThatItsSenderHasResetTakesNoBytes(t *testing.T) {
	a, b := newPair(t)
	s := a.open(false, []byte("too late"))
	late := a.owed()
	s.Reset()
	b.hear(a.packet())
	b.hear(late...)
	if held := b.Buffered(); held > 0 {
		t.Errorf("it holds %d", held)
	}
}

func TestStreamsBeyondAFewWaitForRoom(t *testing.T) {
	a, b := newPair(t)
	b.SetRoom(Room{Chat: AnyChat, Few: true})
	for range limits.MaxStreams {
		a.open(false, []byte("x"))
		b.hear(a.packet())
	}
	if open := len(b.Streams()); open != fewStreams || b.Overhead() > 0 {
		t.Fatalf("%d are open", open)
	}
	b.SetRoom(Room{Chat: AnyChat})
	settle(a, b)
	if b.Buffered() != limits.MaxStreams || b.Overhead() == 0 {
		t.Errorf("%d bytes have come, and the streams take %d", b.Buffered(), b.Overhead())
	}
}

// The driver unlocks a session between its Flush and the end of the save, so the application can read meanwhile.
func TestParkedBytesCanBeReadWhileTheirChunkIsBeingWrittenAgain(t *testing.T) {
	a, b := newPair(t)
	s := a.open(false, nil)
	arrive := func(text string) {
		a.must(s.Write([]byte(text)))
		b.hear(a.owed()...)
	}
	for _, text := range []string{"one ", "two "} {
		arrive(text)
		b.save()
	}
	disk := func(key string) ([]byte, error) { return b.disk[key], nil }
	b.Park(disk)
	arrive("three")
	b.Flush(nil) // and the commit is under way
	b.Park(disk)

	got := b.Stream(s.ID()).PeekAt(0, len("one two "))
	if b.Err() != nil || !bytes.Equal(got, []byte("one two ")) {
		t.Errorf("reading saved bytes gave %q, and: %v", got, b.Err())
	}
}

func TestARestoreNeedsNoneOfTheBytesThatStayParked(t *testing.T) {
	a, b := newPair(t)
	content := noise(3 * maxChunk / 2)
	id := a.open(false, content).ID()
	settle(a, b)
	b.Stream(id).Release(10)
	b.save()

	var entries []Change
	for _, key := range slices.Sorted(maps.Keys(b.disk)) {
		entries = append(entries, Hollow(Change{key, b.disk[key]}))
	}
	m := New(Intake, room)
	m.Park(func(key string) ([]byte, error) { return b.disk[key], nil })
	r := wire.NewReader(b.disk["state"])
	m.Restore(r, entries)
	b.must(r.Err())
	if m.Memory() > 0 || !bytes.Equal(m.Stream(id).Peek(), content[10:]) {
		t.Errorf("it has %d bytes in memory, or reads the wrong ones", m.Memory())
	}
}
