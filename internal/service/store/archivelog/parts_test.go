package archivelog

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func sealed(t testing.TB, changes ...Change) []Part {
	c := newCell(t)
	c.commit()
	c.mustStore()
	c.commit(changes...)
	return must.Get(c.seal())(t)
}

func TestAPartShowsNeitherNamesNorSizes(t *testing.T) {
	t.Parallel()
	const overhead = 1 + 32 + 16 + 32
	for size, want := range map[int]int{0: leastPadded, 30_000: leastPadded, 33_000: 64 << 10, 65_000: 64 << 10, 9 << 20: mostPadded} {
		part := sealed(t, set("a source's record", strings.Repeat("x", size)))[0]
		if len(part.Body) != want+overhead || len(part.Body) > MaxPart || bytes.Contains(part.Body, []byte("source's")) {
			t.Errorf("a value of %d bytes takes %d, or shows", size, len(part.Body))
		}
	}
}

func TestManyChangesFillSeveralParts(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	var changes []Change
	for i := range 100 {
		changes = append(changes, set(string(rune(i)), strings.Repeat(string(rune(i)), 100_000)))
	}
	c.commit(changes...)
	parts := must.Get(c.seal())(t)
	if len(parts) != 3 || len(parts[0].Body)>>10 != fullPadded>>10 {
		t.Fatalf("%d parts, the first of %d bytes", len(parts), len(parts[0].Body))
	}
	must.Get(c.put(parts))(t)
	c.expectRecovered(c.spool)
}

func TestWhatCannotBeSealedHasNoLastPart(t *testing.T) {
	t.Parallel()
	huge := set("a", strings.Repeat("x", mostPadded))
	for want, changes := range map[error]func(func(Change, error) bool){
		errTooLarge:         each(set("b", ""), huge, set("c", "")),
		io.ErrUnexpectedEOF: func(yield func(Change, error) bool) { yield(Change{}, io.ErrUnexpectedEOF) },
	} {
		var got error
		for part, err := range testKeys(t).Seal(Object{}, History{}, changes) {
			got = errors.Join(got, err)
			if part.Last {
				t.Errorf("a last part beside %v", want)
			}
		}
		expectError(t, got, want)
	}
}

func TestOnlyTheSecretOpensAPart(t *testing.T) {
	t.Parallel()
	_, _, err := testKeys(t).Open(NewSecret([32]byte{3}, 0), sealed(t)[0])
	expectError(t, err, ErrForged)
}

func TestAServerNoticesAnyChangeToAPart(t *testing.T) {
	t.Parallel()
	k := testKeys(t)
	part := sealed(t)[0]
	must.Succeed(t, k.Verify(part))
	for _, at := range []int{0, 1, 40, len(part.Body) / 2, len(part.Body) - 1} {
		part.Body[at] ^= 1
		expectError(t, k.Verify(part), ErrMissing)
		part.Body[at] ^= 1
		expectError(t, k.Verify(Part{part.Object, part.Body[:at]}), ErrMissing)
	}
}

func TestALaterReleasesPartIsNotCalledDamaged(t *testing.T) {
	t.Parallel()
	k := testKeys(t)
	part := Part{Body: []byte{byte(partFormat.Newest + 1)}}
	part.Body = append(part.Body, k.tag(part.Object, part.Body)...)
	_, _, err := k.Open(testSecret, part)
	expectError(t, err, version.ErrNewer)
}

func TestNamesSortAsObjectsDo(t *testing.T) {
	t.Parallel()
	k := must.Get(NewKeys(testSecret.Address(), 0, [32]byte{2}, [32]byte{3}))(t)
	objects := []Object{{Beat: Beat{9, 1 << 63}}, {Beat: Beat{16, 1}, Time: -1}, {Keys: 1}, {Era: Era{1, 1 << 63}}, {Era: Era{16, 0}, Last: true}}
	var names []string
	for _, o := range objects {
		names = append(names, o.Prefix(), k.Name(o))
	}
	names = append(names, testSecret.Claim(Era{17, 0}))
	l := k.Listing(append(names, ".DS_Store", names[1]+".tmp"))
	if !slices.IsSorted(names) || !slices.Equal(l.Objects, objects) || !slices.Equal(l.Claims, []Era{{17, 0}}) || l.Forged != nil {
		t.Fatalf("%q give %+v", names, l)
	}
}

func TestGoldenLog(t *testing.T) {
	t.Parallel()
	for _, sample := range golden.Values(t, "log", partFormat, func() archive {
		c := newCell(t)
		c.history.Era = Era{1, 2}
		c.archive[testSecret.Claim(c.history.Era)] = nil
		c.commit(set("a", "1"))
		c.mustStore()
		return c.archive
	}) {
		c := newCell(t)
		c.archive = sample
		c.expectRecovered(spool{"a": "1"})
	}
}

// FuzzNames also plans from whatever a writer's key could have named.
func FuzzNames(f *testing.F) {
	c, _ := threeBeats(f)
	f.Add(strings.Join(append(c.archive.names(""), testSecret.Claim(Era{1, 1})), "\n"))
	f.Fuzz(func(t *testing.T, lines string) {
		names := strings.Split(lines, "\n")
		for _, o := range c.keys.Listing(names).Objects {
			if !slices.Contains(names, c.keys.Name(o)) {
				t.Fatalf("%v was not listed", o)
			}
		}
		var l Listing
		for _, name := range names {
			if o, ok := parseObject(name); ok {
				l.Objects = append(l.Objects, o)
			}
		}
		step, _ := new(NewRecovery(Restore, 1)).Next(nil, l)
		for _, o := range step.Read {
			if !slices.Contains(l.Objects, o) {
				t.Fatalf("%v is planned, and was not listed", o)
			}
		}
	})
}

// FuzzContents has what a thief with a writer's key could put in a part.
func FuzzContents(f *testing.F) {
	f.Add(wire.AppendBlob(History{}.Next(1).Next(2).Append(nil), []byte{0, 1, 'a', 1, '1', 1, 1, 'b', 0}))
	k := testKeys(f)
	f.Fuzz(func(t *testing.T, plain []byte) {
		expectError(t, k.Verify(Part{Body: plain}), ErrMissing)
		h, _, err := parsePlain(plain)
		if err == nil && ReadHistory(wire.NewReader(h.Append(nil))) != h {
			t.Fatalf("%+v is not read back", h)
		}
		if err == nil && !h.Next(7).has(Beat{h.Last + 1, 7}) {
			t.Fatalf("%+v lacks its next beat", h)
		}
	})
}
