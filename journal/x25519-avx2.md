# X25519 without IFMA

**Problem.** The lanes of [x25519-batches](x25519-batches.md) and [cpu](cpu.md) need AVX-512 IFMA, which Zen 2
and 3, most Intel desktops and laptops, and many rented machines lack. Without it a block cost 3.1 yardsticks
against 0.56, and a relay's packet 1.8 against 0.51. `newsday`'s warm-up then outran 32 threads, and its network
missed its 8 cores. Nearly all of those processors have AVX2, with four lanes.

Figures are from machine B of [runs](runs.md), a Zen 3, unless they say A, a Zen 5 with other
work on it.

## Two ways to multiply

AVX2's integer multiplier takes 32 bits. So the usual way has ten limbs in radix 2^25.5, and a hundred
multiplications for a product. But the floating-point multiplier takes 53 bits, and two fused multiply-adds give
both halves of a 103-bit product exactly. That is what IFMA does, at five instructions for two, and it keeps five
limbs of 51 bits.

We built the second whole (25ca939), and the first as far as one step of the ladder (7204f17, where
`BenchmarkStep` times both). Neither was scheduled by hand.

| a step of four ladders | instructions | ns on B, three runs | ns on A, least of 40 |
| --- | --- | --- | --- |
| radix 2^25.5, `VPMULUDQ` | 2,549 | 295, 416, 280 | 233 |
| radix 2^51, floating point | 1,974 | **193, 184, 191** | **179** |

**Chosen: floating point.** It is quicker, and it shares with IFMA the formulas, the carries, the tables, the Go
loops and the tests. All that is its own is one file of the generator, `avx2.go`: a product, a square, a choice
and a table lookup. The other would have needed a second form of every table, and bounds of its own.

**What it costs.** Constant time now rests on the floating-point unit too. Its only known slow cases are
subnormal numbers, infinities and NaNs, and the code makes none: every value is a whole number below 2^104.
That is an argument; we have not measured for leaks. No Intel processor was at hand. `llvm-mca`'s model of
Skylake also prefers floating point, at 674 cycles a step against 811.

## Small batches

`go test ./internal/base/x25519 -run - -bench . -cpu 1` at 7204f17, µs for the batch, least of three runs:

| multiplications | 1 | 2 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- | --- |
| any point, one at a time (circl) | **38** | 77 | 154 | 307 | 1,234 |
| any point, in lanes | as 2 | **53** | **53** | **102** | **400** |
| a known point, one at a time | | 37 | 69 | 135 | 523 |
| a known point, in lanes | | **21** | **22** | **40** | **144** |

So a product that would be alone in the lanes goes to circl, and everything else to the lanes. A relay's products
now share one inversion among 32, where it was eight.

## Result

`wick lab bench`, alternately, every run. In brackets are yardsticks, which themselves wandered from 57 to 81 µs.

| | `block_us` | `relay_us` |
| --- | --- | --- |
| before (b0a4801) | 160 (2.7), 172 (2.3), 169 (2.6) | 137 (2.3), 144 (2.0), 132 (2.0) |
| after (7204f17) | **54** (0.83), **62** (0.77), **59** (1.04) | **105** (1.6), **79** (0.98), **82** (1.5) |

**Wrong guess.** We expected a relay's cost to halve. Its two multiplications did better than that, from 77 µs to
25, but some 55 µs of a packet on B were never the curve.

## Keeping it right

- One `go test` runs every path that the processor has against `crypto/ecdh`, with a point of low order in each lane.
- Whole multiplications never come near the limbs' bounds, so other tests hand extreme limbs to single steps. With
  the multiple of p that a subtraction adds cut by half, those tests failed and no others.
- When avo runs out of AVX2's sixteen registers it takes AVX-512's, silently, and the result would pass every test
  on A and crash on B. A test reads the assembly for them.

## Tried, and not kept

On A, a step took 187 ns as it is; 179 with each limb converted a row ahead; 181 with a constant kept in a
register; 190 with two partial products interleaved; and 171 with limbs stored as floats. The same code measured
179 a minute before, so only the last may be a gain, and it would give the two instruction sets different limbs.

Nothing outside the curve was worth changing. In A's profiles with AVX2 the lanes are still three quarters of a
block and of unwrapping. SHA-256 and ChaCha20 are each well under a tenth of a block, and the allocations in
unwrapping are Adiantum's key schedule, inside its library.

## Anchors in registers

A step read memory 838 times, and a Zen 3 reads two vectors in a cycle. With a product's two constants in registers it reads 478 times, and a square now goes column by column to leave room for them.
32 products took 413, 410 and 416 µs before, and 460, 389 and 391 after, in turn on an EPYC without IFMA. The runs that warmed it up gave 394 and 388. So the gain is 2 to 5% of the curve. A Xeon showed none.

On paper, Karatsuba's differences and converting each limb only once would take a step from 1,500 vector operations to 1,390. That needs new bounds on every limb, and was not built.
