# One verdict on a slow desk

**The problem.** Health measured a cause, waits of 400 ms for a processor. A desk that waited 100 to 400 ms was protected, kept its sessions and raised its door's price. A quota with short periods showed no long wait at all.
One that did withdraw looked well as soon as it was idle. In `crowded-desk` it took its shards back three times ([3046](bugs/bug-3046-a-starved-desk-kept-its-sessions.md)).

## The rule

`health/commits.go` has it. Each desk times its commits five times a second, even with no shard, takes off the distance to its farthest peer, and tells the others the median of 4 s.

- **Odd:** its commits take 200 ms, and four times as long as most desks', for 2 s. Half of 200 is enough if its waits for a processor are four times theirs. Most desks' must be quick. The others then take its shards, and it leaves the view and fails `/readyz`.
- **Full:** most desks' commits are slow. Nobody withdraws, and only then may the door count overload. A desk that has withdrawn for being slow, or is away, does not count as quick. So a majority always keeps its shards.
- **Level:** it is sick until its commits are no longer odd, and its waits for a processor are within twice the others' or five minutes have passed ([3801](bugs/bug-3801-a-withdrawn-desk-never-came-back.md)). Then it rests, twice as long each time. Shards go to any desk only while its commits are quick, or no slower than the giver's.

The stall threshold of 400 ms is gone, and so is the excuse of 20 s that began at waits of 100 ms ([K93](bugs/bug-K93-a-hung-desk-in-a-busy-cell.md)).
[An earlier entry](sick-desks.md#what-to-measure) rejected commits as a measure, for distance and for a slow leader. Distance is now taken off. A leader whose waits are four times the others', and explain its commits, passes the lead on, and is then judged like any desk.

## Wrong guesses

| guess | what showed |
| --- | --- |
| A starved desk's commits stay slow when it is idle. | With a fifth of a core and no shards they took 2 to 9 ms, as the others' did. Only its waits, of 20 to 60 ms, told. |
| Waits under 10 ms are noise. | With periods of 10 ms it waited 3 to 5 ms, and came back after 17 s. The floor is now 2 ms. That run was not repeated. |
| Commits show a backlog. | The turnstiles keep them quick. A desk's empty pass waited 2 s while its commit took 0.2, so that wait is added. |
| Slow commits and longer waits than the others' are enough to move the lead. | On two overloaded threads it moved two to five times in each of three runs, even to a slow disk. The waits must now explain the commits. |
| Medians of one length compare fairly. | In the seeded test, the first desk to feel a surge was the odd one out. The others now go by a median of 1 s if that is higher. The last to drain gets as long as the cell was full, up to 10 s. |
| A desk that is starved offers no lead. | It answers late and asks on time, so it seemed the most central, and was given the lead. |

Ticks come at random intervals, since even ones could all fall in a quota's running part. That was by argument.

## Runs

One run each, in seconds. "Half" is `crowded-desk` with 5,000 sessions on six threads, where the lab's own three were full. The parts of the rule were not timed apart.

| | replies' p99 | openings' p99 | |
| --- | --- | --- | --- |
| `crowded-desk` at 84cdfc99, on another day | 6.7 | 34 | three withdrawals; its control had 2.03 and 7.3 |
| with the verdict alone | **1.89** | **5.97** | one withdrawal, 10 s after the start. The drain was cut to 40 s, and one message had not arrived by then |
| as written, with the other changes of issue 86 up to then | **2.13** | **7.43** | every limit met. One withdrawal, but only after 56 s, and 1,730 sessions opened late |
| half, a tenth of a core | 2.19 | 7.58 | out after 9 s |
| half, the leader stopped for 0.8 s in each second | 2.17 | 8.32 | its shards went in 0.3 s, and it withdrew after 4.5 s |
| half, 15% of a core in periods of 10 ms | 2.86 | 11.2 | out after 26 s |
| half, the leader falls to 6% of a core under load | 5.76 | 12.3 | its shards and the lead went after about 6 s. The next leader passed the lead on once more, for a reason that was not found |
| half, two desks with 15% | 9.63 | 37 | full, so nobody withdrew. The lead reached the sound desk after 35 s |
| `small-peak`, three desks with half a core | 42.4 | 34.6 | nobody withdrew, and only the killed desk's tenure was ended. The sources were 17 s behind |
| a like surge on whole cores | | | the same. The returned desk had its share in 6 s, with commits under 0.1 s |

The halves with other periods, and with two slow desks, had drains of 10 or 15 s, which left 22 to 55 messages on their way.

`stuttering-leader` (2.04), `very-slow-disks` (7.35) and `sick-leader` at a twentieth (1.88) met their limits.
`slow-disks` missed once, with 4.04 against 4, beside two other runs on one disk. No desk withdrew or passed the lead in it. Side by side with 558a14e7 it then had 3.31, against 3.41.
Two earlier rounds of the small three say nothing: one overloaded two threads, and in the other they shared the sources' folders.

## The lead in a full cell

For [3662](bugs/bug-3662-the-lead-goes-round-in-a-full-cell.md), three desks shared one processor, and got 240,000 replies. Other work disturbed these runs, so they show moves and not speed.
The first guess named one cause, the leader's waits. With only that mended, the lead moved four times in a minute: once for the waits, and three times to a "more central" desk on the same machine. With both mended it moved once.

The rule for waits cannot go: without it a starved leader makes the cell look full for good. Nor can distances be ignored while commits are slow, since a distant leader is what may make them so.

`small-peak` as written, on twelve processors with the sources' folders in memory, then met every limit in one run: a p99 of 26.6 s, and 35 at the slowest. The lead was passed once, in the warm-up. That run has all of issue 86's changes, so it does not time this one.

## A desk that almost copes

For [3681](bugs/bug-3681-a-desk-that-almost-copes-stays.md), the ticks of six runs were replayed under other bars. In one, a follower of `crowded-desk` had 30% of a core.

| the bar for commits | that follower is odd after | ticks at which a sound desk was odd, in all six |
| --- | --- | --- |
| 200 ms | 60 s | none |
| 100 ms, if its waits are four times the others' (kept) | 13 s | none |
| 100 or 50 ms, if they are 16 times | 14 s | none |

Run again with the kept bar, that desk withdrew after 17 s. The replies' p99 was 2.12 s where it had been 6.75, and the openings' 7 where it had been 17. Each is one run of 30 s on a busy machine, busier in the first, and both drains were cut short.

## What stands in the way

**A leader that can almost carry its share stays for tens of seconds.** It slows every desk's commits to about 100 ms, and waits 40 ms where the others wait 1. A sound leader of a nearly full cell had 140 ms, and 42 against 2. So its bar stays at 200 ms.

**Two starved desks of three are as slow as a full cell.** Every commit needs one of them. Whether the sound desk would do better with all the shards was not tried.

Staying in the view was not timed against leaving it.
