# Full size, after the step to level 7

Reply wait and desk wait at p99, in seconds, on 32 threads. "Host" is how long the machine's processors waited for its host's, in all. Nothing was undelivered in any run.

| scenario | commit | exit | reply | desk | starved | host, s |
| --- | --- | --- | --- | --- | --- | --- |
| `newsday` | 5bf3af76 | 0 | 1.90 | 0.15 | 0.1% | 164 |
| `newsday` | 0da22744 | 3 | **2.00** | **0.46** | 0.1% | 12 |
| `site-lost` | 5bf3af76 | 1, promise 6 | 3.92 | 0.41 | 12.3% | 51 |
| `site-lost` | 0da22744 | 0 | **4.34** | **0.84** | 3.8% | 16 |
| `newsday` | 5bf3af76 | 0 | 1.93 | 0.20 | 0.1% | 21 |
| `newsday` | 0da22744 | 3 | **2.12** | **0.67** | 0.0% | 334 |

Those six ran in that order on one machine. These ran earlier, on a busier host, with no old run beside them:

| scenario | commit | exit | reply | desk | starved | host, s |
| --- | --- | --- | --- | --- | --- | --- |
| `site-lost` | 5d974170 | 3 | 14.1 | 8.6 | 1.2% | 1,165 |
| `newsday` | 5d974170 | 3 | 3.36 | 2.06 | 0.1% | 309 |
| `no-quorum` | 5d974170 | 0 | 24.4, with the outage | 0.09 | 2.6% | 2 |

**Promise 6 holds again,** and a third as many replies starve when a site is lost ([recovery](recovery.md)).

**The desks' wait is two to three times longer in all three pairs, and the cause is not known** (1990). Their CPU is the same, so it is more likely a wait than work.
We first blamed the host, but the run with the quietest host shows it too. Reading the changes found nothing on a reply's path. The suspects, none of them tested:

- the locks that became `when.Mutex` and `when.RWMutex` (c2ceeec5), which hand over in order, and so may form a convoy in the surge;
- the desk's new reads: the calendar each second, and a quorum read every two seconds for the relays' watermarks;
- the changes to sealing and to a reply's delivery, in the editors' program and the handler.

Single runs, to bisect it:

| scenario | commit | exit | reply | desk |
| --- | --- | --- | --- | --- |
| `newsday` | 0372f3c5 | 0 | 1.93 | 0.29 |
| `newsday` | b1e75ac9 | 0 | 1.93 | 0.15 |
| `newsday` | 163ed53c | 3 | 2.08 | 0.51 |
| `site-lost`, with 4% starved | 163ed53c | 0 | 4.46 | 0.65 |

They pointed at what followed b1e75ac9, wrongly: see [where-the-time-goes](where-the-time-goes.md).

## With the archive's log

These ran as written, at ccd84ccb, once each and in this order on one machine of 32 threads. Nothing was undelivered, no promise was broken, and nothing crashed. Waits are in seconds, and **bold** marks a miss.

| | `site-lost` | `newsday` | `no-quorum` |
| --- | --- | --- | --- |
| exit | 3, for **an intake node's memory** | 3 | 0 |
| reply: median, p99, slowest | 1.12, 4.61, 15.1 | 0.96, **2.12**, 5.75 | 0.99, 23.7, 27.3, with the outage |
| desk: median, p99, slowest | 0.168, 0.667, 1.57 | 0.057, 0.625, 1.14 | 0.037, 0.090, 0.134 |
| resuming: p99, slowest | | | 6.71, 8.41 |
| starved | 2.7% | 0.1% | 2.8% |
| packets forward, and the cover among them | 2,160,363; 1,173,593 | 1,780,566; 1,059,886 | 212,430; 111,061 |
| reply packets | 766,022 | 687,492 | 55,222 |
| cores: the network's, and the desks' among them | 7.58, 3.11 | 6.41, 2.43 | 1.22, 0.55 |
| the report's `strain.limit` | `lab`: sources fell 1.0 s behind | `none` | `none` |
| host, s | 81 | 29 | 1 |

