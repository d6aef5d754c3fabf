# The long tail, and what a crowd does after an outage

**The problem.** On a bad day replies waited for timers while live blocks lay in stock, repairs shrank as they repeated, and any outage made 40,000 sources
send a whole stock each and have it saved at once. A quiet source whose intake had run dry took minutes to notice.

Unless it says otherwise, a figure is from the simulation (`BenchmarkReplyWait`, and `TestResumesWithinTheQuantile` with 3,000 seeds).

| | before (f1c4ae7) | after |
| --- | --- | --- |
| `blackout`: p99 and slowest | 10.7 and 44 s | 9.1 and 17 s |
| `blackout`: commits a second | 3,331 | 1,317 |
| a layer returns: p99 | 9.5 s | 6.0 s |
| an intake restored with no blocks: p99 | 347 s | 33 s |
| replies vanish for up to 20 minutes: p99 | 263 s | 58 s |

## A reason to try again

A round starts again as soon as a view has lost half of the paths that it took, and then waits only for blocks. A block counts for what it is worth, with no floor, and one worth under
a tenth is not spent. A repair takes a whole round whatever the stock. The timer itself went from 7 s to 5.5.

## First aid

After a general outage nobody knows which few hundred of 40,000 sources have a message waiting, since the intake has no block to say so on. What each needs is that *one* packet
arrives soon. So a quiet source sends eight small supplies, and the intake keeps them in memory. It saves and confirms them at a time of its own within 45 s, or at once if it has something to send.

- *Spreading the sources' starts* lowers the peak, but any spread is added to the wait of those who are wanted.
- *Letting blocks survive a gateway's restart* would avoid the problem. It was built and withdrawn ([gateways.md](gateways.md)): it puts a mixing key on a disk.

**We made a collapse.** On eight machines whose links were already near their limit, `blackout` never recovered: p99 135 s, with 27,000 packets a second and 75% of replies lost. The
authorities measured that loss and published it, and every source then answered it with more copies: 30 packets of first aid in place of 8, and again when that went unconfirmed. The older
code has the same loop. Now whatever a whole crowd sends at once is sized for a loss of at most 40%, and a quiet source that has gone unanswered supplies only in its quiet slots.

| packets a second from a quiet source, 60 to 180 s after the gateways restart | f1c4ae7 | after |
| --- | --- | --- |
| 15 s of queue, and 30% lost at each hop | 0.95 | 0.10 |
| nothing gets through | 0.90 | 0.10 |

**That was not the main loop.** A later `worst-minute` on those machines collapsed in its warm-up, with no fault, and stayed so for five minutes (p99 83 s). The authorities' logs showed 1,166
ended generations. Half of the relays shared a saturated machine, missed heartbeats for 2 s, and were evicted. Each eviction killed blocks and sent a new view to 40,000 sources, who replaced them, which kept
the machine saturated. The "loss" was mostly replies on dead keys. The existing patience began only when *most* nodes were quiet *at once*. Now an authority that sees a tenth of the nodes come late waits longer for all.

**The cure had a hole of its own.** `last-relay` had passed with a p99 of 5.6 s, and then missed twice (11.8 and 19.7 s, slowest 59). The scenario has two outages. For about one source in a hundred
the first one's aid was never confirmed, and its patience ran out just as the second ended, so it did not hurry. No simulation had two outages. One does now: its slowest reply took 60 to 121 s, and takes 29 to 33 s,
of which 26 are the outage. A view that kills nine tenths of the paths starts afresh.

## Round after round on dead blocks

Three runs on real machines had sessions whose every round was lost, for a minute or for good, long after the fault. One broke promise 5 (`blackout`, four sessions), and two left messages undelivered (`worst-minute`, 1 and 28).
The simulation had never shown it. We found two causes, and **did not establish which struck which session**, since the record does not name a block's gateway.

- *A stock for one gateway.* A source makes its stock the moment that its first link is up, which may be seconds before the second. The rule "do nothing for one lost gateway" assumes that half of the blocks survive.
  In that `blackout` a gateway was evicted 3.5 s after it had restarted, which is just when such stocks had been made. Now the second gateway counts for 8 s if the view lists it, and a source renews at once when a stock's only gateway goes.
  And an intake that doubts its stock, and has bytes waiting, takes the blocks in a probe. It used to refuse them, since the stock looked full.
- *The gateways' machines dropped packets.* Six or twelve gateways shared a machine, and each sent a new view to its 6,700 sources in a quarter of a second. One machine's queue dropped 3.7 million packets, and TCP timed out 2 million times.
  A view now goes out at 10,000 sources a second. The last of 6,700 hears 0.45 s later than it did.

With the first half of the first mend alone, and six gateways to a machine, `blackout`'s slowest reply fell from 154 to 46 s. [performance.md](../docs/performance.md) has the runs with all of them.

## One lost gateway

Every source used to renew its stock within a minute, at about 100 blocks each. Now a quiet one does nothing until a tenth of the gateways have gone, or until it is next in conversation.
The intake counts every old block as three quarters, and so sends eight copies for six. The cost is in the threat model. The first message on an old stock tells the service a little
(AUC 0.61), for an hour and not a minute, though it could always have kept blocks back to learn far more (0.96). With more probes, a silent gateway's trace in quiet sessions rose from 0.54 to 0.57, against a limit of 0.6.

## A quiet source and a dry intake

The target was 60 s at p99. Probes cannot reach it. A quiet source has a slot every ten seconds and a third are lost, so even if all were probes, p99 would be 73 s. So the design avoids needing one.

