package sphinx

import (
	"bytes"
	"crypto/subtle"
	"testing"
	"time"
)

// FuzzUnwrap plays someone on a link: only the true header may pass.
func FuzzUnwrap(f *testing.F) {
	path, keys := testPath()
	good := must(envelope(path, new(Seed)).Seal(nil))
	f.Add(good[:headerSize])
	f.Add(orderEight)
	f.Fuzz(func(t *testing.T, b []byte) {
		var p Packet
		copy(p[:], b)
		same := *p.header() == *good.header()
		if _, err := Unwrap(keys[0], &p); (err == nil) != same {
			t.Fatalf("true header: %v, but %v", same, err)
		}
	})
}

// FuzzRoute plays a sender, who can put any route under a good MAC.
func FuzzRoute(f *testing.F) {
	for kind := range byte(6) {
		f.Add([]byte{kind})
	}
	f.Add([]byte{byte(KindForward), 5: 0xff})
	_, keys := testPath()
	// With the generator as the point, the shared secret is the public key.
	point := [pointSize]byte{9}
	shared := keys[0].Public().Bytes()
	var s hopSecrets
	s.derive(&point, &shared)
	f.Fuzz(func(t *testing.T, route []byte) {
		var p Packet
		h := p.header()
		*h.point() = point
		copy(h.route(), route)
		subtle.XORBytes(h.route(), h.route(), s.stream[:])
		*h.mac() = s.mac(h.route())
		r, err := Unwrap(keys[0], &p)
		if err == ErrMAC || err == nil && (r.Kind < KindForward || r.Kind > KindCover || r.Hold > MaxHold) {
			t.Fatalf("got %+v, %v", r, err)
		}
	})
}

// FuzzReply plays a source, who can hand over any bytes as a block.
func FuzzReply(f *testing.F) {
	f.Add([]byte{}, []byte("hello"))
	f.Fuzz(func(t *testing.T, b, message []byte) {
		var block Block
		copy(block[:], b)
		block.FirstHop()
		if _, err := block.Reply(message); (err == nil) != (len(message) <= PayloadSize) {
			t.Fatal(err)
		}
	})
}

// FuzzOpen plays a gateway: only the true payload may open.
func FuzzOpen(f *testing.F) {
	path, keys := testPath()
	block := must(NewBlock(path, new(Seed), Mailbox{}, Label{}))
	good := travel(f, path, keys, must(block.Reply(nil))).Payload
	f.Add(bytes.Clone(good))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, err := Open(new(Seed), payload); (err == nil) != bytes.Equal(payload, good) {
			t.Fatal(err)
		}
	})
}

// FuzzParsePublicKey plays a relay: no key that parses may break a sender, or
// spoil the other blocks of its batch.
func FuzzParsePublicKey(f *testing.F) {
	path, _ := testPath()
	good := path[0].Key.Bytes()
	f.Add(good[:])
	f.Add(orderEight)
	f.Add(prime)
	want := must(NewBlock(path, new(Seed), Mailbox{}, Label{}))
	f.Fuzz(func(t *testing.T, b []byte) {
		key, err := ParsePublicKey(b)
		if err != nil {
			return
		}
		other := path
		other[1].Key = key
		if key.Bytes() != [KeySize]byte(b) || must(NewBlocks([]BlockSpec{{Path: other}, {Path: path}}))[1] != want {
			t.Fatalf("%x should not have parsed", b)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("hello"), uint16(0), uint32(0))
	f.Add(make([]byte, PayloadSize), uint16(MaxHold.Milliseconds()), ^uint32(0))
	f.Fuzz(func(t *testing.T, message []byte, hold uint16, next uint32) {
		path, keys := testPath()
		path[1].Hold = min(time.Duration(hold)*time.Millisecond, MaxHold)
		path[2].Ref = Ref{NodeID(next), KeyID(next >> 16)}
		message = message[:min(len(message), PayloadSize)]
		seed := namedSeed(string(message))
		want := padded(string(message))
		block := must(NewBlock(path, seed, Mailbox{}, Label{}))
		forward := travel(t, path, keys, must(envelope(path, seed).Seal(message))).Payload
		back := must(Open(seed, travel(t, path, keys, must(block.Reply(message))).Payload))
		if !bytes.Equal(forward, want) || !bytes.Equal(back, want) {
			t.Fatal("the message changed")
		}
	})
}
