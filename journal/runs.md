# The diary of runs, up to 5a88fdc

[performance.md](../docs/performance.md) says how things stand. These are the earlier runs, as they were written up at the time, so "now" and "this release" mean 5a88fdc, or
in the second half 817f1e4. Runs that missed are here too. A run is `bin/wick-lab run scenarios/NAME.toml --out out/NAME --set seed=N`, with the flags shown.

| machine | |
| --- | --- |
| **A** | 32 threads of an AMD EPYC with AVX-512 IFMA. Other work was running on it |
| **B** | 32 threads of another AMD EPYC, with AVX2 but no IFMA, on a shared host. Its relays cost about twice A's |
| **S** | one virtual machine of 8 cores, or several together (**4S**, **5S**, **8S**). They vary by a factor of two |
| **M** | 197 virtual machines, one relay to each |

Virtual machines talk through tunnels that take some of their CPU, and one intake node's machine may be three times as slow as another's.

Since d0d2ac6 the lab's editors sign in and write through the real desk. **817f1e4** is the release before this one, whose editors went around it.
**817f1e4+desk** is that code with only the lab's changes (a9bddc5, 323d772 and d0d2ac6).

## A good day: `newsday`

On B, old and new alternately:

| | reply p99 | slowest | sources' p99 | opening p99 | uploads p10 | network's cores | largest intake | `reply_hold_s` | exit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 817f1e4 | 1.90 s | 12.9 s | 5.40 s | | 27 KiB/s | 9.13 | 1,183 MiB | 0.74 | 3 |
| **fbb433b** | **1.85 s** | 6.8 s | **2.31 s** | 6.3 s | 55 KiB/s | 9.31 | 1,289 MiB | 0.80 | 3 |
| 817f1e4 | 1.86 s | 10.7 s | 5.54 s | | 27 KiB/s | 8.61 | 1,105 MiB | 0.56 | 3 |
| **fbb433b** | **1.82 s** | 7.0 s | **2.25 s** | 6.4 s | 53 KiB/s | 8.99 | 1,266 MiB | 0.65 | 3 |
| 817f1e4 | 1.83 s | 34.8 s | 5.52 s | | 29 KiB/s | 8.35 | 1,101 MiB | 0.53 | 3 |
| fbb433b | no report | | | | | | | | 4 |

All five miss the 8 cores and `reply_hold_s`, which counts the time that replies queue at the sources while the warm-up fills the machine. The last run failed as the lab
removed its disks (mended in 5a88fdc). **On B the desk and the racing cost more than was saved: the network takes 1.02 to 1.04 of its old cores, and the target is 0.85.**

With IFMA, one run each:

| commit | seed | machines | reply p99 | sources' p99 | opening p99 | uploads p10 | network's cores | largest intake | exit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **5a88fdc** | 631 | A, 30 of its threads | **1.80 s** | 2.28 s | 6.5 s | 56 KiB/s | 7.58 | 1,283 MiB | 0 |
| **5a88fdc** | 632 | the same | **1.80 s** | 2.27 s | 7.0 s | 57 KiB/s | 7.42 | 1,280 MiB | 0 |
| 817f1e4+desk | 202 | 8S, intakes of 4 cores | 5.31 s | 5.49 s | 16.2 s | 28 KiB/s | 7.44 | 1,240 MiB | 3 |
| 817f1e4 | | 8S, intakes of 4 cores | 1.84 s | | | | 5.43 | 1,066 MiB | |
| 5b315ce | 303 | the same | 1.82 s | | | | 4.95 | 1,329 MiB | 3: uploads |
| d6735f3 | 408 | 14S | 1.82 s | 2.29 s | 6.8 s | 53 KiB/s | 4.64 | 1,260 MiB | 0 |
| 42a2fab | 592 | 8S | 1.81 s | 2.26 s | 7.0 s | 57 KiB/s | 4.92 | 1,286 MiB | 0 |
| a66352f | 622 | 8S | 1.79 s | 2.27 s | 6.5 s | 57 KiB/s | 5.41 | 1,269 MiB | 3: `reply_hold_s` 0.474 |
| a66352f | 623 | the same | 1.79 s | 2.25 s | 6.5 s | 54 KiB/s | 5.64 | 1,282 MiB | 3: `reply_hold_s` 0.480 |

On A the cores follow the host: the last release took 5.9 to 7.9 there on other days. Seed 61 exited 0 too, on 6481e0f. `full-house` (42a2fab, 8S, seed 593) had a p99 of 2.06 s and exited 0; it was 1.93 to 2.11 s before.

## A machine dies: `worst-minute`

The limits are 2.4 s at p99, 3.5 s in the worst ten seconds, and 20 s at worst. Rows on the same machines were run in the order shown.

