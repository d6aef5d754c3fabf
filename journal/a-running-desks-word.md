# A majority starts only on a running desk's word

**The problem.** [2540](bugs/bug-2540-two-old-disks-start-without-the-third.md), [U2](bugs/bug-U2-proceed-left-no-note.md) and [K14](bugs/bug-K14-an-old-disk-started-with-no-archive.md) lost confirmed writes on the real programs.
In each, desks that had all restarted vouched for themselves. Two desks that return from a power cut look just like two that went back by a second, so no rule can serve the first pair and refuse the second.

**The ruling: safety wins.** That takes back part of [absence notes](absence-notes.md), and most of [copies that show](copies-that-show.md).

## The rules

1. A start without all the desks needs a sound majority, and a complete desk that has run since it caught up. Or it needs an operator's word.
2. That word is: the missing desks are switched off, and no disk here went back. A desk that was off cannot vouch, so its absence needs no note. The word ends when such a desk calls.
3. A start by all the desks needs one archive to show the head of the log, or that word.

## The options

| option | result |
| --- | --- |
| Two complete desks vouch for themselves, as before. | Loses a write with two old disks, and with one after `proceed`. |
| A count of writes at the authorities. | Loses the same write, since the count is stored after the write is confirmed. It also shows them the newsroom's traffic. Not built. |
| Only a running desk vouches, and `proceed` passes over any desk. | Loses a write: the desk that was passed over runs on, and vouches. |
| Only a running desk vouches, and `proceed` passes over desks that are off. | Loses none. **Chosen.** |
| Rule 3, but not while some desk runs. | A desk that ran while it was cut off knows nothing of a desk that joined meanwhile. Dropped, by reading. |

The model is `model/notesworld_test.go`. It has gained the operator, and a disk that is emptied, which answers a start and never runs. With two old disks and a crash it loses nothing, nor with an old and an empty disk, nor with the operator and either.

**Wrong guesses.**

- We thought that a disk had stopped being old once it had reached the best log of a cold start. The model refuted that. A stale leader may still count what the disk had acknowledged, and the operator's word gets that leader past the claim that had fenced it. So a disk is old until a leader has admitted it.
- The word used to hold for any desk, for a minute. A desk could return in that time, be listed, be cut off, and be passed over while it ran. That is the planted bug "the word outlasts a desk's return".
- We first had a start by all wait when an archive showed its disks to be old. Then no desk would record the refusal, and a second archive that was older could let them in later. So they start, and are refused.

## What it costs

- If only two desks of three return from a power cut, they wait for the third or for `proceed`. So the scenario `two-of-three-return` now gives the command, four seconds after the return, under the same limits. `two-snapshots-return` is its twin.
- A cell with no leader waits while every archive is down, even if one of its desks has run all along.
- No desk can be added or replaced while every archive is down.

One run each, at full size on five threads of a busy machine. The outage is 120 s in the first, and 150 s in the second.

| scenario | slowest reply, s | its limits |
| --- | --- | --- |
| `two-of-three-return`, before | 128 to 131 | at most 140 |
| `two-of-three-return`, with the command | 132 | the same |
| `two-snapshots-return` | 156 | 149 to 170 |

The twin's snapshots were first taken a second before the cut. It passed, but the log had a later beat, and so the old rule would have passed too. At 200 ms the log showed nothing, and only the new rule held the two back.
