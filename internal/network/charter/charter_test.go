package charter_test

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/rootkey"
)

var (
	seed = [32]byte{1}
	root = rootkey.New(seed)
)

// signed has the root sign any body at all.
func signed(body []byte) string {
	address := root.Address()
	signature := ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), append([]byte(charter.Label), body...))
	return string(slices.Concat(address[:], body, signature))
}

func TestTheListOfCellsIsEncodedAsTheManualSays(t *testing.T) {
	want := root.Sign(charter.Charter{Revocations: 2, Serial: 9, Card: []byte("x"), CardSerial: 7, Cells: charter.Cells{0: charter.Retired, 1: charter.Serving, 6: charter.Serving}})
	body := []byte{1, 2, 9, 1, 'x', 7, 2, 0b00_00_01_10, 0b00_01_00_00}
	if got := must.Get(charter.Parse(signed(body)))(t); !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v", got)
	}
	if got := must.Get(charter.Parse(signed(append(body, "later"...))))(t); got.Cells != want.Cells {
		t.Errorf("with more at its end it lists %v", got.Cells)
	}
	if earlier := must.Get(charter.Parse(signed(body[:5])))(t); earlier.Cells.IsList() || earlier.Cells.Lacks(3) || earlier.CardSerial != 9 {
		t.Errorf("one with no list reads as %+v", earlier)
	}
	for name, rest := range map[string][]byte{
		"cut short":           {7, 2, 1},
		"an unknown standing": {7, 1, 3},
		"a card from later":   {10, 1, 1},
		"over 256 cells":      append([]byte{7, 65}, make([]byte, 65)...),
	} {
		if _, err := charter.Parse(signed(slices.Concat(body[:5], rest))); err == nil {
			t.Errorf("%s: it is read", name)
		}
	}
}

// Authorities and sources of earlier releases hold charters to the same size.
func TestTheLargestCharterFits(t *testing.T) {
	const late = 1<<62 - 1
	c := charter.Charter{Revocations: charter.MaxRevocations, Serial: late, CardSerial: late, Card: make([]byte, charter.MaxCard)}
	c.Cells[255] = charter.Serving
	must.Get(charter.Parse(root.Sign(c).Signed))(t)
}

func FuzzCharter(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0})
	f.Add([]byte{1, 2, 9, 1, 'x', 7, 2, 6, 16})
	f.Fuzz(func(t *testing.T, body []byte) {
		first, err := charter.Parse(signed(body))
		if err != nil {
			return
		}
		again := must.Get(charter.Parse(root.Sign(*first).Signed))(t)
		if again.Cells != first.Cells || again.Serial != first.Serial || again.Revocations != first.Revocations || !bytes.Equal(again.Card, first.Card) {
			t.Errorf("%+v is signed again as %+v", first, again)
		}
	})
}
