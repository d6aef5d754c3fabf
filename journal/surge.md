# The surge that the simulation could not see

**How we knew.** The first full `newsday` had a p99 of 20 s. Cut into five-second slices, it was 1.8 s
everywhere but in the surge, and there a reply's time on the network was still 1.6 s. So the messages were
waiting to get *into* the intake.

**The wrong guess** was etcd: 2,400 messages a second at five keys each, through one thread. We had a design
half drawn in which a group commit is one key of a write-ahead log, and the keys are written behind it. Before
building it we timed each group. With the machine's cores to itself, the store took the whole surge at 7 ms a
group.

**What it was.** Three things, each of which fed the others.

1. A read-only update announced a change, so everything that waited for a change and then looked was a busy
   loop (52757bb).
2. The lab's editors gave a node half a second and then tried the next as well, so a slow cluster got every
   message three times.
3. Other work was running on the machine, and the scheduler gave the lab's 185 processes one share among
   several.

With those mended the same scenario gave 1.79 s, and 1.94 s in its worst ten seconds.

**What was left** was compaction. It ran for six seconds in every fifteen, and while it ran in the surge a
group took 40 to 58 ms in place of 7. It now waits until the spool has grown by half, and pauses three times as
long between batches (05728d3).

The log of one key is still the way to go if the store must take several times more: see
[performance.md](../docs/performance.md).

## When openings outrun the machine

An opening is some 40 packets, and a source that waits for an answer goes on talking. So when a lab has too
few cores for its warm-up, the delay feeds itself: 4,000 openings in 20 s on six cores left 760 open until the
openings stopped, and nearly all 15 s later. It recovers by itself and loses nothing, but it spoils that run.
Dropping an unanswered opening to the quiet rate, and taking the proof of work away, each made no clear
difference (one run each), so neither was kept. In the field, sources do not share the relays' processors.