| commit | seed | machines | **p99** | worst ten seconds | slowest | desk's p99 | exit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **a66352f** | 601 | A | **2.13 s** | | 7.7 s | 0.80 s | 0 |
| **42a2fab** | 571 | 21, a gateway to each of twelve | **2.50 s** | 2.92 s | 7.4 s | 1.47 s | **3** |
| 817f1e4+desk | 571 | the same | 3.80 s | 4.68 s | 31.3 s | 2.00 s | 3 |
| **42a2fab** | 572 | the same | **2.06 s** | 2.25 s | 17.0 s | 0.83 s | 0 |
| 817f1e4+desk | 572 | the same | 4.01 s | 4.99 s | 12.1 s | 2.29 s | 3 |
| **42a2fab** | 573 | the same | **2.10 s** | 2.29 s | 7.3 s | 0.84 s | 0 |
| **42a2fab**, paused and not killed | 591 | 8S | **2.01 s** | 2.15 s | 8.5 s | 0.41 s | 0 |
| **42a2fab**, real power cuts | 585 | 23, a gateway to each of twelve | **5.91 s** | 6.54 s | 21.9 s | 4.96 s | **3** |

No promise was broken in these, and everything arrived.

**The power cut misses its 2.6 s.** The others took the dead node's shards within 0.4 s, and for four seconds the desk kept up with 2,500 messages a second. Then both survivors fell to
about 1,000, until the surge ended. That is when the surge's sources would have renewed their stocks for the lost gateway, so the writes of those blocks are the first suspect. It has not been profiled.
Seed 571's slow replies also waited at the desk, and one of its surviving nodes had a machine three times as slow as the others'.

Earlier commits, with six or twelve gateways to a machine:

| commit | seed | machines | p99 | slowest | exit | |
| --- | --- | --- | --- | --- | --- | --- |
| 817f1e4+desk | 203 | 8S, intakes of 4 cores | 15.8 s | 21.1 s | 3 | |
| 38f887b | 305 | the same | **83 s** | | 3 | jammed in the warm-up, and evicted its own relays |
| d6735f3 | 407 | 14S | 2.02 s | 10.7 s | 0 | |
| 89a23ca | 521 | 8S | 2.17 s | **never** | 3 | one message undelivered |
| 817f1e4+desk | 521 | the same | 4.68 s | 12.5 s | 3 | |
| 89a23ca, paused | 531 | 10S | 2.03 s | 8.7 s | 0 | |
| 89a23ca, paused | 532 | 10S | **8.55 s** | **never** | 3 | 28 undelivered |

[The journal](long-tail.md) has what was mended after each. A node that restarts maps in its whole database, so its peak is 2.4 to 3.7 GiB, against 1.3 without a restart. The kernel can take those pages back.

**Takeover** took 0.46 to 0.72 s, and once 0.85 on an earlier build ([journal](quick-takeover.md)). `extra/busy-hour` (4d849b6, seed 406) ran 10,000 sessions for an hour on nodes 10 ms apart, whose disks did 3,000
operations a second. It had no takeover, and a p99 of 1.84 s. There was one afterwards, when all three were restarted for the lab to read their disks.

## Everything restarts: `blackout`

**This misses its limits,** which are 13 s at p99 and 25 s at worst. 817f1e4 was not run beside it.

| commit | seed | machines | p99 | slowest | exit | |
| --- | --- | --- | --- | --- | --- | --- |
| **a66352f** | 602 | A, with tests on two of its cores | **25.1 s** | **36.1 s** | 3 | |
| **42a2fab** | 581 | 23, a gateway to each of twelve | **19.5 s** | **29.9 s** | 3 | |
| before 0c932a9, with part of it | 514 | 14S | 12.5 s | **46.5 s** | 3 | |
| 89a23ca | 511 | 14S | 12.1 s | **154 s** | 3 | **promise 5 was broken** for four sessions |
| 4d849b6 | 405 | 14S | **19.4 s** | **104 s** | 3 | the intakes took 15 s to restart |
| before a77b243 | 401 | 8S | **135 s** | | 3 | never recovered, and **promise 5 was broken** |

In seed 581 all of the slowest 1% were due while the gateways restarted, and the machines of the sources and the gateways were then about 80% busy. 40,000 sources make two links each and send eight to ten packets of first aid,
and the simulation, which gives 9 s, has no CPU. When the intakes restart, the desk is away for 9 to 11 s at p99, of which 5 are the fault and most of the rest is etcd building its index on one thread.

## The other faults

On 4S, three seeds each. Every run in this table exited 0.

| scenario | commit | limit | measured | 817f1e4, in earlier runs |
| --- | --- | --- | --- | --- |
| `last-relay` | 0c932a9 | resumes in 9 s at p99 | 6.6, 6.4, 5.9 s | 11.4 to 13.2 s |
| `no-quorum` | 89a23ca, then 0c932a9 | | resumes in 5.6, 6.8, 6.4 s | never |
| `bad-disks` | 89a23ca | | p99 1.99, 2.02, 1.91 s; slowest 15.7 s | 3.1 s |

