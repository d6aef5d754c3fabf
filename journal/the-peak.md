# Where the time goes at the peak

`peak` is three times `newsday`'s surge, 72,000 replies in ten seconds, in which the cell's leader dies for twenty. Each figure is one run at full size, on one virtual machine of 32 threads.
The desks had processors of their own, and the sources' folders were in memory.

## Before: 558a14e7

The host took at most 2%. Everything arrived. Waits are in seconds, over 88,385 replies.

| | desks of three cores: median | p99 | the slowest 1% | desks of one core: median | p99 | the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| at the editor: behind its last request, or refused | 0.27 | 2.43 | **1.92** | 10.15 | 59.39 | **60.73** |
| the desk and its commit | 0.30 | 1.57 | 0.71 | 2.38 | 10.82 | 0.06 |
| until the winning copy left | 0 | 0.70 | 0.30 | 0 | 4.73 | 0.78 |
| its three holds | 0.74 | 2.01 | 1.71 | 0.93 | 2.72 | 1.37 |
| links, ticks and queues | 0.18 | 0.36 | 0.20 | 0.18 | 0.86 | 0.18 |
| **the whole** | 1.88 | **4.40** | 4.85 | 16.5 | **61.4** | 63.1 |
| the least | 0.9 | about 2 | | | about 15 | |

The slowest took 8.9 and 72.9 s. The least on three cores is `newsday`'s, since the work fits. On one core it is arithmetic: 72,000 replies at the floor of 0.4 ms are 29 s of a core, for two desks.

| cores over the 60 s: computing; in the kernel; waiting for one | three cores | one core |
| --- | --- | --- |
| desks | 2.18; 0.58; 0.25 | 1.80; 0.39; 0.31 |
| relays | 1.46; 0.64; 0.92 | 1.36; 0.59; 0.49 |
| gateways | 0.41; 0.38; 0.30 | 0.36; 0.38; 0.10 |
| the lab's editors | 0.70; 0.16; 0.51 | 1.37; 0.26; 0.15 |
| the lab's sources | 4.50; 0.96; 2.34 | 4.23; 1.08; 0.62 |
| at worst: the machine; the desks' disk | 82%; 26% | 52%; 21% |

No phase must be finished by all machines, so there is no tail of machines.

**Why the last were last.** On three cores a request took 0.3 to 1.6 s, and a conversation's twelve replies, 0.2 s apart, waited for each other's requests.
On one core the cell delivered 2,500 replies a second at first, and then under 1,000 for twenty seconds, while it refused the rest. The editors spent twice the processor time on asking again. The slowest were refused for a minute, and then took 0.06 s at the desk.

## The question for many machines

On 32 threads the changed desks pass the surge on so fast that the lab's sources and relays fill the machine, and `peak` then measures those. **Where does one cell's limit lie with the sources elsewhere, and does it still collapse (3044)?**
So `ladder`, `ladder-fault` and `peak` run once each on twelve machines of 8 cores: three desks, five for the sources, one for the editors and the archives, and three for the network.

At d9d7986e the hosts took under 2% as the runs began, and then up to 75% of some machine. So `peak` was not run there, and **the limit was not found.** Everything arrived, and no promise broke.

| | median; p99; slowest | at 84cdfc99, on hosts as unsteady | the desks' p99 | lost one way, of 34% asked |
| --- | --- | --- | --- | --- |
| `ladder-fault` | 1.72; 10.7; 22.5 | a median of 79, and 9,939 undelivered | 7.5 | 48% |
| `ladder` | 1.35; 12.8; 31.1 | a p99 of 48 | 7.8 | 46% |

Both miss their limits, and `ladder` had a desk of 1,567 MiB. The cell did not collapse. We read the further loss, and 0.85 s at each relay, as starved relays.

## After: ba337201

The same machine and seed, with desks of three cores. The host took up to 8%. It met every limit.

| | median | p99 | the slowest 1% | before |
| --- | --- | --- | --- | --- |
| at the editor | 0.02 | 0.48 | 0.23 | 1.92 |
| the desk and its commit | 0.14 | 0.53 | 0.26 | 0.71 |
| until the winning copy left | 0 | 0.83 | 0.57 | 0.30 |
| its three holds | 0.63 | 1.70 | 1.56 | 1.71 |
| links, ticks and queues | 0.18 | 0.38 | 0.22 | 0.20 |
| **the whole** | 1.18 | **2.46** | 2.85 | 4.85 |

The slowest took 6.6 s. Cores computing, in the kernel and waiting: desks 2.11, 0.62, 0.32; relays 1.60, 0.70, 1.08; the lab's sources 4.94, 1.05, 3.03. The machine was 88% busy at worst.

