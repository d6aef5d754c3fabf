# A quiet relay pays for waking, and for a cold cache

## The problem

In `newsday` at 6dc7c98 the relays, gateways and authorities took 2.25, 0.6 and 0.23 cores. A relay spent 64 µs on a packet, and 22 when it was
saturated. We aimed at 2.2 cores for the three, with the same holds, cover, paths, cryptography and ticks. **We got 0.85 of what they took, or about 2.6.**

A relay has 240 packets a second: 13 in a tick, over 50 links. So nearly every packet has a write of its own, and all that it touches has left the cache
since the last tick. Go's profiler sees only part of this. By `perf`, a relay's time was system calls 30%, the curve 23%, TLS with its copies 12%, the
scheduler and its monitor 11%, and Adiantum 8%. Its threads were run 87 times a second, for 18 ticks.

## How it was measured

Ninety of the lab's relays, four gateways and three authorities carried 8,000 packets a second from 4,000 links, with `newsday`'s holds and loss. The relays of
*one* network ran different builds, in turn, so that load fell on all alike. Two groups with the same build agreed to 1.2%, on a machine with a load of 150.

## What was kept

Each row has those above it. The first five are one run of 30 s, and the last three another.

| | a relay, ms a second | times run, a second |
| --- | --- | --- |
| before | 16.27 | 93 |
| idle lanes blind held packets; the heap has each packet's time (3971632) | 15.67 | 92 |
| links are encrypted for one by one, in one buffer (3971632) | 15.40 | 94 |
| chores on one beat, raw writes (d81f28a); a tally that copies less (ea09016) | 15.16 | 80 |
| the lab's own meter on that beat (d81f28a) | 14.75 | 66 |
| the same again | 13.25 | 65 |
| `sendto` and `recvfrom`, which skip the file layer (f760abb) | 12.91 | 64 |
| raw reads of every link (f760abb) | 12.64, 12.85 | 50 |

- **Lanes.** Eight multiplications cost what one does, and a tick's last batch was half empty. A packet whose hold was under a tick then needed a batch to itself.
  A blinding can be done at any time in the hold, so spare lanes now do those of held packets. When a packet leaves is not changed.
- **The beat.** Every timer, and every ordinary system call in an idle process, wakes the runtime's monitor, which then naps 20 µs at a time. `when.Beat` puts
  heartbeats and other chores on the same instants, and links' calls no longer tell the runtime. The race detector therefore does not see a link as synchronising.

Then two whole networks, before and after, side by side on eight cores, three times:

| ms a second | before | after | |
| --- | --- | --- | --- |
| a relay | 17.9, 17.4, 16.1 | 15.6, 15.1, 13.9 | 0.87 |
| a gateway | 117, 112, 104 | 107, 103, 95 | 0.92 |
| an authority | 63, 62, 59 | 37, 36, 32 | 0.57 |

And `newsday` itself, 6dc7c98 beside f760abb, at a scale of 0.15 with 30 relays, of which one was killed and one silenced. One run, on eight cores:
relays 0.394 and 0.335, gateways 0.119 and 0.114, authorities 0.084 and 0.051, sources 0.85 and 0.82. The later code's sources also sent 3% fewer packets.

Two parts of that are not an operator's gain. A fifth of the relays' is the lab's meter. And heartbeats that leave together arrive together only
over short links, so an authority on the Internet will keep the raw reads' gain, about 20%, and less of the rest.

## What did not pay

| tried | gain | |
| --- | --- | --- |
| Reno in place of BBR | none | we had blamed BBR's pacing timers |
| profile-guided compilation | none | the time is in assembly, the kernel and cache misses |
| `GOGC=400` | 2%, for 8 MiB | a relay already takes 52 of its 64 |
| huge pages, by `madvise` on the process's own mappings | 5%, for 8 MiB | the best that is left, but it reaches under the runtime; a machine can turn them on for all |
| an authority on one thread | 7 to 9% of it | 0.01 cores in all |

## What was not built

- **Adiantum without allocation.** We had guessed 4 KB a packet. It is 1.8, some of it AES's own, so about 2%; and we would be writing the cipher ourselves.
- **Views on one link of two.** Views are 9% of a gateway in `newsday`, so this is 0.03 cores. One gateway could then keep a source on an old view, and know its packets
  by their paths. Today that takes both.
- **Fewer pings.** Answers are 5% of a gateway, and are how a silent source finds a dead link.

What remains is one write, one TLS record and two multiplications for each packet. Only fewer packets, or fewer links to spread them over, would cut that by much.
