# The slowest replies after a lost site

## The problem

At full size `site-lost`'s slowest reply took 14 s in one run and 24.8 s in another, against a target of 12. The second run's record was not kept.

`BenchmarkLostSitesTail` writes one burst to a quiet source during the cut. A full run has about 6,000 such, so 36,000 seeds stand for six runs. It had 2.5 bursts a run over 12 s, and nearly one over 20, so neither figure needs another cause.

    go test ./internal/protocol/session -run '^$' -bench LostSitesTail -benchtime 1x -seeds 36000

**Three slow seeds were traced, and each had the same story.** Every surviving block that was tried was lost, and so was the source's early supply, which happens one time in three. Then two things kept the reply waiting:

- The source's next slot was put off, and it hurried only at the end of its grace period, 22 to 26 s after the view. In one seed its whole round was lost, and the next slot came after 37 s.
- The intake sat on up to 20 blocks, and spent a pair every 4 s or more. A pair of those is worth two thirds of one block.

## Options

| bursts of 36,000 that took over | 6 s | 9 | 12 | 20 | the slowest | slots in 13 s | busiest 3 s, slots a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 64 | 30 | 15 | 5 | 70 s | 2.0 | 24,900 |
| slots are brought forward one at a time, 14 s before the hurry would be | 28 | 8 | 4 | 0 | 18.8 | 2.8 | 14,300 |
| and the reserve's tries are worth a pair | 27 | 8 | 3 | 0 | 14.4 | 2.8 | 14,300 |
| the same, with a bug mended | 35 | 9 | 3 | 0 | 13.6 | 2.6 | 12,200 |
| **and in the first 10 s only the smallest stocks send more** | **40** | **7** | **2** | **0** | **15.2** | **2.0** | **14,700** |

The last four rows differ by no more than chance. The first three of them break `TestALostSiteIsNoStorm`, which allows two slots in the first 13 s, so the last was landed. The third is 74d6cac2.

Each further slot comes 3.5 s later, and so does each for three more survivors. So all sources run about the same risk at any time, and it falls by two thirds every 3.5 s. **It never reaches zero:** one run in three should still have a reply of 12 to 15 s, whose source lost three or four supplies running.

**The bug.** The slot was asked for while the last one was being filled, before its supply had counted. So slots came in pairs.

**What it costs.** In the 40 s after the cut a source sends as many supplies as before, about 8, but some 10 s sooner. It sends a quarter fewer packets, since it no longer steps up and lingers. The cover at each level is unchanged. In 5,000 simulated sessions each, the calm day has the same p99, packets, blocks and commits. `flapping-site` has a p99 of 4.62 s for 4.73, and `after-the-flap` 4.31 for 4.30, both for 2% more blocks.

On real programs, at a fifth of the size and with 18 relays a layer, one run each, on six processors that were full at times:

| | p99 | p99.9 | slowest | forward packets | desks' cores |
| --- | --- | --- | --- | --- | --- |
| 558a14e7 | 3.74 | 5.97 | 8.8 | 240,000 | 1.27 |
| the third row above | 3.70 | 5.30 | 7.3 | 203,000 | 1.18 |

That size is too small to show the tail. What was landed has not been run at full size.

**What it shows.** The pacer draws each moment, and allows ten such slots after a view that loses a node, and none otherwise. How many are asked for depends on the relays of the source's blocks, which the service is told, and on when its snapshot comes.

| AUC, as a third of each tier leaves for 40 s | before | after |
| --- | --- | --- |
| the service guesses whose gateway was among them, of 3,000 | 0.51 | 0.49 |
| gateways and a watcher tell readers from sources, of 2,000 | 0.51 | 0.49 |

**Wrong guess: that the reserve was half of it.** It shortens the slowest waits, and hardly changes how many there are.

## A signal for lost rows

A desk that cannot find a row could change its shelf's name in the view, and every source could then fill its next eight slots with probes. By [the figures for probing in every slot](long-tail.md#a-dry-intake-again) that would take the untold wait from 195 s to about 70 at p99. It was not built:

- If a waiting reply sets it off, the public view shows when an editor wrote to such a source.
- If a takeover does, nearly every takeover would. A source that has been away for hours has a bequest and no row, and the bequest has no date. Each would cost a view for every source of the network, and four times the probes, just when the cell is busiest.

So the blocks are [kept from being lost](bugs/bug-3053-a-late-shelf.md), and only [the names that the view already has](bugs/bug-K90-a-loss-shown-late.md) are read more closely.
