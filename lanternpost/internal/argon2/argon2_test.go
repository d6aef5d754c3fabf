package argon2

import (
	"bytes"
	"crypto/rand"
	"testing"

	"golang.org/x/crypto/argon2"
)

// The sizes have segments that are shorter and longer than a block of addresses.
func TestItGivesTheSameBytesAsTheLibrary(t *testing.T) {
	for _, lanes := range []uint8{1, 3, 4} {
		for _, segment := range []uint32{2, 3, 128, 300} {
			for passes := uint32(1); passes <= 3; passes++ {
				password := []byte(rand.Text())
				salt := []byte(rand.Text())[passes:]
				kib := segment * syncPoints * uint32(lanes)
				if !bytes.Equal(IDKey(password, salt, passes, kib, lanes, 32), argon2.IDKey(password, salt, passes, kib, lanes, 32)) {
					t.Errorf("%q and %q differ, with %d lanes, %d KiB and %d passes", password, salt, lanes, kib, passes)
				}
			}
		}
	}
}

func TestItGivesTheSameBytesAtACodenamesCosts(t *testing.T) {
	if !bytes.Equal(stretch(IDKey), stretch(argon2.IDKey)) {
		t.Error("they differ")
	}
}

// Run these with GOOS=js GOARCH=wasm.
func BenchmarkOurs(b *testing.B)    { bench(b, IDKey) }
func BenchmarkLibrary(b *testing.B) { bench(b, argon2.IDKey) }

type function func(_, _ []byte, _, _ uint32, _ uint8, _ uint32) []byte

func stretch(key function) []byte {
	return key([]byte("password"), []byte("some salt"), 3, 256<<10, 4, 32)
}

func bench(b *testing.B, key function) {
	for b.Loop() {
		stretch(key)
	}
}
