# 1089: on a full disk a finished upgrade was said to be able to go back

**Found by** the outside test of the operator's tools.

**How it showed.** `status` said so, and the earlier release then refused the spool.

**Cause.** A node reported a level only once it had written the level's file.

**Fix.** It reports the level that is committed, and a paused node's row names a full disk.

**Test.** `TestANodeThatCannotNoteAFinishedUpgradeDoesNotPassForOneThatCanGoBack`.

**Cost.** None.
