# Bug 1091: an entry is called missing when its parent is only closed

**Found by** the outside test of sealing.

**How it showed.** For an editor without the past, the first entry that opened was `missing`.

**The cause.** An entry's name has its signer in it, so a closed entry had none.

**The fix.** The program tries the source and each editor as the signer of a closed entry, and so finds the parent by its very name.

**What lost.** To say nothing after any closed entry. A desk could then leave out a message unnoticed.

**The test.** `TestAClosedParentIsNotCalledMissing`.

**The cost.** One hash for each closed entry and editor, until every parent is found.
