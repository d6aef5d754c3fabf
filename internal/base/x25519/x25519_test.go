package x25519

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// eachPath runs f with every engine that this processor has, and with none.
func eachPath[T interface{ Run(string, func(T)) bool }](t T, f func(T)) {
	defer func(was *engine) { fastest = was }(fastest)
	for _, fastest = range engines() {
		t.Run(fastest.name, f)
	}
	fastest = nil
	t.Run("portable", f)
}

// standard is X25519 by the standard library, which refuses to return zero.
func standard(scalar, point [32]byte) (out [32]byte) {
	private, _ := ecdh.X25519().NewPrivateKey(scalar[:])
	public, _ := ecdh.X25519().NewPublicKey(point[:])
	shared, _ := private.ECDH(public)
	copy(out[:], shared)
	return out
}

func unhex(s string) (b [32]byte) {
	if _, err := hex.Decode(b[:], []byte(s)); err != nil {
		panic(err)
	}
	return b
}

func random(r *rand.ChaCha8) (b [32]byte) {
	r.Read(b[:])
	return b
}

// nearP is 2^255 - 256 + low; p itself ends in 0xed.
func nearP(low string) [32]byte { return unhex(low + strings.Repeat("ff", 30) + "7f") }

var lowOrder = [][32]byte{
	{}, {1}, nearP("ec"), nearP("ed"), nearP("ee"),
	unhex("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
	unhex("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
}

// edges is the points of low order, points on the twist, unreduced ones and
// those at the limbs' boundaries, each with and without the top bit.
func edges() (all [][32]byte) {
	all = append(all, lowOrder...)
	all = append(all, [32]byte{2}, [32]byte{9}, nearP("eb"), nearP("ef"), nearP("f6"), nearP("ff"))
	for _, bit := range []int{51, 52, 64, 102, 153, 204, 254} {
		var power, below [32]byte
		power[bit/8] = 1 << (bit % 8)
		for i := range bit {
			below[i/8] |= 1 << (i % 8)
		}
		all = append(all, power, below)
	}
	for _, e := range all {
		e[31] |= 128
		all = append(all, e)
	}
	return all
}

func checkProducts(t *testing.T, products []Product) {
	t.Helper()
	want := make([][32]byte, len(products))
	for i, p := range products {
		want[i] = standard(p.Scalar, p.Point)
	}
	eachPath(t, func(t *testing.T) {
		got := slices.Clone(products)
		MultiplyAll(got)
		for i := range got {
			if got[i].Point != want[i] {
				t.Fatalf("%d of %d: %x gave %x, want %x", i, len(got), products[i], got[i].Point, want[i])
			}
		}
	})
}

func TestEdges(t *testing.T) {
	var products []Product
	for _, scalar := range edges() {
		for _, point := range edges() {
			products = append(products, Product{scalar, point})
		}
	}
	checkProducts(t, products)
}

// A point of low order must not change its neighbours' results, in any lane of
// a batch of any size.
func TestBatchSizes(t *testing.T) {
	r := rand.NewChaCha8([32]byte{})
	for size := range maxShared + 3 {
		if size > 2*maxLanes+1 && size < maxShared+2 {
			continue // these have no boundary that the others lack
		}
		for bad := range size + 1 {
			products := make([]Product, size)
			for i := range products {
				products[i] = Product{random(r), random(r)}
			}
			if bad < size {
				products[bad].Point = lowOrder[bad%len(lowOrder)]
			}
			checkProducts(t, products)
		}
	}
}

// RFC 7748, section 5.2. It is done twice over, since a lone product may bypass the lanes.
func TestIterated(t *testing.T) {
	eachPath(t, func(t *testing.T) {
		k := [32]byte{9}
		u := [32]byte{9}
		for range 1000 {
			p := []Product{{k, u}, {k, u}}
			MultiplyAll(p)
			u = k
			k = p[0].Point
		}
		if k != unhex("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51") {
			t.Fatalf("got %x", k)
		}
	})
}

func FuzzMultiplyAll(f *testing.F) {
	for _, e := range edges() {
		f.Add(bytes.Repeat(e[:], 2*maxLanes+2))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var products []Product
		for ; len(b) >= 64 && len(products) <= maxLanes; b = b[64:] {
			products = append(products, Product{[32]byte(b), [32]byte(b[32:])})
		}
		checkProducts(t, products)
	})
}

// checkChain compares n exchanges, blinded once, with what the hops compute.
func checkChain(t *testing.T, n int, peer *Base, first, second [32]byte) {
	t.Helper()
	want := make([]Exchange, n)
	for i := range want {
		e := &want[i]
		start := first
		start[1] += byte(i)
		e.Peer = peer
		e.Start(&start)
		e.Blind(&second)
		e.Public = standard(second, standard(start, [32]byte{9}))
		e.Shared = standard(second, standard(start, peer.Bytes()))
	}
	eachPath(t, func(t *testing.T) {
		got := make([]Exchange, n)
		for i, e := range want {
			got[i] = Exchange{Peer: e.Peer, eighth: e.eighth}
		}
		ExchangeAll(got)
		for i := range got {
			if got[i] != want[i] {
				t.Fatalf("%d of %d: %x, %x with %x is wrong", i, n, first, second, peer.Bytes())
			}
		}
	})
}

func TestExchange(t *testing.T) {
	r := rand.NewChaCha8([32]byte{})
	// Half of all strings are on the curve, and most of those have a component
	// of low order.
	for n := 0; n < maxShared/2+maxLanes; {
		if peer, err := NewBase(random(r)); err == nil {
			checkChain(t, n, peer, random(r), random(r))
			n++
		}
	}
}

// Each lane must read its own peer's table.
func TestExchangeWithManyPeers(t *testing.T) {
	r := rand.NewChaCha8([32]byte{})
	eachPath(t, func(t *testing.T) {
		exchanges := make([]Exchange, maxShared+3)
		secrets := make([][32]byte, maxShared+3)
		for i := range exchanges {
			peer := random(r)
			exchanges[i].Peer = PublicBase(&peer)
			secrets[i] = random(r)
			exchanges[i].Start(&secrets[i])
		}
		ExchangeAll(exchanges)
		for i, e := range exchanges {
			if e.Public != standard(secrets[i], [32]byte{9}) || e.Shared != standard(secrets[i], e.Peer.Bytes()) {
				t.Fatalf("exchange %d is wrong", i)
			}
		}
	})
}

func FuzzExchange(f *testing.F) {
	for i, e := range edges() {
		f.Add(uint8(i), e[:], e[:], e[:])
		f.Add(uint8(i), []byte{9}, e[:], e[:])
	}
	f.Fuzz(func(t *testing.T, n uint8, a, b, c []byte) {
		var u, first, second [32]byte
		copy(u[:], a)
		copy(first[:], b)
		copy(second[:], c)
		if got := PublicBase(&first).Bytes(); got != standard(first, [32]byte{9}) {
			t.Fatalf("the public key of %x is not %x", first, got)
		}
		if peer, err := NewBase(u); err == nil {
			checkChain(t, int(n%(2*maxLanes)), peer, first, second)
		}
	})
}

func TestNewBaseRefuses(t *testing.T) {
	twist := [32]byte{2}
	unreduced := nearP("f6")
	topBit := [32]byte{0: 9, 31: 128}
	for _, u := range append([][32]byte{twist, unreduced, topBit}, lowOrder...) {
		if _, err := NewBase(u); err == nil {
			t.Errorf("accepted %x", u)
		}
	}
}

func BenchmarkYardstick(b *testing.B) {
	key, _ := ecdh.X25519().NewPrivateKey(make([]byte, 32))
	for b.Loop() {
		if _, err := key.ECDH(key.PublicKey()); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkMultiplyAll(b *testing.B) {
	eachPath(b, func(b *testing.B) {
		for _, n := range []int{1, 2, 4, 8, 32} {
			b.Run(fmt.Sprint(n), func(b *testing.B) {
				products := make([]Product, n)
				for i := range products {
					products[i].Point[0] = 9
				}
				for b.Loop() {
					MultiplyAll(products)
				}
			})
		}
	})
}

func BenchmarkExchangeAll(b *testing.B) {
	eachPath(b, func(b *testing.B) {
		for _, n := range []int{1, 2, 4, 16} {
			b.Run(fmt.Sprint(n), func(b *testing.B) {
				exchanges := make([]Exchange, n)
				for i := range exchanges {
					exchanges[i].Peer = PublicBase(&[32]byte{1: byte(i)})
					exchanges[i].Start(&[32]byte{2: byte(i)})
				}
				for b.Loop() {
					ExchangeAll(exchanges)
				}
			})
		}
	})
}
