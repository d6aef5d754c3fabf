# What a crowd costs

## The problem

`crowd` is to take 30 of the network's cores, and a quarter of it one machine. [The first quarter](many-sources.md#a-quarter-of-crowd) filled its machine and never recovered.

Times are from a shared Xeon with IFMA turned off, one run each: 4,980 readers on 18 relays and three gateways, with a fifth of a layer lost. Counts are from the simulation, at `newsday`'s loss.

| before | the reader | relays | gateways | the intake |
| --- | --- | --- | --- | --- |
| an opening, ms | 24, of which blocks take 35% and the hellos' HPKE 5% | 10 | 4 | 2.8 |
| a quiet second, µs | 49, of which blocks take 36% | | | |

An edition costs a gateway about 12 µs a link, and a reader about 85 µs, by their shares of the profiles. So `crowd`'s seven to ten editions are about one of its 30 cores.
The *answers* to the refills that follow are dearer: three replies for every session, or by arithmetic four cores.

## An opening

It is 42 packets out, half of them cover, 17 in, and 117 blocks where 82 would do with no loss. Every copy is there for the p99, and the cover must stay. **So a calm opening costs what it did.**

| option | result |
| --- | --- |
| four blocks in a hello, with the welcome's last copies sent on the next hello's; eight fresh ones in a confirmation | 3% fewer blocks, 0.8 more commits, and a p99 of 6.63 s for 6.5. Hellos' blocks are not waste: they are half of the first stock. |
| the same blocks, and so one sealed hello, for a whole round | Not built. A verdict spends a hello's blocks and keeps no state, and a reader's node may forget it, so a block could be spent twice. |
| one encapsulation for a round, with fresh blocks | Not built. It is 4% of an opening, for a second version of the handshake. |
| **the intake takes the time from hello to confirmation as its first round trip** | Built. |

An opening grew as the network slowed, and mostly on the way down. The source knew of a jam, but the intake repaired its first answer every 4 s, which spent the stock, which the source then replaced.

| queue each way | replies, before and after | blocks | commits |
| --- | --- | --- | --- |
| none | 19, 19 | 143, 143 | 7.0, 6.9 |
| 2 s | 28, 22 | 157, 149 | 8.5, 7.3 |
| 4 s | 39, 27 | 183, 159 | 10.5, 7.9 |
| 8 s | 57, 35 | 234, 189 | 14.3, 9.6 |

Those are a session's first 150 s, with its probes.

## When a fifth of a layer fails

| | replies for each quiet session | |
| --- | --- | --- |
| before | 3.0 | |
| it waits 8 to 38 s, for the silent relays to leave too | 2.8 | |
| and a lost supply is tried again whole | **2.4** | Built. The busiest five seconds have a quarter fewer. |
| and it sends a full packet, or no second one as a hedge | no gain | |
| a quiet stock is left alone down to 70% | 0.4 | 0.41% of a surge's messages waited for blocks, for 0.12%, and the p99 was 1.848 s for 1.837. |

**Wrong guess:** that two views meant two refills. The second came after a *lost* supply. Quiet slots are 10 s apart, so the next try looked like a long silence, brought four blocks, was answered, and called for the rest.

The last row would save some three of the 30 cores. We did not take it: `newsday` allows 0.5% to wait, and is at its p99 already. A service that is nearly all readers might choose otherwise.

## The lab's readers

A reader makes blocks that it never sends, and knocks that go as cover, so that its packets leave no sooner than a source's. We thought of dropping that at the quiet rate, where slots hide a millisecond.
But a phone's or a browser's timers fire on a grid, against which a gateway could time the work. So only the lab skips it. A probe now sends four blocks and not eight, since its answer takes two.
A node whose loops show a loss that no view does would answer a source's on five, if it took the probe at all.
A quiet reader in the lab now takes **34 µs a second for 49.** Over the 90 s with the fault, and with the changes above, readers took 0.24 cores for 0.33, and the network what it did, within the noise.

Readers also had shared processes with sources, whose replies then queued behind a crowd's refills, and those that were late opened in a burst. Both are mended ([the lab](../docs/lab.md#many-sources-in-one-process)).
That lets the load ease when the machine is short, so `crowd` now limits how far its readers may fall behind, and its figures cannot be set beside earlier ones.

## New keys, and every gateway restarting

A hundredth of `crowd` on five threads, with 5,000 links at each gateway, seed 1. Both met their limits, and no reader ended.

| | reply p99, slowest | readers behind | a gateway | |
| --- | --- | --- | --- | --- |
| `extra/crowd-keys` | 1.92, 4.5 s | 0.46 s | 144 MiB | Renewals went in place of cover. At their height the sources took twice their cores, and the network a third more. |
| `extra/crowd-gateways` | 5.62, 8.1 s | 4.2 s | 243 MiB | The threads were full for 15 s. TLS's handshake was 55% of the gateways, and stubs 5%. |

Neither shows the full size. A gateway then has three times the links, and whether a restart stays within its 512 MiB is not known: 128 of the 243 are a fixed allowance. Readers yielded to sources there, as they would not at a real gateway's door.
And no run was long enough for the sessions' own hourly keys.

## The quarter again

At 825bcc39, seed 3302, on the first quarter's kind of machine. All 240,000 readers were open when the warm-up ended, none ended, everything arrived, and no promise was broken.
**It missed its p99, with 2.90 s, and its readers fell 3.55 s behind.** The p99 was 1.8 to 2.3 s in each ten seconds but those of the surge and the deaths, where it was 3.5. The desk's own was 1.35 s.

Sources and readers took 11.3 cores, and the network 10.0: relays 5.41, gateways 2.83 and the intake 1.62. A quarter of 30 is 7.5. So the whole would take 40 cores, less three times the relays' and gateways' fixed cost, which was not measured.
Gateways took 2.2 cores at rest, and 5.2 in the ten seconds after the relays failed. In the warm-up readers were up to 13 s behind, and the intake dropped 1.19 million packets for overload, against 320 afterwards. We did not find out at which queue.
