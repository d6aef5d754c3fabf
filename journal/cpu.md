# CPU for each session

**Problem.** The first full `newsday` fitted its eight cores with little to spare (intake 3.7, relays
2.7, gateways 1.0, authorities 0.2; sources another 5.1). Its warm-up, 667 openings a second, filled a
32-thread machine. Sources took 13 to 18 cores then, over half of it curve arithmetic.

All figures are from a shared AMD EPYC (Zen 5) with other work on it. Compare within a table only.

## Envelopes, four at a time

A packet's four exchanges follow one another, so a lone packet used two lanes of eight. A source now
draws four paths together and keeps the *envelopes* until the view changes. That took a packet from
181–191 µs to 73–79 (`BenchmarkEnvelopes` in `sphinx`).

## A comb in lanes (8e02285)

Senders used the ladder, which knows nothing of its point: 2,300 field multiplications. But a sender's
points are all known ahead. A signed comb needs 64 additions and 7 doublings, about 500.

The difficulty is that each lane has another relay's table, and must read it in constant time. A row
has eight entries, so one limb of all eight is one vector, and a permutation picks from it within the
register. The old portable tables were 30 KiB a key, or nearly 5 MiB for a network, which we expected to
lose the gain to cache misses. That was not tried. The comb's are 7.5 KiB, and both paths now use it.

With the curve cheaper, `crypto/hmac` was an eighth of a block, mostly six allocations for each key.
The MAC is now two calls of SHA-256 on the stack. The vectors and the second implementation, which still
uses `crypto/hmac`, show that it is the same function.

`go test ./sphinx -run - -bench 'NewBlocks|Envelopes' -cpu 1`, least of five alternating runs, µs each.
A yardstick was about 40 µs.

| | IFMA, before | after | portable, before | after |
| --- | --- | --- | --- | --- |
| a block, of 16 | 42 | **18** | 105 | 106 |
| a block, of 4 | 41 | 21 | 107 | 118 |
| a block alone | 142 | 63 | 131 | 145 |
| a packet, of 4 | 55 | **36** | 121 | 130 |
| a packet alone | 154 | 64 | 127 | 131 |
| allocations for 16 blocks | 403 | 19 | 407 | 19 |

The portable path lost up to a tenth. It has three more doublings, and we kept one algorithm for both.

**Wrong guess.** We hoped for three or four times and got 2.4. Over half of a block is now hashing,
ChaCha20 in plain Go, the scalars and the shared inversion.

## Swaps in groups (4012911)

Commits were grouped from the start, but each new conversation also claims its codename with a `Swap`,
and each of those was a raft proposal of its own: a sync and several wake-ups on every node. In a warm-up
they outnumbered the groups. They now go in groups too, each swap with its own comparison and its own
result. etcd makes all of a transaction's comparisons before any write, so two swaps of one key would both
have won; a group never holds a key twice.

## Together

CPU seconds in the first 21 s of a small `newsday`: 2,000 sessions opened within 8 s, on 30 relays and 3
gateways. This is one round, on a machine with a load of about 70; a round before it was spoilt by runs
that were starved and did not do the same work. The sources' code is the same in the second and third
rows, so the noise is at least a tenth, and the intake's gain is little more than that.

| | sources | intake | relays | gateways |
| --- | --- | --- | --- | --- |
| before | 50 | 42 | 13 | 8.6 |
| the comb | 42 | 39 | 13 | 8.4 |
| and swaps in groups | 38 | 34 | 12 | 6.9 |
| and `GOGC=200` for sources, a third of the threads for each intake node | 35 | 33 | 12 | 7.6 |

The last row is within the noise and costs memory, so it was not kept.

The next full `newsday`, on a machine that was still shared, kept pace with its openings: 33,400 were
open after 58 s, against 22,100 in the first. That run also had 52757bb, which ended a busy loop in every
waiting source, so it does not show what these changes did alone.

## What is left

After the comb, a source's CPU in the warm-up has no peak: blocks 21%, packets 14%, dialling two gateways
14%, its folder 11%, the collector 11%. Opening makes some 130 blocks to fill a stock of 64 through a third
of loss, so the next gain there is in the protocol. At the intake, etcd's work for each key and the Go
scheduler's wake-ups outweigh the sessions' own passes, which were 13%.
