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
[runs](runs.md).

## When openings outrun the machine

An opening is some 40 packets, and a source that waits for an answer goes on talking. So when a lab has too
few cores for its warm-up, the delay feeds itself: 4,000 openings in 20 s on six cores left 760 open until the
openings stopped, and nearly all 15 s later. It recovers by itself and loses nothing, but it spoils that run.
Dropping an unanswered opening to the quiet rate, and taking the proof of work away, each made no clear
difference (one run each), so neither was kept.

We put that down to small machines, and were wrong to. On an idle 32-thread machine whose curve arithmetic is three
times slower, the full warm-up jammed in the same way, in all six runs: 28,000 sessions opened late, and p99 was 26
to 44 s, no better than the baseline's. Counting in the simulation showed why. With 6 s of queue each way, an opening
sent 61 packets and made 218 blocks in its first minute, against 34 and 129 with no queue: its supplies lapsed before
they could be confirmed, and since only unlapsed supplies were timed, it never learned that the network was slow.

An opening now times its supplies whether or not they have lapsed. When they are slow it expects slow answers, does not
linger between its steps, and makes do with a quarter of a stock (c565827). In the same queue it sends 25 packets and
makes 85 blocks, so a jam now lessens the load. The full `newsday` with IFMA switched off then opened all but 175
sessions in time, with a p99 of 1.93 s. On the slower machine, old and new alternately, three times each, the warm-up
ended with 10,500 to 14,900 sessions open before, and 39,200 to 39,500 after. That did not mend the rest of the scenario there: see [slow-machines.md](slow-machines.md).

**What it costs.** Less cover while an opening is jammed, which a watcher of the link can see anyway; and a few healthy
openings take a slow answer for a jam, which in the simulation lowers their packets by 6% in all.
