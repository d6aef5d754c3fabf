package stream

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/wick/internal/protocol/limits"
)

func TestAnySymbolsRebuildAPiece(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for need := 1; need <= MaxNeed; need++ {
		for _, length := range []int{need, need + 1, 7*need - 1, 1000} {
			piece := noise(length)
			var have []symbol
			for _, index := range r.Perm(symbols)[:need] {
				have = append(have, symbol{index, appendSymbol(nil, piece, need, index)})
			}
			if got, err := decode(have, length); err != nil || !bytes.Equal(got, piece) {
				t.Fatalf("%d bytes in %d symbols came back wrong: %v", length, need, err)
			}
		}
	}
}

func TestDeliversThroughLossAndRestarts(t *testing.T) {
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 0))
		a, b := newPair(t)
		content := noise(1 + r.IntN(60_000))
		id := a.open(seed%2 == 0, content).ID()
		a.save()
		b.save()
		for round := 0; !a.Idle(); round++ {
			if round == 500 {
				t.Fatalf("seed %d: stalled at %+v", seed, a.Stream(id).Status())
			}
			packets := a.owed()
			r.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
			for _, packet := range packets {
				b.hear(slices.Repeat([][]byte{packet}, r.IntN(3))...)
			}
			a.hear(b.packet())
			if r.IntN(8) == 0 {
				a.must([]*peer{a, b}[r.IntN(2)].restart())
			}
		}
		if !bytes.Equal(b.Stream(id).Peek(), content) {
			t.Fatalf("seed %d: the wrong bytes arrived", seed)
		}
	}
}

func TestBytesAreReadableOnlyOnceSaved(t *testing.T) {
	a, b := newPair(t)
	id := a.open(false, []byte("hello")).ID()
	b.hear(a.owed()...)
	before := b.Stream(id).Status()
	b.save()
	if after := b.Stream(id).Status(); before.Received != 5 || before.Readable != 0 || after.Readable != 5 {
		t.Errorf("before the save %+v, and after it %+v", before, after)
	}
}

func TestWindowHoldsTheSenderUntilRelease(t *testing.T) {
	a, b := newPair(t)
	s := a.open(false, noise(limits.InteractiveWindow))
	if err := s.Write([]byte{1}); !errors.Is(err, ErrNoRoom) {
		t.Fatalf("a write beyond the window: %v", err)
	}
	settle(a, b)
	a.must(s.Write(noise(100)))
	b.hear(a.owed()...)
	if b.Buffered() != limits.InteractiveWindow || b.Widened() {
		t.Fatalf("the receiver holds %d bytes", b.Buffered())
	}
	b.Stream(s.ID()).Release(limits.InteractiveWindow)
	if !b.Widened() {
		t.Error("the open window is not to be reported")
	}
	settle(a, b) // with no word from the receiver until it is asked
	if got := b.Stream(s.ID()).Peek(); !bytes.Equal(got, noise(100)) {
		t.Errorf("%d bytes followed the release", len(got))
	}
}

func TestEveryEndingLeavesNothingBehind(t *testing.T) {
	endings := map[string]func(*Stream){"half-close": (*Stream).CloseWrite, "close": (*Stream).Close, "reset": (*Stream).Reset}
	for first, endFirst := range endings {
		for second, endSecond := range endings {
			a, b := newPair(t)
			s := a.open(false, noise(2000))
			settle(a, b)
			other := b.Stream(s.ID())
			b.must(other.Write(noise(2000)))
			endFirst(s)
			settle(a, b)
			endSecond(other)
			settle(a, b)
			s.Release(2000)
			other.Release(2000)
			settle(a, b)
			a.save()
			b.save()
			if len(a.Streams())+len(b.Streams()) > 0 || len(a.disk)+len(b.disk) > 2 || !errors.Is(s.Write([]byte{1}), ErrClosed) {
				t.Errorf("%s, then %s: %+v and %+v", first, second, s.Status(), other.Status())
			}
		}
	}
}

