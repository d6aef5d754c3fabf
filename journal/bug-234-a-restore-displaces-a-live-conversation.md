# 234: restoring one cell ended a live conversation in another

**How it showed.** Seeds 21014 and 7310 of the record's `cells-restore`. A conversation was backed up and then deleted, and its source began again in the other cell. The restore brought the first back.
That took the codename and the ID, and the one in use was failed and set apart.

**Cause.** Of two conversations under one codename, the earlier always kept it.

**Fix.** A restored cell saves when it first served again, before it makes any claim, and its claims say so. The earlier conversation yields if that is after the later began. It is set apart with all that it has.

**Test.** `TestAConversationThatARestoreBringsBackLeavesTheCodenameToTheOneInUse` failed without that. A script of the same story on the real programs then held.

**Cost.** A restored cell has one more shared entry, and a claim one more field and one more read. Twins that had yet to be parted at a restore or a salvage are parted the other way.
A later one that is still blank gives way as before.

**What is left.** Until the cells have compared, the restored cell's desks show and change the old conversation: `TestARestoredCellShowsNoDeletedConversationInPlaceOfTheOneInUse`, marked.
Seed 7310 was run again. The conversation in use kept its session and its codename, but one reading, in the restored cell's first second, had the old one, and so the run still failed.
Those desks could first ask the other cells of each conversation that is older than the restore, as they do of a blank one. That would stall them all while another cell is down, and was not tried.

**Found by** a tester of the promises, with the record, on the real programs.
