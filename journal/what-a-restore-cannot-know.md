# What a restore cannot know, and three rows about keys

**Problem.** Five rows were left under lost data, wrong answers and undelivered replies: 2108, 1841, 1401, K36 and K17. Each had a design that nobody had tried.
One is mended. The other four were narrowed where that was safe, and the rest of each is proposed as a limit. **Those stay listed until someone else has tried to refute the argument.**

## 2108: the restore asks the authorities

A cell that is cut off from its archives confirms chat only while it hears most authorities, and they then hear it. So before its first claim a restore asks each authority
whether a node of that cell, with a spool, has sent a heartbeat in the last two seconds. One yes refuses the restore. So does silence from a majority, and so does a missing network file.
An authority that refuses the connection is not running, and gives no lease. `--force` asks nobody.

| option | verdict |
| --- | --- |
| Read the view at the gateways (8d0f3c61) | Reverted before: a desk's machine may dial no gateway. |
| Have `wick key answer` read it, on the operator's machine | On paper. It misses `--root FILE`, and programs that call `intake.Recover`. A view also outlives a dead cell by seconds, or by 12 minutes if it is frozen. |
| Subscribe to the authorities with the node's key | On paper. A new link replaces the old, so the question would evict the very desk that still runs. And a new machine is not on the roster yet. |
| **One question on a link with no key** | Built. It is 33 bytes, tells no more than the view does, and an authority lets in 32 a second. A stranger who uses those up, at most authorities, makes the operator add `--force`. |

*A wrong guess.* The first version took any frame that was not a yes for a no. The tests' stand-in for an authority sent its heartbeat, and the live cell was replaced. Only an answer now counts.
It also went on if the network's file was missing, which left the row open on such a machine.