func TestStreamsAreCapped(t *testing.T) {
	a, b := newPair(t)
	for range limits.MaxStreams {
		a.open(false, nil)
	}
	if _, err := a.Open(false); !errors.Is(err, ErrNoRoom) {
		t.Errorf("one stream too many: %v", err)
	}
	b.hear((&report{id: limits.MaxStreams * kinds}).append(nil))
	if len(b.Streams()) > 0 {
		t.Errorf("a frame beyond the cap opened %d streams", len(b.Streams()))
	}
}

func TestTightTakesChatButNoBulk(t *testing.T) {
	a, b := newPair(t)
	chat := a.open(false, noise(100))
	bulk := a.open(true, noise(100))
	for _, packet := range a.owed() {
		b.must(b.take(packet, true, true))
	}
	if len(b.Stream(chat.ID()).Peek()) != 100 || len(b.Stream(bulk.ID()).Peek()) != 0 {
		t.Errorf("took %d bytes", b.Buffered())
	}
}

func TestOldDiskCannotSplice(t *testing.T) {
	a, b := newPair(t)
	a.open(false, []byte("pay Ann"))
	settle(a, b)
	rolledBack := newPeer(t, Source)
	rolledBack.open(false, []byte("pay Bob 100"))
	if err := b.take(rolledBack.owed()[0], true, false); !errors.Is(err, ErrLostState) || string(b.Stream(0).Peek()) != "pay Ann" {
		t.Errorf("the stream holds %q, with %v", b.Stream(0).Peek(), err)
	}
}

func TestMissingChunkFailsTheRestore(t *testing.T) {
	for _, end := range []uint64{maxChunk, 2 * maxChunk, 3 * maxChunk} {
		a := newPeer(t, Source)
		id := a.open(true, noise(3*maxChunk)).ID()
		a.save()
		delete(a.disk, chunkKey(outbound, id, end))
		if a.restart() == nil {
			t.Errorf("restored without the chunk that ends at %d", end)
		}
	}
}

// A tally is no promise. If the report that takes it back is overtaken, the sender must still
// see that the receiver cannot have the piece whole, since it would have acknowledged it.
func TestStaleTallyDoesNotStallTheStream(t *testing.T) {
	a, b := newPair(t)
	s := a.open(false, noise(500))
	a.owed() // lost
	a.must(s.Write(noise(500)))
	a.Plan(a.now, once{})
	b.hear(a.packet())
	a.hear(b.packet())
	b.must(b.restart())
	b.hear(a.owed()...)
	a.must(a.take(b.packet(), false, false))
	settle(a, b)
	if s.Status().Acked != 1000 {
		t.Errorf("stalled at %+v", s.Status())
	}
}

func TestTinySymbolsCountForTheirMemory(t *testing.T) {
	b := newPeer(t, Intake)
	const sent = 2 * maxPieces * (MaxNeed - 1)
	for i := range sent {
		from := uint64(1 + i/(MaxNeed-1))
		b.hear((&data{0, shape{span{from, from + MaxNeed}, MaxNeed, 0}, symbol{i % (MaxNeed - 1), []byte{0}}}).append(nil))
	}
	kept := 0
	for _, p := range b.Stream(0).in.partials {
		kept += len(p.have)
	}
	if b.Buffered() < 32*kept {
		t.Errorf("%d symbols count for %d bytes", kept, b.Buffered())
	}
}

// A packet holds hundreds of such symbols, and each piece would cost a matrix to be inverted.
func TestACodeOfTinySymbolsIsNotDecoded(t *testing.T) {
	for need := 2; need <= MaxNeed; need++ {
		b := newPeer(t, Intake)
		zeros := make([]byte, need)
		var packet []byte
		for i := range need {
			packet = (&data{0, shape{span{0, uint64(need)}, need, extend(0, zeros)}, symbol{MaxNeed + i, []byte{0}}}).append(packet)
		}
		b.hear(packet)
		if b.Stream(0).in.log.end() > 0 {
			t.Fatalf("%d symbols of one byte were decoded", need)
		}
	}
}

