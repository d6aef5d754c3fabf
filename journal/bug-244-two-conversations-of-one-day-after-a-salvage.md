# 244: after a salvage, a deleted conversation takes the codename from a new one of the same day (open)

This is what is left of [240](bug-240-a-deleted-one-took-the-codename.md).

**How it showed.** A conversation to which its source had returned was deleted, and the source began again that day. A salvage undid the deletion, and lost the new one's head.
The new one was set apart, and the source's later tips went to the old one, and so to its editors.

**Cause.** A head that is made from a spare has only the day of its opening. `compareOpenings` cannot then tell two conversations of that day from two sessions of one, and returns decide, as they always did before 240 was mended.

**Why it is open.** To keep the time of day in the spare would undo blurring. A random mark for each conversation would tell them apart, but needs a new format, and does not say which is the later. Neither was tried.

**Test.** `TestADeletedConversationThatIsBackLeavesTheCodenameToANewOneThatHasLostItsHead`, marked.

**Found by** the author of the fix for 240, by reading, and a tester of that fix, on the real programs, with chosen records blanked.
