# 504: a newsroom could shake a `constant` source's clock, or make it hang up

Mended in part.

**How it showed.** The newsroom sends 200,000 messages of one letter. From then on one pull in ten was 11 ms late, where it had been 1 ms, for a watcher of the link to see.

**Cause.** At each piece of news, and once a second, the program decoded and drew the whole history, in the process that keeps the clock.

**Fix.** With constant pacing a view has the source's own entries, and only the last 48 KiB of replies, which are kept decoded (`Conversation.Recent`). The page draws that at most three times a second,
and has a link to the whole conversation. The terminal prints each reply once, as before, and does not read it again. Other pacings are as they were. The page for browsers has no constant pacing.

**Tests.** `TestAFloodOfRepliesDoesNotMakeAGlanceDearer`, and the first case, `TestANewsroomCannotShakeAConstantSourcesClock`. That now times the pulls, since [packets go in pieces](bug-503-the-beat-of-constant-pacing.md).

| lateness in ms, on a busy machine | before the flood | during it | after it |
| --- | --- | --- | --- |
| without the fix: one in ten, and the worst | 1.0, 2.5 | not measured | 11.3, 36 |
| with it, at the same time | 1.1, 2.5 | not measured | 2.0, 6.7 |
| three more runs: one in ten | 4.1, 3.7, 3.8 | 3.2, 3.9, 3.4 | 2.8, 2.8, 3.8 |
| the same: the worst | 13, 8, 8 | **35, 23, 16** | 18, 18, 11 |

**What is left.** The worst pull is still later during a flood: `TestAFloodOfRepliesHoldsUpNoPullAtAll`, which is marked. The collector is part of it, and a busy machine the rest. With its cycles logged, at a load of 245, two of the four worst pulls (11 to 29 ms late) were due as a cycle ran.
Given two cores to itself, the program's worst pull was 1.1 ms late before a flood, 1.1 during it and 2.3 after: a cycle then takes 13 to 25 ms, and few meet a pull.
A newsroom can also invent a long history of the source's own messages in a return, and those are never left out. The cure for both is a clock in a process of its own, which was not built.

**Tried: sleeping in the kernel,** and not on the runtime's timers, which a collector's workers do not look at. A small program kept a clock beside a heavy flood of garbage, with cores to itself:

| lateness of one tick in 100, in ms | two threads: idle, flooded | four: idle, flooded |
| --- | --- | --- |
| on a timer | 1.1, 4.1 | 1.1, 1.7 |
| in the kernel | 0.4, 1.6 | 0.2, 0.3 |

That scales both down, and leaves a flood as easy to tell from none, for a thread in every session. So it was not kept. A process of its own would still share the processor, and
nothing that a program may ask of a source's system without privileges keeps a core for it. The shake goes only if the program works as hard with no replies as with the worst.

**Not taken: filing only so many replies a minute.** They would be acknowledged long before they were in the history, and a reconnection that is given up keeps only what is there.

## What else a service could do to the link

| | |
| --- | --- |
| Refuse or end a session, or time its answer to a void | The links already outlast that: `TestANewsroomCannotMakeAConstantSourceDialAgain`. |
| Fill a disk that was nearly full, so that a save fails | A session with no `Links` then hung up. Now only `Close` does: `TestAConstantSourceThatCannotSaveDoesNotHangUp`. |
| Publish a new card, which goes outside the padding | It now goes with the next pull, so that it ends no answer early. It is still extra: up to 4 KB in 10 s from each gateway, beside 160 KB of padding. |

The card's bytes are the same on every link of the network, so they single out no session. To count them against the padding, a gateway would leave a pull unanswered now and then.
Which pull would differ from link to link, a watcher would see the gap, and the service would see a reply wait. That would single one out, so it was not done.

**Found by** the outside review of 2100203, where it looked at the source's side.
