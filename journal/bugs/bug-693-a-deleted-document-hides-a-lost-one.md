# 693: another device's deleted document can hide one that a restore lost

**How it showed.** A restore lost a document that had had its receipt. A second device sent another, which took its number, and an editor deleted that.
The first device reconnected, showed its own as no longer on the servers, and exited with 0. Without the deletion it asks for it again. 201882ef exits with 0 too.

**Cause.** A deleted document comes back with only its number.

**Why it stays.** Doubting the number after a restore would have every source send again all that editors had deleted before the backup. To tell the two apart, the newsroom would have to keep something of a deleted document, in a new version of the tip line.

**Test.** `TestAnotherDevicesDeletedDocumentDoesNotHideOneThatARestoreLost`, which is expected to fail.

**Found by** a tester of the source's program, on the real programs.

**Mended** with [permanent names](../device.md). The lost document's ID has no state, so it shows as lost. `TestAnotherDevicesDeletedDocumentDoesNotHideOneThatARestoreLost`.

**In a converted folder** the number alone still matched. It now counts only while the newsroom tells of no restore. After one, the document shows as one that the newsroom had and lacks, which is true whether it was lost or deleted, and the person decides.
A folder that had matched it wrongly is put right at its next return. `TestAConvertedFolderIsJudgedByTheHistoryAndSendsNothingByItself`. The cost is that such a source may send again what editors had deleted.
To note which documents were matched by number would spare those deleted since the conversion, but takes a new version of the folder.
