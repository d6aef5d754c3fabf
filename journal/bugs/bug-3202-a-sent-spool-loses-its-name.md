# 3202: a power cut just after a desk was sent the spool left it unable to serve again

**Found by** the outside test with real power cuts.

**How it showed.** A joining desk panicked at every start. A returning one waited for a proof for ever. Neither was called damaged.

**Cause.** etcd renames the database that it was sent, and syncs no folder. The old database's last commit then records the new place in the log. After the cut the old file had the name again, and claimed all that it had missed.

**Fix.** The folder is synced between the rename and etcd's taking of the new place (`renameSyncer`). A copy that the bug has left is damaged if a sent database beside it, or a compaction in its log, shows a revision that it should have and lacks. So is one that has caught up and still lacks a revision which most voters had.

**Tests.** `TestADatabaseThatWasSentHasItsNameBeforeEtcdCountsOnIt`, which needs root, `TestACopyThatLacksWhatItClaimsToHaveAbsorbedIsReplaced` and `TestASpareDatabaseThatWasSentIsNoDamage`.

**Cost.** One sync for each spool that is sent.
