package sphinx

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

func testPath() (path Path, keys [hops]*PrivateKey) {
	for i := range path {
		keys[i] = newPrivateKey((*[KeySize]byte)(namedSeed(fmt.Sprint("hop ", i))))
		path[i] = Hop{Ref{NodeID(0x100 + i), KeyID(0x200 + i)}, keys[i].Public(), time.Duration(100*i+7) * time.Millisecond}
	}
	return path, keys
}

// travel unwraps p at every hop, and returns what the last one learns.
func travel(t testing.TB, path Path, keys [hops]*PrivateKey, p *Packet) (r Result) {
	t.Helper()
	for i, key := range keys {
		var err error
		r, err = Unwrap(key, p)
		if err != nil {
			t.Fatalf("hop %d: %v", i, err)
		}
		if i < relays && (r.Kind != KindForward || r.Next != path[i+1].Ref || r.Hold != path[i].Hold) {
			t.Fatalf("hop %d learned %+v", i, r)
		}
	}
	return r
}

func padded(message string) []byte {
	return append([]byte(message), make([]byte, PayloadSize-len(message))...)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestMessage(t *testing.T) {
	path, keys := testPath()
	r := travel(t, path, keys, must(NewPacket(path, []byte("hello"))))
	if r.Kind != KindMessage || !bytes.Equal(r.Payload, padded("hello")) {
		t.Fatalf("got %+v", r)
	}
}

func TestCover(t *testing.T) {
	path, keys := testPath()
	if r := travel(t, path, keys, must(NewCover(path))); r.Kind != KindCover || r.Payload != nil {
		t.Fatalf("got %+v", r)
	}
}

func TestReply(t *testing.T) {
	path, keys := testPath()
	seed := randomSeed()
	block := must(NewBlock(path, seed, Mailbox{1}, Label{2}))
	if block.FirstHop() != path[0].Ref {
		t.Fatalf("first hop is %v", block.FirstHop())
	}
	r := travel(t, path, keys, must(block.Reply([]byte("hello"))))
	if r.Kind != KindReply || r.Mailbox != (Mailbox{1}) || r.Label != (Label{2}) {
		t.Fatalf("got %+v", r)
	}
	if _, err := Open(randomSeed(), r.Payload); err != ErrPayload {
		t.Fatalf("with another seed: %v", err)
	}
	if message, err := Open(seed, r.Payload); err != nil || !bytes.Equal(message, padded("hello")) {
		t.Fatalf("got %q, %v", message, err)
	}
}

func TestSizes(t *testing.T) {
	if BlockSize > 280 || PayloadSize/BlockSize < 7 || PacketSize > 4096 {
		t.Fatalf("%d-byte blocks in %d-byte packets", BlockSize, PacketSize)
	}
}

func TestRefusedArguments(t *testing.T) {
	path, _ := testPath()
	block := must(NewBlock(path, randomSeed(), Mailbox{}, Label{}))
	long := make([]byte, PayloadSize+1)
	if _, err := NewPacket(path, long); err != ErrTooLong {
		t.Errorf("a long message: %v", err)
	}
	if _, err := block.Reply(long); err != ErrTooLong {
		t.Errorf("a long reply: %v", err)
	}
	for _, hop := range []Hop{{}, {Key: path[1].Key, Hold: -1}, {Key: path[1].Key, Hold: MaxHold + 1}} {
		path[1] = hop
		_, packetErr := NewPacket(path, nil)
		_, coverErr := NewCover(path)
		_, blockErr := NewBlock(path, randomSeed(), Mailbox{}, Label{})
		if packetErr == nil || coverErr == nil || blockErr == nil {
			t.Errorf("%+v: %v, %v, %v", hop, packetErr, coverErr, blockErr)
		}
	}
}

// Rounding down would shorten the mean hold.
func TestHoldsRoundToNearest(t *testing.T) {
	path, keys := testPath()
	for asked, want := range map[time.Duration]time.Duration{1499: 1000, 1500: 2000} {
		path[0].Hold = asked * time.Microsecond
		if got := must(Unwrap(keys[0], must(NewCover(path)))).Hold; got != want*time.Microsecond {
			t.Errorf("%v became %v", path[0].Hold, got)
		}
	}
}

func TestEveryHeaderBitIsChecked(t *testing.T) {
	path, keys := testPath()
	good := must(NewPacket(path, nil))
	for hop, key := range keys {
		jobs := make([]Job, 8*headerSize)
		for bit := range jobs {
			p := *good
			p[bit/8] ^= 1 << (bit % 8)
			jobs[bit] = Job{Key: key, Packet: &p}
		}
		UnwrapAll(jobs, nil)
		if bit := slices.IndexFunc(jobs, func(j Job) bool { return j.Err != ErrMAC }); bit >= 0 {
			t.Fatalf("hop %d, bit %d: %v", hop, bit, jobs[bit].Err)
		}
		must(Unwrap(key, good))
	}
}

// Two replies on one block are a replay, whatever they say.
func TestTagFollowsTheHeader(t *testing.T) {
	path, keys := testPath()
	blocks := must(NewBlocks([]BlockSpec{{Path: path, Seed: Seed{1}}, {Path: path, Seed: Seed{2}}}))
	tag := func(b *Block, message string) Tag { return must(Unwrap(keys[0], must(b.Reply([]byte(message))))).Tag }
	if tag(&blocks[0], "a") != tag(&blocks[0], "b") || tag(&blocks[0], "a") == tag(&blocks[1], "a") {
		t.Fatal("tags do not match headers one to one")
	}
}

// No eight bytes in a row may show twice along a packet's way, nor in both the
// block and what the gateway learns, nor twice in one packet, as zeros would.
func TestNothingLinksTwoHops(t *testing.T) {
	path, keys := testPath()
	mailbox := Mailbox(namedSeed("mailbox")[:])
	label := Label(namedSeed("label")[:])
	block := must(NewBlock(path, randomSeed(), mailbox, label))
	for _, p := range []*Packet{must(block.Reply(nil)), must(NewPacket(path, nil)), must(NewCover(path))} {
		seen := map[string]string{}
		see := func(where string, b []byte) {
			for ; len(b) >= 8; b = b[1:] {
				if before, ok := seen[string(b[:8])]; ok {
					t.Fatalf("%x is in %s and in %s", b[:8], before, where)
				}
				seen[string(b[:8])] = where
			}
		}
		see("the inner key", block.inner()[:])
		see("the mailbox", mailbox[:])
		see("the label", label[:])
		for i, key := range keys {
			see(fmt.Sprint("the packet at hop ", i), p[:])
			tag := must(Unwrap(key, p)).Tag
			see(fmt.Sprint("the tag at hop ", i), tag[:])
		}
	}
}

func TestBatchOfBlocks(t *testing.T) {
	path, _ := testPath()
	var specs []BlockSpec
	for i := range 10 {
		for j, got := range must(NewBlocks(specs)) {
			if s := &specs[j]; got != must(NewBlock(s.Path, &s.Seed, s.To, s.Label)) {
				t.Fatalf("block %d of %d differs from one made alone", j, i)
			}
		}
		path[i%hops].Key = GenerateKey().Public()
		specs = append(specs, BlockSpec{path, *randomSeed(), Mailbox{byte(i)}, Label{1: byte(i)}})
	}
}

// Packets of every kind and fault, under several keys, share one batch.
func TestMixedBatch(t *testing.T) {
	path, keys := testPath()
	erased := GenerateKey()
	erased.Erase()
	block := must(NewBlock(path, randomSeed(), Mailbox{1}, Label{2}))
	var jobs []Job
	for _, p := range []*Packet{must(NewPacket(path, nil)), must(NewCover(path)), must(block.Reply(nil))} {
		for _, key := range keys {
			jobs = append(jobs, Job{Key: key, Packet: new(*p)}, Job{Key: erased, Packet: new(*p)},
				Job{Key: key, Packet: new(Packet)}, Job{Key: GenerateKey(), Packet: new(*p)})
			must(Unwrap(key, p))
		}
	}
	want := slices.Clone(jobs)
	for i := range want {
		w := &want[i]
		w.Packet = new(*w.Packet)
		w.Result, w.Err = Unwrap(w.Key, w.Packet)
	}
	// The first half leaves while the second arrives.
	leaving := make([]Leaving, len(jobs))
	half := len(jobs) / 2
	for i := range jobs {
		leaving[i] = Leaving{jobs[i].Packet, &jobs[i].Blinding}
	}
	UnwrapAll(jobs[:half], nil)
	if *jobs[0].Packet.header().point() != [pointSize]byte{} {
		t.Error("a packet that is not yet blinded can be followed by its point")
	}
	UnwrapAll(jobs[half:], leaving[:half])
	UnwrapAll(nil, leaving)
	for i, j := range jobs {
		w := want[i]
		if j.Err != []error{nil, ErrErased, ErrPoint, ErrMAC}[i%4] ||
			j.Kind != w.Kind || j.Tag != w.Tag || *j.Packet != *w.Packet {
			t.Errorf("job %d: kind %d, %v; alone, kind %d, %v", i, j.Kind, j.Err, w.Kind, w.Err)
		}
	}
}

func TestKeysAreSafeToShare(t *testing.T) {
	path, keys := testPath()
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			if _, err := Unwrap(keys[0], must(NewCover(path))); err != nil && err != ErrErased {
				t.Error(err)
			}
			keys[0].Erase()
		})
	}
	wg.Wait()
	if keys[0].scalar != [KeySize]byte{} {
		t.Fatal("the key is still there")
	}
}

func randomSeed() *Seed {
	seed := new(Seed)
	cryptorand.Read(seed[:])
	return seed
}

func envelope(path Path, seed *Seed) *Envelope {
	return &must(newEnvelopes([]Path{path}, []Seed{*seed}))[0]
}

func TestEnvelopeMakesOnePacket(t *testing.T) {
	path, _ := testPath()
	e := envelope(path, namedSeed("once"))
	must(e.Cover())
	if _, err := e.Seal(nil); err != ErrUsed {
		t.Errorf("a second use gave %v", err)
	}
}
