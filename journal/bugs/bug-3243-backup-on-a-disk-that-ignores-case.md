# 3243: a backup that had been on an exFAT disk did not restore its documents

**Found by** the second outside test of the operator's tools.

**How it showed.** A copy of the folder had the mark under `MA/`, or parts under `ma/` or `pr/`. The restore refused it, or called those parts lost.

**Cause.** A folder spreads names by their first two characters, and some differ only in case.

**Fix.** A folder also looks under the other case. So backups that exist are mended too.

**Test.** `TestAFolderThatHasBeenOnADiskWhichIgnoresCaseIsWhole`.

**Cost.** One more `lstat` for a miss, a listing or a deletion.
