# Performance before level 7

Every run that [docs/performance.md](../docs/performance.md) had from 34c37f7a or earlier. [runs](runs.md) has those before them.

| machine | |
| --- | --- |
| A | 32 threads of an AMD EPYC with AVX-512 IFMA, which speeds up the curve arithmetic |
| B | 32 threads of an AMD EPYC without IFMA, on a shared host. Its relays cost about twice A's, and a surge fills it |
| VMs | several virtual machines of 3 to 8 cores. They talk through tunnels, and one may be three times as slow as another |

**Every figure here is from 34c37f7a or earlier.** The cell's rules have changed since. [Three scenarios](full-size-level-7.md#with-the-archives-log) have run at full size with them, and **two missed a limit.**

**6dc7c98** is the code before the last work on speed, with today's measure put on it. That commit's own copy of this page has earlier runs. **2100203** is the code after that work, and before the mends in the changelog.

## A good day: `newsday`

40,000 sessions, 10% loss at every hop, a fifth of one layer failing, and a surge of 24,000 replies in ten seconds. These ran on B, and the first two in turn. The newer three seal their messages.

| | 085e5acd | efeade1a | 05bd4c4b | 43637806 | limit |
| --- | --- | --- | --- | --- | --- |
| seed | 3103 | 3103 | 3301 | 3303 | |
| reply wait, p99 | 1.92 s | **2.01** s | **2.07** s | 1.92 s | 1.95 |
| the slowest reply | 6.4 s | 9.1 s | 6.1 s | 6.0 s | 15 |
| the network's cores | 5.77 | 5.59 | 5.65 | 5.77 | 6.5 |
| of which the intake's | 2.11 | 1.88 | 2.04 | 2.06 | |
| seconds for which the host kept its processors waiting | 9 | 39 | 11 | 60 | |
| exit | 0 | 3 | 3 | 0 | |

