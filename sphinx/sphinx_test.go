package sphinx

import (
	"bytes"
	"testing"
	"time"
)

func testPath() (path Path, keys [hops]*PrivateKey) {
	for i := range path {
		keys[i] = newPrivateKey(&[KeySize]byte{1: byte(i + 1)})
		path[i] = Hop{Ref{NodeID(0x100 + i), KeyID(0x200 + i)}, keys[i].Public(), time.Duration(100*i+7) * time.Millisecond}
	}
	return path, keys
}

// travel unwraps p at every hop, and returns what the last one learns.
func travel(t testing.TB, path Path, keys [hops]*PrivateKey, p *Packet) (r Result) {
	t.Helper()
	for i, key := range keys {
		var err error
		if r, err = Unwrap(key, p); err != nil {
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
