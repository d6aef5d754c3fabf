# 1001: a new enrolment key started from an old list

**Found by** the outside test of sealing.

**How it showed.** An administrator whose program had been off replaced the enrolment key. Tips that were sealed meanwhile opened for nobody, and a team's number went to another team, which then read its source.

**Cause.** `inherited` took the folder's list if it had any, and passed over the desks' later one.

**Fix.** `lanternpost/editor/succession.go` starts from the later of the two, and keeps every team key and editor that either has. Numbers follow from those keys, so none comes again.
If the desks' list has unknown keys under an unknown signer, nothing is signed until the old key is typed.

**What was already lost.** The desks keep three personnel. A request to the safe now names the keys that only the earlier two have. The safe uses those to open entries, and gives them
with `--hand-over`. It never gives out such a seed, whose number may now be another team's. Once the desks have dropped those personnel too, this does not help, and a number that was already reused stays so.

**What remains.** A list that neither the folder nor the desks have, as after a restore with the archive lost too, cannot be extended.

**Tests.** `TestANewEnrolmentKeyExtendsAListThatItsFolderNeverSaw`, `TestANewEnrolmentKeyAsksForAKeyThatItsFolderNeverSaw`, `TestAnInheritedListKeepsEveryKeyThatEitherCopyHas`,
`TestTheSafeOpensWhatWasSealedToAKeyThatAListHasDropped`.

**Cost.** A recovery request gains an optional field.
