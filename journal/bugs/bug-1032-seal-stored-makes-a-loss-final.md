# 1032: `seal-stored` made a mendable loss permanent

**Found by** the outside tests of the operator's tools and of sealing.

**How it showed.** The bucket had lost a segment that a backup had. `seal-stored` succeeded, and said to destroy the backups. No restore could bring the segment back afterwards.

**Cause.** `refold` listed a placeholder for the lost segment, and the last step replaced the conversation's key. Only that key names and opens the old segment.

**Fix.** The placeholder is gone. The conversation keeps its key, and the command fails, names it, and says to keep every backup. A segment that is missing because
another run has replaced it, or the conversation was deleted, is no loss, and the work begins again. The advice to destroy backups now waits for a new one to have succeeded.
The methods `newsroom.seal-stored` and `newsroom.refolded` are at version 2, so a node of an earlier release refuses, and cannot do the work the old way.

A lost bundle of the audit log was passed over too, so a restore brought the words of its searches back. The command now fails for that as well (`desk.forget-words/2`).

**Option that lost.** Sealing the other segments, and keeping the old key for the lost one. That key opens every old copy of them all, so nothing would be gained.

**Tests.** `TestSealingLeavesALossThatABackupCanMend`, `TestASegmentThatAnotherSealingHasReplacedIsNotCalledLost`, `TestSealingTellsOfSearchesThatABackupMayBringBack`.

**Cost.** A conversation with a segment that no backup has stays unsealed until it is deleted. A loss that was already made final cannot be mended
in the live spool, which no longer has the key; `restore --rehearse` of an earlier backup still has those entries.