[Where the time goes](where-the-time-goes.md#as-written-with-the-archives-log) has the replies' phases.

**`site-lost` went over its limit of 1,536 MiB, by half a MiB at most** (2165): the figure printed as 1536. The run's record was not kept, so we know neither which node it was, nor when.
It met that limit at 0da22744 and 163ed53c, but we did not note by how much, so this does not show that the log is the cause. It was not run again. To look for it:

    make build && bin/wick-lab run scenarios/site-lost.toml --out out/site-lost --profile intake

## Beside 5bf3af76, with the disk counted

We asked whether the new code writes more than the old. These ran as written, once each and in this order on one machine. Nothing was undelivered.

| | `newsday`, 5bf3af76 | `newsday`, 0ee982d9 | `site-lost`, 5bf3af76 | `site-lost`, 0ee982d9 |
| --- | --- | --- | --- | --- |
| exit | 3 | 3 | 1, promise 6 | 0 |
| reply, p99 | **2.71** | **2.59** | 4.49 | 4.60 |
| desk, p99 | 1.51 | 1.36 | 1.34 | 0.90 |
| starved | 0.1% | 0.0% | 9.9% | 2.2% |
| cores: the network's, and the desks' among them | 6.30, 2.27 | 6.38, 2.51 | 6.98, 2.64 | 7.82, 3.18 |
| an intake node's most memory, MiB | 1,128 | 1,242 | 1,438 | 1,489 |
| a gateway's | 223 | 270 | 225 | 300 |
| the disk's writes, millions | 2.33 | 2.35 | 2.66 | 2.72 |
| MiB that the archives wrote | 156 | 2,265 | 159 | 2,391 |
| host, s | 263 | 79 | 62 | 50 |

The writes are within 2% of the old, and the old code misses `newsday` too on a slow host. That fits [the disk's queue](where-the-time-goes.md), but the hosts differed, so the first pair does not show which commit is quicker.
The desks took 11% and 20% more cores, and desks and gateways more memory. One run a side cannot tell that from noise.

## At c2cae0f7

Each ran twice, as written. The first pair had a host that took a third or more of the processors, so it shows only what such a machine does. No promise broke in any.

| | `newsday`, starved | `site-lost`, starved | `newsday` | `site-lost` |
| --- | --- | --- | --- | --- |
| exit | 3 | 3 | 3 | 3 |
| reply, p99 | 134, with 17 undelivered | 16 | **2.06** | **4.42,** and the slowest 44, where 30 is the limit |
| desk, p99 | | | 0.63 | 0.91 |
| an intake node's most memory, MiB | | 1,586 | 1,281 | 1,522 |
| host, s | 5,094 | 1,374 | 157 | 83 |

## With absence notes

Each ran once, as written, on 32 threads. Nothing was undelivered, and no promise broke. "Host" is how long the machine waited for its host.

| | commit | exit | reply: p99; slowest | desk, p99 | starved | network's cores | an intake node, MiB | host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `newsday` | 245961a1 | 3 | **2.11;** 5.4 | 0.51 | 0.1% | **6.56** | 1,310 | 157 |
| `site-lost` | 245961a1 | 3 | **6.62;** 26.8 | 2.14 | 1.3% | 8.17 | 1,499 | 659 |
| `blackout` | 64675ddd | 3 | **8.83; 18.0** | 5.71 | 3.3% | 6.26 | 1,124 | 81 |
| `worst-minute` | 64675ddd | 0 | 2.32; 6.6 | 0.49 | 0.2% | 6.25 | 1,348 | 6 |

On calmer hosts, and at earlier commits of the same rules, `newsday` had a p99 of 2.00 and 2.02 s, and `site-lost` exited 0 with 3.88 s. The later commits have no calm run of `site-lost`, so a regression there is not ruled out.
`blackout` filled the machine (97% busy). Its slowest reply was 11.1 s at 1219e94b, so that miss is new.

Where a reply's time went in that `newsday`, in ms. The least is [as it was counted](where-the-time-goes.md): 390, and 660 at p99.

| phase | median | p90 | p99 | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| at the editor | 1 | 40 | 226 | 14 | 61 |
| the desk and its commit | 48 | 163 | 314 | 64 | 114 |
| until the winning copy left | 0 | 295 | 782 | 79 | 420 |
| its three holds | 618 | 1,117 | 1,683 | 667 | 1,668 |
| links, ticks and queues | 176 | 239 | 306 | 177 | 187 |
| the source's save | 2 | 33 | 107 | 10 | 24 |

The desks used 1.90 cores computing and 0.75 in the kernel, and 1.74 threads waited for a core. The slowest replies are still those whose quick copies were lost.

The small scenarios of faults in a cell ran on seeds 9311 and 9312 at e1f65fe8, four threads each, beside [their first seed](absence-notes.md).

| p99; slowest | 9311 | 9312 |
| --- | --- | --- |
| `silent-desk-then-crash` | 5.1; 7.4 | 5.8; 7.2 |
| `wipe-and-crash` | 5.4; 8.2 | 5.4; 9.0 |
| `two-old-disks` | 38; 41 | 37; 41 |
| `two-of-three-return`, after 120 s down | 128; 131 | 127; 130, and **exit 3** |

That last left one item undelivered. A second run of the seed did too: an upload of 5 MB, which had only 70 s after the desks returned.

## Beside 5bf3af76, at the round's end

`newsday` as written, the two commits in turn, on 32 threads without IFMA. Nothing was undelivered.

| | exit | reply p99 | desk, p99 | desks' cores | network's | packets, millions | host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5bf3af76 | 0, 0, 3 | 1.935, 1.939, **3.15** | 0.17, 0.15, 1.59 | 2.07, 1.98, 2.40 | 5.76, 5.62, 6.77 | 2.48, 2.48, 2.70 | 95, 89, 1,167 |
| 46fd63d4 | 3, 0, 3 | **1.951,** 1.940, **23.0** | 0.24, 0.23, 21.3 | 2.30, 2.33, 2.82 | 6.00, 6.02, 7.36 | 2.48, 2.48, 2.78 | 12, 19, 982 |

**So the round made a good day no quicker, and 6% dearer,** where the target was a quarter cheaper. The desks cost 14% more. They now also write the log to two archives, and wait for all three disks; those were not timed apart.

**On a starved host the new code did far worse.** Its slowest 1% waited 22.6 s at the editor, and 0.04 at the desk, which is what a reply that is pushed back looks like.
The two hosts took about as much in all. We do not know when the old code's did, so one pair does not say how much is the pushing back. That is K105.

Where a reply's time went in the first of the new code's runs, in ms. The least is 390, and 660 at p99.

| phase | median | p99 | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- |
| at the editor | 0 | 94 | 5 | 11 |
| the desk and its commit | 45 | 158 | 46 | 56 |
| until the winning copy left | 0 | 745 | 82 | 425 |
| its three holds | 599 | 1,602 | 642 | 1,663 |
| links, ticks and queues | 173 | 281 | 174 | 175 |
| the source's save | 2 | 76 | 8 | 29 |

| cores | computing | kernel | waiting for a core |
| --- | --- | --- | --- |
| relays | 2.13 | 0.64 | 1.32 |
| gateways | 0.44 | 0.36 | 0.38 |
| desks | 1.75 | 0.55 | 1.48 |
| the lab's sources | 4.60 | 1.31 | 5.94 |

The machines are 4% of the slowest replies' wait. The rest is holds and lost copies, which only [more copies](spending-copies.md) shorten, and those fill this machine in the surge.

The round's last code, 117a0d1c, ran once each on a calm host. Both exited 0.

| | reply: p99; slowest | desk, p99 | starved | network's cores | an intake node, MiB | host, s |
| --- | --- | --- | --- | --- | --- | --- |
| `newsday` | 1.933; 5.8 | 0.16 | 0.0% | 6.02 | 1,330 | 18 |
| `site-lost` | 3.88; 13.5 | 1.28 | 1.8% | 7.60 | 1,513 | 48 |

`site-lost` still misses the aim of 3 and 12 s. Its surge made the machine 94% busy, and its report names the lab as the limit.

## The tests on two cores

At c2cae0f7 they took 137 minutes, and no test failed. But 17 packages of the tests in virtual time never ran, since the build cache was cleared under them. So it is not a pass.

At 290a5ddf, beside a full machine, the lane in virtual time passed whole, in 135 minutes. That run was stopped in the next lane. So no single run has passed on two cores.
