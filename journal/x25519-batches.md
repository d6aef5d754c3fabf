# X25519 in batches

**Problem.** A relay multiplies twice for each packet, and a source eight times for each block. The
targets, in *yardsticks* (one `crypto/ecdh` exchange), are 4 for a block, and for a relay's whole
process 2.5, or 1 with AVX-512 IFMA. Plain library calls would cost 8 and 2 for the curve alone.

All figures are from a shared AMD EPYC (Zen 5), where a yardstick ran from 31 to 63 µs as other work
came and went. Compare within a table only. `GODEBUG=cpu.avx512f=off` gives the portable path.

Senders have since moved from the ladder to a comb, which makes a block less than half as dear: see
[cpu.md](cpu.md). And that setting now gives a path for AVX2: see [x25519-avx2.md](x25519-avx2.md).
What follows is how it stood before.

## The arithmetic

`go test ./internal/base/x25519 -run - -bench . -cpu 1`, least of six runs, yardstick 45 µs:

| | µs for each multiplication |
| --- | --- |
| any point, by circl | 30 |
| a known point, by a table, one inversion for the batch (aa30a96) | 13 |
| any point, IFMA, one lane in use (31b782f) | 29 |
| any point, IFMA, eight lanes | 3.9 |

A sender multiplies its blinding scalars together, so it needs only multiples of the generator and of
relays' keys. Without IFMA each key gets a 30 KiB table on first use. `edwards25519` has such a table
only for the generator, so the table and two formulas are ours; the field arithmetic is the library's.

The assembly is one step of the Montgomery ladder and nothing else. The loop, the conversions and the
shared inversion are in Go. It is generated by `internal/base/x25519/_gen` (`go generate ./internal/base/x25519`),
has no branch, and is tested and fuzzed against `crypto/ecdh`. A point of low order ends with z = 0,
which would zero the whole batch's inversion and so let one packet destroy seven others; a test puts
one in every lane.

**Wrong guess.** We meant to choose a path by the size of the batch. But the vector ladder with seven
idle lanes is as quick as circl, and with six idle as quick as two table multiplications. So with
IFMA it does everything, and no table is built. That was measured on Zen 5 only; on a processor with
half its IFMA throughput a lone packet should be slower than by circl.

## Filling the lanes

A packet's second multiplication needs the result of its first, so a tick with two packets ran the
ladder twice, three quarters idle. But the blinded point is not needed until the packet leaves. Since
43a70c5 and f5676e9, the packets that leave in a tick are blinded in the same batch as those that
arrive. Holds are not touched. Until then the point is zero, so a mistake loses a packet and does not
leak it.

| 300 packets a second, Poisson | ladder runs a packet (calculated) | the relay process, µs a packet (three runs) |
| --- | --- | --- |
| 150 ms holds, 1.9 packets a tick, before | 0.90 | 205, 206, 225 |
| after | 0.52 | 188, 191, 211 |
| portable | | 246, 248, 267 |
| 450 ms holds, 5.6 packets a tick, before | 0.40 | 112, 120, 139 |
| after | 0.33 | 111, 122, 135 |
| portable | | 166, 184, 195 |

These came from the rig of `wick lab bench`, changed to send at that pace, on an overloaded machine
(yardstick 55 µs). We had expected more. The gain is 7% with small ticks, and lost in the noise at
`newsday`'s pace. Far from saturation most of a relay's cost is not the curve, and it follows the
number of ticks. We did not go on to fill idle lanes from the rest of the hold queue: by the same
calculation that would save 0.08 runs, about 2 µs, a packet.

## Result

`wick lab bench`, each figure divided by the yardstick of its own run:

| | `block_us` | `relay_us` |
| --- | --- | --- |
| target | 4 | 1 with IFMA, 2.5 without |
| IFMA, three runs | 0.9 to 1.1 | 0.55 to 0.57 |
| portable, three runs | 2.9 to 3.4 | 1.7 to 2.2 |
| `-tags purego`, two runs | 3.1 | **3.1 to 3.5** |

The last row misses the relay's target. That tag also takes the assembly out of circl and of the
standard library, TLS's AES-GCM included; unwrapping alone is then 2.0 yardsticks. It is there to be
tested and audited, and no ordinary build uses it.

A block made alone costs 3.2 to 3.6 yardsticks on either path, because its four exchanges follow one
another. With IFMA, four blocks cost little more than one.
