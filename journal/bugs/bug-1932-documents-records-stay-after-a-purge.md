# 1932: a flood's documents keep their records in the spool after a purge

It is open. **Found by** the attack that was run for [465](bug-465-purged-and-still-listed.md).

**How it shows.** A purge set 3,087 conversations aside and freed their seats, but the spool did not shrink: 104 MiB before, and 139 MiB 80 s after. Some of that is revisions that were yet to be compacted, and the share was not measured.
The attack's empty documents had taken the spool from 29 MiB to 112, and its index from 8 MiB to 24, where that stayed.

**Cause.** [Setting aside](../setting-aside.md) folds a conversation's entries. A document's record can still change, so it is never folded. It takes about 400 bytes, and one packet offers several.

**The harm,** by reading. New uploads wait once the spool has `spool_mib`, so such records cannot take it to where newcomers are refused. But unanswered sources' documents then wait until an administrator deletes those conversations, or `keep_days` does. A purge used to do that.

**What would mend it.** Folding the records too. Downloads, returns, deletion, backups and the archive's sweep all read them from the spool, and the sweep removes the parts that no record names. So that must be one change.
A cap on a stranger's documents would only multiply by the number of conversations.

**Test.** `TestSettingAsideFreesTheSpoolOfManySmallDocuments` is marked.
