# 1241: a repeated deletion takes another document

**Found by** the second outside check of the record.

**How it showed.** After a restore a new document got an earlier one's position, and the earlier one's deletion destroyed it.

**The cause.** `DeleteDocument` went by the position alone.

**The fix.** The owner refuses a deletion whose version is from before a restore. One that names no version still goes by the position, as does an owner that awaits its upgrade.

**The test.** `TestARestoreOutdatesADocumentsDeletion`.

**The cost.** After a restore, a script must read again before it deletes a document.
