# 108: any archive that was ever marked passed for this newsroom's

**How it showed.** Another newsroom's folder passed `check` and `/healthz`, and took new documents. A rehearsed restore deleted from the live archive.

**The cause.** Every mark was the same text.

**The fix.** The mark (version 2) has the newsroom's address, and says if it is a backup's copy. Beside it each cell has a *tenancy*, which names its cluster. A cluster that has noted its tenancy refuses an archive with another's.
A restored one takes the tenancy over, and removes nothing for 12 s. If the earlier cluster runs, it takes it back within 4 s, and the copy is refused from then on. `move` and `restore --archive-only` end all tenancies.
An earlier mark names nobody, so a desk takes it over, and earlier releases read the new one as they read any. The spool's entry `archive`, of which they ask only that it exists, now has the era.

**The tests** are `TestAnotherNewsroomsArchiveIsRefused` and `TestARehearsedRestoreAndItsOriginalKeepToTheirOwnArchives`.

**The cost.** Every desk makes two small reads of the archive every 4 s. Deletions reach the archive later in the first 12 s after a restore.

**What is left.** A rehearsal on the live bucket while every live desk is stopped, or cut off from it, looks just like a real restore, and nothing in the bucket can tell them apart.
