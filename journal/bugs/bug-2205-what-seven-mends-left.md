# 2205 to 2207: what seven mends left

An outside test of 5a52ab63, with every node, source and editor's program its own process. Where an earlier release is named, that made the data, and `wick-convert` converted it.

## What held

| mend | from | what was done |
| --- | --- | --- |
| 2011 | 5bf3af76 | One desk lagged, and the leader took eight replies that nobody confirmed. The lagging disk did not serve beside an empty one. The leader's disk came last, and was set aside. All three had each confirmed reply once. |
| 2011, a true fork | 5bf3af76 | The late disk alone had ten confirmed replies. All three desks reported two histories. |
| 2032 | 5bf3af76 | A message was held up while a reader was added, a restriction lifted, and a reader swapped. Each new reader opened it unasked, and the others got 404. |
| 772 | 085e5acd | Two texts with one CRC-32, as replies and as notes, after a fold. The other text got 409, and the retry its position. With the archives down both got 503, and a new message was saved. |
| 1022 | | A hand-over, a new recovery key, a return on a new device, and its restart. The source sealed to the safe alone, and said so. The heir was warned, and the safe gave her both tips, and the earlier editor none. |
| K39 | | With the wrongly retired cell down, its codename was not called unknown, nor after the other cell had restarted. The source got in once it was back. |
| 1401 | 34c37f7a | A newcomer restricted a team's conversation. Its page gave the step, and `--hand-over` mended it, for the team and through a return. Outsiders got nothing by the same flag. One try at making 1641's own kind failed, since the old safe signed nothing. That conversation recovered whole after the upgrade. |
| 1932 | | With `spool_mib = 1`, a stranger stopped at 16 documents, and 16 more after a return. A purge destroyed nothing, a source's 24 documents all arrived in the end, and a newcomer got in. The flood was two sessions, so the bound's sums were not tested. |

With the leader's machine down, and not empty, the first run of 2011 waited for it, as [426](../../docs/deploy.md#a-second-fault) says.

## 2205: a source's 17th document waits, and nobody is told

1. Set `spool_mib = 1`, and fill a quarter of it. A full line does that to the default spool within a day, with no flood.
2. A new source sends 24 small files, and then a message.

Sixteen get receipts. The rest say "On its way", with no cause. Editors see 16 documents and the message, with no sign of more, and `/healthz` says "ok". Six more went later, and the last two after a purge and a reconnection.
If the source leaves for good meanwhile, the rest never come.

**The mend.** Each end says so from what it already has. A source with no answer is told once only documents after its 16th have waited a minute, with no byte taken. Editors read that more may be waiting, on any unanswered conversation with 16.
Tests: `TestASourceIsToldWhyItsSeventeenthDocumentWaits` and `TestEditorsAreToldThatMoreDocumentsMayWaitForAnAnswer`.

**Not built.** A word from the newsroom that it is holding uploads back. That would be exact, but a new state in the protocol, and would tell a stranger how full the spool is.

## 2206: lists are called whole while a wrongly retired cell is down

1. A source writes in cell 1. The root retires that cell, with no `wick cluster retire`, and the desks restart with the new file.
2. Stop cell 1, and ask for the inbox through an editor's program.

The conversation is not there, and `incomplete` is false. It was so after 75 s, and again after 150.

**Cause,** by reading. [K39's mend](bug-K39-retiring-the-wrong-cell.md) counts such a cell for returns, and not for lists.

**The mend.** The inbox, searches, the audit log and the People page count it as silent too, until it is off the roster. Test: TestListsNameAWronglyRetiredCellThatIsDown, for the inbox and the audit log.

So do a request for one conversation, a survey, a purge and the feed of changes. Test: TestNothingPassesOverAWronglyRetiredCellThatIsDown. The cost is that of any cell that is down: nothing is called deleted, and so audit lines wait to be redacted.

## 2207: a late converted disk's last confirmed write is set aside with no alarm

1. Under 5bf3af76, copy both followers' disks. Confirm one reply, and kill all three desks.
2. Put the two copies back, convert them, and start all three, the leader with an empty disk. They serve.
3. Convert the leader's disk, put it back, and start it.

It is set aside, all is green, and the reply is missing. It is still in the `set-aside-` folder, of which `status` says what it says of every conversion's. With ten replies the fork was reported.

**Cause,** by reading. [2011's mend](bug-2011-a-converted-disk-passes-for-a-fork.md) takes the end of a log for uncommitted, but a disk records a commit only later. There is no log in the archives yet, and the relays had restarted too.

**Design.** Raft would drop that write as well, so the guard cannot tell. But `status` could fail until an operator has been shown which conversations such writes touched.
