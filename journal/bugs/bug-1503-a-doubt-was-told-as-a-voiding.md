# 1503: sealed editors were told of a voiding that nobody made

**Found by** the test of the fixes to restores.

**How it showed.** After a restore in doubt, each source's return showed “The desk says that the source has voided their codename.”

**Cause.** The editors' program puts a desk's notes in its own words, and knew neither of the two new ones. One has the word “voided”.

**Fix.** It has words for both, and for the note of 1501.

**Test.** `TestARestoresNotesKeepTheirMeaningWhenReworded`, which takes the desk's own texts.

**Cost.** None.