On 89a23ca `last-relay` missed twice, at 11.8 and 19.7 s; f95c443 mends the cause.

## Documents

| | 817f1e4 | now | |
| --- | --- | --- | --- |
| `archive`, median, alternately on 4S | 158, 155 KiB/s | **824, 836 KiB/s** | a66352f; the old side has the desk |
| `archive`, three more seeds | | 797, 820, 779 KiB/s | 89a23ca. The slowest tenth get 350 to 420 |
| largest intake node in `archive` | 585 MiB | 318 to 353 MiB | |
| `extra/thin-uplink`, 2 Mbit/s | 78 KiB/s | 105 KiB/s; the source's messages within 2.3 s | a66352f; 70% of what the link allows is 99 |
| `extra/crowded-uploads`, 228 at once | | 139 KiB/s at p10 and 176 at p50; nobody evicted | a66352f |
| a 5 MB download, on loopback | 40 KiB/s | 116, 123, 128 KiB/s | `go test . -run XXX -bench Download` |

The journal has the runs behind these: [uploads](uploads.md) and [congestion](congestion.md).

## Cells

Only two cells have run on real machines, once: `nation --scale 0.25 --set network.intake=6` (89a23ca, seed 561, 20S). With 80,000 sessions and a node and a gateway killed in the surge, p99 was
**2.70 s** against a limit of 2.3, on 9.9 cores. Most of the slowest waited at the desk. Every promise held and everything arrived. `nation` in full and `million` have not been run.

One cell carried 100,000 sessions with no surge and no faults at a p99 of 1.91 s, in 1,746 MiB ([journal](less-cpu.md)).

# Up to 817f1e4

Everything below is older, and was measured without the desk and against the older limits. The program was then `wick lab`.

## The main number

`newsday` in full, on one machine:

| commit | seed | machine | p50 | **p99** | p99.9 | blocks a message | network's cores | exit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **6a6b412** | 65 | A | 0.83 s | **1.83 s** | 2.77 s | 5.47 | 6.1 | 0 |
| **6a6b412** | 66 | A | 0.83 s | **1.83 s** | 2.78 s | 5.45 | 6.5 | 0 |
| c670d56 | 61 | A | 0.84 s | **1.82 s** | 2.73 s | 5.45 | 7.9 | 0 |
| c670d56 | 64 | A | 0.83 s | **1.82 s** | 2.56 s | 5.46 | 5.9 | 0 |
| c670d56 | 63 | A, `GOMAXPROCS=4` | 0.87 s | **1.91 s** | 2.77 s | 5.35 | 6.9 | 0 |
| c670d56 | 62 | A, `GODEBUG=cpu.avx512f=off` | 0.83 s | **1.83 s** | 2.84 s | 5.46 | 8.5 | 3: cores, and `reply_hold_s` 0.49 |
| c565827 | 6 | A | 0.83 s | **1.83 s** | 2.75 s | 5.47 | 7.7 | 0 |
| e01f629 | 4 | A | 0.83 s | **1.82 s** | 2.64 s | 5.47 | 7.2 | 0 |
| bda1ffb | 3 | A | 0.84 s | **1.83 s** | 2.74 s | 5.46 | 6.9 | 3: `reply_hold_s` 0.70, from a warm-up short of CPU |
| 4aa6f1a | 1 | A | 0.85 s | **1.79 s** | 2.46 s | 5.80 | 7.2 | 0 |
| c565827 | 21 | A, `GODEBUG=cpu.avx512f=off` | 0.85 s | **1.93 s** | 3.56 s | 5.42 | 9.2 | 3: cores, and `reply_hold_s` 0.91 |

The cores follow the host as much as the code: the same commit took 5.9 and 7.9 within twenty minutes.

### Without IFMA

`newsday` in full on B, old and new alternately. All six runs exited 3, and none broke a promise.

| | seed 51 | seed 52 | seed 53 | network's cores | sources' cores | `reply_hold_s` |
| --- | --- | --- | --- | --- | --- | --- |
| p99 before (85cfd9d) | 6.54 s | 7.24 s | 5.64 s | 11.4 to 11.7 | 10.8 to 11.3 | 1.19 to 1.33 |
| p99 after (c670d56) | **1.79 s** | **1.83 s** | **1.83 s** | 8.4 to 8.7 | 5.5 to 5.9 | 0.51 to 0.60 |

**There the 8 cores are still missed, and so is `reply_hold_s`,** which counts the time that replies queue at the sources
while the warm-up fills the machine. B has little to spare. With the faults and the surge moved into the first 55 s, p99 was 1.8 to 1.9 s
while its host was quiet, but 17 to 24 s (at ae0dc61) while it was busy ([journal](slow-machines.md)).