What is left is a cell that nobody hears while the restore asks, and that wakes with no way to the archives. [That was challenged, and stands](last-rows.md#the-arguments-for-limits), by limits 3 and 4.
A firewall that rejects the restoring machine's connections to most authorities also passes for their being down.

## 1841: a reply that waited at the backup

**Mended.** A returning device now names its replies from before level 5 too, so editors see those as saved (seed 79019). We had thought that this would let a guess at a withheld text be tested.
It would if the source got an answer, but only editors see the outcome.

**The rest is proposed as limit 2.** Take one backup, in which a reply waits. Then every disk and every archive is lost.

1. The source has stayed away, and now returns.
2. The source had returned, read the reply, and voided its codename or withheld its history. Now someone returns who has forced the codename, and seized any device that the source had before.

The main job wants the reply sent in the first story, and the source's confirmed choice forbids it in the second. The restored newsroom has the same bytes in both. The one who returns has the same secrets in both,
and so can send the same bytes. So only a third party that saw the choice could tell them apart, and it must have seen it *before the choice was confirmed*, or the second story can be moved into the gap.
Wick has five such witnesses, three disks and two archives at two providers, and a restore is stale only when none is left that surely saw the end. Any other design has a finite set too, and the same two stories once that is lost.
While most disks are left, or one archive's log is whole, the reply is sent.

One story must give way. An editor can write a reply again, and is told to, in a conversation that the return has put at the top of the inbox. Nothing takes back a reply that was shown.

| way out | why not |
| --- | --- |
| Send it to a device that proves it had the session at the backup | We had called this safe, and it is not. The source can make its choice on a second device, and the first be seized. Nor would it help a source that has only its codename. |
| The authorities keep void codenames | A sixth witness moves the fault, and does not end it. It would also tell other organisations when each source gives up, and make a voiding wait for them. |
| Editors' programs say whether they saw a choice | They can be off, so they can show a choice, and never that there was none. |
| Send it, and withhold only the history | That is the second story's harm. |

*The weakest point.* A session that has not moved since the backup outlasts the restore, and does get the reply. If its source chose on another device meanwhile, that is hole 318.

**The record** wanted the first story's outcome in every case, while its judge already excused such a reply under P28. Its editors now do what the desk's note says, as its sources do what their screens say.
P13 then wants the new reply on the source's screen, and saved. That applies only after the archives were lost too, to a reply that the desk calls unconfirmed, with the desk's own note after it.

## 1401: a change of readers that the source could not open

**Mended in part.** The source was told nothing. It now gets the warning that the readers have changed and that what it writes may go to others, until a change that it can open arrives.

**The rest is proposed as limit 1.** No tip is lost: each is sealed to the safe too. What the new reader lacks is a key. To the source, an honest audience entry with no wrap is the same bytes as one that a hostile desk made up,
so a design in which it seals to that reader unasked gives every tip to any desk that tries. Only a holder of a key that the source believes can add a reader, and no server has one. The page names those who do.

To seal only to those whom the desk also names adds no reader, and so does not end the row. To hold tips back until the mend would lose those whose source then leaves.
*The weakest point.* Meanwhile tips stay sealed to an editor who was shut out. An honest desk does not give them out, and a hostile one could hold the change back anyway (K73).

## K36: an ID that follows from a void codename

**Proposed as limit 1,** with no change. Before level 5 the ID *was* the codename's lookup key, and editors' links have nothing else. A voiding promises that nothing on the servers then leads from the codename to the conversation.
Whatever a desk keeps by which it answers the old ID is such a thing, since whoever has the codename can compute that ID and ask. So the voiding must destroy the last copy of that link, and the two promises cannot both hold.
A fresh ID at the conversion only moves the change, and the old link must still die at the voiding. The 404 says why.

*The weakest point.* The link could be kept under a key that only signed-in editors bring. It would then be in a desk's memory at each such request, and an administrator can take over any account (K52).

## K17: lost keys

**Was there a default with too few copies?** Yes, twice. The manual's commands made one copy of the root and of the recovery key, and only its prose asked for a spare. That matters more now that only the root opens the log.
Its commands now make the spare, on a third stick. And a masthead with one recipient, or a team with one, was signed with the same words as any other. Signing now names each key that alone opens documents.

**The rest is proposed as limit 1.** Whatever opens a document, or signs for the address, is one more key. No program can make a second place appear, and a copy in a place that it can reach, a server or the same disk, is a theft or no spare.
*The weakest point.* A masthead with one recipient is still signed, since the guide of 5bf3af76 writes one. And nothing checks that the spare stick still reads.

## The recorder's own faults

| row | the change |
| --- | --- |
| 2542 | `mirror` waits for every cell's signature in the refilled archive, and not only for the mark that the first cell writes. The limit is the same 300 s. |
| 2543 | A fault that swaps a desk's folder waits for a backup that runs on that machine, which writes `last-backup` there. That this was the writer is from reading. |
| 2545 | `hostile` restarts the first layer before its stand-in begins on a new spool, so that no relay remembers the real one. |

## 2101: a lone desk with a bucket

The row said a second for each write. Measuring showed that **steps which only read waited too**: their empty commit checks the fence, and then waited for the next beat.
Such a step now waits only until the archives have the changes before it, and for the lease, as in a cell of three.

These are means of ten, in virtual time, with a log 50 ms away, once each. The test that measured them is in 5428cfc6.

| | before | a quicker beat (5428cfc6) | **readings do not wait** |
| --- | --- | --- | --- |
| a conversation's page, with nothing new | 0.57 s | 0.24 | 0.01 |
| its first showing, with news | 2.57 | 0.77 | 1.59 |
| a reply | 0.58 | 0.24 | 0.59 |
| a label | 4.57 | 1.24 | 2.59 |
| puts a second | 1.0 | 3.7 | 1.0 |

The quicker beat was four a second, for 10 to 20 minutes after an editor read a conversation. It lost, though it is faster for writes: it shows the provider when editors work, and nearly quadruples the requests that are paid for.
A label is still three writes in a row: its line of the audit log, itself, and its outcome. Not waiting for the lines would make that one, and would let a lost disk take them. So the row stays, for writes.

## Runs of the record

Each ran once, two at a time on four processors of a busy machine.

| code | held |
| --- | --- |
| 1bff2f5e | 79029 `restore`, 79019 `upgrade-restore`, 79090 `recent-upgrade-restore`, 79091 `hostile`, 82101 `sealed-restore` |
| ae6cdd8f | 82102 `cells-mirror`, 82104 `lone-restore`, 82105 `restore`, 82106 `upgrade-restore`, 82107 `salvage` |
| a7d0aa87 | 82108 `cells-upgrade-restore`, 82109 `restore`, 82110 `lone-restore`, 82111 `cells-restore`, 82113 `recent-upgrade-restore`, 82114 `restore`, 82115 `lone`, 82116 `cells-restore`, 82117 `lone-restore` |
| 742fe931 | 82112 `sealed-restore`, once on the mend of 2821 |

Timing is no part of a seed, and in none of those did a reply have to be written again. So 79029 was run once more with a recorder that kept two sources away across the backup. Eight replies were written again, and every promise held.

**These failed, and stay failed.**

| seed | what showed | why |
| --- | --- | --- |
| 82103 `cells-restore`, ae6cdd8f | P49: three of 188 last searches said that they were incomplete | Probably K34's stall: a cell that misses a probe counts as silent. Searches then took up to 10 s, since Go tests had been started on the same processors. Not mended. |
| 82112 `sealed-restore`, a7d0aa87 | P28: for 11 s a device showed replies 30 and 37 to 40, with a notice between | 2821. A long history's preview left a gap after what the device had. It now shows replies only if it reaches back to one of those. Test: TestAPreviewSkipsNoReplyAfterThoseThatTheDeviceHad. |

On a new device a preview still begins in the middle, as it is meant to. By reading, the judge would call that a skipped reply too, if the recorder saw such a screen.
