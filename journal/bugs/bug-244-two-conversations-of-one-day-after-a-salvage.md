# 244: after a salvage, a deleted conversation takes the codename from a new one of the same day

This is what is left of [240](bug-240-a-deleted-one-took-the-codename.md).

**How it showed.** A conversation to which its source had returned was deleted, and the source began again that day. A salvage undid the deletion, and lost the new one's head.
The new one was set apart, and the source's later tips went to the old one, and so to its editors.

**Cause.** A head that is made from a spare has only the day of its opening. `compareOpenings` cannot then tell two conversations of that day from two sessions of one, and returns decide, as they always did before 240 was mended.

**Fix.** The spare keeps the time of opening for as long as the head does, and blurring saves it again. So the two are ordered as in 240.
Blurring cannot bring the tie back: a salvage finds only what was deleted in the disk's last hour, and a conversation that began after that has yet to be blurred.

**Tests.** `TestADeletedConversationThatIsBackLeavesTheCodenameToANewOneThatHasLostItsHead` fails without it. It no longer skips at midnight, since it holds on any days.
`TestASpareLosesItsTimeOfDayWithTheHead` fails if blurring leaves the spare alone.

**Cost.** Blurring writes the open page too. No format changed, but it holds only from level 4 ([805](bug-805-a-spare-could-keep-its-time-of-day.md)). A spare from before this has only its day until its next message.

**What was considered.** The random mark of 183 tells the two apart, but not which is the later.

**Limit**, by reading. If a salvage brings back an open page from just before a blurring, its spare has the time of opening until the page is next saved.

**Attacked**, by reading. A head that is made from a spare is still blurred, since the note of its recovery stamps it. The earlier program's blurring gave 805.

**Found by** the author of the fix for 240, by reading, and a tester of that fix, on the real programs, with chosen records blanked.

**Attacked** again, on the real programs, with the first case. In two runs the new conversation kept its codename and its editor, across a restart and a return. With the fix taken out, the old one took the codename. Blurring takes a day, and was not run.