Earlier still, the warm-up jammed there ([journal](surge.md)): with seeds 21 to 23, p99 was 44, 36.8 and 26.2 s at c1b00e0,
and 210, 19.4 and 22.7 s for the baseline. The baseline's first run dropped 22 keys and left 323 messages undelivered.

## Beside the baseline

`newsday --scale 0.12`, on three S machines with seeds 31, 32 and 33. Each ran the four in turn: baseline, now,
baseline, now. The baseline is 6a6df65, and "now" 8588c99.

| | flags | p50 | p99, each seed | blocks a message |
| --- | --- | --- | --- | --- |
| baseline, 16 blocks | `--set sessions.capacity=16` | 2.1 to 2.3 s | 15.7, 15.3, 16.2 s | 2.5 |
| baseline, 64 blocks | | 2.0 s | 12.8, 12.3, 11.9 s | 2.5 |
| now, 16 blocks and two a reply | `--set sessions.capacity=16 --set sessions.blocks_per_reply=2` | 1.2 s | 7.2, 7.1, 7.0 s | 1.9 |
| **now** | | 0.8 s | **1.78, 1.82, 1.89 s** | 5.5 |

`sixteen` in full, alternately on B with seeds 21, 22 and 23: the baseline's p99 was 18.0, 16.7 and 16.5 s, and
aeb6ec3's **6.7, 6.5 and 6.7 s** (exit 0), on 1.9 blocks a message against 2.4, and 11% more CPU.

No promise was broken in any. A deeper queue alone gains a fifth. Mending halves the wait on fewer blocks. The
rest comes from spending more, in the right places.

![p99 against loss, and against blocks spent](performance.svg)

Each point is one run on S, of 2,798 messages, so the last digit of a p99 is luck:
`scenarios/extra/capacity.toml --scale 0.05 --set warmup=60s --set duration=120s --set drain=120s`, with
`--set network.loss=…` or `--set sessions.blocks_per_reply=…`. At 0, 5, 10, 15, 20 and 30% loss a message took 2.1,
3.8, 5.2, 6.7, 8.7 and 12.8 blocks. A fixed six or eight is worse than five, because a burst then empties the stock.
At three times that scale the runs at 15% loss and above outran the machine, and gave 12 to 43 s.

## The other scenarios

In full, on the last commit to change the programs, 6a6b412:

| scenario | its limit | machines, seed | measured | exit |
| --- | --- | --- | --- | --- |
| `sixteen` | p99 10 s | 5S, 71 | 7.15 s | 0 |
| `last-relay` | resume p99 12 s | 5S, 71 | **12.5 s** | **3** |
| | | S, 71 to 73 | 11.9, **13.2**, 11.4 s | 0, **3**, 0 |
| `archive` | 128 KiB/s | S, 72 | 155 KiB/s | 0 |
| `bad-disks` | p99 10 s | 5S, 71 | 3.1 s | 0 |
| | | A, 75 | 3.1 s | 0 |
| `full-house` | p99 2.5 s | 5S, 71 | 1.98 s | 0 |
| `soak` | p99 3 s | 4S, 72 | 1.93 s | 0 |
| `smoke` | | S, 72 | 2.0 s, of 166 replies | 0 |

**`last-relay` misses its limit about half the time.** With the same three seeds on S, 85cfd9d gave 10.2, 13.1 and 10.8 s, so it
was already near the limit, and may now be a little slower. The one record that we traced suggests why. When the layer returns, the intake
spends each waiting message's round on blocks that died with it, and fresh blocks, which come 2 to 3 s later, do not start another: that waits
for its timer, 7 s. Starting a round when a supply shows that the last was wasted has not been tried.

The earlier runs follow. Before 9c63a61 a "late" session, one still opening when the warm-up ended, got no traffic, which
flattered them.

