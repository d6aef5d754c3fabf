package keyfile

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
)

// Two copies of a root each sign cards, lists and revocations, by clocks that disagree.
func TestCatchingUpLosesNoCellAndGivesTheLatestCharter(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		first := New()
		copies := []*Root{first, {first.Keys}}
		for range dice.IntN(6) {
			k := copies[dice.IntN(2)]
			now := time.Unix(dice.Int64N(8), 0)
			var list charter.Cells
			list[dice.IntN(4)] = charter.Serving + charter.Standing(dice.IntN(2))
			switch dice.IntN(4) {
			case 0:
				must.Succeed(t, k.Revoke())
				k.Certify([]link.Key{{1}}, charter.Never)
			case 1:
				must.Succeed(t, k.SignCard([]byte{byte(seed)}, now))
			default:
				k.SignCells(list, now)
			}
		}
		before := []*charter.Charter{copies[0].Charter, copies[1].Charter}
		must.Succeed(t, first.CatchUp(&copies[1].Keys))
		after := must.Get(charter.Parse(first.Charter.Signed))(t)
		for _, c := range before {
			if after.Cells.Merge(c.Cells) != after.Cells || after.CardSerial < c.CardSerial {
				t.Fatalf("seed %d: something is lost", seed)
			}
			if charter.Compare(after, c) < 0 || after.Cells != c.Cells && after.Serial <= c.Serial {
				t.Fatalf("seed %d: serial %d does not replace %d", seed, after.Serial, c.Serial)
			}
		}
	}
}
