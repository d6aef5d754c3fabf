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