| scenario | its limit | commit, machines | each seed | exit |
| --- | --- | --- | --- | --- |
| `sixteen` | p99 10 s | c1b00e0, A | 7.0 s | 0 |
| | | 8588c99, 4S, seeds 1 to 3 | **10.2** (2,206 late), 6.6, 6.9 s | **3**, 0, 0 |
| | | c565827, S, seed 6 | 8.8 s (7,107 late) | 0 |
| | | c670d56, 5S, seed 71 | 7.2 s | 0 |
| `last-relay` | resume p99 12 s | c1b00e0, A | 9.6 s | 0 |
| | | 8588c99, 4S, seeds 1 to 3 | 9.8, 8.1, 10.3 s | 0, 0, 0 |
| | | e01f629, 4S, seed 5 | **13.0 s** | **3** |
| | | c565827, S, seed 6 | 11.5 s | 0 |
| | | c670d56, 5S, seed 71 | **20.5 s**: a narrow link ([journal](many-machines.md)) | **3** |
| `archive` | 128 KiB/s | 8588c99, S, seeds 1 to 3 | 154, 156, 157 KiB/s | 0, 0, 0 |
| | | c565827, S, seed 6 | 155 KiB/s | 0 |
| | | c670d56, S, seed 71 | 156 KiB/s | 0 |
| `bad-disks` | p99 10 s | 8588c99, 4S, seeds 1 to 3 | 3.2 (6,151 late), 2.9, 3.1 s (1,950 late) | 0, 0, 0 |
| | | c565827, S, seed 6 | 3.3 s (597 late) | 0 |
| `full-house` | p99 2.5 s | 8588c99, S, seeds 1 to 3 | 1.93, 1.94, 2.05 s | 0, 0, 0 |
| | | c565827, S, seed 6 | 2.01 s | 0 |
| | | c670d56, 5S, seed 71 | 2.11 s | 0 |
| `soak` | p99 3 s | 8588c99, 4S | **16.3 s** (6,878 late) | **3** |
| | | e01f629, 8S | 1.92 s | 0 |
| | | c670d56, 4S, seed 71 | 1.91 s | 0 |
| `smoke` | | c565827, S | 3.6 s, of 173 replies (56 of 100 late) | 0 |
| | | c670d56, S, seed 71 | 3.1 s, of 147 replies | 0 |

No promise was broken in any.

In `soak`'s twenty minutes no source held more than 10,304 bytes of credentials, against 9,184 in `newsday`'s three,
and 16,384 allowed. Its first run exposed a stampede at each key change ([journal](supply.md)); the
second has the cure, and twice the machines.

## CPU and memory

`bin/wick-lab bench`: the median of three runs, and their range. A yardstick is `x25519_us`. In every run
`block_bytes` was 218 and `blocks_per_packet` 17.

| machine | `x25519_us` | `block_us` | in yardsticks; limit 4 | `relay_us` | in yardsticks; limit 1 with IFMA, else 2.5 |
| --- | --- | --- | --- | --- | --- |
| A, busy, with IFMA | 59 (57–60) | 32 (31–34) | 0.54 (0.54–0.57) | 28 (28–31) | 0.49 (0.47–0.52) |
| A, busy, with AVX2 (`GODEBUG=cpu.avx512f=off`) | 60 (56–61) | 58 (58–59) | 0.96 (0.96–1.04) | 53 (53–53) | 0.88 (0.86–0.96) |
| B, with AVX2 | 66 (57–81) | 59 (54–62) | 0.83 (0.77–1.04) | 82 (79–105) | 1.5 (0.98–1.6) |
| B, before Wick used AVX2 (b0a4801) | 66 (59–73) | 169 (160–172) | 2.6 (2.3–2.7) | 137 (132–144) | 2.0 (2.0–2.3) |

Runs without IFMA on commits before 25ca939 did one multiplication at a time, as in the last row
([journal](x25519-avx2.md)). Processors with neither, such as ARM's, still do.
With `-tags purego`, which also takes the assembly out of TLS and the libraries, `relay_us` was 3.1 to 3.5 yardsticks.

| `newsday` | relays | gateways | authorities | intake | sources | largest relay, gateway, intake |
| --- | --- | --- | --- | --- | --- | --- |
| cores on A (seed 66) | 2.3 | 0.8 | 0.2 | 3.2 | 4.7 | 38, 187, 1,087 MiB |
| cores on B (seed 52) | 4.2 | 0.9 | 0.3 | 3.4 | 5.9 | |
| cores on M | 3.2 | 1.1 | 0.3 | 3.6 | 7.6 | 39, 195, 1,164 MiB |

On A that is 0.16 ms of the network's CPU a second for each session. A quiet session costs the intake 19.8 KB and no
goroutine. Over `newsday`'s 364,000 commits, the wait for a majority's disks was 16 ms at the median and 33 ms at p99
(51 ms in a run on a busier machine); a node's own figure is its metric `wick_store_commit_seconds`.

## On many machines

With `wick-lab plan`, `host` and `merge` ([lab.md](../docs/lab.md)): 150 relays on one core each, 12 gateways on two,
3 authorities on one, 3 intake nodes and the editors on eight, and the sources on 28 machines of four. Their tunnels
take CPU that is not counted.

| run | p99 | p99.9 | starved | clock error | promises |
| --- | --- | --- | --- | --- | --- |
| `newsday` | 1.98 s | 2.91 s | 0.02% | 0.07 s | held; only `cores.network` missed, at 8.09 |
| `newsday`, with an intake node, a gateway and four relays losing power for 25 s in the surge | 4.46 s | 6.73 s | 3.6% | 0.08 s | held; nothing undelivered |

### Real power cuts and partitions

`bad-disks` on eight machines, with each intake node on its own. On top of the scenario's ten faults came three real partitions of the
intake, two of them one-way, and real power cuts, which drop unsynced writes, of one intake node, of all three, and of a sources' machine.

