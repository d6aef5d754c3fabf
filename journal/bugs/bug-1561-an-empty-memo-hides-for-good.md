# 1561: an empty memo hides a conversation at every restore

**Found by** the test of the last mends to restores. It came with the fix for 1012.

**How it showed.** A conversation was restricted while the bucket was down. The desk went back to 34c37f7a, which wrote the memo empty. After the next upgrade, each restore gave its editor a 404. Nothing was destroyed.

**Cause.** `LatestRestriction` heeds an unreadable part for ever. By reading, so does `Deletions.Unread`.

**Fix.** The live cell knows the last restriction, which outranks the one that cannot be read. Its leader puts that in the empty part's place: when it starts, when the upgrade is finished, and hourly. From [level 6](../level-six.md) no desk can go back. Passing over empty parts at the restore would have opened a conversation whose restriction nobody knows.

**Test.** `TestAnEmptyMemoOfARestrictionIsMendedByTheCellThatKnowsBetter`.

**Cost.** A few reads of the archive each hour, for each conversation that was ever restricted.

**What is left.** A deletion's empty memo still closes the conversation in any backup that has it. Nobody knows what that deletion took.
