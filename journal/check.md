# The check from the outside

The lab measures scenarios, and was written beside the system. [The check](../check/README.md) was written
from the promises, the documents and `go doc`, and its first run came before any of the code was read.

## What it found

Seven faults, all of which the simulation, the lab and the tests had passed. None lost an acknowledged byte.

**A source was `Ended` before the service knew** (the first run; 431fb52). A source called `End`, its disk
failed, it came back, saw `Ended`, and erased its folder. The service had not been told, and would have
kept the seat, and the editors' messages, for ever. `End` also returned nil if the session was closed
under it. A source is now `Ending` until the service agrees.

**A former owner saw its successor's records** (seed 14; 55ec774). A node that had been cut off caught up
with the log before it learned that it had been replaced. For a moment its handler was given streams from
its own memory and records from the store, which the next owner had moved on. The fence kept that step
from being saved, but a handler that trusts the two to agree could panic, or act outside the `Tx`.
Checking the fence at each read would only have turned a wrong record into a missing one. A shard now
reads at the last revision at which it is known to have been ours, which costs no further read.

**The trace missed some replies** (seeds 31 and 33, with longer faults; f76540c). Sources opened replies on
blocks that no node had reported spent. They were verdicts, and answers to a source's earlier life, which
go on blocks that are never stocked. No block was used twice, but nobody could have told from outside.

**An old folder could end in good order** (seed 5, on its second run; 150e659). A source was put back by
six seconds, and called `End` before it had heard anything. It had nothing to deliver, so it closed, and a
closed end no longer read the reports that showed it had lost saved messages. It now fails. One case
cannot be mended: once the service has deleted a session, it answers a revived copy just as it answers one
whose farewell was lost. The judge allows that copy to end with the service holding more than it wrote,
but only if the record shows that the session was over at the service before the copy was put back.

**A clock that was put right left its node without keys** (seed 9, which passed; e98c9d5). Streams had resumed in
27 s, where other seeds took under 8. Two intake nodes' clocks had been two hours ahead, one for 142 ms.
They erased their keys, stayed in the view, and would have swallowed their share of the packets for two
hours. The third had crashed six times on a full disk, and was kept out for a minute. A node in that state
now starts a new generation. The judge still would not see one such node among three, since sessions ride
out a third of their packets being lost: read the figures of a run that passes.

Seed 5 passed the first time, and seed 14 needed a window of milliseconds. A seed fixes the faults and not
the scheduling, so a clean run is evidence, and a repeat is worth as much as a new seed.

After the fourth fix all 20 seeds passed (150e659): 649 faults, and about 59,000 messages. After the fifth,
seeds 5, 9 and 14 were run again, and seed 9 resumed in 1.2 s.

**Later** (c565827) all 20 seeds passed again: 649 faults and 57,313 messages. Their records also pass
the judge as it now stands, whose one exception was narrowed afterwards.

