# 605: during an upgrade, an old row deleted another conversation

It is [182](bug-182-a-row-deleted-another-conversation.md) again, which the fix for [183](bug-183-a-restored-row-stands-for-another.md) brought back.

**How it showed.** One cell ran the new program, and the other the earlier. A conversation was deleted, and its source began again. Deleting the old row, at an upgraded desk, deleted the new one in two tries of six.

**Cause.** A row named a version where it had named the time of opening. An owner of level 3 passes over the one, and heeds only the other.

**Fix.** The row of a conversation that has no mark, and has not been filed at level 4, names its time of opening, as desks of level 3 write it. The deletion carries both.
So a page that was drawn by either program is also understood by the other, where the new one had answered that there was nothing at the address.

**Test.** `TestARowOfLevelThreeSaysWhenItsConversationBegan`, which fails without it.

**Cost.** None.

**Found by** a tester of the fix for 183, by reading, and then on the real programs.

**Attacked** on the real programs, with an owner of the earlier release. A stale row deleted nothing, and a fresh one deleted its conversation, whether it went from a new desk to a new one, to an old one, or from an old one to a new.
A script's version was still passed over: that is [615](bug-615-a-version-was-passed-over-during-an-upgrade.md).
