# Many sources on one machine

## The problem

`site-lost` and `blackout` missed at full size partly because 40,000 sources share the machine with the network. A source cost seven times its floor. The aim was 25 µs a second and 80 KB for an idle one.

All figures are from a shared Intel Xeon with IFMA, unless they say otherwise, and are of one run each. *Idle* is 2,500 sources on 15 relays and two threads, measured for 40 s.

## What it costs now

| | idle, µs a second | memory at the peak, KiB | a block of 16, µs | the same without IFMA |
| --- | --- | --- | --- | --- |
| d8513899 | 67 | 249 | 47 | 85 |
| shared timers and envelopes, huge pages, a smaller witness, fewer goroutines, short TLS records | 50 | 173 | | |
| less scalar work and garbage in a header; digits read eight at a time; a tally of what has changed | 49 | 171 | 45 | 81 |
| a wider comb for the generator | | | 41 | 72 |
| and probes that make fewer blocks, which is another change | **38** | **168** | | |

A block's time is the median of ten runs in turn. The changes within a row were not measured apart. The last row also had our own ciphers, which have since been taken back.
**Both aims are missed.** Headers are still 38% of an idle source, and nothing else is a tenth. Of its memory 55 KB is live heap, about two fifths of that TLS's; the collector doubles it, and it has three stacks.

`site-lost` with 2,500 sources on three threads, side by side: the second row alone took the sources from 0.77 to 0.68 cores. With everything, and refills in place of cover, they went from 0.80 to 0.47, and just after the cut from 1.6 to 0.6.
So most of that gain is the protocol's. An opening went from 21 to 19 ms.

**The wider comb.** Half of a header's eight multiplications are of the generator. Lanes that all have that point share the reading of its table, so it affords six teeth: 44 additions for 64.
It costs 3,000 more lines of generated assembly. A relay's key would need 26 KB a table for a sixth fewer additions, and that was not built.

**Wrong guesses.** That taking a view is dear: with all 150 relays and a site lost, reading the links was 2.3% of the sources' time. And so that one poller would pay. It was not built.

### Tried, and not kept

- **ChaCha20 by way of the AEAD's assembly:** no gain beyond the noise, and twelve times the allocations.
- **At most 32 handshakes at once in a process** took the median first link from 1.8 to 1.3 s. But it waits for the gateway, and so spares that its crowd. A gate on the process's own CPU alone gave 0.99 s for 1.07, and the same p99.
- **Starting timers one by one, always,** so that sockets come first (554c1656). A busy process then started one timer in each round of its work, and they fell 85 s behind. They now go together once they are a beat late.

## Runs that kept themselves starved

Two full-size runs on a starved host never recovered. The causes below were found by reading, and in small runs. None has been confirmed on those runs' own records.

**Proofs of work.** An overloaded cell asks for 25 bits. A source that had a puzzle never asked again, and each solved on a goroutine of its own, so thousands owed half an hour of the machine and nothing else ran.
A slow phone would likewise work on at a price that had long gone. A source now asks again, in place of cover, and searches leave a thread free.
In `extra/priced-crowd` the sources fell 14 s behind, and 29 in the drain, while they sent a quarter of their packets. They now fall 0.2 s behind. The slowest opening went from 88 to 73 s, but the first run had two threads and the second three.

**Drawing the plan.** While any session was late, every process drew all of `newsday` again each second, at 0.26 s a time. It now draws five seconds ahead: 0.055 s, at 20 s into the run.

**Openings that share a processor.** Without IFMA, on two threads, the sources were stopped for nine seconds in ten for 30 s of the warm-up.

| | the process then stood still for | all 2,500 open at | memory |
| --- | --- | --- | --- |
| each starts at its time | 3 to 7 s at a time, for 50 s | 110 s | 792 MiB |
| **each waits for the work that is due** | 0.6 s at most | 128 s | 455 MiB |

That is a gentler crowd than the scenario asks for, whenever the machine is short of CPU. So quote `sessions.late` and `sources.lag_max_s` with any figure from such a run.

**Editors.** Each waiting message looked round or tried again every 50 ms, for ever. Its pauses now grow after ten seconds. And Go dials a connection for every request that finds the others full:
700 requests at once, to a test server with the desk's 32 streams, made about 1,500 connections in 4 s. With four dials at a time they made 35, in 1.4 s. The lab allows sixteen.

## Towards a quarter of `crowd`

Its 281 nodes did not come up on seven cores in 170 s: the mesh's handshakes starved the authorities, and the gateways' gossip kept them so. With the authorities at niceness -10, and fewer gossip links, they come up in about 20 s.

A hundredth of it then ran there, on the whole network, with a warm-up of 120 s and 150 s of traffic. All 10,000 opened and every promise held. It missed its p99, with 4.5 s, and its openings', with 9.9.
As ten relays failed, the gateways took over three cores for six seconds, and the sources fell 5.4 s behind. Why was not looked into.

| | measured | a quarter, by proportion |
| --- | --- | --- |
| sources and readers at rest | 0.34 cores, 1.7 GiB | 8.5 cores, 42 GiB |
| while they open | 2.7 cores, at 125 a second | 13 cores, at 625 |
| the history, as of 2,500 sources | 39 lines and 4 KB each | 1 GB, or 150 MB packed |

So memory should fit. Late in the warm-up, with the network's share, 32 such cores are borderline.

## A quarter of `crowd`

At f546af43, seed 3102, on 32 threads of an EPYC without IFMA, **the machine was full throughout.** The p99 was 21.6 s, and 39 messages were undelivered. 217,599 of 240,000 readers opened, none ended, and no promise was broken.
Sources took 19.6 cores, relays 6.3, gateways 4.05 (5.6 to 7.9 around a change of view) and the intake 1.5. Of 5.78 million forward packets in 180 s only 2.4 million were cover, and 779,000 were dropped by overload.
A desk took 1,280 MiB, and a gateway 269. [crowd-costs](crowd-costs.md) goes on from there.

## A gateway that goes silent

When a view drops it, a source stops using it at once, and with three equal sites its other link brings that view. If no view says so, only pings do. On a virtual clock, 100 sources, median and longest:

| | stops using one silent gateway | has its standby, when both are silent |
| --- | --- | --- |
| talking | 15 and 22 s | 20 and 29 s |
| quiet | 21 and 108 s | 32 and 86 s |

That was left alone. To be quicker would show more sources to their standbys, or cost every gateway more pings.