| commit, seed | p99 | slowest | promises | undelivered | exit |
| --- | --- | --- | --- | --- | --- |
| 8b88ca3, 41 | 7.1 s | 23.8 s | held | 0 | 0 |
| c670d56, 71 | 8.5 s | 22.2 s | held | 0 | 0 |
| c670d56, 72 | 9.98 s | **30.8 s** | held | 0 | 3 |
| c670d56, 73 | 9.4 s | 24.0 s | held | 0 | 0 |
| 6a6b412, 74 | **10.4 s** | 23.2 s | held | 0 | 3 |

The limits on waits, 10 s and 30 s, are those of the scenario without the added faults. Three earlier runs on M exited 1, each
for a fault in the lab's record ([journal](many-machines.md)). The independent check is clean under the same kinds of
fault ([journal](check.md)).

### Where it gives way

`scenarios/extra/capacity.toml` on M, one run each. Its surge grows with the scale.

| sessions | intake nodes | relays | p99 | intake's cores | relays' cores | largest intake |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 1 | 150 | 1.84 s | 2.1 | 3.1 | 1,657 MiB |
| 60,000 | 3 | 150 | 3.65 s | 5.2 | 4.2 | 1,252 MiB |
| 80,000 | 1 | 150 | 11.4 s | 3.4 | 5.6 | 3,574 MiB |
| 80,000 | 3 | 150 | 10.6 s | 6.3 | 5.0 | 1,612 MiB |
| 80,000 | 5 | 150 | 14.0 s | 9.5 | 5.2 | 1,745 MiB |
| 80,000 | 3 | 30 | 6.1 s | 5.8 | 3.0 | 1,626 MiB |

**The limit lies between 40,000 and 60,000 sessions.** Packets still cross the network in the usual time, so what gives way is the way into the intake, at 3,600
editors' messages a second and more. It may be etcd, in which every node applies every write on one thread; more
nodes do not help. These runs are from before a burst's messages shared commits ([journal](slow-machines.md)), and have not been repeated. The backlog clears when the surge ends, and nothing is lost.

With no `admit` set, a node derives a limit from its cores and memory, and it also refuses newcomers while its
commits stay slow ([journal](overload.md)). `full-house` and `extra/overload` show that those inside then do not notice.

### A million sessions

This is arithmetic, at `newsday`'s activity for each session, not a measurement.

| | for 1,000,000 | |
| --- | --- | --- |
| intake | 25 clusters of three, about 90 cores | **breaks first.** An address names one cluster, so this needs sessions spread over several by their ID, or a store that writes a group commit as one key |
| gateways | 2,000,000 connections: over 100 gateways at 20,000 files each, about 25 cores | **breaks second.** Losing any gateway renews every stock, 64 million blocks in a minute, and with that many it will happen often |
| relays | 220,000 packets a second from sources and 95,000 back: 40 to 60 cores, and 200 Mbit/s into each of 150 | thirty relays carried 80,000 sessions on one core each, so 150 with two cores each would do |
| authorities | the same as now | their work follows the relays, not the sources |

## `newsday`, before permanent names

40,000 sessions, 10% loss at every hop, a fifth of one layer failing, and a surge of 24,000 replies in ten seconds. The code before and after the mends was run in turn on B, with the scenario's own seed and the default pacing.

| | 2100203 | 836605ee | limit |
| --- | --- | --- | --- |
| reply wait, median | 0.863, 0.870, 0.879 s | 0.885, 0.890, 0.885 s | |
| reply wait, p99 | 1.83, 1.83, 1.86 s | 1.89, 1.93, 1.90 s | 1.95 |
| the slowest reply | 5.5, 6.9, 5.6 s | 5.8, 6.1, 5.9 s | 15 |
| blocks a message | 5.52, 5.51, 5.50 | 5.54, 5.54, 5.54 | |
| the network's cores | 6.35, 6.49, 6.26 | 5.94, 5.93, 5.86 | 6.5 |
| of which the intake's | 2.55, 2.59, 2.48 | 2.14, 2.14, 2.10 | |
| an intake node's memory | 1,206, 1,310, 1,104 MiB | 1,263, 1,297, 1,250 MiB | |
| seconds for which the host kept its processors waiting | 111, 56, 93 | 113, 65, 92 | |
| exit | 0, 0, 0 | 0, 0, 0 | |

One mend came after 836605ee (626), to backups and restores. The same comparison at 201882ef, with most of the mends, gave a p99 of 1.92, **1.99** and 1.91 s against 1.86, 1.89 and 1.84.
Its middle pair met a busy host, and both exited 3; the newer code's slowest reply there took **20.5 s**, and the older's 6.9.

Before that, the work on speed was measured in turn on B, with seeds 2707 to 2709.