// The dearest that is known: 250 pieces of one byte, each in order, before 256 that wait far ahead.
func BenchmarkAPacketOfCrumbs(b *testing.B) {
	m := New(Intake, 3600)
	hear := func(from, count uint64, sum uint32) uint32 {
		var f Frames
		for at := from; at < from+count; at++ {
			sum = extend(sum, []byte{0})
			f.data = append(f.data, data{2, shape{span{at, at + 1}, 1, sum}, symbol{0, []byte{0}}})
		}
		if _, err := m.Receive(&f, true); err != nil {
			b.Fatal(err)
		}
		return sum
	}
	hear(limits.BulkWindow/2, maxPieces, 0)
	var sum uint32
	for b.Loop() {
		sum = hear(m.Stream(2).in.log.end(), 250, sum)
		m.advanced = 0
	}
}

func TestAbsurdReportCannotSpoilTheSavedState(t *testing.T) {
	a := newPeer(t, Source)
	s := a.open(false, noise(10))
	s.Reset()
	absurd := report{id: s.ID(), received: 1<<62 - 1, window: limits.BulkWindow}
	if err := a.take(absurd.append(nil), true, false); !errors.Is(err, ErrLostState) {
		t.Errorf("it was taken, with %v", err)
	}
	a.save()
	a.must(a.restart())
}

func TestResetAloneRefusesWrites(t *testing.T) {
	a := newPeer(t, Source)
	s := a.open(false, noise(10))
	a.hear((&report{id: s.ID(), reset: true}).append(nil))
	if err := s.Write([]byte{1}); !errors.Is(err, ErrClosed) {
		t.Errorf("a write that can never be acknowledged: %v", err)
	}
}

// The code is part of the protocol, so it must stay as docs/sessions.md has it, whatever the library does.
func TestParityIsAsDocumented(t *testing.T) {
	times := func(a, b byte) (product byte) {
		for ; b > 0; b >>= 1 {
			product ^= a * (b & 1)
			a = a<<1 ^ a>>7*0x1d
		}
		return product
	}
	piece := noise(5)
	for index := len(piece); index < symbols; index++ {
		var want byte
		for j, b := range piece {
			var quotient byte
			for times(quotient, byte(index^j)) != b {
				quotient++
			}
			want ^= quotient
		}
		if got := appendSymbol(nil, piece, len(piece), index); got[0] != want {
			t.Fatalf("symbol %d is %#x, not %#x", index, got[0], want)
		}
	}
}

func TestRationCountsAnswersThatAreNotRead(t *testing.T) {
	a, b := newPair(t)
	b.SetRoom(Room{Chat: 2 * room})
	b.open(false, noise(3*room))
	question := a.open(false, []byte("more"))
	asked := a.owed()[0]
	b.must(b.take(asked, true, true))
	if len(b.Stream(question.ID()).Peek()) > 0 {
		t.Error("a question was taken while answers wait")
	}
	a.hear(b.owed()...)
	b.hear(a.packet())
	b.must(b.take(asked, false, true))
	if len(b.Stream(question.ID()).Peek()) == 0 {
		t.Error("the question was not taken once they were read")
	}
}

func TestOneByteDoesNotPinAWindow(t *testing.T) {
	var l log
	l.append(noise(limits.BulkWindow))
	last := &l.bytes[limits.BulkWindow-1]
	l.trim(limits.BulkWindow - 1)
	if len(l.bytes) != 1 || l.bytes[0] != *last || &l.bytes[0] == last {
		t.Error("the last byte is wrong, or is still in the window's array")
	}
}

func TestALongCodeOfTinySymbolsIsIgnored(t *testing.T) {
	_, b := newPair(t)
	tiny := data{shape: shape{span: span{0, MaxNeed}, need: MaxNeed}, symbol: symbol{MaxNeed, []byte{0}}}
	b.hear(tiny.append(nil))
	if b.Memory() != 0 {
		t.Errorf("it holds %d bytes", b.Memory())
	}
}

