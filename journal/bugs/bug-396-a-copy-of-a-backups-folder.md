# 396: a restore from a copy of a backup's folder brought back parts that had been deleted

**How it showed.** The manual copies each night's folder over the last with `scp -r`. A conversation was deleted, two more backups were made, and the copy was restored. Its document's parts were in the bucket again, with nothing left to delete them.

**Cause.** A fix of [317](bug-317-archive-leftovers.md) takes deleted parts out of the folder. The list of names that a restore passes over was made from what the folder has, so the next one lacked them. The copy still had the parts.

**Fix.** The list keeps its earlier names, unless the archive has them again or the spool needs them.

**Test.** `TestARestoreFromACopyOfTheFolderBringsBackNothingThatWasDeleted`.

**Cost.** The list grows by about 27 bytes for each name that is deleted, as it did before that fix.

**Found by** a tester of the fix for 317, on the real programs.
