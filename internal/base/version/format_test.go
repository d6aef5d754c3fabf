package version

import (
	"errors"
	"testing"
)

func TestOnlyALaterVersionIsCalledNewer(t *testing.T) {
	f := Format{Name: "card", Oldest: 2, Newest: 3}
	for _, c := range []struct {
		data                  string
		reads, newer, retired bool
	}{
		{data: ""},
		{data: "\x00body"},
		{data: "\x01body", retired: true},
		{data: "\x02body", reads: true},
		{data: string(f.Append(nil)) + "body", reads: true},
		{data: "\x04", newer: true},
	} {
		rest, err := f.Cut([]byte(c.data))
		if (err == nil) != c.reads || errors.Is(err, ErrNewer) != c.newer || errors.Is(err, ErrRetired) != c.retired {
			t.Errorf("%q: %v", c.data, err)
		}
		if c.reads && string(rest) != "body" {
			t.Errorf("%q: the rest is %q", c.data, rest)
		}
	}
}
