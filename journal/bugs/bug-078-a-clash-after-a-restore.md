# 078: the record's judge called a text never sent, which an editor had sent

**How it showed.** Seed 8300 of `restore` broke P27 and P28.

**Cause.** The test was wrong. An editor repeats an `id` with another text, to see it refused. Two such requests straddled the disaster, which freed their ids, so they were rightly accepted.
The judge allowed that, and then did not know the text when it was read back.

**Fix.** A clash may be accepted only if every earlier write of its id may have been wiped before it: by a deletion, or by a restore of a backup that may lack it. Each such id allows one copy of the text, at the desk and at the source.
P30 is stricter for it, since any earlier wipe used to excuse an accepted clash.

**Test.** `TestAClashIsTakenOnlyOnceAndOnlyIfAWipeFreedItsID`. With the old judge, its two straddling cases are refused and three wrongly accepted clashes pass P30. The record of seed 8300 was not kept, so it was not judged again.

**What failed.** 0075812 let that text pass after any earlier wipe, in any number of copies. The record then held, but a clash that was wrongly accepted long after a restore would have passed too. It was taken back.

**Read by another.** Whatever the new rule for P30 lets through, the old one did too. P27 and P28 let through only that text, from an editor, once for each id that the rule frees.

**Found by** the record, in the run named here.
