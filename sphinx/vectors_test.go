package sphinx

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"testing"
	"time"
)

// update writes the vectors afresh; there is no gain to measure. It is off because they are there to catch a change. Use it only when
// the packet's format is meant to change. See journal/second-implementation.md.
var update = flag.Bool("update", false, "rewrite the test vectors")

const vectorsFile = "testdata/vectors.json"

// testdata/README.md describes these types' JSON.
type (
	vectors struct {
		PacketSize int            `json:"packet_size"`
		Journeys   []journey      `json:"journeys"`
		BadPackets []badPacket    `json:"bad_packets"`
		BadReplies []badReply     `json:"bad_replies"`
		BadKeys    []badPublicKey `json:"bad_public_keys"`
	}
	journey struct {
		Name    string     `json:"name"`
		Kind    string     `json:"kind"`
		Seed    hexBytes   `json:"seed"`
		Message hexBytes   `json:"message"`
		Mailbox hexBytes   `json:"mailbox,omitempty"`
		Label   hexBytes   `json:"label,omitempty"`
		Block   hexBytes   `json:"block,omitempty"`
		Hops    []hopTrace `json:"hops"`
	}
	hopTrace struct {
		Node       NodeID   `json:"node"`
		Key        KeyID    `json:"key"`
		Hold       int64    `json:"hold_ms"`
		PrivateKey hexBytes `json:"private_key"`
		PublicKey  hexBytes `json:"public_key"`
		Header     hexBytes `json:"header"`
		Payload    hexBytes `json:"payload_sha256"`
		Tag        hexBytes `json:"tag"`
	}
	badPacket struct {
		Name       string   `json:"name"`
		PrivateKey hexBytes `json:"private_key"`
		Header     hexBytes `json:"header"`
		Payload    hexBytes `json:"payload,omitempty"`
		Error      string   `json:"error"`
	}
	badReply struct {
		Name    string   `json:"name"`
		Seed    hexBytes `json:"seed"`
		Payload hexBytes `json:"payload"`
	}
	badPublicKey struct {
		Name string   `json:"name"`
		Key  hexBytes `json:"public_key"`
	}
)

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

var errorNames = map[string]error{"point": ErrPoint, "mac": ErrMAC, "kind": ErrKind, "hold": ErrHold, "payload": ErrPayload}

