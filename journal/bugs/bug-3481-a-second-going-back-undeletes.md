# 3481: a second going back undid deletions and voidings that nobody named

**Found by** the outside test of going back.

**How it showed.** The operator went back to Tuesday, which kept a deletion, and then to Monday. The conversation was back, kept to `salvaged`, and its void codename connected.

**Cause.** After any stale restore the log counted as following from one backup at most: the very one of a going back that was vouched for. Descent and completeness shared one proof.

**Fix.** At each stale restore the desk saves how far its copy had come, in the entry `conversation-line`. Going back compares the backup's line with the log's. What began before they part, and is not in the log, was deleted. Histories are spared only if no restore between has withheld them, and `--died` is advised only if it would help.

**Test.** `TestADeletionOutlastsEveryRestoreBeforeGoingBack`. `TestGoingBackDeletesNothingThatTheLogLostInAnotherWay` guards the other side.

**Cost.** One more write at the start after a stale restore, and about 80 bytes for good. What is still in doubt is in [going-back.md](../going-back.md).
