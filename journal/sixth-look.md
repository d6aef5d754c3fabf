# A sixth look: 3a7307e, read by someone who wrote none of it

3a7307e changes 604 files. It has the mends that followed 2100203, some work for speed, and much code that only moved. This look was for bugs that it brought in.
It was almost all reading. The [fifth look](fifth-look.md) found nothing by reading and five faults by running, so a short list here proves little.

## What was read

**The whole change, but for tests:** the store, its replica and shelf; the driver, streams, sessions, supply and cloak; the port and the tether; `intake`, the cells and pressure; the newsroom and the desk;
package `wick`; the source's program; Argon2id; backups; links; the directory's follower, tally, notices and updates; the mixer, station, mailbox, gateway, keyring and authority.

**Not read:** `hop/agent`, `hop/lobby`, `hop/line`, `network/netfile`, `network/web` and the directory's network file, which are mostly moved code; the packages `limits` of hops, network and commands, whose values were not compared
with the old ones; the lab, the rigs, the check's new trials, the translations and the documents. Of the tests, only those below. No scenario and no seed of the check was run.

## What it found

| | | |
| --- | --- | --- |
| [165](bugs/bug-165-formats-changed-in-place.md) | Five formats changed with no new version, so a spool from 2100203 was opened and misread. | mended |
| [265](bugs/bug-265-replies-an-old-source-drops.md) | So did a session's replies. | mended |
| [266](bugs/bug-266-cell-not-found.md) | A binary search of a list that need not be in order. | undone |

Two fault tests had last failed when the work was set down. The check's slow returns (seeds 1015, 1120 and 1150) are bug 407. The other is now **465, and is open:** after `half-hour` a desk
[still listed 7,110 purged conversations](pressure.md#a-purge-that-fell-behind), and did not stop. The search that was blamed is gone, but no shorter run has ever shown the fault, so no small test can. Only `half-hour` can close it: `make known-bugs` runs that, as
`TestThreeDesksOutlastAHalfHoursAttackAndOnePurgeClearsIt`, which was compiled and not run.

## The changes for speed

All are kept, but for the search of 266.

| change | why it is safe |
| --- | --- |
| Our own Argon2id, in browsers | It was read against the algorithm. Built for WebAssembly and run in Node, it gives the library's bytes for 36 shapes, and at a codename's own costs. `make test` makes the same comparison. |
| A witness, and a node that starts, go on from their last sum | A node's own proofs, and a backup's, still go through every record. A witness's old sum is of a copy that was found sound, and is dropped at each compaction. |
| The ledger's turns, and a settling job, read the node's own copy | Every grant and every change of a line is a swap, which fails if the copy was behind. A frozen history is still read only after catching up. |
| That a reply is saved no longer writes the head | The stream has it, in the same commit as before. Every step works it out again first, and the steps that end or freeze a session write it. |
| A job to settle starts only when the head changes, or at a takeover | Such a job ends only when it has succeeded, whoever owns the session by then. |
| Free pages are overwritten by the second sweep that finds them | Sweeps come twice as often, each write is still checked under the writer's lock, and a short disk spares none. |
| The mapping is trimmed by its address | That is done under the writer's lock, and only as far as the transaction's size, which is always mapped. |
| An early election at a cold start; smaller files of the log | Raft is safe with any timing, and a node that is behind still does not stand. |
| The shelf syncs in turns | Each file is still synced once in the same period, and a bequest says which blocks count. |
| Timers, batches and passes on a beat; timer slack | They move work by milliseconds, on nodes. A source's slots do not use them. |
| Huge pages | No byte changes. The kernel copies pages to gather them, so an erased key may stay in free physical memory until that is used again. A unit must allow `mincore`, as ours do. |

## Tests that were made gentler, or removed

| | verdict |
| --- | --- |
| The `upload-loss` transcript | **Right.** It is a record and has no limit. The first upload's rates up to 55 s are the same, and it takes 6,374 packets for 6,403. The second still starts afresh at 160 a second and reaches 320. It now drops to 2 for 0.2 s on the way. |
| The check's editors repeat a write after 3 s (a5180da) | **Right.** More repeats meet a first try that is still alive, which is harder on the desk. No limit moved. |
| The judge of live keys, for constant returns | **Not right.** A true finding waits 30 s, so it dies with a process that is killed, and any new Dial cancels it. The judge should be told of each Dial, and report at once. |
| `TestATricklingLinkSendsWholeFramesInSmallPieces` | **Right.** A piece is now a sixteenth of what waits. The bound, 825 bytes, is below the 1,100 that it used to demand. |
| `TestTheLimitFollowsTheMachine` | **Right.** The parsing that it tested is gone. The library's does walk up to the parent groups (read). |
| `TestKeysRotateWithAnOverlap` | **Right in what it judges:** a key that is refused early always fails it, and it now sees strays too. That it is unsteady is bug 003. |
| `TestAWaitingRequestGetsTheNextEntry`, removed | **Right.** The long poll went, from the documents too. |
| `TestAReturnFindsItsConversationInASlowCell` | Renamed `TestAConversationIsFoundInASlowCell`. |

And those from before 2100203 that still stand:

| | verdict |
| --- | --- |
| Fewer networks at once, and eight threads (93266de, 2100203) | They change no assertion, and may stay. They mend nothing: see bugs 001 to 005. |
| `TestADocumentCrossesTheLogOnce` counts distinct bytes (d40a179) | **Right.** A slow commit is sent again by design, and content that is committed twice is sealed afresh, so it still counts twice. |
| The check's source returns again if history was left out (73625d4) | **Right in part.** It is right while the bucket is down. But nothing judges a return that is told so while the bucket works, which should be a broken promise. |
| The check's operator stops a removed node (a10f1da) | **Right.** The manual says to stop them all. |
| The `late-intake` plant was made worse (e6581e0) | No test was loosened. But the plant no longer shows that the check would see the fault itself; only its Go test does. |
| Cells that are cut apart let editors in (1823f75) | **Not right** for a sign-out or a removal that was confirmed all the same: bug 311. |
| Two scenarios choose `fast_uploads` (ba42933) | **Right.** They test congestion, which the default's pace does not reach. |
| The short `crowding` tries again in step (66ef414) | **Right only as a test of the queues.** The run that it throws away shows the leak by overload, which stays a leak. |
| A smaller spool for the cramped node (44b9a7f) | **Right.** It also came to demand that the disk was replaced. |
| A beacon may take 500 bytes, not 400 (74aed8b) | **Right.** The bench's three opinions each gained a charter's address. Today a beacon takes 363 bytes without those and 465 with, so the slack is the same. |
| The guide's test has 20 minutes, not 8 (7ea64f4) | **Right.** That only ends a test that hangs, and the test came to run every procedure. It lost one assertion, that a later desk is given no `founders` file, and the guide's test now shows that such a desk joins. `status` is held to more. |
| The lab reads a long run back for longer (3476439) | **Right.** The limits are on the lab's own work after a run, and on no promise. Runs under 20 minutes keep theirs. |
| `TestEveryBadBit…` leaves out free pages, the root's pointer and the last frame's length | **Not right** for the last two: bug 120. |