// TestVectors builds the vectors afresh, checking each as it goes, so the file
// pins the format.
func TestVectors(t *testing.T) {
	v := vectors{
		PacketSize: PacketSize,
		Journeys:   journeys(t),
		BadPackets: badPackets(t),
		BadReplies: badReplies(t),
		BadKeys:    badPublicKeys(t),
	}
	got := append(must(json.MarshalIndent(v, "", " ")), '\n')
	if *update {
		if err := os.WriteFile(vectorsFile, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got, must(os.ReadFile(vectorsFile))) {
		t.Fatal("the packet format has changed; if that is meant, change docs/protocol.md and run this test with -update")
	}
}

func namedSeed(name string) *Seed {
	seed := Seed(sha256.Sum256([]byte(name)))
	return &seed
}

func journeys(t *testing.T) []journey {
	short := []byte("Meet me by the lantern.")
	full := bytes.Repeat([]byte{0xa5}, PayloadSize)
	all := []journey{
		{Name: "a short message", Kind: "message", Message: short},
		{Name: "an empty message", Kind: "message"},
		{Name: "the longest message", Kind: "message", Message: full},
		{Name: "cover", Kind: "cover"},
		{Name: "a short reply", Kind: "reply", Message: short},
		{Name: "the longest reply", Kind: "reply", Message: full},
	}
	for i := range all {
		j := &all[i]
		path, keys := testPath()
		if len(j.Message) == PayloadSize {
			path[0].Hold = 0
			path[1].Hold = MaxHold
		}
		path[relays].Hold = 0
		seed := namedSeed(j.Name)
		j.Seed = seed[:]
		var p *Packet
		switch j.Kind {
		case "message":
			p = must(envelope(path, seed).Seal(j.Message))
		case "cover":
			p = must(envelope(path, seed).Cover())
		case "reply":
			j.Mailbox = namedSeed("mailbox")[:16]
			j.Label = namedSeed("label")[:16]
			block := must(NewBlock(path, seed, Mailbox(j.Mailbox), Label(j.Label)))
			j.Block = block[:]
			p = must(block.Reply(j.Message))
		}
		for k, hop := range path {
			header := *p.header()
			sum := sha256.Sum256(p.payload())
			public := hop.Key.Bytes()
			r, err := Unwrap(keys[k], p)
			if err != nil {
				t.Fatalf("%s, hop %d: %v", j.Name, k, err)
			}
			j.Hops = append(j.Hops, hopTrace{hop.Ref.Node, hop.Ref.Key, hop.Hold.Milliseconds(),
				keys[k].scalar[:], public[:], header[:], sum[:], r.Tag[:]})
		}
	}
	return all
}

// forge makes headers that the constructors refuse to, and returns the packet
// as hop finds it.
func forge(hop int, firstHold time.Duration, kind Kind) Packet {
	path, keys := testPath()
	path[0].Hold = firstHold
	var p Packet
	var d draft
	d.init(&path, namedSeed("forged"))
	exchange([]*draft{&d})
	d.wrap(p.header(), kind)
	for _, key := range keys[:hop] {
		must(Unwrap(key, &p))
	}
	return p
}

var (
	orderEight = must(hex.DecodeString("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"))
	prime      = must(hex.DecodeString("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"))
)

func badPackets(t *testing.T) (all []badPacket) {
	path, keys := testPath()
	add := func(name, want string, hop int, p Packet) {
		v := badPacket{Name: name, PrivateKey: keys[hop].scalar[:], Header: p.header()[:], Error: want}
		if want == "payload" {
			v.Payload = p.payload()
		}
		var q Packet
		copy(q[copy(q[:], v.Header):], v.Payload)
		if _, err := Unwrap(keys[hop], &q); !errors.Is(err, errorNames[want]) {
			t.Errorf("%s: got %v, want %s", name, err, want)
		}
		all = append(all, v)
	}
	good := *must(envelope(path, namedSeed("bad")).Seal([]byte("unread")))
	flip := func(i int, bit byte) Packet {
		p := good
		p[i] ^= bit
		return p
	}
	withPoint := func(point []byte) Packet {
		p := good
		clear(p[:pointSize])
		copy(p[:], point)
		return p
	}
	add("the point is zero", "point", 0, withPoint(nil))
	add("the point is one", "point", 0, withPoint([]byte{1}))
	add("the point has order eight", "point", 0, withPoint(orderEight))
	add("the point is zero, written as the prime", "point", 0, withPoint(prime))
	add("the point is on the twist", "mac", 0, withPoint([]byte{2}))
	add("the point is changed", "mac", 0, flip(0, 1))
	add("the point's top bit is set, which X25519 ignores", "mac", 0, flip(pointSize-1, 128))
	add("the route's first byte is changed", "mac", 0, flip(pointSize, 1))
	add("the route's last byte is changed", "mac", 0, flip(pointSize+routeSize-1, 1))
	add("the MAC is changed", "mac", 0, flip(headerSize-1, 1))
	add("the packet is for another key", "mac", 1, good)
	add("the hold is a millisecond too long", "hold", 0, forge(0, MaxHold+time.Millisecond, KindCover))
	add("the kind is 0", "kind", relays, forge(relays, 0, 0))
	add("the kind is 5", "kind", relays, forge(relays, 0, 5))
	tagged := flip(PacketSize-1, 1)
	for _, key := range keys[:relays] {
		must(Unwrap(key, &tagged))
	}
	add("the payload was changed before the first hop", "payload", relays, tagged)
	return all
}

func badReplies(t *testing.T) []badReply {
	path, keys := testPath()
	seed := namedSeed("bad reply")
	block := must(NewBlock(path, seed, Mailbox{}, Label{}))
	good := travel(t, path, keys, must(block.Reply([]byte("unread")))).Payload
	changed := bytes.Clone(good)
	changed[len(changed)/2] ^= 1
	all := []badReply{
		{"the payload is changed", seed[:], changed},
		{"the payload is a byte short", seed[:], good[:len(good)-1]},
		{"the payload is empty", seed[:], nil},
		{"the seed is another block's", namedSeed("other")[:], good},
	}
	for _, v := range all {
		if _, err := Open((*Seed)(v.Seed), v.Payload); !errors.Is(err, ErrPayload) {
			t.Errorf("%s: got %v", v.Name, err)
		}
	}
	return all
}

func badPublicKeys(t *testing.T) []badPublicKey {
	all := []badPublicKey{
		{"zero", make([]byte, KeySize)},
		{"order eight", orderEight},
		{"on the twist", []byte{0: 2, 31: 0}},
		{"the generator with the top bit set", []byte{0: 9, 31: 128}},
		{"the generator plus the prime", append([]byte{0xed + 9}, prime[1:]...)},
		{"a byte short", []byte{0: 9, 30: 0}},
	}
	for _, v := range all {
		if _, err := ParsePublicKey(v.Key); err == nil {
			t.Errorf("accepted %s", v.Name)
		}
	}
	return all
}