| | 6dc7c98 | 8560efd | limit |
| --- | --- | --- | --- |
| reply wait, p99 | **4.53**, 1.91, **3.08** s | 1.86, **1.98**, 1.83 s | 1.95 |
| the slowest reply | 10.3, 8.5, **20.6** s | 5.7, 12.9, 5.4 s | 15 |
| the network's cores | **9.39, 9.11, 9.25** | **6.75, 7.15**, 6.40 | 6.5 |
| of which the intake's | 3.81, 3.97, 3.96 | 2.39, 2.53, 2.27 | |
| the sources' cores | 9.36, 7.98, 8.46 | 7.22, 8.72, 8.05 | |
| a node's writes, MB a second | 23.5, 23.4, 23.1 | **15.6, 17.5, 16.0** | 8 |
| seconds for which the host kept its processors waiting | 1,958, 469, 1,046 | 278, 491, 380 | |
| exit | 3, 3, 3 | 3, 3, 0 | |

The network takes 0.72, **0.79** and 0.69 of its old cores, where the target on such a processor is 0.75 ([the intake](one-beat.md), [the hops](huge-pages.md)).
**That does not show the target met.** The host was busy, and starved the old code more; only the middle pair was treated alike. On a quieter day, 6dc7c98's p99 was 1.80 to 1.86 s.

An earlier run (e71ba26) stood still for ten seconds after the surge. [One sync of the whole shelf](shelf.md) is the suspect, and has gone.

## `newsday`, after permanent names

The code before and after permanent names was run in turn, on 32 threads of a shared EPYC, with seeds 62001 to 62003.

| | 085e5acd | 20339b2f | limit |
| --- | --- | --- | --- |
| reply wait, p99 | **6.8**, 1.90, 1.90 s | **2.06**, 1.91, 1.89 s | 1.95 |
| the slowest reply | **18.1**, 5.9, 5.7 s | 5.9, 5.7, 5.8 s | 15 |
| the network's cores | **7.40**, 5.66, 5.76 | 6.36, **6.66**, 6.32 | 6.5 |
| of which the intake's | 2.77, 1.98, 2.07 | 2.37, 2.50, 2.36 | |
| an intake node's memory | 1,276, 1,166, 1,145 MiB | 1,252, 1,258, 1,297 MiB | 1,536 |
| seconds for which the host kept its processors waiting | 560, 9, 9 | 141, 281, 21 | |
| exit | 3, 0, 0 | 3, 3, 3 | |

