# 1841: replies that waited at a backup never went after its restore

**Found by** the record, seed 41021, `cells-upgrade-restore`. It broke P13 (s03 and s06 never finished) and P28 (seven replies).

**How it showed.** Times are in seconds.

| | s03 | s06 |
|---|---|---|
| Replies confirmed, as the source left its device | one, 85.9 | six, 84.8 |
| Backup, by 085e5acd | 87.4 to 91.1 | the same |
| An editor deleted the conversation | 129.5 | 108.1 |
| The return was rightly told "unknown", and the source began again | 138.0 | 145.9 |
| Disks and archive lost, and restored with no memos | 253 to 271 | the same |
| The source was in its first conversation again, with no history | 281.5 | 276.6 |

At the end both sources are connected. The desk has all seven replies, and shows them as failed.

**Cause.** The product, by a known limit, 1459. A restore that lacks its memos withholds history, since it cannot know who chose that,
and replies that waited for such a source are not sent. s03 never chose it. P13 follows: `drained` waits for a failed reply that no screen has shown.
The events are from the record. That they are 1459 is inferred from their match with its description; nothing was reproduced.

The record has an excuse for 1459, which did not apply here. Why is not known.

**A wrong guess.** That a return which was killed during the upgrade had lost the codename. The deletions explain both answers of "unknown".

**Fix.** None. Sending the replies could show them to a codename whose owner has withheld the history.

**Test.** None but that run.

## Since memos went

Seeds 79016 (`restore`) and 79019 (`upgrade-restore`) break P13 in the same way, each by one reply, which editors see as *Not confirmed*.
`WithholdRestored` passes over such replies on purpose, at the first return after a stale restore. In 79016 no screen had shown the reply.
In 79019 the returning device had it. But it was written by 085e5acd, so its ID follows from its text, and the device does not name it.

**Why they cannot be sent.** Take two stories with the same backup, in which a reply waits. Then every disk and archive is lost.

1. The source stays away until after the restore, and returns with its codename.
2. The source returns, reads the reply, withholds its history or voids its codename, and wipes its device. After the restore, someone who has forced the codename returns with it.

The restored newsroom is in the same state in both, and is sent the same return. P13 wants the reply sent in the first, and the source's choice forbids it in the second.
Every witness of the choice is gone (limits 1 and 2), so one of them must give way. An editor can write a reply again, and is told to. Nothing takes back a reply that was shown.

| way out | why not |
| --- | --- |
| Send them if the device says that it never chose | The forced device says so too. |
| Let the device name a reply from before level 5 | An answer would let whoever has the codename test guesses at a withheld text. It would mend only the receipt. |
| Send them to a device that proves it was there before the backup | This looks safe, since a codename alone could not. It needs a secret of each device's in the spool, and does nothing for a source that returns by its codename alone. Not built. |
| Let an editor send them again with one click | This is safe, but it is still the editor's act, so P13 is as before. Not built. |

For a return by codename alone this is proposed as a limit. Nobody has yet tried to refute it, so the row stays, and `record` is unchanged.

## Since then

A device now names replies from before level 5, and the third way out proved unsafe. [A later entry](../what-a-restore-cannot-know.md#1841-a-reply-that-waited-at-the-backup) has the full argument, and the change to `record`.
