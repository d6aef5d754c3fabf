# 1012: a restore left off a restriction that was changed twice

**Found by** the outside test of sealing.

**How it showed.** An editor who was kept out listed and read the conversation.

**Cause.** Only editors' programs put a restriction back, in a batch that the desk refused.

**Fix.** The cell makes it again from its memo, before any editor is let in: see [the design](../taken-away.md). A program puts back the signed entries in batches that the desk takes.

**Test.** `TestARestrictionThatWasChangedTwiceIsPutBack`.

**Cost.** Nobody can write there until a program that has the signed entries has run.
