# Noticing overload

**The problem.** The intake admitted 100,000 sessions on any machine, and did not notice when it could not carry them.

## Two measures, because each is blind to something

Quiet sessions cost almost nothing, so no measurement warns of the surge that they may bring. And no count of cores knows of a slow
disk, or of sessions that are busier than expected. So there is both a limit on seats and a measurement (9d402ef).

**The limit** comes from the node's cores and memory, unless `admit` is set. It is the same limit as before, so idle and silent sessions still make way, and so
do strangers for a source that returns.

**The measurement** is the time of an empty commit, four times a second. A prototype dropped every hello and paused documents while commits took over 100 ms. We
changed that in three ways, by argument and by the timings below, and did not run the two side by side.

- Slow is 200 ms more than twice the quickest recent commit. On healthy machines single commits took up to 0.7 s during the warm-up, and nodes that are far apart are slow with no load.
- Under strain 100 hellos a second are still read. Nobody can be told that the line is full, or be seen to be returning, without reading a hello.
- A refusal is final for a source, so it comes last: after 30 s of strain with hellos and documents already held back. A flood of either ends
  its own strain that way, and cannot close the line. Time in which shards are loading does not count. In the surges with takeovers of
  [quick-takeover.md](quick-takeover.md), the debt reached 2.3 s of the 30 where we logged it, and nobody was refused.

## Runs

`scenarios/extra/overload.toml`, with three intake machines of one core each. One run each.

| | offered | admitted | refused | reply p99 | worst 10 s | largest node |
| --- | --- | --- | --- | --- | --- | --- |
| no setting | 30,000 | 15,000 | 15,005, after 6 s at the median | **2.13 s** | 2.21 s | 864 MiB |
| `admit` = 100,000, and traffic for them all | 30,000 | 30,000 | 0 | 3.11 s | 3.46 s | 1,049 MiB |
| no setting; editors write 2,600 messages a second for 70 s | 14,000 | 14,000 | 315 who came later | 7.38 s | 9.05 s | 940 MiB |

In the first, 355 of the 360 who came later got seats that others had left. It missed one limit of ours: the lab counted a peak of 15,004, and the file said 15,000.
A source records its close only after the intake has freed its seat, so the file now allows 20 more.

In the third, two nodes of three closed, 33 and 43 s into the surge, and opened again 13 s after it. Refusals then took 3 s. Every session that
came after that was let in. **Refusing newcomers does not help those inside when it is they who make the load**: their p99 was 4 to 9 s until the surge ended.
Two messages count as undelivered. The one that was sent was for a newcomer that was then refused; the lab's plan does not foresee that.
Before the line closed, some newcomers waited long: about 20 s for a refusal, and up to 83 s to get in. We suspect, and have not shown, that a slow node keeps losing the
swap of the seats' ledger to a quicker one. One source was refused while an earlier hello of its own still waited, which was answered 21 s later. Such an opening is never followed up, and expires.

**A wrong guess.** We began with 15,000 sessions a core. One core nearly carried twice that, and two cores would have refused part of a `newsday`. So it is
now 45,000 on two cores, and 7,500 for each further one, since etcd applies commits on one thread. Only the figure for one core is measured at its limit. Four cores
were run at 40,000, and not at their 60,000.