Only the last pair had a quiet host. There the wait is the same, and **the network takes a tenth more cores.**
All three newer runs also missed the limit of 6 blocks a message, by a count that took in the warm-up's welcomes. The lab now leaves those out.
On a host that keeps its processors waiting for a tenth of the time or more, the warm-up leaves a backlog, and [two such runs never recovered](#before-and-after-the-work-on-a-lost-site).

## Before and after the work on a lost site

32 threads of a shared EPYC without IFMA, one run each. No promise was broken. The last column is the seconds for which the host kept the processors waiting: above a few hundred, a run shows the host as much as the code.

| commit | scenario | seed | p99 | slowest | network's cores | exit | waited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d8513899 | `site-lost` | 71000 | 12.0 | 60.7 | 8.5 | 3 | 207 |
| | `three-sites` | 71001 | never: 34,327 undelivered | | 5.7 | 3 | 1,871 |
| | `sick-leader` | 71002 | 32.9 | 84.2 | 10.8 | 3 | 1,178 |
| | `worst-minute` | 71003 | 2.66 | 43.6 | 7.3 | 3 | 315 |
| | `deep-stock` | 71004 | 3.48 | 74.8 | 7.8 | 3 | 59 |
| | `newsday` | 71005 | 19.6 | 32.2 | 8.8 | 3 | 1,358 |
| 4a881933 | `site-lost` | 72000 | 4.9 | 59.6 | 9.3 | 3 | 516 |
| | `three-sites` | 72001 | 1.96 | 6.2 | 6.6 | 0 | 56 |
| | `sick-leader` | 72002 | 2.00 | 7.0 | 6.7 | 3 | 51 |
| | `worst-minute` | 72003 | 2.02 | 6.8 | 6.6 | 0 | 36 |
| | `blackout` | 72004 | 9.8 | 13.3 | 6.0 | 3 | 26 |
| | `newsday` | 72005 | never: 81,868 undelivered | | 9.3 | 3 | 3,911 |
| 6d32b169 | `site-lost` | 74000 | 3.20 | 20.0 | 7.1 | 0 | 17 |
| | `site-lost` | 74002 | 3.26 | 22.9 | 7.0 | 0 | 69 |
| | `site-lost` | 74004 | 3.20 | 16.3 | 6.9 | 0 | 75 |
| 68d5824b | `newsday` | 74001 | 2.49 | 5.9 | 6.3 | 3 | 448 |
| | `deep-stock`, before its extra copies | 74003 | 1.86 | 7.9 | 6.5 | 3 | 78 |
| | `big-cell` | 74005 | never: 125,014 undelivered | | 10.4 | 3 | 136 |
| 945905a9 with 00d2218f | `big-cell` | 3201 | never: 193,740 undelivered | | 12.4 | 3 | 168 |
| baabcd7b | [`big-cell`](starved-desks.md#big-cell) | 3202 | never: 93,214 undelivered | | 11.1 | 3 | 63 |

In the first seven, the warm-up's openings left a backlog that spoiled the first 15 to 90 s. Two runs never recovered. [Many sources](many-sources.md) has the feedbacks that were found. Only the last two runs have their mends.
In `big-cell` the sources took 19.6 cores and made 68 million blocks, and the desks confirmed under half the replies.

These replace three earlier rows. On machine B, in turn, `worst-minute` had a p99 of 1.92, 8.56 and 1.91 s at d0dd0ee (the second on a starved host), and 4.86, 4.62 and 5.04 at 6dc7c98.
At 93b3e7d, on VMs, a real power cut of a whole cell of 10,000 sessions kept the slowest reply for 6.8 s.

# With sealed messages

32 threads of a shared EPYC without IFMA, one run each. Times are in seconds. The last column is the seconds for which the host kept the processors waiting.
The first three ran in turn on one machine. 085e5acd is the release before sealing.

| commit | scenario | seed | p50 | p99 | slowest | network's cores | intake, relays, gateways | sources' cores | exit | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 085e5acd | `newsday` | 3103 | 0.889 | 1.92 | 6.39 | 5.77 | 2.11, 2.80, 0.74 | 6.29 | 0 | 9 |
| efeade1a | `newsday` | 3103 | 0.951 | **2.01** | 9.05 | 5.59 | 1.88, 2.83, 0.76 | 5.74 | 3 | 39 |
| efeade1a | `blackout` | 3103 | | **7.85** | **17.4** | | | | 3 | 22 |
| 92911b6a | `blackout` | 7403 | 0.914 | **8.43** | 11.8 | 5.78 | 1.92, 2.55, 1.19 | 5.76 | 3 | 62 |
| 05bd4c4b | `newsday` | 3301 | 0.952 | **2.07** | 6.06 | 5.65 | 2.04, 2.77, 0.72 | 5.65 | 3 | 11 |
| 825bcc39 | a quarter of `crowd` | 3302 | 0.923 | **2.90** | 5.48 | 10.0 | 1.62, 5.41, 2.83 | 11.3 | 3 | 108 |
| 43637806 | `newsday` | 3303 | 0.899 | 1.92 | 5.98 | 5.77 | 2.06, 2.85, 0.74 | 5.63 | 0 | 60 |
| e5eb9407 | `deep-stock` | 3304 | 0.840 | **2.13** | 3.66 | 5.92 | 2.07, 2.94, 0.80 | 6.08 | 3 | 6 |
| 1219e94b | `site-lost` | 3305 | 1.09 | 3.85 | 23.2 | 6.81 | 2.58, 3.26, 0.83 | 6.55 | 0 | 18 |
| 1219e94b | `sick-leader` | 3306 | 0.895 | 1.96 | 5.97 | 5.54 | 1.97, 2.73, 0.72 | 5.55 | 0 | 38 |
| 1219e94b | `blackout` | 3307 | 0.899 | **7.65** | 11.1 | 5.38 | 1.78, 2.43, 1.05 | 5.35 | 3 | 242 |

Bold figures miss their limits. At 05bd4c4b the desk took 0.056 s to confirm a reply at the median, and 0.50 s at p99; at 43637806, 0.051 and 0.17.

The quarter of `crowd` ran with `--scale 0.25 --set network.intake=3 --set drain=40s`. All 240,000 readers were open at the start, none ended, and nothing was undelivered.
It also missed the limit on the readers' lag, with **3.55 s**. The p99 of each ten seconds was 1.8 to 2.3 s, but 3.5 in the surge, where an intake node and a gateway die.
The desk's p99 was 1.35 s and an opening's 6.18. The largest intake node took 1,350 MiB and the largest gateway 277.
The network's 10.0 cores are over a quarter of the whole scenario's 30. The intake shed 1.19 million packets, all but 320 of them outside the measured time.

`deep-stock` missed three limits: the p99 of 1.55 s, the p999 of 2.3 with **2.60**, and 900,000 reply packets with **907,902**.
The p99 of each five seconds was 1.4 to 1.7 s outside the surge, and up to 2.5 in it. The desk's p99 was 1.11 s, and why is not known.

The last three ran in turn on one machine. The p99 of the worst ten seconds was 5.48 s in `site-lost`, 2.53 in `sick-leader` and 9.12 in `blackout`, whose only miss is its p99 of 7.5.
