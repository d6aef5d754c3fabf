package wire

import (
	"bytes"
	"math"
	"testing"
)

func TestRoundTrip(t *testing.T) {
	b := AppendBlob(AppendFlags(AppendUints(nil, 7, math.MaxUint32, 1<<62-1), true, false, true), []byte("blob"))
	r := NewReader(append(b, "fillrest"...))
	var flags [3]bool
	var fill [4]byte
	small := r.Int(7)
	middling := r.Uint32()
	large := r.Uint()
	r.Flags(&flags[0], &flags[1], &flags[2])
	blob := r.Blob()
	r.Fill(fill[:])
	rest := r.Rest()
	if small != 7 || middling != math.MaxUint32 || large != 1<<62-1 || flags != [3]bool{true, false, true} ||
		string(blob) != "blob" || string(fill[:]) != "fill" || string(rest) != "rest" || r.More() || r.Err() != nil {
		t.Errorf("read %v %v %v %v %q %q %q, %v", small, middling, large, flags, blob, fill, rest, r.Err())
	}
}

func TestMalformed(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		read  func(*Reader)
	}{
		"nothing":            {nil, func(r *Reader) { r.Uint() }},
		"half a varint":      {[]byte{0x80}, func(r *Reader) { r.Uint() }},
		"more than 64 bits":  {append(bytes.Repeat([]byte{0xff}, 10), 1), func(r *Reader) { r.Max(math.MaxUint64) }},
		"more than 62 bits":  {AppendUints(nil, 1<<62), func(r *Reader) { r.Uint() }},
		"more than 32 bits":  {AppendUints(nil, 1<<32), func(r *Reader) { r.Uint32() }},
		"over the limit":     {[]byte{8}, func(r *Reader) { r.Int(7) }},
		"an unknown flag":    {[]byte{2}, func(r *Reader) { r.Flags(new(bool)) }},
		"too few bytes":      {[]byte{1}, func(r *Reader) { r.Bytes(2) }},
		"a negative length":  {[]byte{1}, func(r *Reader) { r.Bytes(-1) }},
		"a blob a byte long": {[]byte{2, 0}, func(r *Reader) { r.Blob() }},
	} {
		r := NewReader(c.input)
		c.read(r)
		if r.Err() != ErrMalformed || r.More() || r.Uint() != 0 {
			t.Errorf("%s: the reader goes on, with %v", name, r.Err())
		}
	}
}

// FuzzReader reads any input by any script.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3 + 4<<2}, []byte{1, 1, 2, 'a', 'b', 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, script, input []byte) {
		r := NewReader(input)
		taken := 0
		for _, step := range script {
			failed := r.Err() != nil
			switch n := int(step >> 2); step & 3 {
			case 0:
				if got := r.Int(n); got > n {
					t.Fatalf("read %d with a limit of %d", got, n)
				}
			case 1:
				r.Flags(new(bool))
			case 2:
				taken += cap(r.Blob())
			case 3:
				taken += cap(r.Bytes(n))
			}
			if taken > len(input) || failed && r.Err() == nil {
				t.Fatalf("took %d bytes of %d, with %v", taken, len(input), r.Err())
			}
		}
	})
}
