# 1125: a full disk at an editor's first start left the folder unusable

**Found by** the outside test under stress.

**How it showed.** Every later start failed, though there was room again.

**Cause.** bbolt begins an empty file, but refuses one whose first pages were cut short.

**Fix.** A file that could not be begun is emptied. A short lock file, which holds nothing, is begun again. A short index from an earlier release is called damaged, with what to do.

**Test.** `TestAFolderOpensAfterItsFirstStartMetAFullDisk`.

**Cost.** None.

**What lost.** Beginning any short index again: one that was cut short later has lost its pins, and its editor should know.
