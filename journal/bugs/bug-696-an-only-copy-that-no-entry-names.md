# 696: a salvage dropped the only copy of a packed session that no shared entry named

This is what was left of [651](bug-651-a-vault-lost-between-two-splits.md).

**How it showed.** As 651, for a conversation whose line was lost too, or a service that keeps no shared entries. And a deleted one whose place in its line was back, was kept.

**Cause.** The salvage guessed from the service's entries whether a session had been deleted.

**Fix.** It goes by the session's own keys (`departures`). The disk keeps a stale vault only for as long as it keeps all later deletions, which a mender is now shown.
A session is dropped if its tomb's key has changed since that vault was written, unless that went with its records, as it does in packing.

**Tests.** `TestMendKeepsAnOnlyCopyThatWasNotDeleted` and `TestASalvageLeavesEachPackedSessionOnlyInItsOwnVault` fail without it.
In the second, a session used to vanish from its vault with no trace, which no deletion does. It now has its tomb's key put and deleted, and must still go. The old case is kept, and must now keep the session.

On the real programs, 110 conversations were ended, and chosen vaults and all lines were blanked. From that one disk this fix salvaged 14 KB more than 651's, which is two conversations. With the lines left, the two agreed.
In an earlier run of that damage, all conversations were then deleted, and none came back.

**Cost.** A salvage, and the check of a copy as a node starts, remember when each recently deleted key went. If every trace of a deletion is lost too, or the stale vault is from a free page, the session is back, as the salvage warns.

**Found by** the author of the fix for 651, by reading.

**Attacked** by reading, for a deletion that looks like packing. None was found: a tomb is deleted only after a read has found no records, and so at a later revision.
Two runs on the real programs deleted packed conversations and then put vaults back. Those of a stale vault's own range came back, as the salvage warns. Neither run was seen to leave a deleted session outside that range, so they do not test this fix.
A second reader found the old case of the salvage's test wrong, since no deletion leaves no trace, and both new tests as strict. Six faults were planted in `Mend`, `departures` and the salvage's note of deletions, and each failed one of them.

**Attacked** again, on the real programs, for a deleted session. Of 240 ended conversations 90 were deleted, and each shard's last vault was put back to before its first split.
All 22 deleted ones that lay in a stale vault, outside its range, stayed deleted, and all 73 undeleted ones that had a copy were kept. With `departures` ignored, 10 of 10 came back. A slower run of that build brought none of 15 back, probably since the stale vaults had left the disk by then.