- The intake stays alive. A probe brings 16 blocks and no longer undoes the backing off, so the intake can try every 45 s for ever. With probes every 30 to 90 s it still ran dry by bad luck (p99 103 s), so they now come every 15 to 45 s.
- A restore is public: all the service's nodes have new keys. Every source then looks in within 30 s. A signed "restored" flag would spare that after a plain restart, at the price of a new field.

**What is left:** if nothing passes either way for minutes and no view shows it, p99 is 147 s.

**What it costs.** No packets, since probes replace cover. Sources make 23,000 blocks a second for 14,700, which at 18 µs a block is 0.15 of a core among 40,000. The intake opens about 900 more packets
a second. And it sees more of a silent source's slots: with a watcher of the link, it names a source on default pacing 99.8% of the time in ten minutes, for 86% before. That pacing never claimed to stop it, and `constant` is unchanged.

## What each mechanism earns

Ten could be removed from 817f1e4 with its tests still green. Each now fails a transcript when it is taken out, or has gone. Three seeds of `newsday-dense` each:

| without | p99, s | blocks a message | starved | |
| --- | --- | --- | --- | --- |
| nothing | 1.77 to 1.81 | 5.4 | 0.05% | |
| the trickle | 2.10 to 2.16 | 6.0 | 3.9% | kept |
| its tenth more for lateness | 1.84 to 1.87 | 5.3 | 0.04% | kept |
| supplying ahead of demand | 1.78 to 1.86 | 5.4 | 0.3% | kept |
| the hedge against a lost supply | 1.78 to 1.82 | 5.4 | 0.1% | **removed**: it made a tenth more blocks |
| dither | 1.77 to 1.81 | 5.4 | | **removed**: it was already gone in the first row, which is no worse than before |

**Wrong guess: that the cap of a quarter of the stock earned nothing.** At 10% a hop it does not. At 20 and 30%, starvation was 2.5 and 18% without it, and 0.5 and 3% with it. It is back.
We then spent four trials on why p99 at 20% was still 2.3 s where the old code had 2.0. The old code raised its rate for a large supply, and lingered there. Racing such a supply gave 2.08 s.

## A dry intake, again

Three more designs for the two cases that no view shows, on 3,000 seeds each. The figures are p99, and the blocks are those of the simulated `newsday`.

| | nothing passes either way | the blocks are lost | blocks made a second |
| --- | --- | --- | --- |
| as it is | 138 s | 195 s | 23,000 |
| the intake tries a silent source every 45 s, on two blocks | 131 s | 195 s | not measured |
| a probe 0 to 20 s after the last packet | 83 s | 107 s | 37,000 |
| every slot is a probe | 57 s | 69 s | 116,000 |

Only the last comes near 60 s. It nearly triples the packets that the intake must open, and it breaks the limit of `outage`: a silent gateway's trace in quiet sessions goes from 0.56 to 0.64, where 0.6 is allowed.
So nothing was changed, and **the target is missed for these two cases.**

## The runs after stubs

Every run at full size since [stubs](stubs.md). B is 32 threads of an AMD EPYC without IFMA, on a shared host. C is 32 threads of an Intel Xeon, with other work at a load of 50 to 150.
*Old* is 817f1e4 with the desk's lab. Rows are in the order in which they were run.

| `blackout` | seed | machine | p99 | slowest | exit | |
| --- | --- | --- | --- | --- | --- | --- |
| 97b0a39 | 701 | C | **53.7 s** | **68.3 s** | 3 | before any of this, and with SHA-256 slow on that processor |
| 3d12172 | 702 | C | 11.6 s | 18.8 s | 0 | cut to 130 s, which keeps both faults |
| old | 711 | B | **50.0 s** | **101 s** | 1 | promise 5 was broken |
| cf1bb8a | 711 | B | **14.9 s** | **28.3 s** | 3 | |
| nearly 9c7a66f | 712 | B | 12.0 s | 16.3 s | 0 | |
| 5d633e3, before a rebase | 713 | B | 9.95 s | **32.3 s** | 3 | |
| 5d633e3 | 714 | B | 11.9 s | 21.9 s | 0 | |

| `worst-minute`, on B | seed | p99 | worst ten seconds | slowest | desk's p99 | exit |
| --- | --- | --- | --- | --- | --- | --- |
| old | 721 | **30.4 s** | **32.4 s** | **39.1 s** | 28.7 s | 3 |
| 9c7a66f | 721 | **3.91 s** | **4.45 s** | 8.0 s | 2.55 s | 3 |
| 9c7a66f, paused | 722 | **3.85 s** | **4.32 s** | **37.4 s** | 2.01 s | 3 |
| two loaders and later renewals; the host was short of processors | 723 | **4.27 s** | **9.08 s** | **36.4 s** | 2.61 s | 3 |

**B misses `worst-minute`.** From two seconds after the fault the sources, relays and intake use nearly all of its 32 threads, and the desk falls up to 4 s behind. The two waits of over 30 s came in the first 15 s of the run,
after the warm-up and before any fault. We did not find their cause.

| on C, at cf1bb8a and old in turn | seeds | resume p99 | old | exits |
| --- | --- | --- | --- | --- |
| `last-relay`, limit 9 s | 7401 to 7403 | 6.3, 8.0, 6.1 s | 21.8, 12.7, 11.1 s | 0, and 3 for the old |
| `no-quorum`, limit 15 s | 7411 to 7413 | 6.7, 7.1, 5.6 s | 91.5, 92.5, 94.5 s | 0, and 3 for the old |

`bad-disks` has no run that counts. Seed 7421 gave a p99 of 1.9 s, but exited 1: we replaced the program while it ran, so the nodes that were to read the disks back could not read the older authorities' view.
The load on C then rose to between 300 and 400. Under it the old code gave 119 s on that seed, and seed 7422 gave **4.05 s** and **50 s** at worst (exit 3).
