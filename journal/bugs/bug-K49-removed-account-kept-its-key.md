# K49: an account that was removed at a desk kept its key in the list

**Found by** reading the manual.

**How it showed.** Sources went on sealing to it.

**Cause.** Only a removal through the enrolling program took the key off.

**Fix.** That program compares the accounts with its list every 15 s. It acts only on a removal, and not on an account that a desk lacks, as after a restore.

**Test.** `TestAnAccountThatIsRemovedAtADeskLosesItsKey` and `TestAnAccountThatADeskLacksIsNotTakenForRemoved`.

**Cost.** The key stays until that program runs, signed in. A hostile desk can have any editor's key but the enroller's removed, which shuts out and never lets in.
