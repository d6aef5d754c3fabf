# Classic Sphinx, or one key a hop

**Problem.** Classic Sphinx carries one curve point, and each relay multiplies twice: once to agree
on a secret, and once to blind the point for the next hop. If the header carries a point for each
hop, a relay multiplies once, and the header is 96 bytes longer. Relays' multiplications are most of
the network's cryptography; the size of a block decides how many one packet can refill, and may not
pass 280 bytes.

**Built.** Classic (43a70c5); one key a hop (5b0456f); and one key a hop without the payload keys in
the header (ab06513), the only way we found to get it under 280 bytes. Its source has to repeat three
exchanges to open a reply: see [keys-derived.md](keys-derived.md). 7466e96 removed both. At those
commits only `sphinx` and what it imports are meant to build.

**Measured** with `go test ./sphinx -run - -bench . -cpu 1`, and `GODEBUG=cpu.avx512f=off` for the
portable path, on a shared AMD EPYC (Zen 5). Each figure is the least of 12 runs, in µs; the least for
one `crypto/ecdh` exchange was 31. Differences under 10% are noise. A hop takes two packets at a time,
as a lightly loaded one does. The total is a sum of these parts, not a run of its own.

| with IFMA / portable | classic | one key a hop | the same, opened by recomputing |
| --- | --- | --- | --- |
| bytes in a block | **218** | 314 | 266 |
| blocks that fit in a packet | **17** | 12 | 14 |
| make a block, 16 at a time | 31 / 95 | 34 / 104 | 34 / 104 |
| its share of the packet that carries it | 11 / 20 | 9 / 21 | 8 / 19 |
| write the reply | 3 / 3 | 3 / 3 | 3 / 3 |
| three relays | 51 / 164 | 50 / 89 | 52 / 89 |
| the gateway | 14 / 26 | 14 / 26 | 13 / 25 |
| open the reply | 11 / 11 | 13 / 11 | 36 / 81 |
| **CPU for each delivered block** | **122 / 318** | 123 / 254 | 146 / 321 |
| a saturated relay, each packet | 11 / 56 | 8 / 29 | 7 / 30 |
| make one forward packet | 122 / 146 | 44 / 135 | 47 / 143 |

**Chosen: classic.** Of the two that fit in 280 bytes it costs less with IFMA and the same without,
and it refills the most. With IFMA the second multiplication is close to free at light loads, since it
runs in lanes that would be idle ([x25519-batches.md](x25519-batches.md)). In a saturated relay it
costs under 4 µs, or 11 µs for three relays, which does not change the order of those two.

**What it costs.** A relay without IFMA spends nearly twice as much on each packet. A source with
IFMA spends nearly three times as much on a lone packet, because classic's four exchanges must follow
one another. A network that is short of relay CPU, has no IFMA and can live with 12 blocks a packet
should look at 5b0456f again.

**Wrong guess.** We expected classic to win on CPU through its smaller blocks. It hardly does: in a
4 KB packet a block's share of the refill is under a tenth of its cost either way. It wins on size,
and draws on CPU.

## Measured again, in a network

Relays and gateways were to take 0.70 of their cores, and this was the only large saving left. 778ae1fa is the form with blocks of 314 bytes, on today's code.
Two networks ran side by side on five threads of a busy Xeon, one pair for each row, for 35 s. Each had `newsday`'s traffic at a scale of 0.06, and a middle layer of three, so that those relays had their usual packets.

| ms a second: classic, and a key for each hop | three relays | gateways | intake | sources |
| --- | --- | --- | --- | --- |
| with IFMA | 92, 80 | 103, 111 | 422, 453 | 551, 615 |
| without | 153, **107** | 132, 126 | 419, 418 | 835, 807 |

Both pairs were short of CPU, with a p99 of 4 to 6 s, and in the first the trial sent 9% more packets. In the simulation its smaller supplies cost 8 to 15% more receipts and 4 to 7% more commits, at the same p99.

**Classic stays.** The gain is 30% of a relay without IFMA, and nothing of the whole network with it. Against that:

- A block passes 280 bytes, and shelves grow by 44%. The form with 266 has a source keep the keys of every path for as long as a block lives.
- A relay that took both forms could tell old programs' packets from new ones'. So every node and every source would have to change at one moment, and no earlier program would work.

A new network on processors without IFMA should still look at it.