In the middle two, a source [wrote each reply twice](end-to-end.md#a-replys-second-write). **The target of 0.70 of 085e5acd's cores is missed:** see [the hops](hops-floor.md) and [the intake](daybook.md).

**`deep-stock`,** which has 128 blocks, exits 3 (e5eb9407, B, one run). Its p99 was **2.13 s** against 1.55, and it sent 1% too many replies. The desks were slow in the surge, and we do not know why.

## A long day

![the intake nodes' memory over the hour](long-day.svg)

**`long-day` exits 3** (2100203, one run on A beside other work, with a longer warm-up). The line stayed open, all 1,558,414 messages and documents arrived, the p99 was 1.92 s and the slowest 9.4.
Memory levels off near 1,150 MiB, after twenty minutes and not ten. The wiped node took **1,753 MiB** as it opened its new copy, and the worst ten seconds had a p99 of **4.53 s** against 4 ([journal](long-day.md)).

`soak` (16932ae, VMs, one run) exits 0, with a p99 of 1.91 s and 705 MiB.

`--day 900000` first loads a cell with a day of a full line. With little traffic, on a busy machine, a page of its inbox took at most 163 ms, a search's first 1.5 s, and a node 1,255 MiB; starved, they took **7.6 and 3.4 s**.
A lone desk restarts in 1.9 to 2.6 s, but one of three took **17 to 37 s**, against 3 ([journal](day-inbox.md)). `newsday` has not been run on such a cell.

## Faults

| scenario | commit, machine | measured | limit | exits |
| --- | --- | --- | --- | --- |
| `worst-minute`: an intake node and a gateway die in the surge | 4a881933, B | p99 2.02 s; slowest 6.8 s | 2.4, and 15 | 0 |
| with [a real power cut](nation.md#a-power-cut-in-the-surge) | 1024529, VMs | p99 2.28, 2.48, **3.95** s | 2.6 | 0, 0, 3 |
| paused and not killed | 21f8d28, VMs | p99 1.99 s, in **1,554 MiB**, before the heap's bound was lowered | 1,536 | 3 |
| `blackout`: every gateway restarts, and then every intake node | 1219e94b, B | p99 **7.65** s; slowest 11.1 s | 7.5, and 15 | 3 |
| the same, with [a real power cut](sites.md#on-separate-machines) of the whole cell | near 82e0de93, VMs | p99 **8.98** s; slowest **45.1** s | | 3 |
| the same, if the cell has to drop its blocks | db63d9d1, the same | p99 **16.5** s; slowest **70** s | | 3 |
| `site-lost`: one site of three is cut off, five seconds before the surge | 6d32b169, B | p99 3.20, 3.26, 3.20 s; slowest 20.0, 22.9, 16.3 s | 6, and 30 | 0, 0, 0 |
| the same, sealed | 1219e94b, B | p99 3.85 s; slowest 23.2 s | | 0 |
| the same, with [a real partition](sites.md#on-separate-machines) | near 82e0de93, VMs | p99 3.52 s; slowest **50.6** s; sources' p99 2.79 s | | 3 |
| `three-sites`: desks 30 to 80 ms apart | 4a881933, B | p99 1.96 s; the desk confirms in 0.38 s | 2.1, and 0.4 | 0 |
| `sick-leader`: the leader's disk turns slow | 1219e94b, B | p99 1.96 s; in the worst ten seconds 2.53 s | 2.2, and 4 | 0 |
| `late-intake` | ac70be5, A | p99 13.2, 13.7, 13.4 s | | 0, 0, 0 |
| `last-relay` | the same | resumes in 7.6, 7.3, 5.5 s at p99 | 9 | 0, 0, 0 |
| `no-quorum` | the same | 13.2, 8.8, 7.4 s | 15 | 0, 0, 0 |
| `bad-disks` | 071aa8f, ba42933, 63907b1, VMs | p99 1.96, **7.87**, 2.03, 2.02 s | 3 | 0, 3, 0, 0 |

In the slow `bad-disks` the sources had too few machines.
In `blackout` the sources' 40,000 handshakes come at once, and the cell serves [2.3 s after it starts](daybook.md).
`report.html` says where the time went for each run's twenty slowest replies. A dry intake with no sign in the view has [a longer bound](../docs/resumption.md).

## More sources: cells

![p99 and cores, for 1, 2, 4 and 8 cells](cells.svg)

One run each, on VMs, with an intake node and a gateway dying in the surge. Every promise held and everything arrived. The plot, and all rows but the last, are from before 6dc7c98, and against its limits.

| cells | sessions | run | commit, seed | p99 | p99.9 | cores | exit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 40,000 | `worst-minute`, with power cuts | 6212a30, 725 | 1.98 s | 2.95 s | 5.6 | 0 |
| 2 | 80,000 | `nation --scale 0.25 --set network.intake=6` | d118012, 721 | 1.86 s | 2.69 s | 10.3 | 0 |
| 4 | 160,000 | `nation --scale 0.5 --set network.intake=12` | 6212a30, 726 | 2.15 s | 3.24 s | 21.5 | 0 |
| 8 | 320,000 | `nation` | 6212a30, 723 | 2.17 s | 4.04 s | **42.5** | 3 |
| 8 | 320,000 | `nation`, with too few machines for the relays' traffic | aca1148, 722 | **6.91 s** | **13.1 s** | **44.1** | 3 |
| 8 | 320,000 | `nation`, on crowded hosts | 85a303a, 2821 | **4.29 s** | 7.45 s | **39.9** | 3 |

**`nation` misses its limits of 2.3 s and 30 cores.** Its largest gateway took 376 MiB, of 512 allowed. [The journal](nation.md) says what gave way. `million` has not been run.

**`big-cell` exits 3.** On 24 VMs, with desks of eight cores and `admit = 200000`, everything arrived and the slowest reply took 6.9 s (near 2c526a9f, one run). But p99 was **2.47 s** against 2.4, and the desk that
came back took **2,556 MiB** against 2,048, most of it its spool's file. One machine B cannot run it: the sources take 19 of its 32 threads and share the desks' disk, and over a third of the messages never arrived ([journal](starved-desks.md#big-cell)).

**A quarter of `crowd` exits 3** (825bcc39, B, one run). All 240,000 readers opened, and everything arrived. But p99 was **2.90 s** against 2.3, and the network took **10.0 cores,** where the whole may take 30 ([journal](crowd-costs.md)).

**One cell** carries 40,000 sessions through a surge and a death, with little to spare on nodes of four cores.
A node works out its own limit from its cores and memory. Offered twice that, those inside kept a p99 of 2.13 s, and the rest were told that the line
was full. When those inside themselves make too much load, refusing others does not help, and p99 was **7.4 s** ([journal](overload.md)).

## Documents

A source's link shows when it is busy, so by default documents go gently ([threat model](../docs/threat-model.md)). Through the same loss, one run each:

| | by default | if the source chooses speed |
| --- | --- | --- |
| `archive`: 20 MB, median | 84 KiB/s | 784 KiB/s |
| a 5 MB download | 43 KiB/s | 122 KiB/s |

## In a browser

Chromium slowed 4.3 times, on a busy machine, opens a conversation in 14.1 to 18.1 s, against a target of 20. On a far busier one it took **22 and 50 s** ([journal](browser-speed.md)).

## What a packet costs

`bin/wick-lab bench` gives these in microseconds, beside one X25519 exchange as a yardstick. They are from 817f1e4, and the median of three.

| machine | one exchange | making a reply block | relaying a packet |
| --- | --- | --- | --- |
| A | 59 | 32 | 28 |
| B | 66 | 59 | 82 |

One thread relays 20,000 to 48,000 packets a second. Without IFMA, more threads raise that by two thirds ([journal](registers.md)).

![p99 against loss, and against blocks spent](performance.svg)

Each point there is one small run from before 817f1e4. At 0, 10, 20 and 30% loss a hop, a message took 2.1, 5.2, 8.7 and 12.8 blocks.
