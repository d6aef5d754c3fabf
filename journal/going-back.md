# Going back with the log's help

**The problem.** `restore --go-back` took a backup, and only claimed the archives. So it undid every later deletion and restriction (K54), and had to withhold every history and waiting reply (2982), though the log beside it knew all of that.

## The options

None was timed: they differ in what they can promise.

| | why not |
| --- | --- |
| Rehearse the log, amend the backup, and then restore that | What is confirmed between the rehearsal and the claim is missed. |
| Put a list of acts in the spool, for each conversation's next step | Lists and searches read heads without a step, so a restricted conversation would show meanwhile. |
| Keep the log's spool, and put only the named conversations back | It loses least, and is the better tool for one mistake. But it is another command: going back is also for a theft, and for a flood. |
| **One recovery from the log, which installs the amended backup** | Chosen. Its checks, claim and fence are the ordinary ones, so it sees every confirmed act. |

Package `goback` compares the two states, and needs no record of the acts. It edits with the converter's `rewrite`, which knows the daybook and the vaults. So the desk's program now links that package, though not `migrate`.

## The rules

- A choice is always kept. So is a deletion, and a change of readers that shuts somebody out, unless `--undo` names the conversation.
- What the log lacks was deleted only if its spool comes from the backup's. Otherwise going back refuses, and `--undo` decides (3561, 3562, 3565). A rehearsal finds that out before the claim.
- Only readers whom both admit are kept (3563).
- A session ends if the log shows that it had ended or was replaced, if a choice is kept, or if the log has lost the conversation (3482).
- Histories are spared only if the log also has its end. That takes `--died`, or most authorities having last heard the cell within ten seconds of that end. An archive that was put back by less than that passes.
- Accounts come from the log, so a removed editor stays removed. All are still suspended, since going back may follow a theft.

## Wrong guesses

The first version trusted the head of a conversation that the log had as being deleted. After an earlier going back that head is the backup's, and lacks the choices. The test's second going back showed it. An undeleted conversation now always withholds its history.

The first version also copied the log's readers whatever they were, and so would have kept a thief's lifting of a restriction.

The second version guessed across an earlier stale restore, by when a conversation began. That deleted tips, and brought a document back. `conversation-line` stays only as the proof of descent: without it, going back twice to one backup would refuse every deletion.

## What is left

- After going back too far and then less far, nothing tells a conversation that began between the two backups and was deleted from one that the first restore lost. The operator must name both with `--undo`, and delete again. No option keeps one deleted. A list of what each restore gave up would tell, but it has no bound.
- An undeleted conversation has the backup's readers. The log has lost any later restriction with the rest, and the command says so.
- In a sealed newsroom the kept restriction is the desk's. The signed entry that told the source is lost with the other entries, until an editor sets the readers again.
- The audit log goes back, and so does `seal-stored`.
- The spool is written after the claim. If its disk fills then, the old cell has stopped, and the restore must be run again.

## Where the proof is kept

The time of the amended backup was first a new field of `conversation-restored`. That changes a record of level 7, which `TestGoldenCalls` rightly refused. It is now an entry of its own, `conversation-amended`, which an earlier release never reads, and whose absence is the safe side. It only spares the histories.

Which spool comes from which is in another entry, `conversation-line`: for each stale restore, how far its copy had come. The desk writes it, so it covers every kind of restore. Without it the line seems shorter, which is the safe side.
