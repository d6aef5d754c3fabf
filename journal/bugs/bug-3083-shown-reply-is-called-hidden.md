# 3083: A reply that the source was shown was called "Hidden from the source"

**Found by** the outside test of the editors' screens.

**Cause.** The page softened its words only for a reply that was saved.

**Fix.** Only a reply that is known not to have left is "Hidden". Any other is "Perhaps hidden".

**Test.** `TestOnlyAReplyThatNeverLeftIsSurelyHidden`.

**Cost.** None.