**On eight real machines** (8d884f1), once: 200 sources, nine power cuts that lost unsynced writes (single intake nodes, all
three at once, both sources' machines, and one of relays), and three partitions, two of them one-way. The judge found nothing
in 797 sessions, 52,398 messages and 99,938 replies, and the last stalled stream resumed in 4.6 s.

**A full disk was called damaged** (seed 30, once there was a seed with a lone node). A node that could not open
its log for want of room told its operator to move the data away and have it copied from the others. On a lone node, or
with every disk full, whoever obeyed would have thrown away the only copies. No verdict caught this; it was in the log of a
run that failed for another reason. 43ac70a mends it.

**A lone service was deaf for a minute after a crash loop.** In seed 21 two streams took 60 and 65 s to resume: the node had
crashed on a full disk until the authorities kept it out of the view for 68 s. Our first answer was to have the check wait
for it (2bdc593), which was the wrong way round, and is undone. A node that must run for 10 s before it is listed can change
the view no more often than one that stays under six restarts a minute, so the other 50 s bought nothing.

## Where the check was wrong

Seeds 21 to 30 came later, and four of their first failures were the check's own.

- The editors listed only the inbox, and a conversation with nothing in it is under `silent`.
- The full disk's filler was removed without a sync, so a power cut brought it back, and the node's honest exits
  were called crashes.
- A plain source with nothing left to read or write never asked whether its disk had failed, and waited for ever.
- In seed 21 a lone node was away for so long that it forgot three openings. Each started over, under a new ID, and the
  replies that told it so were recorded under that ID at the source and under the old one at the service: "opened, and never
  spent". A reply is now recorded under the ID that its block was issued under.

That last came from the first run of all 30 seeds together (a785c38), which took five minutes on 32 cores. The other 29 passed.
With the wait, seeds 21 and 30 passed, and the last of 19 stalled streams resumed in 2.6 s.

## The last run

After the last fix, somebody who had written none of it repeated the whole check on c670d56. Each part ran once.
No promise was broken.

**On one machine** all 30 seeds passed, in under five minutes on 32 cores: 968 faults, 1,976 sessions, 225 conversations and
79,450 messages. The 78 sessions that failed had all had their folders put back. The last of 365 stalled streams resumed in 6.6 s,
and seed 21, with no wait, took 2.7 s. Then all 21 plants were caught, each as the promise that it names.

**On eight real machines** of four cores there were two storms. Three machines had the network, three the intake nodes, and two the
sources. The workloads ran side by side, each with a network of its own on other ports, so they met the same faults. The faults'
times were chosen by hand, so that they overlapped, and many of their targets were drawn at random.

- The first lasted 227 s. It had eleven power cuts that lose unsynced writes: of one intake node, of all three (twice), of one or both
  sources' machines, and of one or two of the network's. It had five partitions, three of them one-way; three pauses; two slow
  disks; an intake node's clock two hours ahead, and a sources' machine's a day behind.
- The second lasted 136 s. It had five power cuts: one of all eight machines, one of the whole network, and one after which an intake node came
  back empty. It had two partitions among the intake nodes alone, one while all their disks were slow; a pause; and clocks
  three days ahead on a network machine and three hours behind on an intake node.

| storm | workload | sources | sessions | messages | replies opened | stalled streams, and the last to resume |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `ledger` | 200 | 1,113 | 78,014 | 128,587 | 90, in 3.6 s |
| 1 | `plain` | 80 | 931 | 52,295 | 121,135 | |
| 1 | `tips` | 80 | 80 conversations | 11,087, and 401 documents | 52,590 | |
| 2 | `ledger` | 200 | 869 | 56,512 | 146,193 | 100, in 4.1 s |
| 2 | `plain` | 80 | 708 | 41,460 | 140,294 | |

No session failed, and no program stopped by itself. This was the first run of `plain` and `tips` on separate machines. Their
steps worked as written. The editors' machine never lost power under `tips`, since it has the bucket.

**What the logs showed, and no verdict did.** Two blemishes remain, both etcd's and both on a full disk. In six seeds an intake
node that had no room for a snapshot logged that and then stopped with a panic, 13 times in all, where the runbook would lead one to expect a
plain exit. In seed 9 one said "failed to read WAL, cannot be repaired", with "no space left on device" as the cause, and
served again seven seconds later. Nothing was lost, but an operator might believe it.

Seed 30 is thin: its lone desk is down for much of the storm, and only one document arrived.

**Once more, on 6a6b412.** One fix came later, the wide window for links between nodes, so all but the plants was repeated, once.
No promise was broken. All 30 seeds passed: 968 faults, 1,940 sessions, 225 conversations and 75,857 messages, and the last
of 343 stalled streams resumed in 3.7 s. The panic on a full disk came 19 times, in seven seeds. On eight real machines the three workloads,
with as many sources as before, met one storm of 159 s: eleven power cuts (two of all three intake nodes), five partitions (three one-way) and three
pauses. `ledger` had 1,010 sessions and 67,073 messages, and the last of its 106 stalled streams resumed in 3.7 s; `plain` had 785 and 46,464; `tips` had
9,148 messages and 352 documents. There no session failed, and no program stopped by itself. The check sets no limit on a link's rate, so it shows
that the fix broke nothing, and not that it works. A separate trial on loopback showed that: a new link that is not read
took in about 100 KiB without the fix's two calls, and just over 1 MiB with them.

## How it is made

**Namespaces and real file systems, not proxies.** A TCP proxy acknowledges what it then holds back, and
hides the addresses that promise 6 is about. A killed process keeps its page cache, so without a file
system that can be stopped dead, a missing `fsync` passes. The price is root.

**A ledger inside the session.** Each end counts its steps and hashes its messages in a record, saved with
the very steps that it counts. So a forgotten write or a second owner shows as a step number that comes
round again, and a line lost to a kill leaves no hole, because the next hash covers it. No verdict on safety
needs two clocks to agree. Even the cluster's stock is counted by step: by the clock, a paused owner that
wakes to send what it had already saved would look like a second stock.

**Clocks and slow disks** are two knobs patched into Go's library for the check's builds. A time namespace
cannot move the time of day, and Go does not ask libc for it.

**Random loss** is a third knob, in `crypto/tls`. Links are TCP, so what a router drops is sent again and no packet of
Wick's is lost. A proxy that held the nodes' keys could drop frames, but would spoil the cuts, as above. With the knob at
10%, sources opened 58% of the replies sent in seed 23, against 78 to 83% in two seeds with faults alone.

**Plain streams have no ledger,** because `Read` and `Write` cannot save one with their bytes. What each end says follows
from the stream's name, so a reader can check any byte at any offset. A write that was forgotten shows as an offset that is
written twice. `WaitSaved` is tested by taking it at its word: the source erases its folder, and the service must
still read everything.

**The tip line is judged against the desk's last word.** Every entry has bytes of its own, and all that an editor or a source
was told along the way must hold of the conversation as each node reads it back at the end. Editors give up on a request
after three seconds, which is less than a takeover, so that repeats overlap their originals.

## The planted bugs

The first eleven are caught. Under seed 1, five were not. Four needed a fault that seed 1 lacks or has only
briefly: a power cut of all three nodes, the old disk with one node behind, a takeover from an owner that
then wakes, and a source put back after it had written. Each plant now names a seed that has its fault.
`4-no-fence` and `3-splice` were each missed under one more seed, so no one seed is enough. The fifth,
`4-source-sync`, at first synced nothing at all, which left folders that could not be opened: the run
failed, but not as promise 4.

`5-dead-blocks` was later missed once: streams resumed in 43 s, inside the judge's minute. The check's keys last a minute, and
a source replaces its blocks when they change, so catching it had depended on the time of day. The plant now stops that too.
A real bug that only the next key change cured could still pass, and would show only in the figure: honest runs have resumed within 9 s.

Of the ten plants for the later seeds, nine were caught at once. `tips-note` first stalled the run, and then sent a note so
rarely that none was seen. It now leaks the notes in a returning source's history.

## What it does not show

The faults are dense: in three seeds that were looked at, no reply moved for a quarter to a half of the
storm, so some blows land on a system that is already still. The load is 45 sources, or 120 in the longer
runs. The real desk has no trace, so promises 1 and 2 are not judged
under it, and only the ledger's seeds time promise 5. The tip line's sources use package `lanternpost`, not its page or terminal,
and its editors never delete anything. No service opens a plain stream, so `AcceptStream` is not used.
