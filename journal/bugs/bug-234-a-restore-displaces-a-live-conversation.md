# 234: restoring one cell ended a live conversation in another

**How it showed.** Seeds 21014 and 7310 of the record's `cells-restore`. A conversation was backed up and then deleted, and its source began again in the other cell. The restore brought the first back.
That took the codename and the ID, and the one in use was failed and set apart.

**Cause.** Of two conversations under one codename, the earlier always kept it.

**Fix.** A restored cell saves when it first served again, before it makes any claim, and its claims say so. The earlier conversation yields if that is after the later began. It is set apart with all that it has.

**Test.** `TestAConversationThatARestoreBringsBackLeavesTheCodenameToTheOneInUse` failed without that. A script of the same story on the real programs then held.

**Cost.** A restored cell has one more shared entry, and a claim one more field and one more read. Twins that had yet to be parted at a restore or a salvage are parted the other way.
A later one that is still blank gives way as before.

**The rest.** Until the cells had compared, the restored cell's desks still showed and changed the old conversation: in seed 7310 for a second, and for as long as the other cell was down.
Now a session's owner holds back whatever is older than the restore, until its cell has shown its IDs to every other and parted the twins. It saves that it has, so no restart brings the wait back.
`TestARestoredCellShowsNoDeletedConversationInPlaceOfTheOneInUse` failed without that, and seeds 7310 and 21014 then held. Two twins that had only their day, and the same, were parted by chance: `TestOfTwinsThatHaveOnlyTheirDayTheRestoredOneYields`.

**Its cost.** While another cell is down at a restore, editors and returns wait for all the restored conversations, until it is back or forgotten. So they do if it runs an earlier release, which lacks the method.
Lists and searches still have them, and they can be neither deleted nor restricted meanwhile: see also [182](bug-182-a-row-deleted-another-conversation.md). A claim has one more field, and a call one more refusal. [220](bug-220-a-second-beginning-while-a-cell-is-lost.md) is the price of the first fix.

**Found by** a tester of the promises, with the record, on the real programs.
