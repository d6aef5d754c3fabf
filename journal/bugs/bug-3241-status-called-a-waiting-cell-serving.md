# 3241: `status` called a restored cell "serving" while it served nobody

**Found by** the outside test of the operator's tools.

**How it showed.** After a restore the archives took no writes. `install.sh` and `status` succeeded, and no desk answered an editor.

**Cause.** A node gives its verdict only once its store is open, and `status` took "no such method" for "no trouble".

**Fix.** Such a node counts as starting. One that waits for an archive to take the restored spool says so.
`whole` still succeeds, since a restart makes this no worse, and may be meant to mend it.

**Test.** `TestARestoredCellThatWaitsForAnArchiveSaysSo`, whose archives can be read and take no write. If they are down altogether, the guard already waits for one, and says so.

**Cost.** None.