func TestBytesBeyondTheEndFailTheSession(t *testing.T) {
	a, b := newPair(t)
	a.open(false, noise(10)).CloseWrite()
	settle(a, b)
	late := data{0, shape{span{20, 21}, 1, 0}, symbol{0, []byte{0}}}
	if err := b.take(late.append(nil), true, false); !errors.Is(err, ErrLostState) {
		t.Errorf("they were taken, with %v", err)
	}
}

// Pieces out of order must neither fill the memory, nor keep out the one that is next.
func TestAFloodOfPiecesMakesWayOnlyForTheNext(t *testing.T) {
	b := newPeer(t, Intake)
	one := func(at uint64) []byte {
		return (&data{0, shape{span{at, at + 1}, 1, extend(0, []byte{7})}, symbol{0, []byte{7}}}).append(nil)
	}
	for i := range uint64(3 * maxPieces) {
		b.hear(one(2 + i))
	}
	if held := len(b.Stream(0).in.partials); held != 2*maxPieces+1 {
		t.Errorf("%d pieces are held", held)
	}
	b.hear(one(0))
	if got := b.Stream(0).Peek(); len(got) != 1 {
		t.Errorf("%d bytes came into order", len(got))
	}
}

func TestForgottenStreamsAreNamedInRuns(t *testing.T) {
	a, b := newPair(t)
	for i := range 5 {
		if s := a.open(false, nil); i != 2 {
			s.Reset()
		}
	}
	settle(a, b)
	want := []forgotten{{0, 0, 2}, {0, 3, 5}}
	if got := a.forgotten(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAReportOfBytesReceivedOnAStreamThatIsNewFailsTheSession(t *testing.T) {
	for side := range Side(2) {
		forged := report{id: ID(side.other()), received: 1}
		if err := newPeer(t, side).take(forged.append(nil), true, false); !errors.Is(err, ErrLostState) {
			t.Errorf("side %d: got %v", side, err)
		}
	}
}

// The peer acknowledges nothing while every stream is written to, a byte at a time.
func TestAPeerCannotMakeEachPacketDear(t *testing.T) {
	a, b := newPair(t)
	const writes = 50
	for i := range 2 * limits.MaxStreams {
		b.open(i%2 == 0, noise(1))
	}
	for range writes - 1 {
		b.Plan(b.now, once{})
		for _, s := range b.Streams() {
			b.must(s.Write(noise(1)))
		}
	}
	pieces := 0
	for range b.wanting {
		pieces++
	}
	if pieces > 640 {
		t.Errorf("each packet looks through %d pieces", pieces)
	}
	settle(a, b)
	for _, s := range b.Streams() {
		if acked := s.Status().Acked; acked != writes {
			t.Errorf("stream %d got to %d", s.ID(), acked)
		}
	}
}

func TestACutIsRememberedAcrossARestartOrElseDoubted(t *testing.T) {
	a, b := newPair(t)
	finish := func(cut bool) ID {
		s := a.open(false, []byte("ab"))
		settle(a, b)
		b.Stream(s.id).Close()
		if cut {
			a.must(s.Write([]byte("c")))
		}
		s.CloseWrite()
		settle(a, b)
		a.save()
		a.must(a.restart())
		if len(a.Streams()) > 0 {
			t.Fatal("the stream is not finished")
		}
		return s.id
	}
	first := finish(true)
	for range maxCuts + 1 {
		cut := finish(true)
		whole := finish(false)
		if c := a.Cuts(); c.Spare(first, 3) || c.Spare(cut, 3) || !c.Spare(cut, 2) || !c.Spare(whole, 2) {
			t.Fatalf("stream %d or %d is misjudged", cut, whole)
		}
	}
	if kept := len(a.cuts[0]); kept != maxCuts {
		t.Errorf("%d are kept", kept)
	}
}