**Much of this row's gain is the lab's.** About 2 s of the wait at the editor was the lab fetching each conversation singly, and it now fetches many at once, somewhat more gently than the editors' program. It also shares requests as that program does, which saves the desks 5% ([sharing-requests](sharing-requests.md)). No scenario now sends messages through `POST C/batch`.

### Old and new in turn

On a second machine of 32 threads, which is slower at the curve, with fresh seeds and the sources' folders in memory. **Each is one pair, not three.** The figures are the p99 and the slowest.

| | old | | new | | target |
| --- | --- | --- | --- | --- | --- |
| `peak`, three cores | 558a14e7 | 7.05; 12.1 | 7a2f3329 | **4.83;** 8.5 | 3; 10 |
| the same | 84cdfc99 | 5.81; 8.8 | 0f34615f | **7.81; 10.8** | |
| `peak`, one core | 558a14e7 | 74.2; 81.7 | 7a2f3329 | 21.4; 30.9 | 25 |
| `small-peak` | 84cdfc99 | 83.7; 93.9 | 0f34615f | 27.0; 38.9 | 40 |
| `crowded-desk`; openings' p99 | 558a14e7 | 4.18; 9.5 | 7a2f3329 | 2.07; 7.3 | 2.5; 10 |
| `newsday`; the desks' cores | 84cdfc99 | 1.93; 2.33 | 0f34615f | 1.94; **2.15** | no slower; 0.8 of it |

In `peak` on three cores the desks' own p99 fell from 5.7 and 4.4 to 1.2 and 2.0. But quicker desks send a third more packets, which filled that machine: its sources fell 4.5 and 6.6 s behind. So one pair was worse than before.
In `newsday` the desks took 0.92 of their cores, while the host took 11% and the unchanged relays 1.09 of theirs.

### As written, on the first machine, at ba337201

| | exit | p99; slowest | the desks' cores | a desk's memory | at 43646df4 |
| --- | --- | --- | --- | --- | --- |
| `newsday` | 0 | 1.88; 6.3 | 2.01 | 1,353 MiB | 1.90; 5.9; 2.14 cores |
| `site-lost` | **3** | **3.04;** 11.0 | 3.04 | **1,603,** of 1,536 | 2.94; 24.8; 1,482 MiB |

`site-lost` missed only its limit on memory (2165). It had been 1,482 to 1,586. Huge pages for the heap are new, and were not ruled out.

## What now stands in the way

- **On three cores,** holds and later copies are three quarters of the slowest replies' wait. The lab's sources then fill one machine.
- **On one core,** the desks deliver about 3,500 replies a second. etcd copies each commit about eight times, and the collector takes 15% ([cheap-backlog](cheap-backlog.md)). The floor of 0.4 ms is not reached, nor is `newsday`'s 0.8.
- **At three times capacity** nothing was measured. Just over it, 87% was delivered, and a light conversation's p99 was 7.2 s, against 5 ([bounded-work](bounded-work.md)).
- `crowded-desk` and `peak` on one core were last run before the mends of 3662 and 3801.

## Outside tests

Seven tried the changes on the real programs. None lost, repeated or reordered a reply, or spent a block twice, but for two losses that follow the dropping of a dead archive (3841, 3901).

| part | found and mended | open |
| --- | --- | --- |
| the list, and upgrades | 3781, 3782, 3784 | 3783 in part; 3902 to 3904, which are stalls of a cell of mixed releases |
| the lease | 3841, 3842 | 3843, 3844, 3901 |
| overload | 3801, 3802 | 3911 to 3913, which came with the mends of 3662, 3801 and 3802 |
| cheaper replies | 3861 | 3862; 3821 got only words |
| reply blocks | 3881 to 3884 | |

The lease's rule has again needed mends of its mends, around dropping an archive. A cell of mixed releases has too. One level more would refuse such a cell outright, at the price of a pause.

**Promises that now have more exceptions:** P129 and P161. A cell waits if a second desk crashes within half a second of the first, or a listed desk is lost before the third is back. With an archive dead it waits after every desk reboots, or two crash.

**Tests that are less strict,** by their second readers:

- `TestPairsAndTriplesOfFaults` accepts the named wait when the second fault comes within 400 ms. Two tests of `replica/waits_test.go` await the list before their crash.
- The model's search after a lift is gone, and two planted bugs have smaller cells.
- `health`: a starved desk's excuse is no longer 20 s, and `TestAnIdleNodeExcusesABusyOne` waits 150 ms for 200. 3046 reverses both.
- 3043's test is in virtual time, and watches for 30 s in place of 60.
- The lease's breaks of 10 and 20 s are now marked as 3844.

**Faults of the tests.** The short form of the attack `crowding` once found no path, on a machine with a load over 100; the cause was not proved. `TestAQuickRestartNeedsOneArchive` failed when starved, since the machine's uptime leaked into virtual time; that is mended.
A restore can now outlast the 60 s that `check` and `record` give a command. 3902 to 3904 have no marked test.
