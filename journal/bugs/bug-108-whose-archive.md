# 108: any archive that was ever marked passed for this newsroom's

**How it showed.** Another newsroom's folder passed `check` and `/healthz`, and took new documents. A rehearsed restore deleted from the live archive.

**The cause.** Every mark was the same text.

**The fix.** The mark (version 2) has the newsroom's address, and says if it is a backup's copy. Beside it each cell has a *tenancy*, which names its cluster. A cluster that has noted its tenancy refuses an archive with another's.
A restored one reads and adds, and removes nothing, until the operator runs `lanternpost-desk take-over`. The earlier cluster is refused from then on. A restore gives a tenancy to an archive that is in use and has none.
`move` ends the new archive's tenancies, and refuses an old one that is another cluster's.
An earlier mark names nobody, so a desk takes it over, and earlier releases read the new one as they read any. The spool's entry `archive`, of which they ask only that it exists, now has the era.

**The tests** are `TestAnotherNewsroomsArchiveIsRefused`, `TestARehearsedRestoreAndItsOriginalKeepToTheirOwnArchives` and `TestARehearsalCannotMoveTheLiveArchive`.

**The cost.** A restore onto a bucket that has survived takes one more command. If that is forgotten, deleted parts stay in the bucket, and `/healthz` fails and says why. Each removal takes two more small reads of the archive, and one of the spool.

**Attacked.** The first fix had a restored cluster take the tenancy, and wait 12 s for the earlier one to take it back. That failed whenever the live desks were stopped or cut off, which nothing in the bucket can tell from a real loss.
`restore --archive-only` ended all tenancies, so a rehearsal could take the live one's, and a rehearsal's `move` closed the live bucket. Asking the operator replaced the wait, the taking back, and a look at the archive every 4 s.

A read of the mark that failed also made every later read of history wait for another. Only a mark that refuses does so now. Chat goes on while reads of the mark hang, and a document's receipt waits as for any fault of the archive (`TestAMarkThatCannotBeReadHoldsUpNoChatAndHidesNoHistory`).

A second attack found [195](bug-195-a-rehearsal-that-moves-before-it-starts.md) and [495](bug-495-a-reserved-tenancy.md).

**What is left.** A rehearsal on the live bucket leaves there the parts that it adds. An archive of an earlier release has no tenancy, so it is guarded from `lanternpost-desk restore`, and not from a copy that is restored in another way, until its own desks have been upgraded.

**Found by** the outside review of 2100203, where it looked at the newsroom and the project's own admissions.
