package ciphers

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/crypto/chacha20"
	"lukechampine.com/adiantum"
)

func compare(t *testing.T, key [32]byte, plain []byte) {
	t.Helper()
	const margin = 64
	around := append(bytes.Clone(plain), make([]byte, margin)...)
	got := around[:len(plain)]
	Encrypt(&key, got)
	if !bytes.Equal(got, adiantum.New(key[:]).Encrypt(bytes.Clone(plain), nil)) {
		t.Fatalf("%d bytes are not encrypted as the library would", len(plain))
	}
	Decrypt(&key, got)
	if !bytes.Equal(got, plain) || [margin]byte(around[len(plain):]) != [margin]byte{} {
		t.Fatalf("%d bytes, or those after them, are not as they were", len(plain))
	}
}

func TestAdiantumIsTheLibrarysAtEveryLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := 16; size <= 5200; size++ {
		var key [32]byte
		plain := make([]byte, size)
		random.Read(key[:])
		random.Read(plain)
		compare(t, key, plain)
	}
}

func FuzzAdiantum(f *testing.F) {
	f.Add(make([]byte, 48))
	f.Add(bytes.Repeat([]byte{0xff}, 4096))
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) >= 48 {
			compare(t, [32]byte(b), b[32:])
		}
	})
}

func TestExpandIsTheLibrarysStream(t *testing.T) {
	for cut := range MaxExpanded + 1 {
		key := [32]byte{byte(cut), 31: 0x80}
		var got, want [MaxExpanded]byte
		Expand(&key, got[:cut], got[cut:])
		c, _ := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, chacha20.NonceSize))
		c.XORKeyStream(want[:], want[:])
		if got != want {
			t.Fatalf("cut at %d, the stream is %x", cut, got)
		}
	}
}

func BenchmarkDecrypt(b *testing.B) {
	data := make([]byte, 3898)
	for b.Loop() {
		Decrypt(&[32]byte{1}, data)
	}
}
