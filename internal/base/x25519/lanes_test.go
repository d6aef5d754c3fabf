package x25519

import (
	"math/big"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"

	"filippo.io/edwards25519/field"
)

// maxLimb is the most that a limb may hold between one step and the next: see
// _gen. Whole multiplications come nowhere near it, nor near the worst carries,
// so these tests hand such limbs to single steps.
const maxLimb = 1<<61 - 1<<15 - 1

// eachExtreme runs check many times on each engine. Its fill gives an element
// limbs no greater than most, nearly all at or next to a boundary.
func eachExtreme(t *testing.T, check func(t *testing.T, e *engine, r *rand.Rand, fill func(v *elements, most uint64))) {
	for _, e := range engines() {
		t.Run(e.name, func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 2))
			fill := func(v *elements, most uint64) {
				limbs := []uint64{0, 1, limbMask / 2, limbMask/2 + 1, limbMask, most, (most+1)&^limbMask - 1, most &^ limbMask, r.Uint64N(most)}
				for lane := range maxLanes {
					// Often all five are alike, which makes the largest columns.
					few := []uint64{limbs[r.IntN(len(limbs))], limbs[r.IntN(len(limbs))]}[:1+r.IntN(2)]
					for i := range v {
						v[i][lane] = few[r.IntN(len(few))]
					}
				}
			}
			for range 1000 {
				check(t, e, r, fill)
			}
		})
	}
}

// checkLane checks both an element's value and that the next step can take it.
func checkLane(t *testing.T, name string, got *elements, lane int, want *field.Element) {
	t.Helper()
	for i := range got {
		if got[i][lane] > maxLimb {
			t.Fatalf("limb %d of %s in lane %d is %#x, which is too large", i, name, lane, got[i][lane])
		}
	}
	if v := getLane(got, lane); v.Equal(want) != 1 {
		t.Fatalf("%s in lane %d is %x, want %x", name, lane, v.Bytes(), want.Bytes())
	}
}

func TestGetLaneAtExtremes(t *testing.T) {
	p := new(big.Int).Lsh(big.NewInt(1), 255)
	p.Sub(p, big.NewInt(19))
	eachExtreme(t, func(t *testing.T, _ *engine, _ *rand.Rand, fill func(*elements, uint64)) {
		var v elements
		fill(&v, 1<<63-1)
		want := new(big.Int)
		for _, limb := range slices.Backward(v[:]) {
			want.Add(want.Lsh(want, limbBits), new(big.Int).SetUint64(limb[0]))
		}
		got := getLane(&v, 0)
		b := got.Bytes()
		slices.Reverse(b)
		if new(big.Int).SetBytes(b).Cmp(want.Mod(want, p)) != 0 {
			t.Fatalf("got %x, want %x", b, want)
		}
	})
}

func TestStepAtExtremes(t *testing.T) {
	add := func(a, b *field.Element) *field.Element { return new(field.Element).Add(a, b) }
	sub := func(a, b *field.Element) *field.Element { return new(field.Element).Subtract(a, b) }
	mul := func(a, b *field.Element) *field.Element { return new(field.Element).Multiply(a, b) }
	eachExtreme(t, func(t *testing.T, e *engine, r *rand.Rand, fill func(*elements, uint64)) {
		var before ladder
		fill(&before[x1], limbMask)
		for i := x2; i <= z3; i++ {
			fill(&before[i], maxLimb)
		}
		var swaps [maxLanes]uint64
		for lane := range swaps {
			swaps[lane] = r.Uint64()
		}
		after := before
		bit := uint64(1) << r.IntN(64)
		e.step(&after, &swaps, bit)

		for lane := range e.lanes { // RFC 7748, section 5
			get := func(i int) *field.Element { return new(getLane(&before[i], lane)) }
			a := add(get(x2), get(z2))
			b := sub(get(x2), get(z2))
			c := add(get(x3), get(z3))
			d := sub(get(x3), get(z3))
			if swaps[lane]&bit != 0 {
				a, b, c, d = c, d, a, b
			}
			aa := mul(a, a)
			bb := mul(b, b)
			plus := add(mul(d, a), mul(c, b))
			minus := sub(mul(d, a), mul(c, b))
			checkLane(t, "x3", &after[x3], lane, mul(plus, plus))
			checkLane(t, "z3", &after[z3], lane, mul(get(x1), mul(minus, minus)))
			checkLane(t, "x2", &after[x2], lane, mul(aa, bb))
			checkLane(t, "z2", &after[z2], lane, mul(sub(aa, bb), add(aa, new(field.Element).Mult32(sub(aa, bb), 121665))))
		}
	})
}

func TestCombAtExtremes(t *testing.T) {
	eachExtreme(t, func(t *testing.T, e *engine, r *rand.Rand, fill func(*elements, uint64)) {
		var before sum
		for i := pointX; i <= pointT; i++ {
			fill(&before[i], maxLimb)
		}
		var rows [maxLanes]*laneRow
		var digits [maxLanes]uint64
		for lane := range e.lanes {
			rows[lane] = new(laneRow)
			digits[lane] = uint64(r.IntN(2 * entries))
			for i := range rows[lane] {
				fill(&rows[lane][i], limbMask)
			}
		}
		// Every part of the wide row is another lane's row.
		var wide wideRow
		var wideDigits [maxLanes]uint64
		for part := range wide {
			wide[part] = *rows[part]
		}
		for lane := range e.lanes {
			wideDigits[lane] = uint64(r.IntN(2 * wideEntries))
		}
		addedWide := before
		e.addWide(&addedWide, &wide, &wideDigits)
		added := before
		doubled := before
		e.add(&added, &rows, new(digits))
		e.double(&doubled)

		for lane := range e.lanes {
			check := func(name string, got *sum, change func(*point)) {
				p := point{getLane(&before[pointX], lane), getLane(&before[pointY], lane), getLane(&before[pointZ], lane), getLane(&before[pointT], lane)}
				change(&p)
				for i, want := range []field.Element{p.x, p.y, p.z, p.t} {
					checkLane(t, name, &got[i], lane, &want)
				}
			}
			add := func(from *laneRow, digit uint64) func(*point) {
				var row [entries]addend
				for j := range row {
					row[j] = addend{getLane(&from[0], j), getLane(&from[1], j), getLane(&from[2], j)}
				}
				var a addend
				a.lookup(&row, uint8(digit))
				return func(p *point) { p.add(&a) }
			}
			check("the sum", &added, add(rows[lane], digits[lane]))
			d := wideDigits[lane]
			check("the wide sum", &addedWide, add(&wide[d%wideEntries/entries], d%entries+d/wideEntries*entries))
			check("the double", &doubled, (*point).double)
		}
	})
}

// When avo runs out of AVX2's sixteen registers it takes AVX-512's, without a
// word. Every other test would still pass on a processor that has those.
func TestAVX2NeedsNoMore(t *testing.T) {
	code, err := os.ReadFile("avx2_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	if found := regexp.MustCompile(`AVX512\w*|\b([XY](1[6-9]|[23]\d)|[KZ]\d+)\b`).Find(code); found != nil {
		t.Fatalf("avx2_amd64.s uses %s: keep fewer values in registers at once", found)
	}
}
