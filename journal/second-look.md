# A second look at the tip line

The check had been clean before while tips could still be lost, and it has no cells, no purge and no eye on the bucket. So the new code of the
tip line was read against its documents, and each guess at a fault was tried on the real programs: desks as processes, sources on the public API, editors
on the HTTP API. The trials were one-off. They ran on one busy machine, with holds of 20 to 200 ms, and each figure is from one run. Each fault has its own small test now.

## What broke

**A purge deleted tips that an editor had just answered.** [desk.md](../docs/desk.md) says that whatever editors write in is never purged. The purging node
looked again before each deletion, but in its own index, which follows the cluster. While 150 unread tips were purged, editors answered them on another node.

| | answered with 200 | of those, deleted |
| --- | --- | --- |
| no fault | 36 | 14 |
| the purging node paused for 5 s | 141 | 119 |
| the same two, after 5ce2f0c | 27 and 28 | 0 and 0 |

The request now says what its sender saw, and the conversation's owner refuses if that no longer holds. Expiry's condition, that nothing has happened since a
given time, would not do: a flood that keeps writing would never be purged.

**A cell that woke from a pause ended live sessions in another.** One cell of two was paused for 12 s while 80 sources opened. They moved on, and did not write at once.
The cell woke with their hellos in its sockets, and of two unused [twins](one-newsroom.md) the later won. That failed 9 sessions in the healthy cell, whose sources
would be told that someone else may have their codename. The mistake was to take the time at which a hello is read for the time at which it was sent. The order that
cannot be upset is that of the answers to the openings, since a source sends its hello only after one, and moves on only after that. The intake now saves that
time with the session's keys (e069459), and the same trial, and one with a pause of 6 s, failed none. Leaving unused twins alone until one is used was not tried: editors could answer the wrong one meanwhile.

**Deleting could leave a document in the bucket for good.** If its last parts had gone through the spool, at a return or an abort, the deletion was left as a chore for
that old session. Two minutes later the session is forgotten, and the chore was dropped without a word: all 3 parts stayed, encrypted, with their key gone. The tests all deleted sooner than
that, and so did the first trial, which passed. The deleting session now removes the parts too (89a23ca).

**A stranger could make conversations that no purge takes.** A second beginning under one codename is set apart with a note, and the note counted as an editor's.
Hostile sessions that shared 25 codenames left 22 such conversations after `purge --unread`, and none since 0dc426b.

Also, `wick-lab up` could not start with cells (66a5958), and the runbook did not say that a restore brings back editors who were removed.

## What held

In the main trial, 16 sources wrote, uploaded and returned by codename, while editors sent and repeated messages through random nodes. Nodes and whole cells were
killed and paused, disks were emptied, and the bucket failed, or kept a part and said that it had not. Everything that had been acknowledged was then looked for at the other end, every
document was downloaded, and every conversation was deleted.

| cells | | returns | replies | documents | lost, repeated or out of order |
| --- | --- | --- | --- | --- | --- |
| 1 | default settings | 244 | 1,286 | 214 | 0 |
| 1 | 8 MiB of memory, 32 of spool | 244 | 1,178 | 134 | 0 |
| 2 | default settings, two runs | 742 | 3,803 | 691 | 0 |
| 2 | as small, and 34 seats each | 461 | 2,189 | 355 | 0 |
| 3 | no bucket | 327 | 1,909 | 341 | 0 |
| 1 | default settings, after all the mends (0dc426b) | 421 | 1,985 | 367 | 0 |
| 2 | the same | 248 | 1,408 | 261 | 0 |

The first three runs found objects left in the bucket, but counted the health probe's among them, so only the directed trial above shows the leak.
Two further runs were void: their paused desks got a hang-up signal when the shell that had started them ended.

- With two cells and with three, one was paused and then killed. Removing an editor took 1 to 3 s, and the cell refused her token when it came back. Newcomers and the other cells'
  returns went on. Backup, the restore of one cell and of all, closing and retiring lost no conversation and no line of the audit log.
- Eight documents of 6 MB, acknowledged with the bucket down, survived returns while each node was killed. So did those of strangers who made way.
- A stranger was held at its quota, through restarts, and one reply let the rest through in 5 s.
- Desks' clocks jumped by up to 400 days, singly and together. Eight seconds after each jump, 18 replies arrived within half a second.
- Seventy seconds of random hostile sessions made no step fail.

## What is left

- *Read, and not seen in 40 openings with a broken link:* a source that moves from one cell to another and back, all within one opening, finds its own first hello there, and is failed. *Reconnect* mends that.
- Two returns into a full cell of three nodes displaced three strangers, since each node makes way by itself.
- A bucket that says yes and keeps nothing still yields a receipt. Only the probe, each minute, shows it.
- A probe's few bytes stay in a bucket that keeps them and reports a failure.
- One run ended with 7 sessions after all conversations were deleted. Probably they were returns that had been sent to another cell. If so they hold up a retirement until they are purged.
- Not tried here: faults of relays and gateways, partitions, and the accounting of blocks. The inherited stock and the quick takeover were only read, and run under the faults above.
